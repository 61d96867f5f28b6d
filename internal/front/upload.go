package front

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/ctxtime"
)

const (
	// orphanTimeout is how long the upload of an application that has closed may
	// make no progress. It is far beyond any outage that a session survives.
	orphanTimeout = 15 * time.Minute
	// forgetAfter tells two resets apart that follow an application's FIN. An
	// earlier one is its own. A later one is its kernel's, which forgets a closed
	// socket after a minute and then resets the next keep-alive.
	forgetAfter = 30 * time.Second

	// What an application sent before its reset has abortGrace to arrive. While more than maxBeforeAbort
	// is still to, it must also keep moving. With no tunnel, that much would be on the wire.
	abortGrace, maxBeforeAbort = 10 * time.Second, 256 << 10
	confirmPoll                = 20 * time.Millisecond

	// An application that reads nothing of a cut stream is reset once it has written deafBytes,
	// or more than heartbeats and for deafTimeout. All three count from its last read.
	deafBytes, heartbeats = 256 << 20, 1 << 20
)

var deafTimeout = time.Minute

// Up returns the writer for the upload. If it fails, Refuse should follow.
func (p *Pair) Up() io.Writer { return writerFunc(p.writeUp) }

// An appReset is when the uploader saw the application's reset, and how the upload has moved since.
type appReset struct {
	at, movedAt time.Time
	passed      uint64
}

// An appEnd is when the application's FIN was seen to have arrived, which may be long before it is read.
type appEnd struct{ at, lookedAt time.Time }

// look asks the application's socket now and then. The first call only starts the clock, so a short upload never does.
func (e *appEnd) look(app App) {
	now := time.Now()
	e.lookedAt = cmp.Or(e.lookedAt, now)
	if e.at.IsZero() && now.Sub(e.lookedAt) >= stallCheck {
		e.lookedAt = now
		if app.PeerEnded() {
			e.at = now
		}
	}
}

// FailUpload passes on the application's reset. That may only be how its kernel
// closes a socket with bytes unread, such as TLS session tickets, behind a whole message.
func (p *Pair) FailUpload() {
	defer p.Abort()
	for p.far.Confirmed() < p.sent.Load() && p.awaitsMessage(0) && ctxtime.Sleep(p.ctx, confirmPoll) {
		// With no standby no confirm comes, and a cancelled download must not go on for the whole
		// grace. But a destination that answers as it reads must be able to finish.
		if sent := p.sent.Load(); p.passed() == sent && p.unread.Load() > maxBeforeAbort+sent-p.far.Confirmed() {
			p.sated.Store(true)
		}
	}
}

// awaitsMessage reports whether what an application sent before its reset may
// yet arrive, given how much of that far has not taken.
func (p *Pair) awaitsMessage(untaken uint64) bool {
	r, now, passed := &p.reset, time.Now(), p.passed()
	if r.at.IsZero() || passed > r.passed {
		r.at, r.movedAt, r.passed = cmp.Or(r.at, now), now, passed
	}
	return (p.sent.Load()+untaken-passed <= maxBeforeAbort || now.Sub(r.movedAt) < stallCheck) && now.Sub(r.at) < abortGrace
}

// passed measures the upload's progress, which confirms do not in a session with no standby.
func (p *Pair) passed() uint64 {
	if far, ok := p.far.(interface{ Passed() uint64 }); ok {
		return far.Passed()
	}
	return p.far.Confirmed()
}

