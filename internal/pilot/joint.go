package pilot

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// helloCopies gets a join through 30% loss each way at the first try seven times in eight.
	helloCopies = 3
	denseHello  = 135 * time.Millisecond
	sparseHello = time.Second
	// longHello is when Hellos thin out even on a link that answers pings.
	longHello = 8 * time.Second
	// rejoinAfter bounds how often a forged hint can cause a handshake.
	rejoinAfter = 500 * time.Millisecond
	// maxJoints keeps a link far from running out of slots.
	maxJoints = join.Slots / 2
)

// A joint is one join of a tunnel through a link: first a handshake, and then,
// if the exit accepts it, a path of the tunnel's core.
type joint struct {
	link    *link
	tunnel  *tunnel
	exit    uint16
	slot    join.Slot
	intent  join.Intent
	path    session.PathID
	started Time

	hello     *join.Initiator // nil once accepted
	hellos    int
	heeded    int // repeats sent while the relay was answering
	nextHello Time

	keys    *join.Keys // nil until accepted
	state   session.PathState
	unknown bool // the exit hinted that it has lost these keys
}

// overdueAt returns when j's Hello has had time enough. While other links deliver
// that decides its link's fate, so their return starts the time again.
func (j *joint) overdueAt() Time {
	if j.tunnel.troubled {
		return j.started + joinPatience
	}
	return max(j.started, j.tunnel.changed) + joinPatience
}

// mayBeUnlucky reports whether loss alone could explain why j's Hello is unanswered.
// A session or a link hangs on it, so it is then repeated whatever else says to hold back.
func (j *joint) mayBeUnlucky(now Time) bool {
	const tries = 10
	l := j.link
	return j.heeded < tries && j.intent != join.Ask && l.kind == carrier.QUIC && now < l.heard+sparsePing
}

func (t *tunnel) jointOf(path session.PathID) *joint {
	for _, j := range t.paths {
		if j.path == path {
			return j
		}
	}
	return nil
}

// greet sees to it that every link has a handshake with this intent under way
// to the exit, or a path that it can use. A question needs only one answer, and
// each handshake costs the exit a key exchange, so it begins on two links.
func (p *Pilot) greet(now Time, t *tunnel, exit uint16, intent join.Intent, finalsFrom uint64) {
	links := p.links
	if intent == join.Ask {
		links = p.openLinks()
		slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(b.heard, a.heard) })
	}
	for _, l := range links {
		has := func(j *joint) bool {
			if j.tunnel != t || j.exit != exit {
				return false
			}
			if j.keys != nil {
				return intent == join.Resume && !j.unknown
			}
			return j.intent == intent
		}
		if l.up() && !l.hushed && len(l.joints) < maxJoints && !slices.ContainsFunc(l.joints, has) {
			if n, last := p.asked(t, exit); intent == join.Ask && n >= 2 && !p.due(now, last+askEvery) {
				return
			}
			p.addJoint(now, t, l, exit, intent, finalsFrom)
		}
	}
}

// asked returns how many links carry a question to an exit, and when the last began to.
func (p *Pilot) asked(t *tunnel, exit uint16) (n int, last Time) {
	for _, l := range p.links {
		for _, j := range l.joints {
			if j.tunnel == t && j.exit == exit && j.intent == join.Ask {
				n, last = n+1, max(last, j.started)
			}
		}
	}
	return n, last
}

func (p *Pilot) addJoint(now Time, t *tunnel, l *link, exit uint16, intent join.Intent, finalsFrom uint64) {
	key, ok := p.dir.Key(exit)
	if !ok {
		return
	}
	t.lastPath++
	j := &joint{link: l, tunnel: t, exit: exit, slot: l.freeSlot(), intent: intent, path: t.lastPath, started: now}
	var err error
	j.hello, err = join.Initiate(key, j.slot, join.Hello{
		Intent:      intent,
		Key:         t.key,
		Proof:       t.proof,
		Token:       p.dir.Token(),
		Epoch:       t.epoch,
		Generation:  t.generation,
		Primary:     t.exit,
		Ticket:      t.ticket,
		Path:        uint32(j.path),
		Ordered:     l.kind == carrier.TLS,
		Urgent:      t.troubled,
		Lapsed:      t.lapsed && intent != join.Ask,
		FirstStream: uint64(t.firstStream),
		FinalsFrom:  finalsFrom,
	})
	if err != nil {
		p.refusal = err.Error()
		return
	}
	l.joints = append(l.joints, j)
}

func (l *link) freeSlot() join.Slot {
	for {
		slot := l.nextSlot
		l.nextSlot = (slot + 1) % join.Slots
		if !slices.ContainsFunc(l.joints, func(j *joint) bool { return j.slot == slot }) {
			return slot
		}
	}
}

// planHellos repeats each of t's unanswered Hellos.
func (p *Pilot) planHellos(now Time, t *tunnel) {
	for _, l := range p.links {
		// A Hello that overtakes the end of the handshake is wasted. That is a
		// cheap bet on a round trip, unless every byte counts.
		if l.hushed || l.held || p.thrifty && !l.confirmed {
			continue
		}
		for _, j := range l.joints {
			if j.tunnel == t && j.hello != nil && p.due(now, j.nextHello) {
				p.sendHello(now, j)
				p.due(now, j.nextHello)
			}
		}
	}
}

