package loop

import (
	"time"

	"larchway.example/larchway/internal/base/ring"
)

const (
	// maxBatch tasks share one flush, which delays the first of them by their work.
	// The more there are, the more of their packets share a relay, and so a send.
	maxBatch = 96
	// inputLead is how much longer than their last batch input may run while other
	// tasks wait. A flood thus gets half of the time, and what was read is answered.
	inputLead = time.Millisecond
)

// patience is how many times longer than urgent tasks each class waits. The next
// turn goes to the longest wait over that (Kleinrock's delay-dependent priority),
// so no class starves, and none is served later than the load makes necessary.
var patience = [classes]time.Duration{Urgent: 1, Bulk: 6, Spare: 128}

// A schedule decides which tasks run next. It has no lock and no clock.
type schedule struct {
	wheel  wheel
	queues [Spare]list
	spare  ring.Queue[request]
	strain strain
	lead   time.Duration // of input over the rest
}

// A request for a spare turn keeps its place through the task's other turns.
type request struct {
	task  *Task
	since Time
}

// An outing is a task that has been taken to run.
type outing struct {
	*Task
	turn Turn
	// What its Run returned.
	nextAt    Time
	nextClass Class
}

func (s *schedule) enqueue(t *Task) {
	t.state = queued
	s.queues[t.class].push(t)
}

func (s *schedule) wake(now Time, t *Task, class Class) {
	switch t.state {
	case running:
		t.state, t.class, t.due = woken, class, now
	case woken:
		t.class = min(t.class, class)
	case queued:
		if class < t.class {
			t.unlist()
			t.class, t.due = class, now
			s.enqueue(t)
		}
	case resting:
		if t.list == nil || t.due > now || class < t.class {
			t.class, t.due = class, now
		}
		t.unlist()
		s.enqueue(t)
	case stopped:
	}
}

func (s *schedule) askSpare(now Time, t *Task) {
	if !t.asked {
		t.asked = true
		s.spare.Push(request{t, now})
	}
}

func (s *schedule) stop(t *Task) {
	t.unlist()
	t.state = stopped
}

// oldest returns since when a task has been waiting, or Never.
func (s *schedule) oldest() Time {
	since := Never
	for i := range s.queues {
		if t := s.queues[i].first; t != nil {
			since = min(since, t.due)
		}
	}
	if s.spare.Len() > 0 {
		since = min(since, s.spare.At(0).since)
	}
	return since
}

// take appends to batch one input task, or at most n others. Urgent tasks have
// batches of their own, so that what they send waits for no other work.
func (s *schedule) take(now Time, batch []outing, n int) []outing {
	r, class := s.next(now, Urgent)
	if class == Input {
		s.lead = 0
	}
	if t := s.queues[Input].first; t != nil && s.lead < inputLead {
		return append(batch, begin(t, Turn{Class: Input, Waited: now - t.due}))
	}
	for class != Input && len(batch) < n {
		if class == Spare {
			s.spare.Pop().task.asked = false
		}
		s.strain.note(now, now-r.since, class)
		batch = append(batch, begin(r.task, Turn{Class: class, Waited: now - r.since}))
		if class != Urgent {
			r, class = s.next(now, Bulk)
		} else if t := s.queues[Urgent].first; t != nil {
			r = request{t, t.due}
		} else {
			break
		}
	}
	return batch
}

// next returns whose turn it is among the classes from first on, or the class Input if none waits.
func (s *schedule) next(now Time, first Class) (best request, class Class) {
	consider := func(r request, c Class) {
		if class == Input || (now-r.since)*patience[class] > (now-best.since)*patience[c] {
			best, class = r, c
		}
	}
	for c := first; c < Spare; c++ {
		if t := s.queues[c].first; t != nil {
			consider(request{t, t.due}, c)
		}
	}
	for s.spare.Len() > 0 && s.spare.At(0).task.state == stopped {
		s.spare.Pop()
	}
	// If the first is running, its worker will be back for it.
	if s.spare.Len() > 0 && s.spare.At(0).task.state <= queued {
		consider(*s.spare.At(0), Spare)
	}
	return best, class
}

func begin(t *Task, turn Turn) outing {
	t.unlist()
	t.state = running
	return outing{Task: t, turn: turn}
}

// finish takes back a batch that ran from start to now.
func (s *schedule) finish(start, now Time, batch []outing) {
	if batch[0].turn.Class == Input {
		s.lead += now - start
	} else {
		s.lead = max(s.lead, 0) - (now - start)
	}
	for _, o := range batch {
		switch t := o.Task; t.state {
		case woken:
			s.enqueue(t)
		case running:
			t.state, t.class, t.due = resting, o.nextClass, max(o.nextAt, start)
			if t.due != Never {
				s.wheel.add(t)
			}
		default:
		}
	}
	clear(batch)
}
