package egress

import (
	"time"

	"larchway.example/larchway/internal/session"
)

// Sizes of a socket's kernel buffers, as the kernel counts them: twice what is
// asked for. A connection is wide, with the usual sizes or more, unless the exit is
// short of memory. Then one that is idle is made narrow, and so is a new one that
// cannot be paid for. A narrow connection works, slowly, and widens when it can.
const (
	usualReceive  = 128 << 10 // Linux's default
	usualSend     = 16 << 10
	narrowReceive = 12 << 10 // a message, or the start of a reply
	narrowSend    = 4608     // Linux's least
	maxBuffer     = 8 << 20
	// overrun is how far the kernel may stretch a buffer unpaid, for what its window has invited.
	overrun = 64 << 10

	// TCPKernelCost is the part of TCPCost that lies outside the process: both
	// buffers, and the socket itself.
	TCPKernelCost = narrowReceive + narrowSend + 2560
	// TCPCost is the memory that a narrow connection takes, with a write in progress.
	TCPCost = TCPKernelCost + narrowSend/2 + 512
	// WideKernelCost and WideCost are what a wide one adds before it borrows any.
	WideKernelCost = usualReceive - narrowReceive + usualSend - narrowSend
	WideCost       = WideKernelCost + (usualSend-narrowSend)/2
)

const (
	// longRoundTrip is the longest path to a destination for which buffers grow.
	longRoundTrip = 500 * time.Millisecond
	// shrinkAfter is how long an empty buffer keeps what it borrowed. A full one
	// is never shrunk, since that frees nothing.
	shrinkAfter = 5 * time.Second
)

// buffers holds a connection's kernel buffers to what is paid for.
type buffers struct {
	tcp     *TCP
	wide    bool
	send    sendBuffer
	receive receiveBuffer
	// When bytes last moved either way, and when they last came.
	usedAt, readAt session.Time
	tidyAt         session.Time
}

// start follows the dial, for which wide was chosen.
func (b *buffers) start(now session.Time, t *TCP) {
	b.tcp, b.usedAt, b.tidyAt = t, now, now+shrinkAfter
	b.send = sendBuffer{lender: t.tunnel, sock: t.sock, max: t.egress.maxSend}
	b.receive = receiveBuffer{lender: t.tunnel, sock: t.sock, floor: narrowReceive}
	if !b.wide {
		b.send.resize(narrowSend)
		return
	}
	b.send.resize(usualSend)
	b.receive.floor = usualReceive
}

// use comes before bytes move.
func (b *buffers) use(now session.Time) {
	b.usedAt, b.tidyAt = now, min(b.tidyAt, now+shrinkAfter)
	if !b.wide && b.tcp.tunnel.Widen() {
		b.wide = true
		b.send.resize(usualSend)
		b.receive.widen()
	}
}

func (b *buffers) reviewReceive(n int) {
	b.readAt = b.usedAt
	b.receive.invited = 0
	b.receive.review(n)
}

func (b *buffers) wrote(now session.Time, n int, queued uint64) {
	if b.wide {
		b.send.wrote(now, n, queued)
	}
}

// tidy gives back what idle buffers hold, and returns when to look again.
func (b *buffers) tidy(now session.Time) (next session.Time) {
	if now < b.tidyAt {
		return b.tidyAt
	}
	t := b.tcp
	sent := t.up.pollAt == 0 && len(t.up.pending) == 0
	if sent && now-b.send.since >= shrinkAfter {
		b.send.shrink()
	}
	received := !t.sock.polled.Readable() || t.sock.polled.Empty()
	if received && now-b.readAt >= shrinkAfter {
		b.receive.idle()
		t.down.stalled = false // the next bytes must have the buffer reviewed
	}
	b.tidyAt = now + shrinkAfter/2
	if !sent || !received || now-b.usedAt < shrinkAfter {
		return b.tidyAt
	}
	if b.wide && t.tunnel.Narrow() {
		b.wide = false
		b.send.resize(narrowSend)
		b.receive.shrink(narrowReceive)
	}
	if !b.wide {
		b.tidyAt = session.Never
	}
	return b.tidyAt
}

// A sendBuffer is sized by us, because the kernel would grow it to megabytes
// that no budget knows of. It doubles, by a loan, when it is what holds the
// stream back and a whole buffer's worth moves within a round trip.
type sendBuffer struct {
	lender Lender
	sock   *socket
	size   int // what is above usualSend is borrowed
	max    int

	since session.Time
	moved int  // bytes since then
	full  bool // it was full at some time since then
}

func (b *sendBuffer) grown() bool { return b.size > usualSend }

