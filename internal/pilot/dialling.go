package pilot

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/dialer"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/session/health"
)

// ErrNoRoute ends a dial of which no packet has left the machine. It costs nothing.
var ErrNoRoute = pool.ErrNoRoute

// copiesFrom is the loss at which one handshake in three would need a repeat.
const copiesFrom = 0.1

func (p *Pilot) situation(now Time) *dialer.Situation {
	return &dialer.Situation{
		Now: now, Pool: p.pool, History: p.history, Directory: p.dir, Routes: p.routes, Needs: p.needs,
		Uplinks: p.uplinks.ids, Standby: p.uplinks.standby,
	}
}

func (p *Pilot) planDial(now Time) {
	lead, was := p.sessions.Lead(), p.next
	n := &p.needs
	n.Mirror, n.Losing = p.dir.HasMirror(), lead.Core.Stats().Loss > copiesFrom
	n.Queries.Allowed = p.mayAskByDNS()
	n.Wait, n.OtherRelays, n.NoSession = p.sessions.ExitSilent(now), p.sessions.OtherRelays(), !lead.Started() || lead.Stalled()
	n.Wait = n.Wait || p.speed.comparing != 0 && !n.Compare
	n.Deadline, n.Reprieve = p.sessions.LastCall(now)
	n.Hop = p.Invite().Account.IsHop()
	n.Detours, n.Proxied = p.sessions.Detours(), lead.Core.Proxied()
	plan := dialer.Next(p.situation(now))
	p.history.Planned(now, &plan)
	// The pool gives a parked flow the time that the dials leave.
	p.next, p.dirty = plan, p.dirty || p.pool.Outage() && plan.At > was.At
	if plan.Alone && plan.Wanted && !p.starting && p.due(now, plan.At-dial.Gap) {
		plan.At = max(plan.At, p.pool.Yield(now, plan.At <= now))
	}
	if !p.due(now, plan.At) || !plan.Wanted || p.starting || p.dirty || plan.Leisurely && p.pool.CanAsk() && !p.allIsWell(now) {
		return
	}
	if p.pool.Unverified(now) {
		for _, l := range p.links {
			if speaks(l.Carrier) && !p.pool.Verified(now) {
				l.Check(now)
			}
		}
		p.due(now, now+health.DenseGap/2)
		return
	}
	if plan.Victim != nil {
		p.pool.Close(now, plan.Victim, "replaced")
	}
	if plan.LinkIsUp {
		p.dropParked(now)
	}
	plan.Dial.Uplink = p.uplinkOf(plan.Dial.Route)
	c := p.pool.Add(now, plan.Dial)
	if c == nil {
		return // giving up a dial has restarted the gap, and plan comes back
	}
	l := &link{Carrier: c, errand: plan.Errand}
	l.record(now)
	p.links, p.starting, p.dirty = append(p.links, l), true, true
	p.reviewAdvice(now)
	if plan.Errand == dialer.AskAdvice {
		n.Queries.Ask(now, p.pool, p.history)
	} else {
		p.history.Dialled(now, &plan, p.pool.Congested, p.rng.Uint64())
	}
	p.speed.dialled(l)

	out := Output{Kind: [...]OutputKind{Dial, dialer.FetchRelays: Mirror, dialer.FindPrefix: FindPrefix, dialer.AskAdvice: AskAdvice}[plan.Errand], Carrier: c.ID}
	switch plan.Errand {
	case dialer.NoErrand:
		out.Target, out.Route, out.Lean, out.Patient = new(dialer.WayOf(&c.Dial).Target(&c.Relay)), c.Route, c.Lean, c.Patient
		out.Longer, out.Lossy = c.Longer, lead.Core.Stats().Loss > copiesFrom && !p.pool.Congested
		out.Lavish = p.pool.Outage() && p.outlivedFreezes(now)
		out.Lossless = p.pool.Lossless() && p.pool.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Trusted() })
	case dialer.AskAdvice:
		out.Question = p.question()
	case dialer.FetchRelays:
		m, path := p.dir.NextMirror()
		out.Target, out.URL, out.Route.Device = &carrier.Target{Addr: m.Addr, Kind: carrier.TLS, Pin: m.Pin}, m.URL+path, c.Route.Device
	}
	if out.Target != nil {
		out.Target.Dated = p.dir.Newest()
	}
	p.outputs.Push(out)
}

