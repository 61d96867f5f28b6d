package session

import (
	"errors"
	"fmt"

	"larchway.example/larchway/internal/session/wire"
)

// Reason says why a stream was cut. The numbers are on the wire.
type Reason uint8

// The reasons.
const (
	ReasonAborted          Reason = iota // by the application
	ReasonRefused                        // by the destination
	ReasonUnreachable                    // no route to the destination
	ReasonNoSuchHost                     // its name did not resolve
	ReasonTimeout                        // it did not answer
	ReasonForbidden                      // the exit does not serve it
	ReasonDestinationReset               // it reset the connection
	ReasonBusy                           // the exit has no room for another stream
	ReasonDrained                        // the exit stopped
	ReasonFailover                       // the session moved to the standby
	ReasonExpired                        // the session had no carrier for too long
	ReasonLost                           // no exit holds the session
	ReasonRevoked                        // the account is no longer valid
	ReasonClosed                         // the client stopped
	ReasonTurnedAway                     // the exits refuse the session, though its account has not ended

	// NumReasons is how many there are.
	NumReasons = iota
)

var reasonNames = [...]string{
	"aborted", "refused", "unreachable", "no_such_host", "timeout", "forbidden", "destination_reset",
	"busy", "drained", "failover", "expired", "lost", "revoked", "closed", "turned_away",
}

// ReasonForRefusal returns the reason of the streams of a session that the exits will not serve.
func ReasonForRefusal(accountEnded bool) Reason {
	if accountEnded {
		return ReasonRevoked
	}
	return ReasonTurnedAway
}

func (r Reason) String() string {
	if int(r) < len(reasonNames) {
		return reasonNames[r]
	}
	return fmt.Sprintf("reason_%d", uint8(r))
}

// ResetError says how far a stream got before it was cut.
type ResetError struct {
	Stream StreamID
	Reason Reason
	// UpConfirmed <= UpDelivered <= what the destination received, with
	// equality in the second if UpExact.
	UpConfirmed, UpDelivered uint64
	UpExact                  bool
	// DownDelivered is exactly what the client held in order.
	DownDelivered uint64
}

func (e *ResetError) Error() string {
	return fmt.Sprintf("stream reset (%s) after %d bytes up and %d down", e.Reason, e.UpDelivered, e.DownDelivered)
}

var errBadReset = errors.New("reset that states bytes never sent")

// cut is the state of a stream that either end has reset.
//
// The exit has the last word, since only it knows what the destination
// received. It still delivers what it read from the destination, unless the
// client has said that nobody wants it.
type cut struct {
	frame  wire.Reset // ours
	signal signal

	dropped bool // nothing more is sent
	deaf    bool // nothing more is taken
	stated  bool // client: the exit's reset has arrived, and promises size bytes
	size    uint64
	doomed  bool // client: StreamDoomed has been queued
	final   bool // client: err will not change
	err     ResetError
}

// Err returns why the stream was cut, once its reader and writer should know.
func (st *Stream) Err() *ResetError {
	if st.cut == nil || !st.cut.deaf {
		return nil
	}
	return &st.cut.err
}

// writeErr is Err for the writer, who learns early if the bytes before the reset
// wait for a reader. They may be the same, and it would wait for ever.
func (st *Stream) writeErr() *ResetError {
	c := st.cut
	if c == nil || c.deaf || !c.stated || st.window.willTell() || st.window.offered >= c.size {
		return st.Err()
	}
	return st.Doom()
}

// Doom returns what is known of the reset so far. It is valid from StreamDoomed on.
func (st *Stream) Doom() *ResetError {
	e := st.cut.err
	e.UpConfirmed, _ = st.out.Confirmed()
	e.DownDelivered = st.in.Contiguous()
	return &e
}

// Reset cuts the stream.
//
// At the client it does so at once, ignoring delivered and exact, and
// StreamReset follows when the exit has stated its offset. At the exit, what
// was written is still delivered, and then the client's application gets the
// reset; delivered and exact say what the destination received.
func (st *Stream) Reset(now Time, reason Reason, delivered uint64, exact bool) {
	if st.s.config.Role == Client {
		st.in.Discard()
	}
	st.reset(now, reason, delivered, exact)
}

