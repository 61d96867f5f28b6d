package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/failover"
)

// While the client sends nothing, as between keep-alives, it cannot tell what
// becomes of its address. To go on through four flows might show the censor four
// new ones at once. So after a lull its quic links are held, but for a leader,
// which takes all the traffic until a pong shows the address unchanged. If the
// leader is silent, the others take turns, a dial's gap apart. The gap runs from
// a turn's last packet, so while a user waits a turn is as brief as loss allows.

const (
	// lullAfter is longer than any gap between the probes of a session in use.
	lullAfter = 2500 * time.Millisecond
	// A turn ends when the leader has been silent for turnSilence. Four turns
	// and their gaps take less than 5 s.
	turnSilence = 400 * time.Millisecond
	longestTurn = 2 * time.Second
	// While a user waits it is briefer, and pings are hurriedPing apart.
	cleanTurn, lossyTurn = 40 * time.Millisecond, 250 * time.Millisecond
	hurriedPing          = 30 * time.Millisecond
)

type lull struct {
	on     bool
	leader *link // held too between turns
	// When the first turn and the present one began, or 0 if they have not.
	began, turn Time
}

// noticeLull holds all but one of the quic links if none has sent for a while.
func (p *Pilot) noticeLull(now Time) {
	if p.lull.on || p.sessions.Troubled() || now < p.lastSent+lullAfter {
		return
	}
	if slices.ContainsFunc(p.links, func(l *link) bool { return l.hushed || l.scout || l.state == report.Joining }) {
		return
	}
	for _, l := range p.links {
		l.tried = false
	}
	leader := p.nextLeader(now)
	if leader == nil {
		return
	}
	p.lull = lull{on: true, leader: leader}
	for _, l := range p.links {
		l.hold(l != leader && l.kind == carrier.QUIC && l.up())
	}
}

// nextLeader prefers a proven link, and then one that has carried little, which
// a censor is the least likely to have blocked.
func (p *Pilot) nextLeader(now Time) (best *link) {
	for _, l := range p.links {
		if l.kind != carrier.QUIC || l.tried || l.draining || l.judged || !l.hasPath() || now >= l.sent+natTimeout {
			continue
		}
		if best == nil || l.proven && !best.proven || l.proven == best.proven && l.bytesReceived < best.bytesReceived {
			best = l
		}
	}
	return best
}

func (l *link) hold(held bool) {
	l.held = held
	for _, j := range l.joints() {
		if j.Keys != nil {
			j.Group.Core.PausePath(j.Path, held)
		}
	}
}

// beginTurn makes l the leader, and has it ask for its address.
func (p *Pilot) beginTurn(now Time, l *link) {
	u := &p.lull
	if u.leader, u.turn, l.tried = l, now, true; u.began == 0 {
		u.began, p.turnsBegan = now, now
	}
	l.hold(false)
	l.need(now)
	wait := max(densePing, min(l.rtt*3/2, turnSilence/2))
	if p.hurried(now) {
		wait = hurriedPing
	}
	if p.lossy() || p.inUse() {
		p.ping(now, l)
	}
	p.lastSent, l.checking = now, true
	l.watched, l.watchedSince = true, now
	p.pingAgain(now, l, wait)
	p.dirty = true
}

// hurried reports whether a turn has just begun, and a user is waiting for it.
func (p *Pilot) hurried(now Time) bool {
	return p.lull.began > 0 && now < p.lull.turn+lossyTurn && p.inUse()
}

func (p *Pilot) planLull(now Time) {
	u := &p.lull
	if u.on && u.began == 0 && !u.leader.up() {
		p.endLull(now)
	}
	if u.began == 0 {
		return
	}
	if u.leader.up() && !p.due(now, p.turnEnds(now)) {
		u.leader.hold(false) // it may have answered since it was held
		return
	}
	if !u.leader.held {
		u.leader.hold(true)
		p.gate.Started(p.lastSent)
	}
	switch next := p.nextLeader(now); {
	case next == nil:
		p.hush(now)
	case p.clearAir(now, next) && p.due(now, p.nextTurn(now)):
		p.beginTurn(now, next)
	default:
		p.due(now, now+turnSilence/4) // a write to a stream does not run plan
	}
}

// nextTurn returns when another link may speak. It may be a new flow, but a user
// is not kept from a carrier that probably works for want of room in the gate.
func (p *Pilot) nextTurn(now Time) Time {
	if p.inUse() {
		return p.gate.Quiet()
	}
	return p.gateOpens(now)
}

func (p *Pilot) turnEnds(now Time) Time {
	l, began := p.lull.leader, p.lull.turn
	ends := min(max(began, l.heard)+max(turnSilence, 2*l.rtt), began+longestTurn)
	switch {
	case p.nextLeader(now) == nil || p.nextTurn(now) > now+dial.Gap:
		return max(ends, min(l.muteAt(), began+congestedSilence)) // nobody is waiting
	case l.heard > began || !p.inUse():
		return ends
	case p.lossy():
		return began + lossyTurn
	}
	return began + cleanTurn
}

func (p *Pilot) inUse() bool {
	return slices.ContainsFunc(p.sessions.All(), func(t *failover.Session) bool { return !t.Core.Idle() })
}

// endLull lets the held links go on, unless the NAT has forgotten them meanwhile.
func (p *Pilot) endLull(now Time) {
	if !p.lull.on {
		return
	}
	if slices.ContainsFunc(p.links, func(l *link) bool { return l.tried && l.state == report.Abandoned }) {
		p.recovered = now // those that were given up have been asked only briefly
		p.probeAll(now)
	}
	p.lull, p.dirty = lull{}, true
	for _, l := range p.links {
		// The core's clock, which starts at its first packet, has only a little to spare.
		if l.held && l.hasPath() && l.needed > l.workedAt() && now > l.needed+2*densePing {
			l.checking = true
		}
		if l.held {
			l.hold(false)
			l.hushed = now >= l.sent+natTimeout
		}
	}
}
