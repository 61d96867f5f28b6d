package loop

import (
	"math"
	"time"
)

// Time is a reading of a monotonic clock.
type Time = time.Duration

// Never is the time of a timer that is not set.
const Never Time = math.MaxInt64

// A Class says how soon a task must run.
type Class uint8

// The classes, the most pressing first.
const (
	// Input tasks read sockets and wake others. They go first, so that each of
	// those answers all its input at once.
	Input Class = iota
	Urgent
	// Bulk is whatever can wait a few milliseconds, for the sake of larger batches.
	Bulk
	// Spare turns are for work that can be put off for seconds. See [Loop.AskSpare].
	Spare
	classes
)

// A Turn is one run of a task.
type Turn struct {
	// Worker is below the loop's number of workers. No two turns have the same at once.
	Worker int
	Class  Class
	// Waited is how long ago the task was woken, or its timer fell due.
	Waited time.Duration
}

// A Task is work that a Loop runs, on one worker at a time.
type Task struct {
	// Run must not block. It returns when it is next due, and in which class.
	Run func(Turn) (next Time, class Class)

	// The Loop's mutex guards the rest.
	state      state
	asked      bool // for a spare turn
	class      Class
	due        Time
	list       *list // a queue, or a slot of the wheel
	prev, next *Task
}

type state uint8

const (
	resting state = iota // in the wheel, if it has a timer
	queued
	running
	woken // while it runs, so it will be queued again
	stopped
)

// A list holds tasks in the order that they came.
type list struct{ first *Task }

func (l *list) push(t *Task) {
	t.list = l
	if l.first == nil {
		l.first, t.prev, t.next = t, t, t
		return
	}
	t.prev, t.next = l.first.prev, l.first
	t.prev.next, t.next.prev = t, t
}

// after returns the task behind t, or nil.
func (l *list) after(t *Task) *Task {
	if t.next == l.first {
		return nil
	}
	return t.next
}

// unlist takes t out of its list, if it is in one.
func (t *Task) unlist() {
	l := t.list
	if l == nil {
		return
	}
	if l.first == t {
		l.first = l.after(t)
	}
	t.prev.next, t.next.prev = t.next, t.prev
	t.list, t.prev, t.next = nil, nil, nil
}
