package sim

import (
	"testing"
	"time"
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
