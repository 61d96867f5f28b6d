package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/traffic"
)

// A Kind names an activity in results and histories.
type Kind string

// The activities.
const (
	Fetch     Kind = "fetch"
	Page      Kind = "page"
	BigPage   Kind = "big-page"
	Message   Kind = "message"
	Segment   Kind = "video-segment"
	Echo      Kind = "echo"
	HalfClose Kind = "half-close"
	Cut       Kind = "cut"
	Download  Kind = "download"
	Upload    Kind = "upload"
)

var handshake = traffic.Turn{Up: traffic.HelloSize - traffic.HeaderSize, Down: traffic.CertificateSize}

// get is an HTTP-like request for a reply of the given size.
func get(size int64) traffic.Turn {
	return traffic.Turn{Up: traffic.RequestSize - traffic.HeaderSize, Down: size}
}

// Fetch opens a connection, shakes hands and gets a 10 KB reply. The wait runs
// from before the dial to the reply's last byte.
func (u *User) Fetch(ctx context.Context) error { return u.FetchSince(ctx, time.Now()) }

// FetchSince is Fetch for a user who has been waiting since due.
func (u *User) FetchSince(ctx context.Context, due time.Time) error {
	return u.exchange(ctx, Fetch, due, handshake, get(traffic.FetchSize))
}

// Echo sends size bytes while it reads as many back.
func (u *User) Echo(ctx context.Context, size int64) error {
	return u.exchange(ctx, Echo, time.Now(), traffic.Turn{Up: size, AckEvery: 1})
}

// HalfClose uploads size bytes and closes for writing. The origin replies with
// 10 KB once it has seen that close and waited for delay.
func (u *User) HalfClose(ctx context.Context, size int64, delay time.Duration) error {
	return u.exchange(ctx, HalfClose, time.Now(), traffic.Turn{Up: size, Down: 10_000, HalfClose: true, Delay: delay})
}

// Cut uploads up bytes and asks for down, after which the origin resets the
// stream. So it returns an error unless the tunnel has hidden that.
func (u *User) Cut(ctx context.Context, up, down int64) error {
	// Without the origin's acks, a slow upload would be recorded as a stall.
	return u.exchange(ctx, Cut, time.Now(), traffic.Turn{Up: up, AckEvery: ackEvery, Down: down, Cut: true}, get(1))
}

// exchange times a new stream that takes the given turns.
func (u *User) exchange(ctx context.Context, kind Kind, due time.Time, turns ...traffic.Turn) error {
	return u.timed(ctx, kind, due, turns[len(turns)-1].Delay, func(ctx context.Context) (done time.Time, err error) {
		err = u.stream(ctx, kind, func(c conn) error {
			for _, t := range turns {
				if err := c.turn(t, nil); err != nil {
					return err
				}
			}
			done = time.Now()
			return nil
		})
		return done, err
	})
}

// A Layout is a page, and the name under which its waits are counted.
type Layout struct {
	traffic.Page
	Kind Kind
}

// The two pages of the promises.
var (
	SmallLayout = Layout{traffic.SmallPage, Page}
	BigLayout   = Layout{traffic.BigPage, BigPage}
)

// sizes returns those of the objects. The first takes what rounding left over.
func (l Layout) sizes(seed uint64) []int64 {
	sizes := l.Objects(rand.New(rand.NewPCG(seed, 0)))
	sizes[0] = l.Total - l.Document
	for _, size := range sizes[1:] {
		sizes[0] -= size
	}
	return sizes
}

// Page gets a document on one connection, and then objects in parallel, on that
// one and on new ones. The wait runs to the last byte of the last object. The
// seed chooses the objects' sizes.
func (u *User) Page(ctx context.Context, l Layout, seed uint64) error {
	return u.page(ctx, l, seed, time.Now())
}

func (u *User) page(ctx context.Context, l Layout, seed uint64, due time.Time) error {
	return u.timed(ctx, l.Kind, due, 0, func(ctx context.Context) (done time.Time, err error) {
		sizes := l.sizes(seed)
		var loaded atomic.Int64
		getObject := func(c conn, i int) error {
			err := c.turn(get(sizes[i]), nil)
			if err == nil && loaded.Add(1) == int64(l.Connections) {
				done = time.Now()
			}
			return err
		}

		var others sync.WaitGroup
		errs := make([]error, l.Connections)
		errs[0] = u.secure(ctx, l.Kind, func(c conn) error {
			if err := c.turn(get(l.Document), nil); err != nil {
				return err
			}
			for i := 1; i < l.Connections; i++ {
				others.Go(func() { errs[i] = u.secure(ctx, l.Kind, func(c conn) error { return getObject(c, i) }) })
			}
			return getObject(c, 0)
		})
		others.Wait()
		return done, errors.Join(errs...)
	})
}

// secure is stream, with a TLS-like handshake first.
func (u *User) secure(ctx context.Context, kind Kind, use func(conn) error) error {
	return u.stream(ctx, kind, func(c conn) error {
		if err := c.turn(handshake, nil); err != nil {
			return err
		}
		return use(c)
	})
}

// Chat holds one connection open until ctx ends, and exchanges a message of 200
// bytes each way at random times that are gap apart on average.
func (u *User) Chat(ctx context.Context, gap time.Duration, seed uint64) {
	message := traffic.Turn{Up: 200 - traffic.HeaderSize, Down: 200}
	u.repeat(ctx, Message, message, poisson(time.Now(), gap, seed))
}

func (u *User) heartbeat(ctx context.Context) {
	u.repeat(ctx, Message, traffic.Turn{Up: 100 - traffic.HeaderSize, Down: 100}, evenly(time.Now(), 10*time.Second, 0))
}

// segmentLength is how much video a player asks for at once.
const segmentLength = 4 * time.Second

// Video holds one connection open until ctx ends, and gets a segment every 4 s
// of a video of the given bit rate. A wait over 4 s eats into a player's buffer.
func (u *User) Video(ctx context.Context, bitsPerSecond int64) {
	segment := get(bitsPerSecond / 8 * int64(segmentLength/time.Second))
	u.repeat(ctx, Segment, segment, evenly(time.Now(), segmentLength, 0))
}

// repeat takes the same turn on a lasting connection whenever one is due. A
// turn that is held up by the one before still counts its wait from when it was
// due. There is no time-out: such a connection should outlast an outage.
func (u *User) repeat(ctx context.Context, kind Kind, t traffic.Turn, next func() time.Time) {
	for due := next(); ctx.Err() == nil; {
		var unsent, over bool
		longer, stop := u.outlast(ctx)
		err := u.secure(longer, kind, func(c conn) error {
			rest := func() bool {
				if kind == Message {
					defer c.Rested(time.Now())
				}
				return ctxtime.SleepUntil(ctx, due)
			}
			for ; rest(); due = next() {
				before := c.Written()
				if err := c.turn(t, nil); err != nil {
					unsent = c.Written() == before
					return err
				}
				u.Stats.addWait(kind, due, Wait(time.Since(due)))
			}
			over = true
			stop()
			return context.Cause(ctx)
		})
		stop()
		if err != nil && !over && (!unsent || !u.Reopen) && (ctxtime.SleepUntil(ctx, due) || time.Now().After(due)) {
			u.Stats.addWait(kind, due, Failed)
			due = next()
		}
	}
}
