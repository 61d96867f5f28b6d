package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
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
	// While a user waits, a turn is this many pings, hurriedPing apart.
	cleanPings, lossyPings = 2, 8
	hurriedPing            = 30 * time.Millisecond
)

type lull struct {
	on     bool
	leader *link // held too between turns
	// When the first turn and the present one began, or 0 if they have not.
	began, turn Time
}

// noticeLull holds all but one of the quic links if none has sent for a while.
func (p *Pilot) noticeLull(now Time) {
	if p.lull.on || p.troubled || now < p.lastSent+lullAfter {
		return
	}
	if slices.ContainsFunc(p.links, func(l *link) bool { return l.hushed || l.scout }) {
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

// beginTurn has the leader ask for its address.
func (p *Pilot) beginTurn(now Time) {
	u := &p.lull
	if u.turn, u.leader.tried = now, true; u.began == 0 {
		u.began = now
	}
	wait := max(densePing, min(u.leader.rtt*3/2, turnSilence/2))
	if p.inUse() {
		wait = hurriedPing
	}
	if p.lossy() || p.inUse() {
		p.ping(now, u.leader)
	}
	p.lastSent, u.leader.checking = now, true
	u.leader.watched, u.leader.watchedSince = true, now
	p.pingAgain(now, u.leader, wait)
	p.dirty = true
}

func (p *Pilot) planLull(now Time) {
	u := &p.lull
	if l := u.leader; l != nil && !l.up() && u.began == 0 {
		p.endLull(now)
	}
	if u.began == 0 {
		return
	}
	if l := u.leader; l.up() && !p.due(now, p.turnEnds(now, l)) {
		l.hold(false) // it may have answered since it was held
		return
	} else if !l.held {
		l.hold(true)
		p.gate.Started(p.lastSent)
	}
	switch next := p.nextLeader(now); {
	case next == nil:
		p.hush(now)
	case p.due(now, p.gate.Quiet()):
		u.leader = next
		next.hold(false)
		p.beginTurn(now)
	}
}

func (p *Pilot) turnEnds(now Time, l *link) Time {
	began := p.lull.turn
	ends := max(began, l.heard) + max(turnSilence, 2*l.rtt)
	switch {
	case p.nextLeader(now) == nil: // nobody is waiting
		return max(min(ends, began+longestTurn), min(l.muteAt(), began+congestedSilence))
	case l.heard > began || !p.inUse():
		return min(ends, began+longestTurn)
	case p.lossy():
		return began + lossyPings*hurriedPing
	}
	return began + cleanPings*hurriedPing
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
	// A session in use has relied on the held links since it woke, and the core's
	// clock, which starts at their first packet, has only a little to spare.
	began := p.lull.began
	late := began > 0 && now > began+2*densePing && p.inUse()
	p.lull, p.dirty = lull{}, true
	for _, l := range p.links {
		if l.held && late && l.hasPath() && !l.tried {
			l.checking, l.watched, l.watchedSince = true, true, max(began, now-muteAfter/2)
		}
		if l.held {
			l.hold(false)
			l.hushed = now >= l.sent+natTimeout
		}
	}
}