// allIsWell reports whether the exit and a relay have just answered, and asks them
// if not. An idle session would not know of an outage, of a new address, or of its
// exit's death, and a failover costs no dial.
func (p *Pilot) allIsWell(now Time) bool {
	lead := p.sessions.Lead()
	heard, verified := now < lead.Heard()+health.MinGap, p.pool.Verified(now)
	if !heard && now > p.roundAt+health.MinGap {
		p.roundAt = now
		lead.Core.Heartbeat(now)
	}
	if i := slices.IndexFunc(p.links, func(l *link) bool { return speaks(l.Carrier) }); !verified && i >= 0 {
		p.links[i].Check(now)
	}
	if !heard || !verified {
		p.due(now, now+health.DenseGap/2)
	}
	return heard && verified
}

// HandleDialStarted says that the gate is saved, and the dial's first packet
// is about to leave. It must follow every Dial output, even a cancelled one.
func (p *Pilot) HandleDialStarted(now Time, id CarrierID) {
	p.dirty = true
	if l := p.link(id); l != nil {
		p.pool.Started(now, l.Carrier)
		p.logLink(l, report.Dial, "")
	}
}

// HandleBegan says that the packet which a dial's relay is about to answer had left by then.
func (p *Pilot) HandleBegan(id CarrierID, by Time) {
	if l := p.link(id); l != nil && !l.Answered {
		l.BeganBy = by
	}
}

// HandleRepeated says that a carrier's handshake has made good a lost packet.
func (p *Pilot) HandleRepeated(id CarrierID) {
	if l := p.link(id); l != nil {
		l.Repeated = true
	}
}

// HandleSent says that a dial's first packet has left, or never will. It must follow
// HandleDialStarted, once. On a busy machine that can be long after, and no dial is made meanwhile.
func (p *Pilot) HandleSent(now Time, id CarrierID) {
	p.starting, p.dirty = false, true
	p.pool.Left(now, id)
}

// HandleAnswered says that a dial has had its first sign of the relay.
func (p *Pilot) HandleAnswered(now Time, id CarrierID) {
	if l := p.link(id); l != nil && !l.Answered {
		p.pool.Answer(now, l.Carrier)
		if l.errand == dialer.NoErrand {
			p.history.Answered(now, l.Carrier)
		}
		p.dirty = true
	}
}

// HandleUp says that a dial has succeeded.
func (p *Pilot) HandleUp(now Time, id CarrierID) {
	p.HandleAnswered(now, id)
	if l := p.link(id); l != nil && !l.Up() {
		p.badCertificate = false
		p.pool.Up(now, l.Carrier)
	}
}

// HandleEnded says that a dial has failed, or that a carrier has ended.
func (p *Pilot) HandleEnded(now Time, id CarrierID, err error) {
	if l := p.link(id); l != nil {
		p.badCertificate = errors.Is(err, carrier.ErrCertificate)
		if p.badCertificate || errors.Is(err, carrier.ErrRefused) {
			p.history.Rejected(l.Carrier)
		}
		p.history.Ended(l.Carrier)
		p.pool.Ended(now, l.Carrier, err)
	}
}

// HandleWorked says that a round trip began on a carrier at that time, beneath its messages.
func (p *Pilot) HandleWorked(now Time, id CarrierID, began Time) {
	if l := p.link(id); l != nil && l.Up() {
		p.pool.RoundTrip(now, l.Carrier, began)
	}
}

// HandleErrand says that a FindPrefix is over, and whether anything answered.
func (p *Pilot) HandleErrand(now Time, id CarrierID, answered bool) {
	if l := p.link(id); l != nil {
		failure := "no answer"
		if answered {
			p.pool.Answer(now, l.Carrier)
			failure = ""
		}
		p.pool.Close(now, l.Carrier, failure)
	}
}

// Relays returns the addresses to which the Pilot may want a route.
func (p *Pilot) Relays() (addrs []netip.Addr) {
	for _, r := range p.dir.Relays() {
		addrs = append(addrs, r.Addr.Addr())
	}
	for _, l := range p.links {
		if l.errand == dialer.NoErrand {
			addrs = append(addrs, l.Relay.Addr.Addr())
		}
	}
	return addrs
}

