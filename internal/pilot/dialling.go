package pilot

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

func (p *Pilot) startDial(now Time, relay fleet.Relay, w wish, pass dial.Pass) {
	d := &p.dialler
	d.count++
	d.burst++
	d.last, d.starting = now, true
	d.wanted, d.luck = session.Never, p.rng.Float64()

	l := &link{joins: p.joins, id: d.count, relay: relay, kind: w.kind, lean: p.thrifty, pass: pass, dialled: now}
	if l.flow.sure, l.flow.first = now, !d.everUp && d.count == 1; !p.exposure.left {
		l.flow.public = p.exposure.public
	}
	l.enter(now, report.Dialling)
	p.links = append(p.links, l)
	p.outputs.Push(Output{Kind: Dial, Carrier: l.id, Target: new(relay.Target(w.kind)), Lean: l.lean, Patient: w.patient})
	p.dirty = true
}

// HandleDialStarted says that the gate is saved, and the dial's first packet
// is about to leave. It must follow every Dial output, even a cancelled one.
func (p *Pilot) HandleDialStarted(now Time, id CarrierID) {
	p.dialler.starting, p.dirty = false, true
	const keyShare = 250 * time.Millisecond // what making the hello can take on a busy machine
	p.gate.Started(now + keyShare)
	if l := p.link(id); l != nil {
		p.logLink(l, report.Dial, "")
	}
}

// HandleAnswered says that a dial has had its first sign of the relay.
func (p *Pilot) HandleAnswered(now Time, id CarrierID) {
	l := p.link(id)
	if l == nil || l.answered {
		return
	}
	l.answered, l.judged, l.flow.last = true, false, now
	if now > l.dialled+time.Second && !l.flow.first {
		// It was repeated, and an outage may have ended on a new address. That doubt must outlast l's own.
		p.exposure.closed = append(p.exposure.closed, l.flow)
		l.flow = flow{sure: now, last: now}
	}
	p.gate.Settle(now, l.pass)
	l.pass = 0
	p.outputs.Push(Output{Kind: SaveGate})
	if l.kind == carrier.QUIC {
		p.record.NoteUDP(now, true)
		p.dialler.udpWorked = true
	} else {
		if p.dialler.ignoredOnlyUDP() {
			p.record.NoteUDP(now, false)
		}
		p.dialler.tcpWorked = true
	}
	// One answer says that this is no outage, however its handshake ends. More
	// that lead nowhere come from something nearer, such as a transparent proxy.
	if d := &p.dialler; !d.heartened {
		d.burst, d.heartened = min(d.burst, 1), true
	}
	p.weighAnswer(now, l)
	p.dirty = true
}

// ignoredOnlyUDP reports, as a new client gets its first answer over TCP, whether
// a quic dial has been given up. Later, an outage is the likelier cause of that.
func (d *dialler) ignoredOnlyUDP() bool {
	ignored := func(o doubt) bool { return o.ignored && o.kind == carrier.QUIC }
	return !d.everUp && !d.tcpWorked && !d.udpWorked && slices.ContainsFunc(slices.Collect(maps.Values(d.doubts)), ignored)
}

// HandleUp says that a dial has succeeded.
func (p *Pilot) HandleUp(now Time, id CarrierID) {
	p.HandleAnswered(now, id)
	l := p.link(id)
	if l == nil || l.up() {
		return
	}
	l.enter(now, report.Joining)
	p.heard = now
	l.heard, l.sent, l.worked, l.checking = now, now, now, true
	p.dialler.burst, p.dialler.heartened, p.dialler.everUp = 0, false, true
	p.logLink(l, report.CarrierUp, "")
	p.dirty = true
}

// HandleEnded says that a dial has failed, or that a carrier has ended.
func (p *Pilot) HandleEnded(now Time, id CarrierID, err error) {
	l := p.link(id)
	if l == nil {
		return
	}
	switch {
	case errors.Is(err, ErrAddressGone):
		p.explainSilence(now)
		l.judged, p.exposure.left = true, true
	case l.judged || l.draining:
	case l.answered && !l.up() && errors.Is(err, context.DeadlineExceeded) && l.kind == carrier.QUIC:
		p.suspect(l) // a handshake that meets loss can use up a whole allowance
	case errors.Is(err, carrier.ErrRefused), errors.Is(err, carrier.ErrCertificate), p.deliversBesides(l):
		l.judged = true
		p.noteOutcome(now, l.relay.Addr, l.kind, dial.Unreachable)
	default:
		p.doubt(now, l.relay.Addr)
	}
	reason := err.Error()
	if errors.Is(err, context.DeadlineExceeded) {
		reason = l.timeoutReason()
	}
	if l.up() && l.state != report.Abandoned {
		p.logLink(l, report.CarrierAbandoned, reason)
	}
	p.close(now, l, reason)
}

func (l *link) timeoutReason() string {
	if l.answered {
		return "the handshake stalled"
	}
	return "no answer"
}
