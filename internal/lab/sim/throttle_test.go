package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// The carriers' queues then drop messages, and receipts are seconds late.
func TestStreamsMoveWhenEveryTLSCarrierIsThrottled(t *testing.T) {
	t.Parallel()
	const runs, long = 50, 3500 * time.Millisecond
	o := Options{Network: "clean,block-udp=true; 8s: throttle rate=256k for=25s", Length: 20 * time.Second}
	for seed := uint64(1); seed <= runs; seed++ {
		r := run(t, must(Find("weather")), seed, o)
		if err := r.Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for _, v := range r.Report.Verdicts {
			if v.ID == "P4.progress" && v.Longest > long {
				t.Errorf("seed %d: a stream stood for %v", seed, v.Longest)
			}
		}
	}
}

// TCP delivers in order, and at 30% loss no number of tries is sure to fill a hole.
func TestStreamsMoveOnALoneTLSCarrierAtHeavyLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, "at 30% loss, a stream on a lone tls carrier can stand for over 5 s, above all with a long round trip, fades or no TCP helper")
	sweep(t, must(Find("censor")), 600, Options{Network: "lossy,rtt=300ms,burst=50ms,block-udp=true; 12s: reset", Length: 15 * time.Second})
}

// The throttle's queue stays full, so each request has a try about once a second.
func TestStreamsMoveOnAThrottledLastCarrierAtHeavyLoss(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, "at 30% loss, a stream can stand for over 5 s if the only carrier that works is throttled to 64 kbit/s on the way up")
	testkit.Check(t, run(t, must(Find("weather")), 202001003, Options{}).Err())
}
