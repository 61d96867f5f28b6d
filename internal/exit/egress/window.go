package egress

import "time"

// Sizes of a socket's kernel buffers, as the kernel counts them: twice what is
// asked for, and about twice the payload that they hold.
const (
	// receiveFloor holds the 64 KiB window that the handshake has promised.
	receiveFloor = 80 << 10
	sendFloor    = 16 << 10
	maxBuffer    = 8 << 20

	// TCPCost is the memory that a connection takes before it borrows any: both
	// floors, one write in progress, and its goroutines.
	TCPCost = receiveFloor + sendFloor + sendFloor/2 + 12<<10
	// TCPKernelCost is the part of TCPCost that lies outside the process.
	TCPKernelCost = receiveFloor + sendFloor
)

const (
	// longRoundTrip is the longest path to a destination for which buffers grow.
	longRoundTrip = 500 * time.Millisecond
	// shrinkAfter is how long an empty buffer keeps what it borrowed.
	shrinkAfter = 5 * time.Second
)

// A window is one kernel buffer, sized by us because the kernel would grow it
// to megabytes that no budget knows of. It doubles, by a loan, when a whole
// buffer's worth moves within a round trip and the path to the destination is
// what holds the stream back. It shrinks only when empty, since shrinking a
// full one frees nothing.
type window struct {
	tunnel     Tunnel
	set        func(int) error
	floor, max int
	size       int // floor <= size; the difference is borrowed

	since   time.Time
	moved   int  // bytes since then
	limited bool // the socket made us wait since then
}

func newWindow(tunnel Tunnel, set func(int) error, floor, limit int) window {
	return window{tunnel: tunnel, set: set, floor: floor, max: limit, size: floor}
}

func (w *window) grown() bool { return w.size > w.floor }

// restart forgets what has moved: the tunnel turned out to be the bottleneck.
func (w *window) restart(now time.Time) { w.since, w.moved, w.limited = now, 0, false }

func (w *window) observe(now time.Time, n int, limited bool) {
	if now.Sub(w.since) > longRoundTrip {
		w.restart(now)
	}
	w.moved, w.limited = w.moved+n, w.limited || limited
	if !w.limited || w.moved < w.size/2 || w.size >= w.max {
		return
	}
	if more := min(w.size, w.max-w.size); w.tunnel.Borrow(more) {
		w.resize(w.size + more)
	}
	w.restart(now)
}

func (w *window) shrink() {
	if w.grown() {
		w.tunnel.Repay(w.size - w.floor)
		w.resize(w.floor)
	}
}

// resize fails only on a closed socket, which the next read or write reports.
func (w *window) resize(n int) {
	w.size = n
	_ = w.set(n / 2)
}
