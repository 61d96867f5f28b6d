package egress

import (
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/loop"
)

var (
	clock    = loop.SystemClock()
	testLoop = testkit.Must(loop.Start(loop.Config{Clock: clock, Workers: 2, Tick: time.Millisecond}))
)

// A driver serves one connection or flow, as its session would.
type driver struct {
	turn  sync.Mutex
	task  loop.Task
	serve func(session.Time) session.Time // nil once it is over
}

// drive starts to serve what open returns.
func (d *driver) drive(open func() (serve func(session.Time) session.Time)) {
	d.task.Run = func(loop.Turn) (session.Time, loop.Class) {
		d.turn.Lock()
		defer d.turn.Unlock()
		if d.serve == nil {
			return session.Never, loop.Urgent
		}
		return d.serve(clock.Now()), loop.Urgent
	}
	d.between(func() { d.serve = open() })
}

func (d *driver) Wake() { testLoop.Wake(&d.task, loop.Urgent) }

// between runs f between two turns.
func (d *driver) between(f func()) {
	d.turn.Lock()
	defer d.turn.Unlock()
	f()
	d.Wake()
}

// A drivenFlow may be used from any goroutine.
type drivenFlow struct {
	*Flow
	*owner
}

func newFlow(e *Egress, o *owner) drivenFlow {
	f := e.NewFlow(o)
	o.drive(func() func(session.Time) session.Time { return f.Serve })
	return drivenFlow{f, o}
}

func (f drivenFlow) Send(to dest.Addr, p []byte) {
	f.between(func() { f.Flow.Send(clock.Now(), to, p) })
}

func (f drivenFlow) Close() {
	f.between(func() { f.serve = nil; f.Flow.Close() })
}
