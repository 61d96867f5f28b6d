package session_test

import (
	"math"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/traffic"
	"larchway.example/larchway/internal/session"
)

// No round trip ends for 3 s, and then the link has a quarter of its rate for all that the carriers hold.
func TestOrderedStreamsMoveThroughAFadeInEachDirection(t *testing.T) {
	testkit.KnownIssue(t, testkit.MissedGoal, "on tls, streams can stand for over 5 s when an overloaded link fades in each direction in turn")
	for seed := range uint64(3) {
		w := world(t, "clean,rate=4M,queue=2s,loss=2%", seed)
		p := w.ConnectBy(session.Ordered, 4)
		p.Transfer(false)
		var longest time.Duration
		w.Every(200*time.Millisecond, 13*time.Second, func() {
			ask(w, p, traffic.FetchSize, &longest)
			ask(w, p, 70e3, &longest)
		})
		w.Run(10 * time.Second)
		fault(t, w, "hold dir=down for=1300ms")
		fault(t, w, "set rate-down=1M")
		w.Run(1300 * time.Millisecond)
		fault(t, w, "hold dir=up for=1700ms")
		w.Run(8 * time.Second)
		testkit.Ceiling(t, "the longest wait", longest, 5*time.Second, 10*time.Second)
	}
}

// The carriers take the longer route for a queue at first, and slow down for some seconds.
// The model's TCP has no congestion control, so the upload can still hold the download's receipts up.
func TestOrderedTransfersMostlyRecoverOnALongerRoute(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	testkit.Odds{Known: 0.27, Worse: 0.5}.Try(t, "the download had under half of the link", 14, func(seed uint64) bool {
		return downloadOnALongerRoute(t, seed) < 1.5e6
	})
}

func TestOrderedTransfersRecoverOnALongerRoute(t *testing.T) {
	testkit.KnownIssue(t, testkit.MissedGoal, "on tls, a session can stay slow after its round trip becomes several times longer")
	slow, least := 0, math.Inf(1)
	for seed := range uint64(30) {
		rate := downloadOnALongerRoute(t, seed)
		least = min(least, rate)
		if rate < 1.5e6 {
			slow++
		}
	}
	testkit.Ceiling(t, "the number of slow downloads", slow, 0, 18)
	testkit.Floor(t, "the slowest download, in bit/s,", least, 1.5e6, 50e3)
}

func downloadOnALongerRoute(t *testing.T, seed uint64) (bitsASecond float64) {
	w := world(t, "clean,rate=3M", seed)
	p := w.ConnectBy(session.Ordered, 3)
	download := p.Transfer(false)
	p.Transfer(true)
	w.Every(200*time.Millisecond, time.Minute, func() { p.Open().Ask(100, 100, func() {}) })
	w.Run(10 * time.Second)
	fault(t, w, "set rtt=500ms")
	fault(t, w, "throttle rate=200k for=6s")
	w.Run(30 * time.Second)
	before := download.Read
	w.Run(10 * time.Second)
	return float64(download.Read-before) * 8 / 10
}

// The uplink has room for a call and five requests a second, but not for a copy of them on each path.
func TestOrderedCopiesSeldomKeepAThinUplinkFull(t *testing.T) {
	testkit.Slow(t)
	const seeds = 14
	testkit.Rarely(t, "a stream waited over a second", slowOnAThinUplink(t, seeds), seeds, 0.25)
}

func TestOrderedCopiesNeverKeepAThinUplinkFull(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, testkit.MissedGoal, "on tls, copies can keep a thin uplink full")
	testkit.Ceiling(t, "the number of runs in which a stream waited over a second", slowOnAThinUplink(t, 20), 0, 12)
}

func slowOnAThinUplink(t *testing.T, seeds int) (slow int) {
	for seed := range uint64(seeds) {
		w := world(t, "clean,queue=500ms,rate-up=250k", seed)
		p := w.ConnectBy(session.Ordered, 3)
		p.Call(30 * time.Second)
		var longest time.Duration
		w.Every(200*time.Millisecond, 30*time.Second, func() { ask(w, p, traffic.FetchSize, &longest) })
		w.Run(15 * time.Second)
		longest = 0
		if w.Run(15 * time.Second); longest > time.Second {
			slow++
		}
	}
	return slow
}
