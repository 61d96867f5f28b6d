package tcpsock

import (
	"sync"
	"time"
)

// A sender takes what its kernel has accepted for sent. On loopback the two kernel buffers grow to
// megabytes at once, since Linux sizes the sender's by segments and window, and the receiver's by
// its fastest read. Behind a slow link, the sender then waits a minute with no sign of progress.

const (
	// smallSegment is Ethernet's. Loopback's is 64 KiB.
	smallSegment = 1460

	// A receive buffer grows only to what is read in an eighth of a second, or to leastIntake.
	// At freeIntake the reader is so fast that the kernel may do as it likes.
	leastIntake, freeIntake = 32 << 10, 128 << 10
	// firstBurst is what a reader may take into its own buffer, however slow its link.
	firstBurst = 512 << 10
	// wideIntake is the window after Widen.
	wideIntake = 384 << 10
)

// An Intake keeps a sender from running far ahead of a slow reader. The zero value is ready, and
// serves one connection, whose listener should have had SmallSegments. It does nothing off Linux.
type Intake struct {
	total  int64
	since  time.Time
	recent int // bytes since then
	size   int
	sizing sync.Mutex
}

// Widen lets the sender's next message leave its kernel at once. Any goroutine may call it.
func (in *Intake) Widen(c *Conn) {
	in.sizing.Lock()
	defer in.sizing.Unlock()
	c.openWindow(wideIntake)
}

// Read reads from c.
func (in *Intake) Read(c *Conn, p []byte) (int, error) {
	if in.size >= freeIntake {
		return c.Read(p)
	}
	// The kernel enlarges a buffer only in a read. It is fixed for no longer than that, since a
	// fixed one drops segments when it is full, and their sender then backs off for up to two minutes.
	in.sizing.Lock()
	fixed := c.fixReceive(max(in.size, leastIntake))
	in.sizing.Unlock()
	n, err := c.Read(p)
	if !fixed {
		in.size = freeIntake
		return n, err
	}
	c.freeReceive()
	in.total += int64(n)
	if in.total > firstBurst {
		if now := time.Now(); now.Sub(in.since) > time.Second {
			in.since, in.recent = now, 0
		}
		in.recent += n
		in.size = max(in.size, in.recent/8)
	}
	return n, err
}