// wrote notes that n bytes were written, and how many are unacknowledged.
func (b *sendBuffer) wrote(now session.Time, n int, queued uint64) {
	if now-b.since > longRoundTrip {
		b.since, b.moved, b.full = now, 0, false
	}
	b.moved, b.full = b.moved+n, b.full || queued >= uint64(b.size/2)
	if !b.full || b.moved < b.size/2 || b.size >= b.max {
		return
	}
	if more := min(b.size, b.max-b.size); b.lender.Borrow(more) {
		b.resize(b.size + more)
	}
	b.since, b.moved, b.full = now, 0, false
}

func (b *sendBuffer) shrink() {
	if b.grown() {
		b.lender.Repay(b.size - usualSend)
		b.resize(usualSend)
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
// It is pinned only as a last resort. A pinned buffer drops what it has no room
// for, even within the window that it advertised. If the stream is stalled then,
// the destination backs off by minutes, and nothing that a receiver can send
// makes it try sooner. The kernel stretches a buffer that is not pinned instead.
type receiveBuffer struct {
	lender Lender
	sock   *socket

	floor    int
	borrowed int // on top of that
	// promised is the most that is left of the window that a shrunken buffer advertised, or zero.
	promised int
	held     bool // it is pinned until the next read
	// invited is what it held and had offered when it was first reviewed in this stall, or zero.
	// That can exceed the charge: the kernel offers a larger window within the read that enlarges it.
	invited int
}

func (b *receiveBuffer) charged() int { return b.floor + b.borrowed }

// review follows each read of n bytes, and a wait for a grant.
func (b *receiveBuffer) review(n int) {
	if b.held {
		if b.held = n == 0; !b.held {
			b.sock.unpinReceive(b.charged())
		}
	} else if b.promised > 0 {
		b.honour(n)
	} else if size := b.sock.receiveSize(); size > b.charged() {
		// The kernel can leap past maxBuffer, and advertise a window to match.
		// What grew with no read is filling with a burst, and is left to hold.
		paid := b.pay(min(size, maxBuffer), b.lender.Borrow) && size <= maxBuffer
		if !paid && n > 0 {
			b.sock.unpinReceive(b.charged())
		}
	}
}

// honour pays for what is left of the promised window after a read of n bytes.
// Only if the exit has no memory for that is the buffer pinned.
func (b *receiveBuffer) honour(n int) {
	b.promised = max(b.promised-n, b.floor)
	if b.promised > b.floor && !b.pay(b.promised, b.lender.Honour) {
		b.pin()
		return
	}
	b.promised = 0
	b.sock.releaseReceive()
}

// pin holds the buffer to what is paid for. If the socket is closed, the next read says so.
func (b *receiveBuffer) pin() { _ = b.sock.SetReadBuffer(b.charged() / 2) }

// hold is review for a stream that goes on without a grant. Linux rounds its window up
// to the scale, so segments that are smaller than that never close it, and it stretches
// the buffer for them without end. If that cannot be paid for, they must be dropped.
func (b *receiveBuffer) hold() {
	if b.promised > 0 {
		b.review(0)
		return
	}
	if b.invited == 0 {
		b.invited = b.sock.invited()
	}
	size := b.sock.receiveSize()
	if size > b.charged() && (size > maxBuffer || !b.pay(size, b.lender.Honour)) && size > max(b.charged(), b.invited)+overrun {
		b.held = true
		b.pin()
	}
}

// pay reports whether a buffer of that size is paid for, once lend has been asked.
func (b *receiveBuffer) pay(size int, lend func(int) bool) bool {
	if size > b.charged() && !lend(size-b.charged()) {
		return false
	}
	b.borrowed = size - b.floor
	return true
}

// idle gives back the loan of an empty buffer.
func (b *receiveBuffer) idle() {
	if b.borrowed > 0 {
		b.shrink(b.floor)
	}
}

// shrink makes an empty buffer as small as a new floor. The large window that it advertised
// cannot be taken back, so the kernel may stretch it for a burst until that is reviewed.
func (b *receiveBuffer) shrink(floor int) {
	b.promised, b.held = max(b.promised, b.charged()), false
	b.lender.Repay(b.borrowed)
	b.floor, b.borrowed = floor, 0
	b.sock.unpinReceive(floor)
}

// widen raises a narrow buffer's floor.
func (b *receiveBuffer) widen() {
	size := max(b.charged(), usualReceive)
	b.lender.Repay(b.borrowed - (size - usualReceive))
	b.floor, b.borrowed = usualReceive, size-usualReceive
	if b.promised > size {
		b.review(0)
		return
	}
	b.promised, b.held = 0, false
	b.sock.unpinReceive(size)
	b.sock.openWindow(size / 2)
}
