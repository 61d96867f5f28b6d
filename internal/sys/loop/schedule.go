package loop

import "time"

const (
	// maxBatch tasks share one flush, which delays the first of them by their work.
	maxBatch = 32
	// One turn in bulkTurn goes to bulk if any waits, so that it never starves.
	bulkTurn = 8
	// inputLead is how much longer than the other tasks input may run while they
	// wait. A flood thus gets half of the time, and what was read is answered.
	inputLead = time.Millisecond
)

// A schedule decides which tasks run next. It has no lock and no clock.
type schedule struct {
	wheel  wheel
	queues [classes]list
	strain strain
	turn   uint
	lead   time.Duration // of input over the rest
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
	return since
}

// take appends to batch one input task, or at most n others.
func (s *schedule) take(now Time, batch []outing, n int) []outing {
	input, urgent, bulk := &s.queues[Input], &s.queues[Urgent], &s.queues[Bulk]
	if urgent.first == nil && bulk.first == nil {
		s.lead = 0
	}
	if input.first != nil && s.lead < inputLead {
		return append(batch, s.begin(now, input.first))
	}
	for len(batch) < n {
		t := urgent.first
		if s.turn++; t == nil || s.turn%bulkTurn == 0 && bulk.first != nil {
			t = bulk.first
		}
		if t == nil {
			break
		}
		s.strain.note(now, now-t.due, t.class)
		batch = append(batch, s.begin(now, t))
	}
	return batch
}

func (s *schedule) begin(now Time, t *Task) outing {
	t.unlist()
	t.state = running
	return outing{Task: t, turn: Turn{Class: t.class, Waited: now - t.due}}
}

// finish takes back a batch that ran from start to now.
func (s *schedule) finish(start, now Time, batch []outing) {
	if batch[0].turn.Class == Input {
		s.lead += now - start
	} else {
		s.lead = max(s.lead-(now-start), 0)
	}
	for _, o := range batch {
		switch t := o.Task; t.state {
		case woken:
			s.enqueue(t)
		case running:
			if t.state, t.class, t.due = resting, o.nextClass, max(o.nextAt, start); t.due != Never {
				s.wheel.add(t)
			}
		default:
		}
	}
	clear(batch)
}
