package pilot

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// An old UDP flow is a new one to the censor if a NAT has forgotten it, or has
// given it another address. The client cannot see either happen. So when it
// has reason to wonder, after sleep or in a total silence, it hushes its quic
// links. One of them, the scout, may go on, and is paid for at the gate like a
// dial. If the address turns out to be unchanged, the scout's fare is refunded
// and the others speak again.
//
// Until then only one flow sends at a time, a dial's gap after the last: the
// scout and the dials take turns. No change of address can then show two at once.

const (
	// natTimeout is how long a flow may send nothing and still be the same flow.
	natTimeout = 29500 * time.Millisecond
	// natMemory is how long after it was last heard that is sure to hold, even
	// if nothing that it sent since got as far as the NAT.
	natMemory = 28 * time.Second
	// staleAfterWake is how long packets from before a sleep may still be arriving.
	staleAfterWake = 500 * time.Millisecond
	// scoutLife ends before the relay forgets the carrier.
	scoutLife = carrier.IdleTimeout - 10*time.Second
	// scoutTurn is how long a scout goes first after sleep.
	scoutTurn = 1500 * time.Millisecond
	// rebornPings go at once on a scout that is a new flow, as it then says nothing for a second.
	rebornPings = 4
	// dialTurn is how long an unanswered dial keeps a scout or another dial waiting.
	dialTurn = 2200 * time.Millisecond
	// firstTurn is for a new client's first dial, since UDP may be blocked.
	firstTurn = 1600 * time.Millisecond
)

// Wake tells the Pilot that the machine has slept, or changed networks.
func (p *Pilot) Wake(now Time) {
	p.explainSilence(now)
	p.hush(now)
	p.sessions.Wake(now)
	p.woke, p.dialler.burst, p.dialler.heartened, p.dialler.udpWorked = now, 0, false, false
	p.dialler.tcpWorked, p.pace = false, pace{}
	p.probeAll(now)
	p.dirty = true
}

// maySend is the last check before any message leaves on l.
func (p *Pilot) maySend(now Time, l *link) bool {
	if l.hushed || l.held || !l.up() {
		return false
	}
	if l.kind == carrier.QUIC && now >= l.sent+natTimeout {
		// The process was stopped, perhaps with a packet in hand that is a new flow now.
		p.gate.Started(now)
		p.Wake(now)
		return false
	}
	if l.reborn > 0 && now > l.reborn+hurriedPing && now < l.reborn+dial.Gap && l.heard < l.reborn {
		return false // a new flow is as patient as a dial
	}
	if now > l.sent+rest {
		l.roused = now
	}
	if l.unanswered <= l.heard || l.roused == now {
		l.unanswered = now
	}
	l.sent = now
	if l.kind == carrier.QUIC {
		l.flow.last, p.lastSent = now, now
		if p.lull.on && p.lull.began == 0 {
			p.beginTurn(now, p.lull.leader)
		}
	}
	return true
}

func (p *Pilot) hush(now Time) {
	p.endLull(now)
	p.hushedAt = now
	var best *link
	for _, l := range p.links {
		if l.kind != carrier.QUIC || !l.up() {
			continue
		}
		l.hushed = true
		clear(l.sentAt[:]) // answers to these would tell of the old address
		// Where links freeze, one on trial has more likely done so than been cut off.
		hopeful := l.proven || !p.record.Freezes()
		if hopeful && !l.draining && now < l.heard+scoutLife && (best == nil || l.heard > best.heard) {
			best = l
		}
	}
	if best != nil && p.scout() == nil {
		best.scout = true
	}
	p.dirty = true
}

// forgottenAt returns when a NAT may have dropped l. Hearing alone does not keep
// it, since what arrives may have waited out a pause.
func (l *link) forgottenAt() Time { return min(l.heard+natMemory, l.sent+natTimeout) }

func (l *link) paidScout() bool { return l.scout && l.pass != 0 }

func (p *Pilot) scout() *link {
	for _, l := range p.links {
		if l.scout {
			return l
		}
	}
	return nil
}

func (p *Pilot) planHush(now Time) {
	speaks := func(l *link) bool { return l.kind == carrier.QUIC && l.up() && !l.hushed && !l.scout }
	if p.stranded(now) && p.lull.began == 0 && slices.ContainsFunc(p.links, speaks) {
		p.hush(now)
		p.gate.Started(p.lastSent)
		p.outputs.Push(Output{Kind: SaveGate})
	}
	// A scout that the NAT had forgotten was a new flow at once. If it gets no
	// answer, its fare must also cover a change of address that is yet to come.
	if l := p.scout(); l != nil && l.pass != 0 && l.reborn != 0 && p.due(now, l.reborn+scoutTurn) {
		p.gate.Charge(l.reborn)
		l.reborn = 0
		p.outputs.Push(Output{Kind: SaveGate})
	}
	for _, l := range p.openLinks() {
		// With the gate full, a dial that went on repeating might become a seventh flow.
		if l.unansweredDial() && p.gate.Free(now) == 0 && p.stranded(now) && p.due(now, l.dialled+p.turn(now, l)) {
			p.close(now, l, l.timeoutReason())
		}
		if l.scout && p.due(now, l.heard+scoutLife) || l.hushed && !l.scout && p.due(now, l.forgottenAt()) {
			p.close(now, l, "forgotten")
		}
	}
}

