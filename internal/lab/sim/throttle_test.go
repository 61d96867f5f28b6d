package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// The carriers' queues then drop messages, and receipts are seconds late.
func TestStreamsMoveWhenEveryTLSCarrierIsThrottled(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	runs := 50
	if testkit.IsLong() {
		runs = 300
	}
	made, overThree := 0, 0
	testkit.Odds{Known: 0.0033, Worse: 0.014}.Try(t, "a stream stood for over 3.5 s", runs, func(run uint64) bool {
		longest := longestThrottledStall(t, run+1)
		if made++; longest > 3*time.Second {
			overThree++
		}
		return longest > 3500*time.Millisecond
	})
	testkit.Rarely(t, "a stream stood for over 3 s", overThree, made, 0.02)
}

func longestThrottledStall(t *testing.T, seed uint64) (longest time.Duration) {
	r := run(t, must(Find("weather")), seed, Options{Network: "clean,block-udp=true; 8s: throttle rate=256k for=25s", Length: 20 * time.Second})
	if err := r.Err(); err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
	for _, v := range r.Report.Verdicts {
		if v.ID == "P4.progress" {
			longest = v.Longest
		}
	}
	return longest
}

// TCP delivers in order, and at 30% loss no number of tries is sure to fill a hole.
func TestStreamsMoveOnALoneTLSCarrierAtHeavyLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownLimit(t, testkit.MissedGoal, "at 30% loss, a stream on a lone tls carrier can stand for over 5 s, above all with a long round trip, fades or no TCP helper")
	known := breaches{clauses: `P4.progress|recovery.steady: .*had just restarted`, runs: 18, each: 4, stall: 25 * second}
	known.judgeSweep(t, "censor", 600, Options{Network: "lossy,rtt=300ms,burst=50ms,block-udp=true; 12s: reset", Length: 15 * time.Second})
}

func TestQueuedPongsDoNotKeepAFrozenCarrier(t *testing.T) {
	t.Parallel()
	rerun(t, "weather", 592000261)
}
