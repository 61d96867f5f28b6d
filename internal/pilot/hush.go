package pilot

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// An old UDP flow is a new one to the censor if a NAT has forgotten it, or has
// given it another address. The client cannot see either happen. So when it
// has reason to wonder, after sleep or in a total silence, it hushes its quic
// links. One of them, the scout, goes on sending, and is paid for at the gate
// like a dial. If the address turns out to be unchanged, the scout's fare is
// refunded and the others speak again.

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
	// scoutReserve leaves the gate's last places to dials, which also help if
	// relays are blocked. Meanwhile a packet from the exit can end the hush.
	scoutReserve = 2
)

// Wake tells the Pilot that the machine has slept, or changed networks.
func (p *Pilot) Wake(now Time) {
	p.hush(now)
	p.woke, p.dialler.burst, p.dialler.heartened, p.dialler.udpWorked = now, 0, false, false
	p.dialler.tcpWorked, p.pace = false, pace{}
	p.probeAll(now)
	p.dirty = true
}

// maySend is the last check before any message leaves on l.
func (p *Pilot) maySend(now Time, l *link) bool {
	if l.hushed || !l.up() {
		return false
	}
	if l.kind == carrier.QUIC && now >= l.sent+natTimeout {
		p.Wake(now) // the process was stopped, or slept unnoticed
		return false
	}
	if l.unanswered <= l.heard {
		l.unanswered = now
	}
	l.sent = now
	return true
}

func (p *Pilot) hush(now Time) {
	var best *link
	for _, l := range p.links {
		if l.kind != carrier.QUIC || !l.up() {
			continue
		}
		if l.scout && now >= l.sent+natTimeout {
			p.gate.Settle(now, l.pass)
			l.scout, l.pass = false, 0
		}
		l.hushed = l.hushed || !l.scout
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
}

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
	if p.stranded(now) && slices.ContainsFunc(p.links, speaks) {
		p.hush(now)
	}
	for _, l := range p.openLinks() {
		switch {
		case l.scout && p.due(now, l.heard+scoutLife), l.hushed && !l.scout && p.due(now, l.heard+natMemory):
			p.close(now, l, "forgotten")
		case l.scout && l.hushed && p.due(now, p.gate.Opens(now, scoutReserve)):
			l.pass, _ = p.gate.Take(now, l.heard+scoutLife)
			l.hushed, l.sent, l.lastSure = false, now, l.heard
			p.outputs.Push(Output{Kind: SaveGate})
			p.dirty = true
		}
	}
}

// unhush takes evidence that the client still has a public address, and lets
// those links speak that had it too and that a NAT must still remember.
func (p *Pilot) unhush(now Time, public netip.Addr) {
	for _, l := range p.links {
		if l.hushed && l.source.Addr() == public && now < l.heard+natMemory {
			l.hushed, l.scout, l.nextPing, l.watchedSince = false, false, now, now
			p.recovered, p.dirty = now, true
			p.probeAll(now)
		}
	}
}

func (p *Pilot) probeAll(now Time) {
	for _, t := range p.tunnels {
		t.core.Wake(now)
	}
}

// learnAddress takes the address from which l's relay sees the client.
func (p *Pilot) learnAddress(now Time, l *link, source netip.AddrPort) {
	was := l.source
	l.source = source
	moved := was.IsValid() && was != source && l.kind == carrier.QUIC
	if !l.relay.TLSOnly && (moved || !was.IsValid() && !p.deliversBesides(l)) {
		p.record.Locate(source.Addr())
	}

	charged := l.chargedMove
	l.chargedMove = false

	switch scout := p.scout(); {
	case l == scout:
		p.endScout(now, l, !moved)
	case moved && !charged:
		p.chargeMove(now, l)
	case moved:
	case scout != nil && !scout.hushed:
		// The link is up, so the scout has told all that it can.
		if !p.endScout(now, scout, scout.source.Addr() == source.Addr()) {
			p.close(now, scout, "forgotten")
		}
	}

	if !moved {
		p.unhush(now, source.Addr())
	}
	for _, o := range p.links {
		o.scout = o.scout && !o.hushed // no need to pay for one now
	}
}

// chargeMove counts l's new flow, and one for each other link that was in use.
// They have probably moved too, and one that freezes will never say so.
func (p *Pilot) chargeMove(now Time, l *link) {
	p.gate.Charge(now)
	for _, o := range p.links {
		o.nextCheck = now - idleCheck
		if o != l && o.kind == carrier.QUIC && !o.hushed && !o.chargedMove {
			o.chargedMove = true
			p.gate.Charge(now)
		}
	}
	p.outputs.Push(Output{Kind: SaveGate})
}

// endScout settles the scout's account, and reports whether it was the old flow after all.
func (p *Pilot) endScout(now Time, l *link, sameAddress bool) (old bool) {
	if old = sameAddress && now < l.lastSure+natMemory; old {
		p.gate.Refund(l.pass)
	} else {
		p.gate.Settle(now, l.pass)
	}
	l.scout, l.pass, l.scouted = false, 0, now
	p.outputs.Push(Output{Kind: SaveGate})
	p.probeAll(now)
	return old
}

// GateAges returns the gate's saved form; see dial.RestoreGate.
func (p *Pilot) GateAges(now Time) []time.Duration { return p.gate.Ages(now) }
