package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// Release 0.4's fetches took under 400 ms here. See journal/checking-phones-without-udp.md.
func TestFetchesAreQuickThoughEachFlowIsPoliced(t *testing.T) {
	t.Parallel()
	r, _ := browseOnAPhone(t, "tcp-only,loss=0,flow-police=4M", nil)
	if wait := r.Fetches.Percentile(0.99); wait > 400*time.Millisecond {
		t.Errorf("the slowest fetches took %v", wait)
	}
}

func TestACallIsOnTimeBehindAProxyThatSendsByBBR(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, `of the call was on time`, "behind a proxy that sends by BBR, a call has no copies, and loss makes it late")
	r, _ := browseOnAPhone(t, "tcp-only,loss=5%,tcp-proxy=bbr", nil)
	switch {
	case r.OnTime < 0.7:
		t.Fatalf("a share of %.2f is far worse than the known issue's", r.OnTime)
	case r.OnTime < 0.97:
		t.Fatalf("%.2f of the call was on time", r.OnTime)
	}
}
