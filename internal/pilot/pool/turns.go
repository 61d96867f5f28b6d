package pool

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// A session in use sends on all its carriers, and a NAT may move them all. At any
// other time only one UDP flow sends, so that a change of address shows one new
// flow and not four:
//
//   - In an idle session the carriers take turns, each as soon as the last one's
//     pong has shown the address unchanged.
//   - In an outage all are parked. One goes on probing, in the time that the dials leave.
//
// A flow for whose address nothing vouches must pass the gate to send, as a dial does.

const (
	// natTimeout is how long a flow may send nothing and still be the same flow.
	natTimeout = 29500 * time.Millisecond
	// keepAlive leaves time for two carriers to fail in turn, and for a dial within 30 s of the fault.
	keepAlive = 21500 * time.Millisecond
	// longestTurn ends the turn of a carrier that is never done.
	longestTurn = 1500 * time.Millisecond
	// parkedLife ends before the relay forgets the carrier.
	parkedLife = carrier.IdleTimeout - 10*time.Second
	// censoredHope is how long an outage's silent flows are kept where relays are being blocked.
	censoredHope = 30 * time.Second
	// burstPings go at once on a flow that must then wait, like a patient dial.
	burstPings = 5
)

type turns struct {
	speaker *Carrier      // in an idle session, the one that may send
	kept    *Carrier      // when none may, the one that is to probe
	began   Time          // its turn
	early   time.Duration // how much before keepAlive the next round begins
}

// forgotten reports whether a NAT may have dropped c. Hearing does not keep a
// flow, since what arrives may have waited out a pause.
func (c *Carrier) forgotten(now Time) bool { return c.Kind == carrier.QUIC && now >= c.sent+natTimeout }

func (p *Pool) beginOutage(now Time) {
	p.outage, p.began = true, now
	p.Gate.Overlook()
	for _, c := range p.Carriers {
		switch {
		case c.Up() && c.Kind == carrier.QUIC:
			c.parked, c.Held = true, true
		case c.State == Dialing:
			// Unless it is patient, its repeats are under a second apart.
			if c.unexcusedAt = Never; c.silentFor() < SingleShot {
				if c.Patience = min(c.Patience, c.silentFor()); p.reset {
					c.Patience = 0 // that is how TCP learns of a new address
				}
			}
		}
	}
	p.owner.Counted()
}

// takeTurns decides which carriers are held.
func (p *Pool) takeTurns(now Time) {
	kept := p.keepParked(now)
	p.turns.kept = kept
	if !p.outage && !p.InUse {
		p.remind(now)
		p.passTurn(now)
	}
	if kept != nil && kept.parked {
		p.resume(now, kept)
	}
	for _, c := range p.Carriers {
		quiet := c.parked || c.Heard < c.unparked && !p.due(now, c.unparked+dial.Gap)
		waits := !p.InUse && !p.outage && c != p.turns.speaker && !c.Home
		c.Held = c.Kind == carrier.QUIC && c.Up() && (quiet || waits)
		// No carrier is left owing an answer that it was not asked for.
		c.finishing = c.Held && !quiet && c.Alive() && c.awaiting()
	}
}

// CanAsk reports whether some live carrier may send without the gate's leave.
func (p *Pool) CanAsk() bool {
	return p.Any(func(c *Carrier) bool { return c.Alive() && !c.parked })
}

// keepParked closes the flows that a NAT has forgotten. If no carrier can speak it
// keeps the most promising, and returns it.
func (p *Pool) keepParked(now Time) (kept *Carrier) {
	for _, c := range slices.Clone(p.Carriers) {
		if p.writtenOff(now, c) {
			p.Close(now, c, "silent")
		} else if c.Up() && c.Kind == carrier.QUIC && (p.due(now, c.sent+natTimeout) || c.State == Failed && p.leftBehind(&c.exposure)) {
			c.parked = true
		}
		if c.Up() && c.parked && !c.Confirmed {
			p.Close(now, c, c.timeoutReason()) // nothing else would stop its handshake's repeats
		}
	}
	if !p.CanAsk() {
		for _, c := range p.Carriers {
			hopeful := c.Up() && c.Kind == carrier.QUIC && (c.Heard > c.Changed || !c.Judged && c.Unfit == "" && !p.cutShort(c))
			// After a long sleep a dial comes first, by whatever route the machine has then.
			if hopeful && (p.outage || !c.forgotten(now)) && !p.due(now, c.Heard+parkedLife) && (kept == nil || c.promises(kept)) {
				kept = c
			}
		}
	}
	for _, c := range slices.Clone(p.Carriers) {
		if c.Up() && c != kept && (c.forgotten(now) || c.parked && p.leftBehind(&c.exposure) && !p.outage) {
			p.Close(now, c, "forgotten")
		}
	}
	return kept
}

