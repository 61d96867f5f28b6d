package front

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
)

// An Idle is a stream between two exchanges of one application's connection.
type Idle struct {
	last   *Pair
	wanted atomic.Bool
	usable bool
	over   chan struct{} // closed once usable is set
}

// Idle ends the pair, but keeps its stream for Resume. It calls finish, which must be
// p's Finish or FinishBehind, once d has passed or the destination sends anything more.
func (p *Pair) Idle(app *Conn, d time.Duration, finish func()) *Idle {
	p.release()
	i := &Idle{last: p, over: make(chan struct{})}
	_ = p.far.SetReadDeadline(time.Now().Add(d))
	app.behind.Go(func() {
		defer close(i.over)
		_, err := p.far.Read(make([]byte, 1))
		i.usable = errors.Is(err, os.ErrDeadlineExceeded) && i.wanted.Load()
		if !i.usable {
			finish()
		}
	})
	return i
}

// End finishes the stream now. Only one of End and Resume may be called.
func (i *Idle) End() {
	_ = i.last.far.SetReadDeadline(time.Unix(1, 0))
	<-i.over
}

// Resume pairs the stream with its application again, or returns nil if it is finished.
func (i *Idle) Resume() *Pair {
	i.wanted.Store(true)
	i.End()
	if !i.usable {
		return nil
	}
	_ = i.last.far.SetDeadline(time.Time{})
	p := Join(i.last.stopping, i.last.app, i.last.far)
	p.sent.Store(i.last.sent.Load())
	if far, ok := p.far.(interface{ NextExchange() }); ok {
		far.NextExchange()
	}
	return p
}
