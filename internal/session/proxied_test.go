package session_test

import (
	"testing"
	"time"
)

func TestFetchesComeFirstBehindAProxy(t *testing.T) {
	t.Parallel()
	const mobile = "tcp-only,rate-down=10M,rate-up=3M,vary=40%,jitter=25ms,queue=1s,"
	for network, limit := range map[string]time.Duration{
		"tcp-only,loss=3%,tcp-proxy=cubic":         1200 * time.Millisecond, // its TCPs together carry less than the pages need
		mobile + "loss=0,rtt=80ms,tcp-proxy=cubic": 900 * time.Millisecond,  // they would fill the queue
		mobile + "loss=5%,rtt=140ms,tcp-proxy=bbr": 2200 * time.Millisecond,
	} {
		r, _ := browseOnAPhone(t, network, nil)
		if fetch := r.Fetches.Percentile(0.9); fetch > limit || r.Stall > 3*time.Second {
			t.Errorf("%s: fetches took %v, and the download stalled for %v", network, fetch, r.Stall)
		}
	}
}

func TestSomeFetchesAreQuickWhereAProxyCannotCarryAll(t *testing.T) {
	t.Parallel()
	r, _ := browseOnAPhone(t, "tcp-only,loss=8%,rtt=200ms,tcp-proxy=cubic", nil)
	quick := 0
	for _, wait := range r.Fetches[len(r.Fetches)/2:] {
		if wait < 4*time.Second {
			quick++
		}
	}
	if quick < len(r.Fetches)/20 || r.Stall > 5*time.Second {
		t.Errorf("%d of the last %d fetches took under 4 s, and the download stalled for %v", quick, len(r.Fetches)/2, r.Stall)
	}
}