// writtenOff reports whether dials to other relays would make better use of the places that c's probes take.
func (p *Pool) writtenOff(now Time, c *Carrier) bool {
	return p.Censored && p.outage && c.State == Failed && c.Kind == carrier.QUIC && (c.forgotten(now) || p.due(now, max(p.began, c.Heard)+censoredHope))
}

func (c *Carrier) promises(more *Carrier) bool {
	switch {
	case c.parked != more.parked:
		return !c.parked
	case c.Alive() != more.Alive():
		return c.Alive()
	case c.Heard > c.Changed != (more.Heard > more.Changed):
		return c.Heard > c.Changed
	case c.sent > c.Changed != (more.sent > more.Changed):
		return c.sent > c.Changed // it is counted already
	case c.Trusted() != more.Trusted():
		return c.Trusted()
	}
	return c.last > more.last
}

// resume lets a parked carrier probe.
func (p *Pool) resume(now Time, c *Carrier) {
	if !p.mayResume(now, c) {
		p.due(now, now+sparseGap/2)
		p.knock(now, c)
		return
	}
	p.expose(now, c)
	c.parked, c.unparked = false, now
	if p.owner.Counted(); c.forgotten(now) {
		p.Gate.Charge(now, now)
		c.sent, c.reborn = now, now
		c.restart(now)
	}
	p.burst(now, c)
}

// expose lets the parked flow c send.
func (p *Pool) expose(now Time, c *Carrier) {
	if !c.unexcused() {
		p.setAside(now, c) // it may have moved while it was in use, and may now move again
	}
	c.exposure, c.Held = c.probing(now), false
}

func (p *Pool) burst(now Time, c *Carrier) {
	for range burstPings {
		p.Ping(now, c)
	}
}

func (p *Pool) mayResume(now Time, c *Carrier) bool {
	dialling := p.Any(func(o *Carrier) bool { return o.State == Dialing }) || p.Undialled() && now < p.began+dial.Gap
	if dialling || p.NextDial < now+dial.Gap+minGap || !p.due(now, p.admitsAt(now, c)) {
		return false
	}
	if !p.outage {
		return true
	}
	// Only a dial may overlook the flows that were in use. They count against c unless whatever moved them has moved c.
	inUse := p.exposures(now, nil, func(e *exposure) bool { return !e.unexcused() })
	besides := c
	if c.forgotten(now) {
		besides = nil // it may have moved then, and is new again now
	}
	if c.forgotten(now) || slices.ContainsFunc(inUse, func(e exposure) bool { return e.last > c.last+denseGap }) {
		if all := p.Gate.With(doubts(p.exposures(now, besides, func(*exposure) bool { return true })...)...); all.Free(now) == 0 {
			return false
		}
	}
	// One that was forgotten is charged as a new flow, so it waits until it surely is one.
	return (!c.forgotten(now) || now > c.sent+natTimeout+2*dial.Gap) && p.Affords(now, Use{Probe: true})
}

// knock pings a parked carrier as something comes through its NAT. That needs
// only one place, since the next packet to come shows that it has not moved.
func (p *Pool) knock(now Time, c *Carrier) {
	if c.Heard != now || now < c.pinged+dial.Gap || c.forgotten(now) || now >= p.Promised()-dial.Gap && p.NextDial < now+dial.Gap+minGap {
		return
	}
	if p.keepsComing(now, c) {
		c.exposure.first = now
	}
	if p.admitsAt(now, c) <= now && !p.Any(func(o *Carrier) bool { return o.State == Dialing }) {
		p.expose(now, c)
		p.burst(now, c)
	}
}

// Knockable reports whether the exit's probes could still bring back a parked flow.
func (p *Pool) Knockable(now Time) bool { return p.turns.kept != nil && !p.turns.kept.forgotten(now) }

// Yield silences the flows that are sending while no relay answers, for the sake of
// a dial. With dials, it gives those up too. It returns when the dial may follow.
func (p *Pool) Yield(now Time, dials bool) Time {
	for _, c := range slices.Clone(p.Carriers) {
		switch {
		case c.Listening():
		case dials && (c.Unanswered() || c.State == Dialing && c.Kind == carrier.QUIC):
			p.Close(now, c, c.timeoutReason())
		case c.Up() && c.Kind == carrier.QUIC:
			c.parked, c.Held = true, true
		}
	}
	return max(now, p.quietAt(now, nil))
}

