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
// what the kernel makes of it, and pinned when it cannot.
//
// Pinning is the last resort because a pinned buffer drops the end of the
// window that it has advertised. The destination then backs off, by minutes if
// the stream is stalled that long, and does not notice the window reopen. The
// kernel stretches a buffer that is not pinned instead.
//
// The kernel enlarges a buffer when it is read, so it is checked after each read.
type receiveBuffer struct {
	tunnel Tunnel
	sock   *socket

	borrowed int // on top of receiveFloor
	// wanted is the size that the kernel had chosen. It is zero unless the
	// buffer is pinned, or eased.
	wanted int
	eased  bool
}

func (b *receiveBuffer) charged() int { return receiveFloor + b.borrowed }

// review follows each read.
func (b *receiveBuffer) review() {
	if b.wanted == 0 {
		b.follow()
		return
	}
	if more := b.wanted - b.charged(); more > 0 && b.tunnel.Borrow(more) {
		b.borrowed += more
		b.sock.unpinReceive(b.wanted)
		b.wanted, b.eased = 0, false
	} else if b.eased {
		b.pin()
	}
}

// follow pays for what the kernel has added, or else takes it back.
func (b *receiveBuffer) follow() {
	size := b.sock.receiveSize()
	switch more := size - b.charged(); {
	case more <= 0:
	case size <= maxBuffer && b.tunnel.Borrow(more):
		b.borrowed += more
	default:
		b.wanted = min(size, maxBuffer)
		b.pin()
	}
}

// pin keeps an eighth in hand for stalled.
func (b *receiveBuffer) pin() {
	b.eased = false
	_ = b.sock.SetReadBuffer((b.charged() - b.charged()/8) / 2) // if it is closed, the next read says so
}

// stalled is for when the tunnel has had no room for a while. With no reads the
// buffer cannot run away, so it is eased: the window opens once more, and what
// was dropped gets in before the destination has backed off far.
func (b *receiveBuffer) stalled() {
	if b.wanted == 0 {
		b.follow()
	}
	if b.wanted != 0 && !b.eased {
		b.eased = true
		b.sock.unpinReceive(b.charged())
	}
}

// idle gives back the loan of an empty buffer. It is pinned meanwhile, since
// the large window that it advertised cannot be taken back.
func (b *receiveBuffer) idle() {
	if b.borrowed == 0 {
		return
	}
	b.wanted = max(b.wanted, b.charged())
	b.tunnel.Repay(b.borrowed)
	b.borrowed = 0
	b.pin()
}
