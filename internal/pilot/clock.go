package pilot

import (
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/health"
)

// A core times the three seconds of each of its paths. But a path ends with its
// exit and a link does not, and pings and Hellos start the three seconds too.
// So a link keeps the same clock, for the times when it is watched.

const (
	// abandonWithin lets a core speak first.
	abandonWithin = health.AbandonWithin + 50*time.Millisecond
	// rest is a pause in sending so long that nothing relied on the link.
	rest = health.MaxGap + health.MinGap
)

type clock struct {
	worked Time // when its latest round trip began; see workedAt
	roused Time // when it last began to send after a rest
	needed Time // when its turn last began, or a session came into use while it was held
	// When it last sent a core's packet, and one of the Pilot's own.
	coreSent, ownSent Time
}

// overdueAt returns when l's three seconds are nearly up.
func (l *link) overdueAt(now Time) Time {
	switch worked := l.workedAt(); {
	case l.needed > worked:
		return l.needed + abandonWithin // even if its turn has not come
	case !l.watched || l.held || l.hushed || now > l.sent+rest:
		return session.Never
	default:
		return max(worked, l.roused) + abandonWithin
	}
}

// noticeUse starts the clocks of the links that a lull holds. A session in use
// relies on them, however long they wait for their turn.
func (p *Pilot) noticeUse(now Time) {
	if !p.lull.on || !p.inUse() {
		return
	}
	for _, l := range p.links {
		if l.held {
			l.need(now)
		}
	}
}

// need starts l's three seconds, which then run even while it is held.
func (l *link) need(now Time) {
	if l.needed <= l.workedAt() {
		l.needed = now
	}
}

// workedAt returns when l is last known to have worked both ways.
func (l *link) workedAt() Time {
	l.recallPath()
	return l.worked
}

// recallPath keeps what the cores know of l. After a drain one of two may be idle.
func (l *link) recallPath() {
	for _, j := range l.joints() {
		status, _ := j.Status()
		l.worked = max(l.worked, status.Worked)
	}
}

// told notes a message of the Pilot's own on l.
func (p *Pilot) told(now Time, l *link) {
	l.ownSent = now
	p.due(now, l.answerDue())
}

func (l *link) answerDue() Time { return l.ownSent + max(health.MinGap, 2*l.rtt) }

// followUp has l watched if the last that it sent is unanswered, and no core knows of it.
func (p *Pilot) followUp(now Time, l *link) {
	if l.delivering() && !l.held && l.ownSent > l.coreSent && l.ownSent > l.workedAt() && p.due(now, l.answerDue()) {
		l.checking = true
	}
}