// remind has every carrier pinged before a NAT forgets any. They go together, so
// that a phone's radio wakes once for them all.
func (p *Pool) remind(now Time) {
	t, keepAlive := &p.turns, p.keepAlive(now)
	stale := func(c *Carrier) bool {
		return c.Alive() && c.checkBy <= c.ponged && p.due(now, c.watched+keepAlive-min(t.early, keepAlive/6))
	}
	if p.Any(stale) {
		t.early = keepAlive - p.jitter(keepAlive)
		for _, c := range p.Carriers {
			c.Check(now)
		}
	}
}

// passTurn chooses the carrier that may send in an idle session.
func (p *Pool) passTurn(now Time) {
	t := &p.turns
	if s := t.speaker; s != nil && s.State != Dialing && !s.Alive() && !p.owedRetrial(now, s) {
		t.speaker = nil
	}
	next := p.nextSpeaker(now)
	switch s := t.speaker; {
	case next == nil:
		return
	case s == nil || s.Up() && s.Kind == carrier.TLS || s.Alive() && !s.awaiting() && !p.wantsTurn(s):
	case !p.due(now, t.began+longestTurn):
		return
	case s.State == Dialing:
		// It is given up in its own time, and meanwhile counts as exposed.
	default:
		t.speaker = nil
	}
	if p.Any(func(c *Carrier) bool {
		return c != next && c.Kind == carrier.QUIC && c.Alive() && c.awaiting() && !c.parked
	}) {
		return // it has pings to finish
	}
	silent := p.exposures(now, next, func(e *exposure) bool { return e.public == next.public || now < e.last+dial.Gap })
	if next.sure < p.address.changed || len(silent) > 0 {
		if at := p.admitsAt(now, next); !p.due(now, at) {
			if at > now+2*dial.Gap && p.due(now, p.AskBy) {
				p.giveUpTurns(now)
			}
			return
		}
		p.admit(now, next)
	}
	t.speaker, t.began = next, now
	next.Check(now)
}

// giveUpTurns closes the carriers of an idle session if none of them may send.
// A session's five minutes must not pass while it seems to have a carrier.
func (p *Pool) giveUpTurns(now Time) {
	if p.Any(func(c *Carrier) bool {
		return c.State == Dialing || c.Alive() && (c.Kind == carrier.TLS || c == p.turns.speaker)
	}) {
		p.due(now, now+sparseGap)
		return
	}
	for _, c := range slices.Clone(p.Carriers) {
		if c.Alive() {
			p.Close(now, c, "forgotten")
		}
	}
}

func (p *Pool) wantsTurn(c *Carrier) bool { return c.checkBy > c.ponged || c.Busy || p.validating(c) }

// nextSpeaker returns the live carrier that has waited longest for a turn, or else one that is owed a retrial.
func (p *Pool) nextSpeaker(now Time) (next *Carrier) {
	speaker := p.turns.speaker
	for _, c := range p.Carriers {
		waits := c.Alive() && c != speaker && c.Kind == carrier.QUIC && !c.parked
		if waits && p.lapsed(c) && p.admitsAt(now, c) > now+2*dial.Gap {
			continue // the others would be forgotten while it waited for the gate
		}
		if waits && (p.wantsTurn(c) || c.Heard > c.measured && !p.SaveData || speaker == nil) && (next == nil || c.sent < next.sent) {
			next = c
		}
	}
	for _, c := range p.Carriers {
		first := next == nil || c.Unasked() && !next.Unasked() // a NAT is about to forget that one
		// If it stays silent, the turn after it will need a place in the gate too.
		if first && speaker != nil && speaker.Alive() && p.owedRetrial(now, c) && p.Affords(now, Use{Dial: true, Sends: spell}) {
			next = c
		}
	}
	return next
}

// admit counts c as a flow that may be new from now on. A dial keeps its gap from it, and so does the next process.
func (p *Pool) admit(now Time, c *Carrier) {
	c.sends(now)
	c.unexcusedAt = now
	p.Gate.Started(now)
	p.owner.Counted()
}

// Probing reports whether c has been let send since it failed.
func (c *Carrier) Probing() bool {
	return c.State == Failed && c.Kind == carrier.QUIC && c.unexcused()
}

// Probing reports whether some parked flow has sent in this outage, so that the budget counts it.
func (p *Pool) Probing() bool { return p.Any((*Carrier).Probing) }
