package session_test

import (
	"math"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/dist"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
)

// Jitter can end the start before it has been measured, and a busy sender then measures it only in drains.
func TestJitterDoesNotSlowANewSession(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := pooled(t, "clean,jitter=70ms,queue=400ms", "main", 5)
	if page := r.Pages.Percentile(0.95); page > 1700*time.Millisecond {
		t.Errorf("one page in twenty took %v", page)
	}
}

const farAndJittery = "clean,rtt=800ms,loss=1%,jitter=30ms"

func slowOnAFarLink(r model.Result) bool {
	return r.Pages.Percentile(0.5) > 4200*time.Millisecond || r.Transfer < 8
}

func TestTheMainJobOnAFarAndJitteryLink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var runs []model.Result
	testkit.Odds{Known: 0.4, Worse: 0.57}.Try(t, "pages or the download were slow", 12, func(run uint64) bool {
		r, err := model.Measure(farAndJittery, "main", 4, 40*time.Second, run+1)
		if err != nil {
			t.Fatal(err)
		}
		runs = append(runs, r)
		return slowOnAFarLink(r)
	})
	if r := model.Pool(runs); r.Fetches.Percentile(0.9) > 1900*time.Millisecond || r.OnTime < 0.99 {
		t.Errorf("fetches took %v, and %.3f of the call was on time", r.Fetches.Percentile(0.9), r.OnTime)
	}
}

func TestEverySessionOnAFarAndJitteryLinkFindsItsRate(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "with 800 ms of round trip and 30 ms of jitter, two new sessions in five are slow")
	slow, least := 0, math.Inf(1)
	for seed := range uint64(20) {
		r, err := model.Measure(farAndJittery, "main", 4, 40*time.Second, seed+1)
		testkit.Check(t, err)
		least = min(least, r.Transfer)
		if slowOnAFarLink(r) {
			slow++
		}
	}
	testkit.Ceiling(t, "the number of slow sessions", slow, 0, 14)
	testkit.Floor(t, "the slowest download, in Mbit/s,", least, 8, 0.4)
}

// Half of all packets are later than the jitter's mean, and none of those met a queue.
func TestPagesFindTheRateOfALongLossyJitteryPath(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var pages model.Waits
	for seed := range uint64(4) {
		w := world(t, "clean,rate-down=50M,rate-up=10M,rtt=200ms,jitter=40ms,loss-down=25%,loss-up=5%", seed)
		p := w.Connect(4)
		w.Every(100*time.Millisecond, 20*time.Second, func() { p.Fetch(new(model.Waits)) })
		w.Every(2500*time.Millisecond, 20*time.Second, func() { p.Page(&pages, traffic.BigPage) })
		w.Run(50 * time.Second)
	}
	if median := pages.Percentile(0.5); median > 3*time.Second {
		t.Errorf("half of the pages took over %v", median)
	}
}

// This is the load of a hop's 50 users, with no download. A busy machine scatters delays about as much. See journal/domestic-hop.md.
func TestABrowsingCrowdFindsTheRateOfAFastLossyLink(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "at 30% loss, a session that only browses can take a link of 100 Mbit/s for one of 25 to 50")
	const d = 15 * time.Second
	var slowestPages time.Duration
	misread, least := 0, math.Inf(1)
	for seed := range uint64(16) {
		w := world(t, "lossy,rate-down=100M,rate-up=100M,jitter=3ms", 1+seed)
		p := w.Connect(4)
		p.Client.Pool.Stretch(256 << 20)
		var pages model.Waits
		w.Every(40*time.Millisecond, d, func() { p.Fetch(new(model.Waits)) })
		w.Every(300*time.Millisecond, d, func() { p.Page(&pages, traffic.SmallPage) })
		var rates []float64
		for w.Run(5 * time.Second); w.Now < d; w.Run(100 * time.Millisecond) {
			rates = append(rates, p.Exit.Stats().SendRate*8/1e6)
		}
		w.Run(10 * time.Second)
		mbit := dist.Of(rates).Percentile(50)
		if mbit < 60 {
			misread++
		}
		least, slowestPages = min(least, mbit), max(slowestPages, pages.Percentile(0.5))
	}
	testkit.Ceiling(t, "the number of sessions in 16 that allow under 60 Mbit/s", misread, 0, 6)
	testkit.Floor(t, "the lowest rate, in Mbit/s,", least, 60, 10)
	testkit.Ceiling(t, "the slowest session's median page", slowestPages, time.Second, 12*time.Second)
}
