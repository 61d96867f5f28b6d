package sim

import (
	"errors"
	"fmt"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
)

// shareOfAThrottle returns how much of a downlink that has been slowed to so many kbit/s a download gets, beside a chat.
func shareOfAThrottle(network string, kbit int, seed uint64) (share float64, broken error) {
	const length = 50 * second
	var downloaded uint64
	score := must(Row{Name: "throttle", network: "clean,rate-down=2M," + network, play: func(r *trial) {
		r.start(false)
		download, chat := r.download(), must(r.run.connect(load.Download))
		var echoed uint64
		chat.Origin.OnRead = func() {
			n := chat.Origin.Read - echoed
			echoed += n
			chat.Origin.Send(n)
		}
		r.paced(fixed(second/5), func() { chat.App.Send(10) })
		r.Run(25 * second)
		r.world.censor("set", fmt.Sprintf("rate-down=%dk", kbit), 0)
		r.Run(15 * second)
		r.begin()
		before := download.Read
		r.After(length, func() { downloaded = download.Read - before })
		r.end(length)
	}}.Try(seed, false, Options{}))
	return float64(downloaded) * 8 / 1e3 / length.Seconds() / float64(kbit), errors.Join(score.Broken...)
}

func TestADownloadGetsMuchOfAThrottledLink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds = 16
	for _, c := range []struct {
		network string
		kbit    int
		least   float64
	}{
		{"bucket=4KB,rtt=2ms", 32, 0.33},
		{"bucket=4KB", 64, 0.5},
		{"queue=1s,rate-up=64k,block-udp=true", 128, 0.44},
	} {
		mean := 0.0
		for seed := range uint64(seeds) {
			if share, broken := shareOfAThrottle(c.network, c.kbit, seed+1); broken != nil {
				t.Logf("seed %d counts as nothing: %v", seed+1, broken)
			} else {
				mean += share / seeds
			}
		}
		if t.Logf("%s: %.0f%% of %d kbit/s", c.network, 100*mean, c.kbit); mean < c.least {
			t.Errorf("want %.0f%%", 100*c.least)
		}
	}
}

func TestEveryPromiseHoldsOnTheSlowestLinks(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "at 32 kbit/s, streams can stall for over 5 s if the queue holds seconds, loss is heavy or only TCP passes")
	var runs [][]error
	for _, network := range []string{"bucket=16KB,rtt=40ms", "bucket=4KB,loss=30%", "queue=1s,block-udp=true"} {
		for seed := range uint64(4) {
			if _, broken := shareOfAThrottle(network, 32, seed+1); broken != nil {
				runs = append(runs, broken.(interface{ Unwrap() []error }).Unwrap())
			}
		}
	}
	breaches{clauses: `P4.progress|carriers.(healthy|kept)`, runs: 9, each: 6, stall: 12 * second}.judge(t, runs...)
}
