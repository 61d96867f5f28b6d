// Package alarm runs the timers of thousands of sessions on a few goroutines.
//
// A timer of the runtime's for each session costs a goroutine and often a
// thread's wake-up for every packet or two, and when the cores are all busy a
// short reply waits its turn behind every download. Here alarms that fall due
// together share one wake-up, only some of the cores ever ring them, and bulk
// gives way to the rest.
package alarm

import (
	"container/heap"
	"math"
	"runtime"
	"sync"
	"time"
)

// Time is a reading of a Clock.
type Time = time.Duration

const never Time = math.MaxInt64

const (
	// With a crowd of alarms, each is put off to the next multiple of tick. A
	// paced session then wakes every other tick, which its pacer forgives.
	crowd = 64
	tick  = time.Millisecond
	// helpAfter is how long a backlog lasts before one more goroutine joins in.
	helpAfter = tick / 2
	// slice is how long late alarms are rung before other goroutines get the core.
	// The packets that would answer them may be waiting to be read.
	slice = 200 * time.Microsecond
	// One turn in bulkTurn goes to bulk if any is due, so that it never starves.
	bulkTurn = 8
)

// A Clock is monotonic.
type Clock interface {
	Now() Time
	AfterFunc(time.Duration, func()) Timer
}

// A Timer is as a [time.Timer].
type Timer interface {
	Reset(time.Duration) bool
	Stop() bool
}

// A Bell rings alarms, from its Clock's callbacks. It is safe for concurrent use.
type Bell struct {
	clock      Clock
	maxRingers int
	strain     strain

	mu           sync.Mutex
	urgent, bulk queue
	timer        Timer
	armed        Time // when timer fires
	ringers      int  // callbacks in progress
	turn         uint
}

// New returns a Bell that rings at most so many alarms at once.
func New(clock Clock, maxRingers int) *Bell {
	b := &Bell{clock: clock, maxRingers: maxRingers, armed: never}
	b.timer = clock.AfterFunc(never, b.ring)
	return b
}

// An Alarm calls a function once for each time that it falls due.
type Alarm struct {
	Ring func()

	// The Bell's mutex guards these.
	queue *queue // nil unless it is set
	index int
	due   Time
}

// Set replaces the time at which a rings. If bulk, it may be late while others are due.
func (b *Bell) Set(a *Alarm, now, due Time, bulk bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a.remove()
	if len(b.urgent)+len(b.bulk) >= crowd && due < never-tick {
		due = (due + tick - 1) / tick * tick
	}
	if a.due, a.queue = max(due, now), &b.urgent; bulk {
		a.queue = &b.bulk
	}
	heap.Push(a.queue, a)
	if a.due < b.armed {
		b.arm(now, a.due)
	}
}

// Stop cancels a. It may still ring if it was just about to.
func (b *Bell) Stop(a *Alarm) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a.remove()
}

func (a *Alarm) remove() {
	if a.queue != nil {
		heap.Remove(a.queue, a.index)
		a.queue = nil
	}
}

func (b *Bell) arm(now, at Time) {
	if b.armed = at; at == never {
		b.timer.Stop()
	} else {
		b.timer.Reset(at - now)
	}
}

// ring rings whatever is due until nothing is. Meanwhile the timer stays set,
// to bring help should one alarm take long or too many be due.
func (b *Bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.armed = never; b.ringers == b.maxRingers {
		return // they will set the timer again
	}
	b.ringers++
	for began := b.clock.Now(); ; {
		now := b.clock.Now()
		a := b.takeDue(now)
		next := min(b.urgent.next(), b.bulk.next())
		if a == nil {
			b.ringers--
			if next != b.armed {
				b.arm(now, next)
			}
			return
		}
		if help := max(next, now+helpAfter); help < b.armed && b.ringers < b.maxRingers {
			b.arm(now, help)
		}
		b.strain.note(now, a.due)
		late := now-a.due > lateAfter
		b.mu.Unlock()
		if a.Ring(); late && now-began >= slice {
			runtime.Gosched()
			began = b.clock.Now()
		}
		b.mu.Lock()
	}
}

func (b *Bell) takeDue(now Time) *Alarm {
	q := b.urgent
	if b.turn++; q.next() > now || b.turn%bulkTurn == 0 && b.bulk.next() <= now {
		q = b.bulk
	}
	if q.next() > now {
		return nil
	}
	a := q[0]
	a.remove()
	return a
}

// A queue is a heap with the earliest alarm first.
type queue []*Alarm

func (q queue) next() Time {
	if len(q) == 0 {
		return never
	}
	return q[0].due
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].due < q[j].due }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	a := x.(*Alarm)
	a.index, *q = len(*q), append(*q, a)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = nil, (*q)[:last]
	return nil // the caller has it
}
