package egress

import "time"

// Sizes of a socket's kernel buffers, as the kernel counts them: twice what is
// asked for.
const (
	receiveFloor = 128 << 10 // Linux's default
	sendFloor    = 16 << 10
	maxBuffer    = 8 << 20

	// TCPKernelCost is the part of TCPCost that lies outside the process.
	TCPKernelCost = receiveFloor + sendFloor
	// TCPCost is the memory that a connection takes before it borrows any: both
	// floors, one write in progress, and its goroutines.
	TCPCost = TCPKernelCost + sendFloor/2 + 8<<10
)

const (
	// longRoundTrip is the longest path to a destination for which buffers grow.
	longRoundTrip = 500 * time.Millisecond
	// shrinkAfter is how long an empty buffer keeps what it borrowed. A full one
	// is never shrunk, since that frees nothing.
	shrinkAfter = 5 * time.Second
)

// A sendBuffer is sized by us, because the kernel would grow it to megabytes
// that no budget knows of. It doubles, by a loan, when it is what holds the
// stream back and a whole buffer's worth moves within a round trip.
type sendBuffer struct {
	tunnel Tunnel
	sock   *socket
	size   int // at least sendFloor; the rest is borrowed
	max    int

	since time.Time
	moved int  // bytes since then
	full  bool // it was full at some time since then
}

func (b *sendBuffer) grown() bool { return b.size > sendFloor }

// wrote notes that n bytes were written, and how many are unacknowledged.
func (b *sendBuffer) wrote(now time.Time, n int, queued uint64) {
	if now.Sub(b.since) > longRoundTrip {
		b.since, b.moved, b.full = now, 0, false
	}
	b.moved, b.full = b.moved+n, b.full || queued >= uint64(b.size/2)
	if !b.full || b.moved < b.size/2 || b.size >= b.max {
		return
	}
	if more := min(b.size, b.max-b.size); b.tunnel.Borrow(more) {
		b.resize(b.size + more)
	}
	b.since, b.moved, b.full = now, 0, false
}

func (b *sendBuffer) shrink() {
	if b.grown() {
		b.tunnel.Repay(b.size - sendFloor)
		b.resize(sendFloor)
	}
}

// resize fails only on a closed socket, which the next write reports.
func (b *sendBuffer) resize(n int) {
	b.size = n
	_ = b.sock.SetWriteBuffer(n / 2)
}

// A receiveBuffer is left to the kernel for as long as the session can pay for
// what the kernel makes of it. The kernel enlarges a buffer when it is read, so
// it is checked after each read, and set back if the loan is refused.
//
// It is pinned only while it is idle. A pinned buffer drops what it has no room
// for, even within the window that it advertised. If the stream is stalled then,
// the destination backs off by minutes, and nothing that a receiver can send
// makes it try sooner. The kernel stretches a buffer that is not pinned instead.
type receiveBuffer struct {
	tunnel Tunnel
	sock   *socket

	borrowed int // on top of receiveFloor
	// promised is the most that is left of the window that a pinned buffer advertised, or zero.
	promised int
}

func (b *receiveBuffer) charged() int { return receiveFloor + b.borrowed }

// review follows each read of n bytes, and a wait for a grant.
func (b *receiveBuffer) review(n int) {
	if b.promised > 0 {
		if b.promised = max(b.promised-n, receiveFloor); b.promised == receiveFloor || b.borrow(b.promised) {
			b.sock.unpinReceive(b.promised)
			b.promised = 0
		}
	} else if size := b.sock.receiveSize(); size > b.charged() {
		// The kernel can leap past maxBuffer, and advertise a window to match.
		if !b.borrow(min(size, maxBuffer)) || size > maxBuffer {
			b.sock.unpinReceive(b.charged())
		}
	}
}

// borrow reports whether a buffer of that size is paid for.
func (b *receiveBuffer) borrow(size int) bool {
	if size > b.charged() && !b.tunnel.Borrow(size-b.charged()) {
		return false
	}
	b.borrowed = size - receiveFloor
	return true
}

// idle gives back the loan of an empty buffer. It is pinned meanwhile, since
// the large window that it advertised cannot be taken back.
func (b *receiveBuffer) idle() {
	if b.borrowed == 0 {
		return
	}
	b.promised = b.charged()
	b.tunnel.Repay(b.borrowed)
	b.borrowed = 0
	_ = b.sock.SetReadBuffer(receiveFloor / 2) // if it is closed, the next read says so
}
