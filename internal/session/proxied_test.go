package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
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

// Two TCPs carry about a third of these fetches. The others are late, but none may wait 5 s for a byte.
func TestEveryStreamMovesWhereAProxyCannotCarryAll(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := testkit.Must(model.NewWithProxy("tcp-only,loss=4%,rtt=500ms,jitter=25ms,queue=1s,tcp-proxy=cubic", seed+1))
		if longest := longestStandstill(w, w.Connect(2)); longest >= 5*time.Second || len(w.Faults) > 0 {
			t.Errorf("seed %d: a stream waited %v for a byte; faults: %v", seed+1, longest, w.Faults)
		}
	}
}

func TestEveryStreamMovesOnALoneCarrierBehindALossyProxy(t *testing.T) {
	testkit.KnownIssue(t, testkit.MissedGoal, "on a lone carrier behind a proxy that sends by CUBIC, at 10% loss, streams can stand for over 5 s")
	var longest time.Duration
	for seed := range uint64(8) {
		w := testkit.Must(model.NewWithProxy("tcp-only,loss=10%,rtt=200ms,jitter=25ms,queue=1s,tcp-proxy=cubic", seed+1))
		if longest = max(longest, longestStandstill(w, w.Connect(1))); len(w.Faults) > 0 {
			t.Fatalf("seed %d: %v", seed+1, w.Faults)
		}
	}
	testkit.Ceiling(t, "the longest wait for a byte in ms", float64(longest.Milliseconds()), 5000, 15_000)
}

// longestStandstill makes five fetches a second beside a call and a download, and returns the longest that one waited for a byte.
func longestStandstill(w *model.World, p *model.Pair) (longest time.Duration) {
	const d, patience = 40 * time.Second, 30 * time.Second
	p.Transfer(false)
	w.Run(3 * time.Second)
	p.Call(d)
	w.Every(200*time.Millisecond, d, func() {
		c, done := p.Open(), false
		began, movedAt, read := w.Now, w.Now, uint64(0)
		c.Fetch(func() { done = true })
		var watch func()
		watch = func() {
			if c.App.Read > read {
				read, movedAt = c.App.Read, w.Now
			}
			longest = max(longest, w.Now-movedAt)
			switch {
			case done:
			case w.Now > began+patience:
				c.App.OnRead = nil
				c.App.Abort()
			default:
				w.After(50*time.Millisecond, watch)
			}
		}
		watch()
	})
	w.Run(d)
	return longest
}

func TestFetchesGoRoundACarrierThatFreezesBehindAProxy(t *testing.T) {
	t.Parallel()
	r, _ := browseOnAPhone(t, "tcp-only,loss=1%,tcp-proxy=bbr; 10s: freeze relay=3", nil)
	if fetch := r.Fetches.Percentile(1); fetch > 1200*time.Millisecond {
		t.Errorf("a fetch took %v", fetch)
	}
}

func TestALoneJobHasTheLinkBehindAProxy(t *testing.T) {
	t.Parallel()
	measure := func(network, job string) model.Result {
		return testkit.Must(model.Measure("tcp-only,"+network, job, 2, 15*time.Second, 1))
	}
	if r := measure("loss=3%,tcp-proxy=bbr", "download"); r.Transfer < 15 {
		t.Errorf("a download had %.1f Mbit/s", r.Transfer)
	}
	if r := measure("loss=0,tcp-proxy=cubic", "video"); r.Pages.Percentile(0.5) > 500*time.Millisecond {
		t.Errorf("a video's segments took %v", r.Pages.Percentile(0.5))
	}
	if r := measure("loss=3%,tcp-proxy=cubic", "call"); r.OnTime < 0.99 {
		t.Errorf("%.3f of a call was on time", r.OnTime)
	}
	// A call's copies would fill this link.
	if r := measure("loss=1%,rate=200k,queue=1s,tcp-proxy=cubic", "call"); r.OnTime < 0.8 {
		t.Errorf("%.3f of a call was on time on a slow link", r.OnTime)
	}
}

// Three TCPs carry about three fifths of these fetches. Most of those must be quick, so little may go to streams that are then left to wait.
func TestAProxyThatCannotCarryAllFinishesWhatItBegins(t *testing.T) {
	t.Parallel()
	var fetches model.Waits
	for seed := range uint64(3) {
		r := testkit.Must(model.Measure("tcp-only,loss=10%,rtt=200ms,tcp-proxy=cubic", "main", 3, 30*time.Second, seed+1))
		fetches = append(fetches, r.Fetches...)
	}
	if wait := fetches.Percentile(0.4); wait > 7*time.Second {
		t.Errorf("the quickest two fifths of the fetches took up to %v", wait)
	}
}

func TestPagesPassAProxyThatIgnoresLoss(t *testing.T) {
	t.Parallel()
	var pages model.Waits
	for seed := range uint64(6) {
		r := testkit.Must(model.Measure("tcp-only,loss=7%,rtt=140ms,jitter=25ms,queue=1s,tcp-proxy=bbr", "main", 3, 20*time.Second, seed+1))
		pages = append(pages, r.Pages...)
		if wait := r.Fetches.Percentile(0.9); wait > 2500*time.Millisecond {
			t.Errorf("seed %d: fetches took %v", seed+1, wait)
		}
	}
	if wait := pages.Percentile(0.5); wait > 7*time.Second {
		t.Errorf("the median page took %v", wait)
	}
}