// Interrupt is the client's Reset for a stream that still has a reader, which
// gets the bytes that have arrived and then the error.
func (st *Stream) Interrupt(now Time, reason Reason) { st.reset(now, reason, 0, false) }

func (st *Stream) reset(now Time, reason Reason, delivered uint64, exact bool) {
	s := st.s
	s.now = now
	client := s.config.Role == Client
	if st.forgotten || st.cut != nil && st.cut.signal.version > 0 {
		return
	}
	c := st.beginCut(reason)
	c.frame = wire.Reset{Stream: uint64(st.id), Reason: uint64(c.err.Reason)}
	if client {
		st.drop()
	} else {
		confirmed := min(st.window.confirmed, st.in.Consumed())
		c.frame.Delivered, c.frame.Exact = max(delivered, confirmed), exact
		if !c.dropped {
			c.frame.Size = st.out.Written()
		}
	}
	st.deafen()
	if st.id == 0 {
		st.conclude(0, true)
		st.forget()
		return
	}
	s.use()
	s.raise(&c.signal)
	st.review()
}

func (st *Stream) beginCut(reason Reason) *cut {
	if st.cut == nil {
		st.cut = &cut{signal: signal{kind: resetSignal, stream: st}, err: ResetError{Stream: st.id, Reason: reason}}
	}
	return st.cut
}

func (st *Stream) drop() {
	st.cut.dropped = true
	st.out.Discard()
}

// deafen stops taking bytes, and lets the reader and the writer fail.
func (st *Stream) deafen() {
	e := &st.cut.err
	st.cut.deaf = true
	e.UpConfirmed, _ = st.out.Confirmed()
	e.UpDelivered, e.DownDelivered = max(e.UpDelivered, e.UpConfirmed), st.in.Contiguous()
	st.in.Truncate()
	if st.s.config.Role == Exit {
		st.in.Discard()
	}
	if st.opened || st.s.config.Role == Client {
		st.wakeReader()
		st.wakeWriter()
	}
}

// conclude makes the client's error final.
func (st *Stream) conclude(delivered uint64, exact bool) {
	c := st.cut
	if c.final {
		return
	}
	if st.finished {
		delivered = st.out.Written()
	}
	c.final, c.err.UpDelivered = true, delivered
	st.deafen()
	// With every byte accounted for, none can have been in flight.
	c.err.UpExact = exact && c.err.UpDelivered == delivered || c.err.UpDelivered == st.out.Written()
	st.s.events.Push(Event{Kind: StreamReset, Stream: st})
}

func (s *Session) handleReset(f wire.Reset) error {
	st, err := s.streamFor(f.Stream)
	if st == nil {
		return err
	}
	if st.whole && st.cut == nil {
		// The exit gives up waiting for a standby, and no confirm will come.
		st.unconfirmable = true
		st.review()
		return nil
	}
	fresh := st.cut == nil
	c := st.beginCut(Reason(f.Reason))
	st.drop()
	if s.config.Role == Client {
		if f.Delivered > st.out.Written() {
			return errBadReset
		}
		if !c.stated && !c.final {
			c.stated, c.size = true, f.Size
			c.err.UpDelivered, c.err.UpExact = f.Delivered, f.Exact
			st.in.Owe(f.Size)
			if !c.deaf && st.in.Contiguous() < f.Size {
				st.raiseWindow(true)
			}
		}
	} else if fresh && st.opened {
		st.deafen()
		s.events.Push(Event{Kind: StreamAborted, Stream: st})
	} else if fresh {
		st.Reset(s.now, c.err.Reason, 0, true)
	}
	st.review()
	return nil
}

func (st *Stream) reviewCut() {
	c := st.cut
	confirmed, ended := st.out.Confirmed()
	if st.s.config.Role == Exit {
		if c.signal.version > 0 && c.signal.settled() && (c.dropped || confirmed >= c.frame.Size) {
			st.forget()
		}
		return
	}
	switch {
	case c.stated && (c.deaf || st.in.Contiguous() >= c.size):
		st.conclude(c.err.UpDelivered, c.err.UpExact)
	case c.deaf && ended:
		// The exit may have finished with the stream before our reset came.
		st.conclude(confirmed, true)
	}
	if c.final && c.signal.settled() && st.window.signal.settled() {
		st.forget()
	}
}
