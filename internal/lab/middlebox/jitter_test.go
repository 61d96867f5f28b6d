package middlebox

import (
	"slices"
	"testing"
	"time"
)

func TestJitterKeepsAFlowsOrderUnlessItPasses(t *testing.T) {
	for spec, inOrder := range map[string]bool{"clean,jitter=40ms": true, "clean,jitter=40ms,jitter-passes=true": false} {
		r := newRig(t, spec)
		var arrivals []time.Time
		for range 50 {
			arrivals = append(arrivals, r.send(udpFlow(1, 1, 1), Up, 100).At)
			r.sleep(time.Millisecond)
		}
		if slices.IsSortedFunc(arrivals, time.Time.Compare) != inOrder {
			t.Errorf("%s: the packets arrived at %v", spec, arrivals)
		}
	}
}
