package pilot_test

import (
	"fmt"
	"time"

	"larchway.example/larchway/internal/lab/sim"
)

// These stand for the size of a reply that never ends.
const (
	endless = -1 // it trickles
	quiet   = -2 // nothing comes
)

// A fetch opens a stream, ends its own half, and reads a reply.
type fetch struct {
	sim.Conn
	refused error // why it could not be opened
	took    time.Duration
}

func (w *world) fetch(size int) *fetch {
	f, began := &fetch{}, w.Now
	if f.Conn, f.refused = w.Connect(); f.refused != nil {
		return f
	}
	f.App.OnRead = func() { f.took = w.Now - began }
	if size != quiet {
		f.Expect()
	}
	f.App.CloseWrite()
	switch size {
	case quiet:
	case endless:
		w.trickle(f)
	default:
		f.Origin.Send(uint64(size))
		f.Origin.CloseWrite()
	}
	return f
}

func (w *world) trickle(f *fetch) {
	if f.Origin.Backlog() == 0 {
		f.Origin.Send(2000)
	}
	if !f.done() {
		w.After(200*time.Millisecond, func() { w.trickle(f) })
	}
}

func (f *fetch) got() uint64 { return f.App.Read }
func (f *fetch) done() bool  { return f.err() != nil || f.App.EOF }

func (f *fetch) err() error {
	if f.refused == nil && f.App.Err != nil {
		return f.App.Err
	}
	return f.refused
}

func (f *fetch) reason() string {
	if f.refused == nil && f.App.Err != nil {
		return f.App.Err.Reason.String()
	}
	return fmt.Sprint(f.refused)
}

// mustFetch fails the test unless a new fetch succeeds within limit.
func (w *world) mustFetch(size int, limit time.Duration) time.Duration {
	w.t.Helper()
	return w.finish(w.fetch(size), limit)
}

func (w *world) finish(f *fetch, limit time.Duration) time.Duration {
	w.t.Helper()
	took := w.until(limit, "end of a fetch", f.done)
	if err := f.err(); err != nil {
		w.t.Fatalf("fetch failed at %v: %v", w.Now, err)
	}
	return took
}

// browse starts a small fetch every half second for d, and returns them all.
func (w *world) browse(d time.Duration) (fetches []*fetch) {
	for end := w.Now + d; w.Now < end; w.Run(500 * time.Millisecond) {
		fetches = append(fetches, w.fetch(10_000))
	}
	return fetches
}

// slowest waits for the fetches, which must all succeed, and returns the longest time.
func (w *world) slowest(fetches []*fetch) (took time.Duration) {
	w.t.Helper()
	for _, f := range fetches {
		w.finish(f, 90*second)
		took = max(took, f.took)
	}
	return took
}
