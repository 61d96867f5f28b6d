package loop

import "time"

const (
	slotWidth = time.Millisecond
	slots     = 4096
	// lookAhead is how many slots are searched for the next timer.
	lookAhead = 250
)

// A wheel holds timers, each in the slot of its time modulo one revolution
// (Varghese and Lauck's hashed wheel). Setting one touches no other session's
// memory but its neighbours', where a heap of thousands would touch a dozen.
type wheel struct {
	slots [slots]list
	// cursor numbers the first slot that may still have a timer of this revolution.
	cursor int64
}

func (w *wheel) add(t *Task) { w.slots[max(int64(t.due/slotWidth), w.cursor)%slots].push(t) }

// expire takes out the tasks that are due, and passes them to fire.
func (w *wheel) expire(now Time, fire func(*Task)) {
	last := int64(now / slotWidth)
	for i := max(w.cursor, last-slots+1); i <= last; i++ {
		slot := &w.slots[i%slots]
		for t := slot.first; t != nil; {
			next := slot.after(t)
			if t.due <= now {
				t.unlist()
				fire(t)
			}
			t = next
		}
	}
	w.cursor = max(w.cursor, last)
}

// next returns the earliest timer, or an earlier time if that is far off.
func (w *wheel) next() Time {
	for i := w.cursor; i < w.cursor+lookAhead; i++ {
		slot, end := &w.slots[i%slots], Time(i+1)*slotWidth
		earliest := end
		for t := slot.first; t != nil; t = slot.after(t) {
			earliest = min(earliest, t.due)
		}
		if earliest < end {
			return earliest
		}
	}
	return Time(w.cursor+lookAhead) * slotWidth
}