func (p *Pilot) sendHello(now Time, j *joint) {
	copies, wait, ease := 1, denseHello, p.ease(j.tunnel)
	if j.intent != join.Ask {
		ease = min(ease, leastEase) // a user who comes meanwhile may depend on this one
	} else if ease > 0 {
		ease = max(ease, longestEase)
	}
	switch first := j.hellos == 0; {
	case !first && (j.tunnel.troubled || p.pace.hellos.exhausted(now)) && j.mayBeUnlucky(now) && p.lossy():
		j.heeded++
		wait, ease = max(wait, j.link.rtt*7/4), 0
	case p.pace.hellos.exhausted(now) && !p.thrifty:
		wait = sparseHello
	case j.link.kind == carrier.TLS:
		wait = sparseHello / 2 // only the trunk can lose it
	case j.tunnel.search != nil && j.tunnel.search.rounds > 0:
		wait = sparseHello / 2 // the exits are down or full, and every client is asking
	case now > j.overdueAt() && (j.link.mute(now) || j.link.state == report.Abandoned || now > j.started+longHello):
		wait = sparseHello
	case p.thrifty:
		wait = max(wait, j.link.rtt*7/4)
	case first && !j.tunnel.troubled && !p.lossy():
		wait = max(wait, j.tunnel.core.Stats().RTT*3/2)
	case first && j.intent != join.Ask && !p.congested(now):
		copies = helloCopies
	}
	for range copies {
		p.pace.hellos.spend(now)
		p.send(j.link, carrier.Message{Type: carrier.Data, Exit: j.exit, Payload: j.hello.Packet()})
	}
	j.hellos++
	j.nextHello = now + p.repeatAfter(now, max(wait, ease))
}

func (p *Pilot) handleJoinPacket(now Time, l *link, exit uint16, packet []byte) {
	kind, slot, ok := join.Peek(packet)
	j := findJoint(l.joints, exit, slot)
	switch {
	case !ok || j == nil:
	case kind == join.TypeData && j.keys != nil:
		if packet, ok := j.unseal(packet); ok {
			p.handlePacket(now, packet)
		}
	case kind == join.TypeWelcome && j.hello != nil:
		w, keys, err := j.hello.Finish(packet)
		if errors.Is(err, join.ErrVersion) {
			w = join.Welcome{Verdict: join.Refused, Reason: "the exit speaks another version of the protocol"}
		} else if err != nil {
			return
		}
		p.pace.hellos.answered()
		l.worked = max(l.worked, j.started)
		p.dropJoint(now, j)
		p.learnAdvice(w.Advice)
		p.handleWelcome(now, j, w, keys)
	case kind == join.TypeUnknown && j.keys != nil && now >= j.started+rejoinAfter:
		if !j.unknown {
			j.tunnel.opened = p.answers.reading // no probe on these keys could have been answered
		}
		j.unknown, p.dirty = true, true
	}
}

func (p *Pilot) handlePacket(now Time, packet unsealed) {
	t, size := packet.joint.tunnel, uint64(len(packet.plain)+join.Overhead)
	t.heard, p.dirty = now, p.dirty || t.waiting
	packet.joint.link.bytesReceived += size
	p.bytesReceived += size
	if err := t.core.HandlePacket(now, packet.joint.path, packet.number, packet.plain); err != nil {
		p.endSession(now, t, report.SessionLost, session.ReasonLost, nil, err.Error())
	}
}

// addPath hands an accepted join to its core, in place of any earlier one on that link.
func (p *Pilot) addPath(now Time, j *joint, keys *join.Keys) {
	t, l := j.tunnel, j.link
	p.dropJoints(now, t, func(o *joint) bool { return o.link == l && o.keys != nil })
	j.hello, j.keys, j.state = nil, keys, session.Trial
	t.welcomed, t.lapsed = now, false
	if l.proven {
		j.state = session.Proven
	}
	l.joints, t.paths = append(l.joints, j), append(t.paths, j)

	kind := session.Unordered
	if l.kind == carrier.TLS {
		kind = session.Ordered
	}
	// If the Hello was repeated, the answer may be to any copy.
	rtt := now - j.started
	if (j.hellos > 1 || p.thrifty) && l.rtt > 0 {
		rtt = min(rtt, l.rtt)
	}
	t.core.AddPath(now, j.path, kind, rtt, l.proven)
	t.core.PausePath(j.path, l.held)
	if l.draining {
		t.core.RetirePath(now, j.path)
	}
}

func (p *Pilot) dropJoint(now Time, j *joint) {
	is := func(o *joint) bool { return o == j }
	j.link.recallPath()
	j.link.joints = slices.DeleteFunc(j.link.joints, is)
	if t := j.tunnel; slices.Contains(t.paths, j) {
		t.paths = slices.DeleteFunc(t.paths, is)
		t.core.RemovePath(now, j.path)
	}
	p.dirty = true
}

// dropJoints drops those of t's joints that match.
func (p *Pilot) dropJoints(now Time, t *tunnel, match func(*joint) bool) {
	for _, l := range p.links {
		for i := len(l.joints) - 1; i >= 0; i-- {
			if j := l.joints[i]; j.tunnel == t && match(j) {
				p.dropJoint(now, j)
			}
		}
	}
}

func anyJoint(*joint) bool { return true }

// pathStatus returns the core's figures for l's newest path.
func (l *link) pathStatus() (session.PathStatus, bool) {
	for _, j := range slices.Backward(l.joints) {
		if status, ok := j.pathStatus(); ok {
			return status, true
		}
	}
	return session.PathStatus{}, false
}

func (j *joint) pathStatus() (session.PathStatus, bool) {
	if j.keys != nil {
		for _, status := range j.tunnel.core.Paths() {
			if status.ID == j.path {
				return status, true
			}
		}
	}
	return session.PathStatus{}, false
}
