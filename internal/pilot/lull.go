package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// While the client sends nothing, as between keep-alives, it cannot tell what
// becomes of its address. To go on through four flows might show the censor four
// new ones at once. So after a lull its quic links are held, but for a leader,
// which takes all the traffic until a pong shows the address unchanged. If the
// leader is silent, the others take turns as the gate allows. But a user does
// not wait for that: with traffic to carry they all ask at once, in a rush that
// is as brief as loss allows, and one goes on as the leader.

const (
	// lullAfter is longer than any gap between the probes of a session in use.
	lullAfter = 2500 * time.Millisecond
	// A turn ends when the leader has been silent for turnSilence. Four turns
	// and their gaps take less than 5 s.
	turnSilence = 400 * time.Millisecond
	longestTurn = 2 * time.Second
	// A rush is this many pings on each link, rushedPing apart.
	cleanPings, lossyPings = 3, 8
	rushedPing             = 45 * time.Millisecond
)

type lull struct {
	on     bool
	leader *link // held too between turns
	// When the first turn and the present one began, or 0 if they have not.
	began, turn Time
	rushEnds    Time
}

// noticeLull holds all but one of the quic links if none has sent for a while.
func (p *Pilot) noticeLull(now Time) {
	if p.lull.on || p.troubled || now < p.lastSent+lullAfter {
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
	for _, j := range l.joints {
		if j.keys != nil {
			j.tunnel.core.PausePath(j.path, held)
		}
	}
}

// beginTurn makes l the leader, and has it ask for its address.
func (p *Pilot) beginTurn(now Time, l *link) {
	u := &p.lull
	if u.leader, u.turn, l.tried = l, now, true; u.began == 0 {
		u.began = now
	}
	l.hold(false)
	if p.lossy() {
		p.ping(now, l)
	}
	p.lastSent, l.checking = now, true
	l.watched, l.watchedSince = true, now
	wait := max(densePing, min(l.rtt*3/2, turnSilence/2))
	if now < u.rushEnds {
		wait = rushedPing
	}
	p.pingAgain(now, l, wait)
	p.dirty = true
}

// rush begins every turn that is left, and leaves first as the leader.
func (p *Pilot) rush(now Time, first *link) {
	if p.lull.rushEnds = now + cleanPings*rushedPing; p.lossy() {
		p.lull.rushEnds = now + lossyPings*rushedPing
	}
	for l := first; l != nil; l = p.nextLeader(now) {
		p.beginTurn(now, l)
	}
	p.lull.leader = first
}

func (p *Pilot) planLull(now Time) {
	u := &p.lull
	if u.on && u.began == 0 && !u.leader.up() {
		p.endLull(now)
	}
	if u.began == 0 || !p.due(now, u.rushEnds) {
		return
	}
	leads := u.leader.up() && !p.due(now, p.turnEnds(now))
	for _, l := range p.links {
		if l.tried && !l.held && (l != u.leader || !leads) {
			l.hold(true)
			p.gate.Started(l.sent)
		}
	}
	switch next := p.nextLeader(now); {
	case leads:
		u.leader.hold(false) // it may have answered since it was held
	case next == nil:
		p.hush(now)
	case p.inUse():
		p.rush(now, next)
	case p.clearAir(now, next) && p.due(now, p.gateOpens(now)):
		p.beginTurn(now, next)
	default:
		p.due(now, now+turnSilence/4) // a write to a stream does not run plan
	}
}

func (p *Pilot) turnEnds(now Time) Time {
	l, began := p.lull.leader, p.lull.turn
	ends := min(max(began, l.heard)+max(turnSilence, 2*l.rtt), began+longestTurn)
	if full := p.gateOpens(now) > now+dial.Gap; p.nextLeader(now) == nil || full && !p.inUse() {
		ends = max(ends, min(l.muteAt(), began+congestedSilence)) // nobody is waiting
	}
	return ends
}

func (p *Pilot) inUse() bool {
	return slices.ContainsFunc(p.tunnels, func(t *tunnel) bool { return !t.core.Idle() })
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
