package tcpsock

// A phase is how far a connection has come, as far as our own FIN is concerned.
type phase uint8

const (
	sending  phase = iota // our FIN has not been acknowledged, or not been sent
	finAcked              // the peer has every byte and the FIN
	gone                  // it is over, cleanly or not, or the kernel will not say
)

// A glimpse is what a kernel that counts no bytes still shows of a connection.
type glimpse struct {
	phase phase
	// If bounded is set, the peer has acknowledged all but unacked of the bytes written, and perhaps more.
	unacked uint64
	bounded bool
}

// Proven is Progress for a caller that vouches for the count. Where the kernel is not Exact,
// Progress assumes that what the kernel took has arrived. Proven counts only what it can show
// to have been acknowledged, so it may be too low until the FIN is acknowledged, but is never too high.
//
// It must not be called from two goroutines at once, nor beside a Write, Read or CloseWrite.
// The send buffer must have been sized with SetProvableWriteBuffer.
func (c *Stream) Proven() (Progress, error) {
	if Exact() {
		return c.Progress()
	}
	if c.proven.Closed {
		return c.proven, nil
	}
	written := c.Written()
	var g glimpse
	if err := c.control.Control(func(fd uintptr) { g = glimpseOf(fd, c.writeClosed.Load()) }); err != nil {
		return c.proven, err
	}
	if g.bounded {
		c.proven.Acked = max(c.proven.Acked, written-min(g.unacked, written))
	}
	// A connection is gone after a reset as well as after FINs both ways, and only its pending error tells
	// which. Until Read has met the peer's FIN, that error must be left for Read to find.
	if g.phase == gone && c.finQueued.Load() && c.sawEOF.Load() {
		c.proven.Closed = true
		c.takeError()
		if !c.hadError.Load() {
			g.phase = finAcked
		}
	}
	if g.phase == finAcked {
		c.proven.Acked, c.proven.End = written, true
	}
	c.proven.Closed = c.proven.Closed || c.writeFailed.Load()
	return c.proven, nil
}

// SetProvableWriteBuffer is SetWriteBuffer for a connection on which Proven is called.
func (c *Stream) SetProvableWriteBuffer(n int) error { return c.SetWriteBuffer(provableBuffer(n)) }
