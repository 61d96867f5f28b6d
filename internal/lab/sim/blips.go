package sim

import (
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// blips is a run of short outages that change no address. Each begins soon after the client has
// recovered from the last, and is timed from its end. The user has a stream that is fed all the
// time, or else is idle as each begins, and makes a request at some moment of it.
func blips(when period, idle bool) func(*trial) {
	return func(t *trial) {
		const outages = 4
		stop, moved := t.warm(when), false
		stop()
		if !idle {
			s := must(t.run.connect(load.Download))
			s.App.OnRead = func() { moved = true }
			s.App.Send(1)
			t.forever(100*time.Millisecond, func() { s.Origin.Send(messageSize) })
		}
		t.begin()
		for range outages {
			t.Run(t.span(2*second, 15*second))
			if idle {
				t.Run(12 * second)
			}
			d := t.span(5*second, 20*second, 20*second)
			t.client.censor("blackout", "", d)
			if idle {
				t.After(t.between(0, d), func() {
					s := must(t.run.connect(load.Message))
					s.Ask(messageSize, messageSize, func() {
						moved = true
						s.App.CloseWrite()
					})
				})
			}
			t.Run(d)
			back := t.Now
			moved = false
			t.RunUntil(patience, func() bool { return moved })
			t.add(Return, seconds(t.Now-back))
		}
		t.end(0)
	}
}