// Unsettled reports whether the machine's routes are worth watching, since a
// carrier has gone quiet, none works, or a dial is near or was left to the system.
func (p *Pilot) Unsettled() bool {
	unplaced := func(c *pool.Carrier) bool { return c.Dialled > p.routesAt && !c.Route.Source.IsValid() }
	return p.routes == nil || p.pool.Any(unplaced) || p.sessions.Troubled() || p.next.Wanted && p.next.At-time.Second < p.now || !p.pool.Any((*pool.Carrier).Alive) || p.pool.Any(func(c *pool.Carrier) bool { return c.State == pool.Suspect })
}

// SetRoutes says how the machine reaches each relay, the default route first. With
// guessed, their NAT64 prefix has yet to be looked up. The Pilot keeps the map.
func (p *Pilot) SetRoutes(now Time, routes map[netip.Addr][]dial.Route, guessed bool) {
	first, changed := p.routes == nil, false
	for addr, ways := range routes {
		old, known := p.routes[addr]
		changed = changed || known && len(ways) > 0 && (len(old) == 0 || old[0] != ways[0])
	}
	for _, l := range p.links {
		// The system chose its route, which may have changed between the last look and its dial.
		recent := l.Dialled > p.routesAt && now < l.Dialled+2*time.Second && l.Up()
		if ways := routes[l.Relay.Addr.Addr()]; len(ways) > 0 && (recent || !l.Route.Source.IsValid()) && l.Route.Device == "" {
			l.Route = ways[0]
		}
	}
	p.numberUplinks(now, routes)
	p.routes, p.routesAt, p.needs.Prefix, p.dirty = routes, now, guessed, true
	// Until another takes its place, a route that has gone may come back.
	gone := slices.DeleteFunc(slices.Clone(p.links), func(l *link) bool {
		ways := routes[l.Relay.Addr.Addr()]
		return len(ways) == 0 || !l.Route.Source.IsValid() || slices.Contains(ways, l.Route) && (now >= l.demotedTo || l.backup)
	})
	if p.addressDead(now, gone) {
		for _, l := range gone {
			p.pool.Ended(now, l.Carrier, pool.ErrRouteGone)
		}
		changed = true
	}
	if changed {
		p.history.NewNetwork()
		p.pool.Budget.Uplink.Rerouted(now)
	}
	p.history.Record.SetLocal(p.localAddress())
	if (first || changed) && !p.pool.Any((*pool.Carrier).Alive) {
		p.history.Record.Recall()
	}
}

// localAddress returns the one from which the machine would reach the first of its relays that has a route.
func (p *Pilot) localAddress() netip.Addr {
	for _, r := range p.dir.Relays() {
		if ways := p.routes[r.Addr.Addr()]; len(ways) > 0 {
			return ways[0].Source
		}
	}
	return netip.Addr{}
}

// addressDead reports whether the carriers on an address that is no longer the machine's choice have
// stopped working. A system also moves on from addresses that still work, and one relay may be blocked.
func (p *Pilot) addressDead(now Time, on []*link) bool {
	var silent *link // the last to become so
	for _, l := range on {
		if l.State != pool.Active && (silent == nil || l.Changed > silent.Changed) {
			silent = l
		}
	}
	// What came down while only the way up was shut may have come before the address went.
	if silent == nil || slices.ContainsFunc(on, func(l *link) bool { return l.Heard > silent.Changed && (l.Alive() || l.StillHeard(now)) }) {
		return false
	}
	dead := true
	for _, l := range on {
		if l.State == pool.Active {
			l.Check(now)
			dead = dead && !l.Held && now > silent.Changed+health.MinGap+l.RTT()
		}
	}
	return dead
}

// GateCount returns what the next process must know of the dials.
func (p *Pilot) GateCount(now Time) dial.Count { return p.pool.Budget.Count(now) }

// outlivedFreezes reports whether some carrier has carried more than a freeze allows, and none is known to freeze.
func (p *Pilot) outlivedFreezes(now Time) bool {
	return p.pool.Any(func(c *pool.Carrier) bool { return c.Validated }) && !p.situation(now).Freezes()
}
