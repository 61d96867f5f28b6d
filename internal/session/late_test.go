package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
)

func TestAFadedUplinkIsSparedCopiesAndRetries(t *testing.T) {
	t.Parallel()
	const runs = 4
	var total int64
	for seed := range uint64(runs) {
		w := world(t, "clean,rate=3M,loss=10%,queue=2s", seed)
		p := w.Connect(4)
		p.Call(12 * time.Second)
		w.Every(200*time.Millisecond, 12*time.Second, func() { p.Fetch(new(model.Waits)) })
		w.Run(5 * time.Second)
		fault(t, w, "set rate-up=100k") // the first fade might be a throttle
		w.Run(time.Second / 2)
		fault(t, w, "set rate-up=3M")
		w.Run(4500 * time.Millisecond)

		before := w.Stats().Traffic[middlebox.Up].Offered.Bytes
		fault(t, w, "set rate-up=100k")
		w.Run(2 * time.Second)
		total += w.Stats().Traffic[middlebox.Up].Offered.Bytes - before
	}
	// The call and the requests alone are about 37,000. A sender that ignores the fade sends over 90,000.
	if mean := total / runs; mean > 70_000 {
		t.Errorf("%d bytes were sent into the fade", mean)
	}
}

// longestWaitBehindThrottles has a lossy link fade once, and then freezes or throttles each of its four paths.
func longestWaitBehindThrottles(t *testing.T, seed uint64) time.Duration {
	t.Helper()
	w := world(t, "lossy,rate-down=3M,rate-up=1500k,queue=1s", seed)
	p := w.Connect(4)
	download, upload := p.Transfer(false), p.Transfer(true)
	w.Run(3 * time.Second)
	fault(t, w, "set rate=300k")
	w.Run(time.Second / 2)
	fault(t, w, "set rate-down=3M rate-up=1500k")
	w.Run(3 * time.Second)

	fault(t, w, "throttle relay=1 rate=64k")
	for relay := 2; relay <= 4; relay++ {
		fault(t, w, choose(w, "freeze relay=%d", "throttle relay=%d rate=64k"), relay)
	}
	var longest time.Duration
	w.Every(700*time.Millisecond, 6*time.Second, func() {
		began := w.Now
		p.Open().Ask(400, 1, func() { longest = max(longest, w.Now-began) })
	})
	w.Run(16 * time.Second)
	return max(longest, download.Stall, upload.Stall)
}

func TestStreamsMoveWhenEveryCarrierOfAFadingLinkIsThrottled(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "at 30% loss on a link that fades, a stream can stand for over 5 s just after every carrier is throttled or frozen")
	var longest time.Duration
	for seed := range uint64(100) {
		longest = max(longest, longestWaitBehindThrottles(t, seed))
	}
	testkit.Ceiling(t, "the longest wait for a byte", longest, 5*time.Second, 10*time.Second)
}
