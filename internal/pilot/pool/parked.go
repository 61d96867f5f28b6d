package pool

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/ways"
)

// A parked carrier stays open and sends nothing, since it may be a new flow that nothing
// would excuse. If no carrier can speak, the most promising one probes whenever the budget
// allows, and answers when its relay is heard.

const (
	// parkedLife ends before the relay forgets the carrier.
	parkedLife = carrier.IdleTimeout - 10*time.Second
	// censoredHope is how long an outage's silent flows are kept where relays are being blocked.
	censoredHope = 30 * time.Second
	// loneHope is how long the last place is held for a lone carrier, whose relay may be blocked instead.
	loneHope = 20 * time.Second
	// burstPings go at once on a flow that must then wait, like a patient dial.
	burstPings = 5
)

// beginOutage holds the carriers that the budget has parked, and ends the dials whose repeats
// would be under a second apart. With reset, it began as a TCP connection was ended.
func (p *Pool) beginOutage(reset bool) {
	p.lost = nil
	for _, c := range p.Carriers {
		if c.Up() && c.Confirmed {
			p.lost = append(p.lost, ways.PlaceOf(&c.Relay))
		}
		c.Held = c.Held || c.flow.Parked
		if c.State == Dialing && c.silentFor() < SingleShot {
			c.Patience = min(c.Patience, c.silentFor())
			if reset {
				c.Patience = 0 // that is how TCP learns of a new address
			}
		}
	}
}

// WasInUse reports whether r had a carrier when the latest outage began.
func (p *Pool) WasInUse(r *fleet.Relay) bool { return slices.Contains(p.lost, ways.PlaceOf(r)) }

// CanAsk reports whether some live carrier may send without the budget's leave.
func (p *Pool) CanAsk() bool { return p.uplink.CanAsk() }

// keepParked closes the flows that a NAT has forgotten. If no carrier can speak it
// keeps the most promising, and returns it.
func (p *Pool) keepParked(now Time) (kept *Carrier) {
	for _, c := range slices.Clone(p.Carriers) {
		if p.writtenOff(now, c) {
			p.Close(now, c, "silent")
		} else if c.Up() && c.Kind.Movable() && (p.due(now, c.flow.LastSent()+dial.NATTimeout) || c.State == Failed && p.uplink.LeftBehind(c.flow)) {
			c.flow.Parked = true
		}
		if c.Up() && c.flow.Parked && !c.Confirmed {
			p.Close(now, c, c.timeoutReason()) // nothing else would stop its handshake's repeats
		}
	}
	if !p.CanAsk() {
		for _, c := range p.Carriers {
			if p.worthKeeping(now, c) && (kept == nil || c.promises(kept)) {
				kept = c
			}
		}
	}
	for _, c := range slices.Clone(p.Carriers) {
		if !c.Up() || c == kept {
			continue
		}
		leftBehind := c.flow.Parked && p.uplink.LeftBehind(c.flow) && !p.Outage()
		if c.flow.Forgotten(now) || leftBehind {
			p.Close(now, c, "forgotten")
		}
	}
	p.nameProber(now, kept)
	return kept
}

// missedReturn reports whether c stayed silent when the last outage ended, and no relay has since seen the client on its address.
// Its probes would keep that outage's possible flows in the count for a minute after the last of them. See journal/bugs/a-prober-that-outlived-its-outage.md.
func (p *Pool) missedReturn(c *Carrier) bool {
	ended := p.uplink.Ended()
	return c.State == Failed && c.Changed < ended && !c.flow.VerifiedBy(ended-slowRoute)
}

// nameProber tells the budget which carrier, if any, is to probe, and whether its answer at the
// link's return is worth a place. It is unless flows freeze on this network, and even there
// when several that were trusted fall silent together, since that is mostly the link.
func (p *Pool) nameProber(now Time, c *Carrier) {
	if c == nil && p.Outage() && !p.Freezes {
		// One that may have frozen does not probe, but it answers if its relay is heard.
		if i := slices.IndexFunc(p.Carriers, func(o *Carrier) bool { return o.Up() && o.flow.Parked && !o.Judged && o.Unfit == "" }); i >= 0 {
			c = p.Carriers[i]
		}
	}
	if c == nil {
		p.uplink.SetProber(nil, false)
		return
	}
	trusted := func(o *Carrier) bool { return o.Up() && o.Kind.Movable() && o.Trusted() }
	several := trusted(c) && p.Any(func(o *Carrier) bool { return o != c && trusted(o) })
	p.uplink.SetProber(c.flow, several || !p.Freezes && !p.due(now, p.Began()+loneHope))
}

