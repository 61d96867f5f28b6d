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
	// overrun is how far the kernel may stretch a buffer beyond what its window could need.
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
	b.receive = receiveBuffer{lender: t.tunnel, guarantor: t.tunnel, sock: t.sock, floor: narrowReceive}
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
	if !b.wide && b.receive.mayReach(UsualWindow, usualReceive) && b.tcp.tunnel.Widen() {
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
// It is never pinned for want of memory to honour its window. A pinned buffer drops what it
// has no room for. If the stream is stalled then, the destination backs off by minutes, and
// nothing that a receiver can send makes it try sooner. The kernel stretches a buffer that is not pinned.
type receiveBuffer struct {
	lender    Lender
	guarantor Guarantor
	sock      *socket

	floor    int
	borrowed int // on top of that
	// promised is what the window has invited on top of both. Only reading uses it up.
	promised int
	finished bool // the destination has ended, so its window no longer matters
	held     bool // it is pinned until the next read
	// invited is what it held and had offered when it was first reviewed in this stall, or zero.
	invited int
}

func (b *receiveBuffer) charged() int { return b.floor + b.borrowed }

// allowed is the size that is on the exit's books.
func (b *receiveBuffer) allowed() int { return b.charged() + b.promised }

// allow puts a size on the books. What is not paid for is promised.
func (b *receiveBuffer) allow(size int) {
	if promised := max(size-b.charged(), 0); promised != b.promised {
		b.promised = promised
		b.guarantor.Promise(promised)
	}
}

// mayReach reports whether the exit could answer for a buffer of that size.
func (b *receiveBuffer) mayReach(offer Offer, size int) bool {
	return size <= b.allowed() || b.guarantor.MayOffer(offer, size-b.allowed())
}

// review follows each read of n bytes, and a wait for a grant.
func (b *receiveBuffer) review(n int) {
	before := b.allowed()
	b.allow(before - n)
	if b.held {
		if n > 0 {
			b.held = false
			b.sock.unpinReceive(b.allowed())
		}
		return
	}
	// The kernel can leap past maxBuffer, and advertise a window to match.
	size := b.sock.receiveSize()
	if wanted := min(size, maxBuffer); wanted > b.charged() && b.mayReach(LargeWindow, wanted) {
		b.borrow(wanted)
	}
	if size <= b.allowed() {
		return
	}
	if size > before { // the kernel offers a larger window within the read that enlarges the buffer
		b.sock.openWindow(b.charged()) // or the next such step would be as large
		b.allow(max(b.allowed(), b.sock.invited()))
	}
	// What grew with no read is filling with a burst, and is left to hold.
	if n > 0 {
		b.sock.unpinReceive(b.allowed())
	}
}

// hold is review for a stream that goes on without a grant. Whatever the window had invited is
// accepted. But Linux rounds its window up to the scale, so segments that are smaller than that never
// close it, and it stretches the buffer for them without end. Those must be dropped at some point.
func (b *receiveBuffer) hold() {
	if b.invited == 0 {
		b.invited = max(b.sock.invited(), b.allowed()/2)
		b.allow(max(b.allowed(), b.invited))
	}
	size := b.sock.receiveSize()
	if size <= b.allowed() {
		return
	}
	trickling := size > 2*b.invited+overrun // the kernel counts up to twice a full packet's payload
	if trickling && (size > maxBuffer || !b.mayReach(UsualWindow, size)) {
		b.held = true
		_ = b.sock.SetReadBuffer(b.allowed() / 2) // if the socket is closed, the next read says so
		return
	}
	b.allow(size)
}

// borrow pays for a buffer of that size, if the session can.
func (b *receiveBuffer) borrow(size int) {
	allowed := b.allowed()
	if b.lender.Borrow(size - b.charged()) {
		b.borrowed = size - b.floor
		b.allow(allowed)
	}
}

// idle gives back the loan of an empty buffer.
func (b *receiveBuffer) idle() {
	if b.borrowed > 0 {
		b.shrink(b.floor)
	}
}

// finish follows the destination's end.
func (b *receiveBuffer) finish() {
	b.lender.Repay(b.borrowed)
	b.borrowed, b.finished = 0, true
	b.allow(0)
}

// shrink has an empty buffer pay for no more than a new floor. The rest of its window becomes a promise.
func (b *receiveBuffer) shrink(floor int) {
	needed := b.windowCost()
	b.lender.Repay(b.borrowed)
	b.floor, b.borrowed, b.held = floor, 0, false
	b.allow(needed)
	b.sock.unpinReceive(b.allowed())
}

// windowCost returns the memory that an empty buffer would need if its window were filled.
func (b *receiveBuffer) windowCost() int {
	if b.finished {
		return 0
	}
	window := b.sock.invited()
	if window == 0 { // this kernel does not tell
		return b.allowed()
	}
	return max(window, min(b.allowed(), window+window/4)) // the quarter is the kernel's overhead
}

// widen raises a narrow buffer's floor.
func (b *receiveBuffer) widen() {
	allowed := b.allowed()
	size := max(b.charged(), usualReceive)
	b.lender.Repay(b.borrowed - (size - usualReceive))
	b.floor, b.borrowed = usualReceive, size-usualReceive
	b.allow(allowed)
	// Setting a size pins the buffer for an instant, in which part of a burst could be dropped.
	if b.held || b.sock.receiveSize() < size {
		b.held = false
		b.sock.unpinReceive(b.allowed())
	}
	b.sock.openWindow(b.allowed() / 2)
}
