package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/session"
)

func TestOnlyDatagramsThatLeaveAreCounted(t *testing.T) {
	for _, size := range []int{160, 4000} {
		w := world(t, "clean", 1)
		p, arrived := w.Connect(4), 0
		w.Run(time.Second)
		p.Client.OnEvent = func(e session.Event) {
			if e.Kind == session.Datagram {
				arrived += len(e.Data) - 7
			}
		}
		const offered = 20 << 20
		for range offered / size {
			_ = p.Exit.SendCounted(w.Now, 1, make([]byte, 7+size), size)
		}
		p.Exit.Flush()
		w.Run(5 * time.Second)
		// Some are lost on the way, or cut short by their deadline.
		if got := p.Exit.TakeCarried(); arrived == 0 || got < arrived || got > arrived*3/2 || p.Exit.TakeCarried() != 0 {
			t.Errorf("of %d bytes in datagrams of %d, %d arrived and %d were counted", offered, size, arrived, got)
		}
	}
}
