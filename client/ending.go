package client

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// A closed stream has no owner left to give up on it, so it does that itself, as
// a closed TCP socket does.
const (
	// linger is how long it waits for the destination's end, once that has the
	// whole upload. Nothing is lost after it, so there is no event.
	linger = time.Minute
	// orphanTimeout is how long its upload may make no progress. It is far beyond
	// any outage that a session survives.
	orphanTimeout = 15 * time.Minute
)

// settleWait is how long a stream_reset event waits for a proxy's application to take the last bytes.
const settleWait = 500 * time.Millisecond

// ending is how far a Conn's stream is from being over. Client.mu guards it.
type ending struct {
	delivered   bool // the destination has the whole upload, and its end
	deliveredAt time.Time
	ended       bool // whole or reset, so that it no longer counts against MaxStreams
	reset       *ResetError
	doom        *ResetError // what is known of it before it is final
	orphan      *time.Timer

	interrupted bool    // its event waits for Abandon
	rejected    bool    // an abort is the destination's fault
	passedOn    *uint64 // what Abandon gave for the download's offset
	fewer, more uint64  // what Doubt gave

	// While a proxy rewrites the download, an event is only owed. It then states what was given.
	rewriting, owed bool
	given           *uint64
	holds           int // calls of Hold that are not settled

	// What earlier exchanges wrote and read, which the event leaves out.
	writtenBefore, readBefore uint64

	done, settled latch // for ended, and for delivered or ended
}

// A latch is a channel that is closed once, and made only if someone asks.
type latch struct {
	ch   chan struct{}
	open bool
}

func (l *latch) release() {
	if l.ch != nil && !l.open {
		close(l.ch)
	}
	l.open = true
}

func (l *latch) wait() <-chan struct{} {
	if l.ch == nil {
		l.ch = make(chan struct{})
		if l.open {
			close(l.ch)
		}
	}
	return l.ch
}

// Close is like a TCP socket's: what was written is still delivered, and the
// stream is then reset if the destination has sent, or sends, bytes that go unread.
// If those are over 16 MiB, the reset does not wait for the upload.
// A destination that has everything gets a minute to close its side, and one
// that takes nothing for 15 minutes is reset.
func (c *Conn) Close() error {
	now := c.client.lock()
	defer c.client.unlock(now)
	if c.closed {
		return net.ErrClosed
	}
	if c.openLocked(now) {
		c.stream.Close(now)
	}
	c.closeLocked()
	c.watchOrphanLocked()
	return nil
}

// Abort closes the stream at once, dropping what is not yet delivered. The
// destination sees a reset.
func (c *Conn) Abort() error {
	now := c.client.lock()
	defer c.client.unlock(now)
	if c.closed {
		return net.ErrClosed
	}
	c.abortLocked(now, session.ReasonAborted)
	c.closeLocked()
	return nil
}

// Interrupt is for a proxy that is stopping. It cuts the stream as Client.Close
// would, so what has arrived can still be read. The stream_reset event waits
// until the Conn is closed, as a rule by Abandon.
func (c *Conn) Interrupt() {
	now := c.client.lock()
	defer c.client.unlock(now)
	if !c.closed && c.reset == nil {
		c.interrupted = true
		c.interruptLocked(now)
	}
}

// Release is Abort, with no event, for a stream whose exchange is over. It does
// nothing, and reports false, unless Passed counts all that was written.
func (c *Conn) Release() bool {
	now := c.client.lock()
	defer c.client.unlock(now)
	if c.closed || c.stream == nil {
		return false
	}
	if c.stream.Passed() < c.written {
		return false
	}
	c.releaseLocked(now)
	c.closeLocked()
	return true
}

// NextExchange is for a proxy that uses the stream for another request. The offsets of a
// stream_reset event then count from here.
func (c *Conn) NextExchange() {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	c.writtenBefore, c.readBefore, c.given = c.written, c.read, nil
}

// Hold is for a proxy, whose application may never get all that arrived. The proxy calls settle once
// the application has everything, or after Abandon. A stream_reset event waits for that, but not for
// an application that has paused: it then says that its count is pending.
func (c *Conn) Hold() (settle func()) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	c.holds++
	return sync.OnceFunc(func() {
		c.client.mu.Lock()
		defer c.client.mu.Unlock()
		c.holds--
		if c.owed {
			c.logResetLocked()
		}
	})
}

// Rewrite is for a proxy that changes the download as it passes it on. A stream_reset event
// then waits, even beyond Close, until the proxy calls gave with how many bytes its application got.
func (c *Conn) Rewrite() (gave func(n uint64)) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	c.rewriting = true
	return func(n uint64) {
		c.client.mu.Lock()
		defer c.client.mu.Unlock()
		c.rewriting, c.given = false, &n
		if c.owed {
			c.logResetLocked()
		}
	}
}

