package session_test

import (
	"testing"
	"time"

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
