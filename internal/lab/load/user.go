// Package load plays people who use a tunnel: they fetch, load pages, call,
// watch video and move files, against a lab origin, and every byte is checked.
//
// A User has one method for each activity, and Run plays a Mix of them with
// open-loop arrivals. What happened goes to a Stats and to a history.
package load

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/traffic"
)

// DefaultTimeout is how long a fetch, page or message may take before it fails.
const DefaultTimeout = 30 * time.Second

// A User is one subscriber's applications. Its methods may run concurrently.
// Every wait that began is counted, and one that is cut short has failed: leaving
// it out would leave out just the slowest.
type User struct {
	Dial   Dialer
	Origin string // the origin's host and port
	// Stats must be set, and may be shared between users.
	Stats *Stats

	// Name is the subscriber's name in the History, which may be nil.
	Name    string
	History *history.Writer
	// OneWay is the path's delay, by which a call's packets are judged. If it
	// is zero, the least delay seen so far stands in.
	OneWay time.Duration
	// Timeout replaces DefaultTimeout if it is not zero.
	Timeout time.Duration
	// Overtime is how long a fetch, page or message may go on after its context has ended.
	Overtime time.Duration
	// Redial, if not zero, is the silence after which a call opens a new socket.
	// Some tunnels tie a socket to one server for good.
	Redial time.Duration
	// Reopen has a lasting connection that was reset while idle replaced when it
	// is next needed, as a browser would. The stream counts as broken, but the
	// request, of which nothing could be written, only as slow.
	Reopen bool
}

var errTimeout = errors.New("timed out")

// timed runs one activity under the time-out, with extra time allowed, and
// records how long the user waited since start.
func (u *User) timed(ctx context.Context, kind Kind, start time.Time, extra time.Duration, do func(context.Context) (done time.Time, err error)) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	ctx, stop := u.outlast(ctx)
	defer stop()
	limited, cancel := context.WithDeadlineCause(ctx, start.Add(cmp.Or(u.Timeout, DefaultTimeout)+extra), errTimeout)
	defer cancel()
	done, err := do(limited)
	if done.IsZero() {
		u.Stats.addWait(kind, start, Failed)
	} else {
		u.Stats.addWait(kind, start, Wait(done.Sub(start)))
	}
	return err
}

// outlast returns a context that ends Overtime after ctx does. At the planned end of a Run it
// gives a whole Timeout.
func (u *User) outlast(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		overtime := u.Overtime
		if errors.Is(context.Cause(ctx), errArrivalsOver) {
			overtime = cmp.Or(u.Timeout, DefaultTimeout)
		}
		ctxtime.Sleep(longer, overtime)
		cancel(context.Cause(ctx))
	})
	return longer, func() {
		stop()
		cancel(context.Cause(ctx))
	}
}

// A conn is an open stream to the origin.
type conn struct {
	*traffic.Stream
	stats *Stats
}

// stream opens a stream, hands it to use, closes it and records it. The stream
// is reset when ctx ends.
func (u *User) stream(ctx context.Context, kind Kind, use func(conn) error) error {
	asked := time.Now()
	raw, err := u.Dial(ctx, "tcp", u.Origin)
	if err != nil {
		if ctx.Err() == nil {
			u.Stats.addStream(err)
		}
		return err
	}
	c := conn{traffic.Open(raw, string(kind), asked), u.Stats}
	defer context.AfterFunc(ctx, c.Abort)()

	if err = use(c); err == nil {
		_ = c.CloseWrite() // the read says how the stream ended
		err = c.ReadEOF()
	}
	rec := c.End()
	u.History.Add(history.Record{Client: u.Name, Stream: rec})
	if err != nil && ctx.Err() != nil && rec.ReadEnd == history.Aborted && rec.WrongAt == nil {
		u.Stats.addStream(nil) // given up, not broken
		return context.Cause(ctx)
	}
	if rec.ReadEnd == history.Reset && (err == nil || errors.Is(err, io.ErrUnexpectedEOF)) {
		err = syscall.ECONNRESET // the EOF was only the shadow of a reset; see Stream.End
	}
	u.Stats.addStream(err)
	return err
}

// turn makes one request and reads its reply, and tells progress, unless it is
// nil, of each piece read.
func (c conn) turn(t traffic.Turn, progress func(int)) error {
	// The reply is read even if the request could not be written, so that the
	// history tells exactly how much arrived and how the stream ended.
	written := make(chan struct{})
	go func() {
		defer close(written)
		_ = c.Request(t)
	}()
	acks := t.Acks()
	unacked := traffic.HeaderSize + t.Up - acks*int64(t.AckEvery)
	err := c.Read(acks+t.Down, func(n int) {
		acked := min(acks, int64(n))
		acks -= acked
		c.stats.downBytes.Add(int64(n))
		c.stats.upBytes.Add(acked * int64(t.AckEvery))
		if progress != nil {
			progress(n)
		}
	})
	if err == nil {
		c.stats.upBytes.Add(unacked)
	} else {
		// After a reset the writer fails by itself, and may hold the error.
		select {
		case <-written:
		case <-time.After(100 * time.Millisecond):
			c.Abort()
		}
	}
	<-written
	return err
}