// worthKeeping reports whether a probe on c's flow might yet be answered.
func (p *Pool) worthKeeping(now Time, c *Carrier) bool {
	switch {
	case !c.Up() || !c.Kind.Movable():
		return false
	case c.Heard <= c.Changed && p.discredited(now, c):
		return false
	case c.flow.Forgotten(now) && !p.Outage():
		return false // after a long sleep a dial comes first, by whatever route the machine has then
	}
	return !p.due(now, c.Heard+parkedLife)
}

// discredited reports whether c's silence has a cause of its own, which an outage's end would not lift.
func (p *Pool) discredited(now Time, c *Carrier) bool {
	if c.Judged || c.Unfit != "" {
		return true
	}
	return p.cutShort(c) || c.frozeAsExpected(now) || p.missedReturn(c)
}

// writtenOff reports whether dials to other relays would make better use of the places that c's probes take.
func (p *Pool) writtenOff(now Time, c *Carrier) bool {
	dialsWanted := p.DialsFirst && p.Outage()
	probed := c.State == Failed && c.Kind.Movable()
	if !dialsWanted || !probed {
		return false
	}
	return c.flow.Forgotten(now) || p.due(now, max(p.Began(), c.Heard)+censoredHope)
}

func (c *Carrier) promises(more *Carrier) bool {
	switch {
	case c.flow.Parked != more.flow.Parked:
		return !c.flow.Parked
	case c.Alive() != more.Alive():
		return c.Alive()
	case c.Heard > c.Changed != (more.Heard > more.Changed):
		return c.Heard > c.Changed
	case c.flow.Probing() != more.flow.Probing():
		return c.flow.Probing() // it is counted already
	case c.sentinel != more.sentinel:
		return c.sentinel
	case c.Trusted() != more.Trusted():
		return c.Trusted()
	}
	return c.flow.LastSent() > more.flow.LastSent()
}

// resume lets the parked carrier c probe, or else answer its relay, if the budget allows.
func (p *Pool) resume(now Time, c *Carrier) {
	switch {
	case p.mayProbe(now, c):
		if c.flow.Forgotten(now) {
			c.restart(now)
		}
		p.Budget.Admit(now, c.flow, false)
		c.flow.Parked, c.unparked = false, now
	case p.mayAnswer(now, c):
		p.Budget.Admit(now, c.flow, p.keepsComing(now, c))
	default:
		p.due(now, now+sparseGap/2)
		return
	}
	c.Held = false
	p.burst(now, c)
}

func (p *Pool) burst(now Time, c *Carrier) {
	for range burstPings {
		p.Ping(now, c)
	}
}

func (p *Pool) dialling() bool { return p.Any(func(c *Carrier) bool { return c.State == Dialing }) }

// dialNear reports whether a packet that may be a new flow would put off the next dial.
func (p *Pool) dialNear(now Time) bool { return p.NextDial < now+dial.Gap+minGap }

func (p *Pool) mayProbe(now Time, c *Carrier) bool {
	dialSoon := p.Budget.Undialled() && now < p.Began()+dial.Gap || p.dialNear(now)
	if p.dialling() || dialSoon || !p.due(now, p.Budget.Admits(now, c.flow)) {
		return false
	}
	return !p.Outage() || p.Budget.MayProbe(now, c.flow)
}

// mayAnswer reports whether c may be pinged, because something has just come through its NAT.
func (p *Pool) mayAnswer(now Time, c *Carrier) bool {
	dialDue := now >= p.Budget.Promised()-dial.Gap && p.dialNear(now)
	switch {
	case c.Heard != now || now < c.pinged+dial.Gap || c.flow.Forgotten(now) || dialDue || p.dialling():
		return false
	case p.keepsComing(now, c):
		return p.Budget.MayAnswer(now, c.flow)
	}
	return p.Budget.Admits(now, c.flow) <= now // the packet may have been held back for long
}

// Yield silences the flows that are sending while no relay answers, for the sake of
// a dial. With dials, it gives those up too. It returns when the dial may follow.
func (p *Pool) Yield(now Time, dials bool) Time {
	for _, c := range slices.Clone(p.Carriers) {
		switch {
		case c.Listening():
		case dials && (c.Unanswered() || c.State == Dialing && c.Kind.Movable()):
			p.Close(now, c, c.timeoutReason())
		case c.Up() && c.Kind.Movable():
			c.flow.Parked, c.Held = true, true
		}
	}
	return max(now, p.Budget.Quiet(now, nil))
}

// Probing reports whether c has been let send since it failed.
func (c *Carrier) Probing() bool { return c.State == Failed && c.flow.Probing() }