// Reject is for a proxy that finds the destination's answer malformed or cut short.
// The Abort or Abandon that follows has the reason "bad_response", and not "aborted".
func (c *Conn) Reject() {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if !c.closed {
		c.rejected = true
	}
}

// Doubt is for a proxy that cannot tell exactly what its application got, and comes before Abandon. The application
// may have so many bytes fewer or more than the proxy counts, so the stream_reset event states both bounds.
func (c *Conn) Doubt(fewer, more uint64) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	c.fewer, c.more = fewer, more
}

// inDoubtLocked ignores a doubt that can only be about the proxy's own greeting.
func (c *Conn) inDoubtLocked() bool {
	passedAny := c.read > 0 || c.given != nil
	return passedAny && (c.fewer > 0 || c.more > 0)
}

// Abandon is Abort for a proxy that has lost its application, and so never
// passes on the last lost bytes that it read. The stream_reset event states what
// the application did get. There is one even if the stream had arrived whole,
// and a second if the first stated too much. After Close, it leaves the stream to end by itself.
func (c *Conn) Abandon(lost uint64) error {
	now := c.client.lock()
	defer c.client.unlock(now)
	if c.passedOn != nil {
		return net.ErrClosed
	}
	passed := c.read - min(lost, c.read)
	c.passedOn = &passed
	logged := c.reset != nil && !c.interrupted
	if logged && (passed < c.reset.DownDelivered || c.inDoubtLocked()) {
		c.logResetLocked()
	}
	arrivedWhole := c.reset == nil && c.ended
	if arrivedWhole && (lost > 0 || !c.closed && (c.rejected || c.stream.Readable() > 0)) {
		c.resetWholeLocked()
	}
	if c.closed {
		return net.ErrClosed
	}
	c.abortLocked(now, session.ReasonAborted)
	c.closeLocked()
	return nil
}

// resetWholeLocked states a reset for a stream that has arrived whole, but not at its application.
func (c *Conn) resetWholeLocked() {
	e := &session.ResetError{Stream: c.stream.ID(), Reason: session.ReasonAborted, UpDelivered: c.written, UpExact: true}
	e.UpConfirmed, _ = c.stream.Confirmed()
	if c.interrupted {
		e.Reason = session.ReasonClosed
	}
	c.reset = c.publicError(e)
	if !c.interrupted {
		c.logResetLocked()
	}
}

func (c *Conn) closeLocked() {
	if c.interrupted && c.reset != nil {
		c.logResetLocked()
	}
	c.closed, c.interrupted = true, false
	c.clearLocked()
}

func (c *Conn) abortLocked(now pilot.Time, reason session.Reason) {
	switch {
	case c.stream != nil:
		c.stream.Reset(now, reason, 0, false)
	case !c.ended:
		c.opener.Stop()
		c.resetLocked(&session.ResetError{Reason: reason, UpExact: true})
	}
}

func (c *Conn) interruptLocked(now pilot.Time) {
	if c.stream == nil {
		c.abortLocked(now, session.ReasonClosed)
	} else if !c.ended {
		c.stream.Interrupt(now, session.ReasonClosed)
	}
}

func (c *Conn) resetLocked(e *session.ResetError) {
	if c.ended {
		return
	}
	if e.Reason == session.ReasonBusy {
		c.client.connPlaces.refusedByExit = time.Now()
	}
	c.reset = c.publicError(e)
	if !c.interrupted {
		c.logResetLocked()
	}
	c.endLocked()
}

// pendingLocked reports that a proxy has yet to say what its application got.
func (c *Conn) pendingLocked() bool { return c.holds > 0 && c.passedOn == nil }

func (c *Conn) logResetLocked() {
	if !c.pendingLocked() {
		c.stateResetLocked()
		return
	}
	c.owed = true
	time.AfterFunc(settleWait, func() {
		c.client.mu.Lock()
		defer c.client.mu.Unlock()
		if c.owed {
			c.stateResetLocked()
		}
	})
}

func (c *Conn) stateResetLocked() {
	c.owed = c.rewriting
	if c.owed || c.to.IsLookUp() { // a look-up is no program's stream
		return
	}
	reset := c.reset.Reset
	if c.pendingLocked() {
		reset.DownExact, reset.DownPending = false, true
	}
	if c.passedOn != nil {
		reset.DownDelivered = *c.passedOn
	}
	reset.UpDelivered -= min(reset.UpDelivered, c.writtenBefore)
	reset.UpConfirmed -= min(reset.UpConfirmed, c.writtenBefore)
	reset.DownDelivered -= min(reset.DownDelivered, c.readBefore)
	if c.given != nil {
		reset.DownDelivered = *c.given
	}
	if c.inDoubtLocked() {
		reset.DownAtMost = reset.DownDelivered + c.more
		reset.DownDelivered -= min(reset.DownDelivered, c.fewer)
		reset.DownExact = reset.DownAtMost == 0
	}
	c.client.events.add(Event{Name: report.StreamReset, Reason: c.reset.Reason, Reset: &reset})
}

