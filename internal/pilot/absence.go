package pilot

import (
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/session"
)

// Both ends time a session's five minutes. The exit's clock frees its memory, but
// can only guess when the last carrier was lost: packets may be held back on the
// way, and it cannot know that an idle client has woken. The client does know. So
// once its own clock has run out, every Hello says so, and is answered with the
// expiry and the exact offsets.

const (
	// lapseAfter runs from noticing the loss, which takes under 3 s.
	lapseAfter = session.ResumeWindow + 2*time.Second
	// giveUpAfter ends a session for which no exit could be asked. It is well
	// past the exit's own deadline, because the exit knows the exact offsets.
	giveUpAfter = session.ResumeWindow + time.Minute
	// wakeGrace is how long a client that slept through that tries to ask anyway.
	wakeGrace = 20 * time.Second
	// waitingAfter is when a silent exit is reported even though relays answer.
	waitingAfter = 3 * time.Second
	// freshFor is how long a round trip shows that the network works.
	freshFor = 2 * time.Second
)

// An absence is a tunnel's time with no carrier.
type absence struct {
	waiting  bool // session_waiting was logged, and session_resumed is owed
	lost     Time // the five minutes run from then
	welcomed Time // when a join was last accepted, which may have restarted the exit's clock
	lapsed   bool // they are over
	overdue  bool // its exit may never have had the session, and owes it no longer
}

// deadline is about when t can no longer resume. A Welcome does not put that
// off, since the packet that must follow it may never arrive.
func (t *tunnel) deadline() Time {
	return min(max(t.core.Expiry(), t.entered+session.ResumeWindow), t.lapseAt())
}

func (t *tunnel) lapseAt() Time { return max(t.lost, t.welcomed) + lapseAfter }

// lostAt dates the loss of t's last carrier, as late as the 305 s allow.
func (p *Pilot) lostAt(t *tunnel) Time {
	const slack = session.LongestAbsence - lapseAfter
	worked, lost := t.core.Worked(), t.changed
	if p.turnsBegan > worked {
		lost = min(lost, p.turnsBegan+slack) // the paths of held links are the last to know
	}
	lost = max(lost, worked+slack)
	for _, l := range p.links {
		lost = max(lost, l.ponged)
	}
	return min(lost, t.heard+session.KeepAlive)
}

func (p *Pilot) planLapse(now Time, t *tunnel) {
	if !t.waiting {
		t.lost = p.lostAt(t)
	}
	if t.waiting && !t.lapsed && p.due(now, t.lapseAt()) {
		t.lapsed = true
		p.dropJoints(now, t, anyJoint)
	}
}

// back reports whether the exit has shown that it hears t again. A Welcome is not
// yet that, since the exit acts on the first packet after it. Nor are answers that
// the network has been holding.
func (t *tunnel) back(now Time) bool {
	return t.welcomed >= t.changed && t.core.LastHeard() >= t.changed || t.core.Worked() >= min(t.changed, now-freshFor)
}

// planWaiting logs the start and the end of an absence.
func (p *Pilot) planWaiting(now Time, t *tunnel) {
	waiting := t.epoch > 0 && t.troubled && (t.waiting || p.stranded(now) || p.due(now, t.changed+waitingAfter))
	waiting = waiting || t.waiting && !t.back(now)
	if waiting == t.waiting || p.dirty {
		return
	}
	name := report.SessionResumed
	if waiting {
		name = report.SessionWaiting
	}
	t.waiting, p.dirty = waiting, true
	p.logSession(t, report.Event{Name: name, Exit: t.exit, Epoch: uint64(t.epoch)})
}
