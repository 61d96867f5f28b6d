package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/dist"
)

// link is one direction of TCP over 50 ms each way, which loses what lose says.
func link(t *testing.T, lose func(*world) bool) (*world, *tcp) {
	w := must(newWorld(plan{network: "open"}, 1, Options{}))
	carry := func(arrive func()) {
		if !lose(w) {
			w.After(50*time.Millisecond, arrive)
		}
	}
	return w, &tcp{w: w, data: func(_ int, arrive func()) { carry(arrive) }, ack: carry, timedOut: func() { t.Error("it timed out") }}
}

func TestTCPDeliversInOrderUnderLoss(t *testing.T) {
	w, c := link(t, func(w *world) bool { return w.Random.Float64() < 0.3 })
	var delays []time.Duration
	const messages = 1000
	last := -1
	for i := range messages {
		sent := w.Now
		c.write(500, func() {
			if i <= last {
				t.Fatalf("message %d came after %d", i, last)
			}
			last, delays = i, append(delays, w.Now-sent)
		})
		w.Run(50 * time.Millisecond)
	}
	w.Run(time.Minute)
	// Seven in ten arrive at the first try, so a median of over 50 ms is the wait behind others.
	// A few are dropped unsent, in a run of timeouts.
	if median := dist.Of(delays).Percentile(50); len(delays) < messages*9/10 || median <= 50*time.Millisecond || median > 400*time.Millisecond {
		t.Errorf("%d messages came, with a median delay of %v", len(delays), median)
	}
}

func TestTCPResendsOnATimerAndThenGivesUp(t *testing.T) {
	var sends []time.Duration
	w, c := link(t, func(w *world) bool {
		sends = append(sends, w.Now)
		return true
	})
	c.timedOut = func() { c.stopped = true }
	c.write(500, func() { t.Error("it arrived") })
	if w.Run(2 * userTimeout); !c.stopped || len(sends) != 1+int(userTimeout/maxRTO) {
		t.Errorf("stopped: %v; sent at %v", c.stopped, sends)
	}
}