func (c *Conn) publicError(e *session.ResetError) *ResetError {
	reason := e.Reason.String()
	if c.rejected && e.Reason == session.ReasonAborted {
		reason = "bad_response"
	}
	return &ResetError{reason, report.Reset{
		Stream:        uint64(e.Stream),
		Source:        c.source,
		UpConfirmed:   e.UpConfirmed,
		UpDelivered:   e.UpDelivered,
		UpExact:       e.UpExact,
		DownDelivered: e.DownDelivered,
		DownExact:     true,
	}}
}

func (c *Conn) deliveredLocked() {
	c.delivered, c.deliveredAt = true, time.Now()
	c.settled.release()
	c.watchOrphanLocked()
}

func (c *Conn) endLocked() {
	c.ended, c.delivered = true, c.delivered || c.reset == nil
	if missed := c.passedOn != nil && *c.passedOn < c.read; missed && c.reset == nil {
		c.resetWholeLocked()
	}
	c.done.release()
	c.settled.release()
	c.watchOrphanLocked()
	if _, counted := c.client.conns[c]; counted {
		delete(c.client.conns, c)
		c.client.connPlaces.release(c.user)
	}
	c.readers.wake()
	c.writers.wake()
}

// watchOrphanLocked sets the timer that the stream's state calls for, if any.
func (c *Conn) watchOrphanLocked() {
	if c.orphan != nil {
		c.orphan.Stop()
	}
	if !c.closed || c.ended || c.stream.Err() != nil {
		return
	}
	wait := orphanTimeout
	if c.delivered {
		wait = max(linger-time.Since(c.deliveredAt), time.Second) // its end may be on the way
	}
	before, _ := c.stream.Headway()
	c.orphan = time.AfterFunc(wait, func() {
		now := c.client.lock()
		defer c.client.unlock(now)
		switch n, known := c.stream.Headway(); {
		case c.ended:
		case c.lingers():
			c.releaseLocked(now)
		case known && n == before:
			c.abortLocked(now, session.ReasonTimeout)
		default:
			c.watchOrphanLocked()
		}
	})
}

// lingers reports whether a stream that has not ended waits only for the destination to close.
func (c *Conn) lingers() bool { return c.closed && c.delivered && c.stream.Err() == nil }

func (c *Conn) releaseLocked(now pilot.Time) {
	c.endLocked()
	c.abortLocked(now, session.ReasonAborted)
}

// releaseLingeringLocked makes room for a user's stream, if it can, by ending that user's
// one that has lingered longest.
func (c *Client) releaseLingeringLocked(now pilot.Time, user session.User) {
	var oldest *Conn
	for conn := range c.conns {
		if conn.user == user && conn.lingers() && (oldest == nil || conn.deliveredAt.Before(oldest.deliveredAt)) {
			oldest = conn
		}
	}
	if oldest != nil {
		oldest.releaseLocked(now)
	}
}

// WaitDelivered waits until the upload has been ended, and the destination's TCP
// has acknowledged all of it. If the stream is reset first, it returns the *ResetError.
func (c *Conn) WaitDelivered(ctx context.Context) error {
	c.client.mu.Lock()
	settled := c.settled.wait()
	c.client.mu.Unlock()
	select {
	case <-settled:
	case <-ctx.Done():
	}
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.delivered {
		return nil
	}
	return cmp.Or(c.errLocked(), ctx.Err())
}

// Confirmed returns how many of the bytes written are confirmed: the destination's TCP
// has acknowledged them, and the standby exit knows it.
func (c *Conn) Confirmed() (n uint64) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.stream != nil {
		n, _ = c.stream.Confirmed()
	}
	return n
}

// Passed is Confirmed, but while the session has no standby, and so nothing is confirmed, it counts
// what has reached the exit. It shows that an upload moves, and promises nothing about its delivery.
func (c *Conn) Passed() (n uint64) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.stream != nil {
		n = c.stream.Passed()
	}
	return n
}

// Headway returns a count that grows whenever the upload gets any further, beyond the exit too. It is no
// offset. known is false while an exit with no standby has it all, and has not said what becomes of it.
func (c *Conn) Headway() (n uint64, known bool) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.stream == nil {
		return 0, true
	}
	return c.stream.Headway()
}

// Done returns a channel that is closed once the stream is reset, or has ended
// cleanly in both directions. There may still be bytes to read.
func (c *Conn) Done() <-chan struct{} {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	return c.done.wait()
}

// Err returns the stream's *ResetError, or nil if it has not been reset. Its
// DownDelivered can still grow, until Read has returned it.
func (c *Conn) Err() error {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	return c.errLocked()
}

// errLocked knows of a reset whose last bytes still wait for a reader.
func (c *Conn) errLocked() error {
	if reset := cmp.Or(c.reset, c.doom); reset != nil {
		return reset
	}
	return nil
}
