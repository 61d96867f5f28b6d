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
	var slow []uint64
	for seed := uint64(1); len(slow) <= runs/10 && seed <= runs; seed++ {
		for _, v := range must(Run(must(Find("weather")), seed, o)).Report.Verdicts {
			if v.ID == "P4.progress" && (v.Violations > 0 || v.Longest > long) {
				slow = append(slow, seed)
			}
		}
	}
	if len(slow) > runs/10 {
		t.Errorf("a stream stood for over %v in seeds %v", long, slow)
	}
}