// writeUp gives up if the application does in the meantime.
func (p *Pair) writeUp(b []byte) (written int, err error) {
	p.writes.Add(1)
	defer p.writes.Add(1)
	c, isConn := p.app.(*Conn) // a device's window is so small that a longer message was cut by its own kernel
	var passed uint64
	for moved := time.Now(); p.ctx.Err() == nil; {
		if isConn && time.Since(moved) < orphanTimeout {
			c.keepWindowMoving()
		}
		p.end.look(p.app)
		_ = p.far.SetWriteDeadline(time.Now().Add(stallCheck))
		n, err := p.far.Write(b[written:])
		p.sent.Add(uint64(n))
		if written += n; !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		if now := p.passed(); n > 0 || now > passed {
			moved, passed = time.Now(), now
		}
		switch app, _ := p.app.Progress(); {
		case !app.Closed:
		case p.app.PeerEnded():
			if time.Since(moved) > orphanTimeout {
				p.Abort()
			}
		case !isConn || !p.awaitsMessage(uint64(len(b)-written+len(c.unread))+c.Queued()):
			p.Abort()
		}
	}
	return written, context.Cause(p.ctx)
}

// Refuse drops the upload of a stream that is cut. An application that is
// blocked in a write would otherwise never read the rest, nor the reset behind
// it. Refuse returns at the upload's end, or at the application's read deadline.
func (p *Pair) Refuse() {
	p.refused.Store(true)
	var (
		acked   uint64
		since   time.Time // of the first write after the last read
		dropped int
	)
	err := Copy(writerFunc(func(b []byte) (int, error) {
		if app, _ := p.app.Progress(); since.IsZero() || app.Acked > acked {
			acked, since, dropped = app.Acked, time.Now(), 0
		}
		if dropped += len(b); dropped > deafBytes || dropped > heartbeats && time.Since(since) > deafTimeout {
			p.abort(errGivenUp)
		}
		return len(b), nil
	}), p.app, p.app.WaitReadable)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		p.Abort()
	}
}

// EndUpload passes on the application's FIN. It then watches for the application
// to go away, until the pair ends or the application's read deadline passes.
func (p *Pair) EndUpload() {
	_ = p.far.CloseWrite() // if it fails, the download finds out too
	ended := cmp.Or(p.end.at, time.Now())
	if p.app.WaitClosed() != nil {
		return
	}

	// Nobody will read any more of the download, but the upload is still owed.
	app, _ := p.app.Progress()
	already, cancel := context.WithTimeout(p.ctx, 0)
	defer cancel()
	if !app.End && p.far.WaitDelivered(already) == nil && time.Since(ended) < forgetAfter {
		p.Abort()
		return
	}
	if stalled := p.awaitOrphan(); p.ctx.Err() != nil || app.End && !stalled {
		return // the downloader ends the pair
	}
	if p.unread.Load() == 0 {
		p.far.Close()
	}
	p.Abort()
}

// awaitOrphan waits for the upload of an application that has closed, for as long as it moves.
func (p *Pair) awaitOrphan() (stalled bool) {
	for {
		before, _ := p.headway()
		patience, cancel := context.WithTimeout(p.ctx, orphanTimeout)
		stalled = errors.Is(p.far.WaitDelivered(patience), context.DeadlineExceeded)
		cancel()
		if n, known := p.headway(); !stalled || known && n == before {
			return stalled
		}
	}
}

// headway is that of a *client.Conn.
func (p *Pair) headway() (n uint64, known bool) {
	if far, ok := p.far.(interface{ Headway() (uint64, bool) }); ok {
		return far.Headway()
	}
	return p.far.Confirmed(), true
}

// DeliverUpload ends the upload, and reports whether every byte of it arrives. A
// destination that has them all may reset the connection, or vanish, and not take the FIN.
func (p *Pair) DeliverUpload() bool { return p.deliverUpload(p.ctx) }

func (p *Pair) deliverUpload(ctx context.Context) bool {
	_ = p.far.CloseWrite() // if it fails, so does the wait
	for {
		turn, cancel := context.WithTimeout(ctx, stallCheck)
		err := p.far.WaitDelivered(turn)
		cancel()
		if reset, ok := errors.AsType[*client.ResetError](err); ok {
			return reset.UpDelivered == p.sent.Load()
		}
		whole := err == nil || p.far.Confirmed() == p.sent.Load()
		if whole || ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return whole
		}
	}
}