// planScout gives the scout whatever time the dials leave.
func (p *Pilot) planScout(now Time) {
	l := p.scout()
	if l == nil || !l.hushed || p.dialler.starting || p.dialler.next < max(now, p.gate.Quiet())+turnSilence {
		return
	}
	if l.pass != 0 && now >= l.sent+natTimeout {
		p.gate.Settle(l.sent, l.pass)
		l.pass = 0
	}
	opens := p.gate.Quiet()
	switch {
	case now >= l.sent+natTimeout:
		opens = p.gateOpens(now)
	case l.pass == 0:
		// If the address changed before the hush, this flow is no further one.
		// But the change may as well have come during a dial since.
		opens = p.gate.OpensBeside(now, p.doubtful(now, func(f *flow) bool { return f.sure >= l.flow.last }))
	}
	if !p.due(now, opens) || !p.clearAir(now, l) {
		return
	}
	if l.pass == 0 {
		l.pass, _ = p.gate.Take(now, l.heard+scoutLife)
		if l.oldUntil, l.reborn = l.forgottenAt(), 0; now >= l.sent+natTimeout {
			l.reborn = now
			for range rebornPings {
				p.ping(now, l)
			}
		}
		p.outputs.Push(Output{Kind: SaveGate})
	}
	p.gate.Started(now)
	l.hushed, l.tried, l.sent, l.nextPing, p.dirty = false, true, now, now, true
}

// clearAir ends the turns of the scout and of dials that still repeat themselves,
// for the sake of next or of a new dial. It reports whether they were over already.
func (p *Pilot) clearAir(now Time, next *link) (over bool) {
	over = true
	for _, l := range p.openLinks() {
		switch {
		case l == next:
		case l.scout && !l.hushed && !p.due(now, l.workedAt()+scoutTurn):
			over = false // it has found the way, and its pong may make the dial needless
		case l.scout && !l.hushed:
			l.hushed, over, p.dirty = true, false, true
			p.gate.Started(l.sent)
		case l.unansweredDial() || l.knocks(now) && p.dialler.everUp:
			if over = false; p.due(now, l.dialled+p.turn(now, l)) {
				p.close(now, l, l.timeoutReason())
				p.gate.Started(now)
			}
		}
	}
	return over
}

// knocks reports whether l's quic handshake may still be repeating, though it be up.
func (l *link) knocks(now Time) bool {
	return l.kind == carrier.QUIC && !l.confirmed && now < l.dialled+carrier.DialTimeout
}

// turn is how long an unfinished dial may go on when another flow is waiting.
func (p *Pilot) turn(now Time, l *link) time.Duration {
	switch {
	case p.congested(now):
		return carrier.DialTimeout // its answer may be in a queue
	case l.kind == carrier.TLS:
		return 2 * dialTurn // TCP repeats its first packet only once a second
	case l.answered:
		return outageAfter
	case l.flow.first:
		return firstTurn
	}
	return dialTurn
}

// unhush takes evidence that the client still has a public address, and lets
// those links speak that had it too and that a NAT must still remember.
func (p *Pilot) unhush(now Time, public netip.Addr) {
	if slices.ContainsFunc(p.links, func(l *link) bool { return l.held && l.flow.public == public }) {
		p.endLull(now)
	}
	for _, l := range p.links {
		froze := l.judged && !l.scout && l.seemsFrozen() && p.record.Freezes()
		if l.hushed && !froze && l.flow.public == public && now < l.forgottenAt() {
			l.hushed, l.scout, l.nextPing, l.watchedSince = false, l.paidScout(), now, now
			p.recovered, p.dirty = now, true
			p.probeAll(now)
		}
	}
}

func (p *Pilot) probeAll(now Time) {
	for _, t := range p.sessions.All() {
		t.Core.Wake(now)
	}
}

// weighScout takes what a pong on l says about the scout.
func (p *Pilot) weighScout(now Time, l *link, moved bool) {
	switch scout := p.scout(); {
	case scout == nil:
	case scout.pass == 0:
		scout.scout = false // no need to pay for one now
	case l == scout:
		l.hushed = false
		p.endScout(now, l, !moved)
	case !p.endScout(now, scout, scout.flow.public == l.flow.public):
		p.close(now, scout, "forgotten") // l is up, so the scout has told all that it can
	}
}

// endScout settles the scout's account, and reports whether it was the old flow after all.
func (p *Pilot) endScout(now Time, l *link, sameAddress bool) (old bool) {
	if old = sameAddress && now < l.oldUntil; old {
		p.gate.Refund(l.pass)
	} else {
		p.gate.Settle(now, l.pass)
	}
	l.scout, l.pass, l.scouted = false, 0, now
	l.flow.sure = l.flow.last
	p.outputs.Push(Output{Kind: SaveGate})
	p.probeAll(now)
	return old
}
