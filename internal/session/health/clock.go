package health

import "time"

const (
	// AbandonWithin runs from the last round trip.
	AbandonWithin = 2700 * time.Millisecond
	// minPatience is how long any question is given.
	minPatience = AbandonWithin - MaxGap
	// rested is a pause in questions so long that nobody relied on the path.
	rested = MaxGap + MinGap
)

// A clock times a path's three seconds. Only a round trip puts it back: a packet
// that left at some time has arrived, and another has come in since. A freeze in
// either direction, or one that turns from one to the other, began after that
// time, however late the news of it comes.
type clock struct {
	through  time.Duration // when the latest packet was sent that is known to have arrived
	worked   time.Duration // when the latest round trip began
	lastAsk  time.Duration
	tries    int           // questions since the latest round trip ended
	deadline time.Duration // it counts while lastAsk > worked
}

func (c *clock) ask(now time.Duration) {
	switch {
	case c.Awaiting():
	case now-c.lastAsk > rested || c.lastAsk == 0:
		// A user may have relied on the path for a moment before it was asked.
		c.deadline = max(c.deadline, now-MinGap+AbandonWithin)
	default:
		c.allow(now)
	}
	c.lastAsk = now
	c.tries++
}

// RoundTrip notes that a packet has come in which left the peer no sooner than
// sent. It follows any receipts in that packet.
func (m *Monitor) RoundTrip(sent time.Duration) {
	if began := min(m.through, sent); began > m.worked {
		m.worked, m.tries, m.deadline = began, 0, max(m.deadline, began+AbandonWithin)
	}
}

// recover puts a path that owes no answer back in use.
func (m *Monitor) recover() {
	if !m.Silent() {
		m.down = Trial
	}
}

// allow leaves time for a question that is asked now.
func (c *clock) allow(now time.Duration) { c.deadline = max(c.deadline, now+minPatience) }

// Worked returns when the path is last known to have worked both ways.
func (c *clock) Worked() time.Duration { return c.worked }

// Awaiting reports whether that was before its latest question.
func (c *clock) Awaiting() bool { return c.lastAsk > c.worked }
