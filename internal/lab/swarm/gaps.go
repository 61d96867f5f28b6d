package swarm

import (
	"context"
	"net"
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// leastGap is the shortest silence in a call that is noted.
const leastGap = 300 * time.Millisecond

// call makes one, and notes the silences in it.
func (v *visit) call(ctx context.Context) {
	u := v.user(callOrigin(v.worker.host()))
	dial := u.Dial
	u.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &listened{Conn: conn, visit: v, heard: v.worker.clock.now()}, nil
	}
	_ = u.Call(ctx, bout)
}

// A listened call has one reader, which goes on until the call is hung up.
type listened struct {
	net.Conn
	visit *visit
	heard time.Duration
}

func (l *listened) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	v := l.visit
	gap := window{l.heard, v.worker.clock.now()}
	l.heard = gap.to
	if gap.to-gap.from >= leastGap {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.gaps = append(v.gaps, gap)
	}
	return n, err
}

// recordLongest adds to h the longest of the waits that began during w, if any did.
func recordLongest(h *Histogram, waits []window, w window) {
	var longest time.Duration
	for _, wait := range waits {
		if w.covers(wait.from) {
			longest = max(longest, wait.to-wait.from)
		}
	}
	if longest > 0 {
		h.record(load.Wait(longest))
	}
}
