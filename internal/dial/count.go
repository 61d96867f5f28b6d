package dial

import (
	"net/netip"
	"slices"
	"time"
)

// mostOpen is how many flows a client has open at once.
const mostOpen = 4

// A Count is a Budget's saved form.
type Count struct {
	// Ages say how long ago each flow is dated, oldest first. An unsettled dial has a negative age.
	Ages []time.Duration
	// Possible are those of the ages that may be no flows at all.
	Possible []time.Duration
	// Inherited are more of them, left by a process that had a carrier. No outage has excused
	// them, so they hold back even a promised dial until one does.
	Inherited []time.Duration
	Live      Live
}

// Live says which flows were sending. A process may be killed just after a NAT has moved them, and
// before any relay has said so. The next one finds that out when a relay first sees it. The zero value is none.
type Live struct {
	Address netip.Addr `json:"address"`
	Flows   int        `json:"flows"`
	InUse   bool       `json:"in_use,omitempty"`
	// Elsewhere counts those on other uplinks, for which no word of Address speaks.
	Elsewhere int `json:"elsewhere,omitempty"`
}

// saving is how a Budget decides that its Count should be written down.
type saving struct {
	save    func()
	started Time // this process
	asked   Time // for the last save
	live    Live // as it was then
	silent  bool // every relay is, and the flows in use could fill the gate
	asking  bool // see Budget.idleAsking
}

func (b *Budget) changed(now Time) {
	b.asked = now
	b.save()
}

// cleared takes a span that a relay is about to verify, and has the count saved again if it may have been in it.
func (b *Budget) cleared(now Time, s *span) {
	if b.asking || s.last > s.verified+overdue && s.first < b.asked+Gap {
		b.asking = false
		b.changed(now)
	}
}

// Review has the count saved if what a kill would leave has changed. With silent, the answers of all relays are overdue.
func (b *Budget) Review(now Time, silent bool) {
	silent = silent && b.InUse && !b.Uplink.outage && b.gate.Free(now) <= mostOpen
	if live, asking := b.liveFlows(), b.idleAsking(now); live != b.live || silent != b.silent || asking != b.asking {
		b.live, b.silent, b.asking = live, silent, asking
		b.changed(now)
	}
}

// idleAsking reports whether an idle session awaits an answer on a flow that would, had a NAT moved it, take
// a place from the next process's first two dials. However recent the last answer, the address may have changed since.
func (b *Budget) idleAsking(now Time) bool {
	asks := func(f *Flow) bool { return f.Movable && f.alive() && f.Unanswered() }
	return !b.InUse && b.gate.Free(now) <= 2 && b.Uplink.any(asks)
}

func (b *Budget) liveFlows() Live {
	u, sending, elsewhere := &b.Uplink, 0, 0
	for _, f := range u.flows {
		if f.Movable && f.on != u.Main {
			if !f.Parked {
				elsewhere++
			}
		} else if f.Movable && (sending == 0 || b.InUse) {
			sending++
		}
	}
	address := u.nat(u.Main).address
	if !address.IsValid() || !u.any(func(f *Flow) bool { return f.Movable && f.alive() }) {
		return b.gate.live
	}
	return Live{address, sending, b.InUse, elsewhere}
}

// inheritedLive returns a date for each of the previous process's live flows, if they hold back this one's first dial.
// They do only if it is not promised, since a dial that is would come before they have left the window.
func (b *Budget) inheritedLive() []Time {
	certain := func(c counted) bool { return !c.possible() && !c.inherited && c.date <= b.started }
	if !b.gate.live.InUse || b.gate.count(b.started, certain) < roomLimit {
		return nil
	}
	return slices.Repeat([]Time{b.started}, b.gate.live.Flows+b.gate.live.Elsewhere)
}

// settleLive takes the address that a relay sees.
func (b *Budget) settleLive(now Time, address netip.Addr) {
	live := b.gate.live
	moved := live.Elsewhere
	if live.Address != address {
		moved += live.Flows
	}
	if moved > 0 {
		b.gate = b.gate.with(slices.Repeat([]Time{b.started}, moved)...)
		b.changed(now)
	}
	b.gate.live = Live{}
}

// Count returns what the next process must know. That could verify no span, so it has
// those that a silence or a new address has left, and one for whichever flow is about to send unanswered.
func (b *Budget) Count(now Time) Count {
	u := &b.Uplink
	spans := b.spans(now, nil, func(s *span) bool {
		early := s.ofDial && !s.address.IsValid() // no relay can verify a dial that repeated before the first answered
		return s.unexcused() && now > s.verified+Fresh || s.last > s.verified+overdue || u.leftBehind(s) || early
	})
	dates, next := possibleFlows(spans...), false
	for _, f := range u.flows {
		next = next || f.stage == dialling && !u.CanAsk() || u.outage && f.stage == established && f.Movable && !f.Parked
		switch {
		case b.silent && f.Movable && f.alive() && (!f.Parked || f.Unanswered()) && !slices.ContainsFunc(spans, func(s span) bool { return s.flow == f.serial }):
			dates = append(dates, now+spell)
		case u.CanAsk() && f.yetToRepeat(now) && u.LeftBehind(f):
			dates = append(dates, f.opened+f.SilentFor+HelloTime) // its first repeat will be a new flow, and nothing is saved then
		}
	}
	if next {
		dates = append(dates, now+dialEvery)
	}
	if len(dates) == 0 && b.idleAsking(now) {
		dates = append(dates, now+overdue) // after that, the count is saved with its span
	}
	c := b.gate.with(dates...).Count(now)
	c.Live = b.liveFlows()
	if u.any((*Flow).alive) {
		c.Possible, c.Inherited = nil, append(c.Inherited, c.Possible...)
	}
	return c
}

// Count returns g's saved form.
func (g Gate) Count(now Time) Count {
	c := Count{Ages: []time.Duration{}, Live: g.live}
	for _, f := range g.recent(now) {
		c.Ages = append(c.Ages, now-f.date)
		if f.possible() {
			c.Possible = append(c.Possible, now-f.date)
		} else if f.inherited {
			c.Inherited = append(c.Inherited, now-f.date)
		}
	}
	return c
}

// Restore rebuilds the gate of an earlier process, which took c at least elapsed ago.
func (c Count) Restore(now Time, elapsed time.Duration) Gate {
	g := Gate{live: c.Live}
	g.live.Flows = min(max(c.Live.Flows, 0), mostOpen)
	g.live.Elsewhere = min(max(c.Live.Elsewhere, 0), mostOpen)
	possible, inherited := slices.Clone(c.Possible), slices.Clone(c.Inherited)
	for _, age := range c.Ages {
		// That process is gone, so even its unsettled dials have ended by now.
		date := now - min(max(age+elapsed, 0), Window)
		f := counted{date: date, since: date - longestDial}
		if i := slices.Index(possible, age); i >= 0 {
			possible, f.since = slices.Delete(possible, i, i+1), never
		} else if i := slices.Index(inherited, age); i >= 0 {
			inherited, f.inherited = slices.Delete(inherited, i, i+1), true
		}
		g.add(date, f)
	}
	return g
}

// SpentGate is the safe guess when an earlier process left no usable count:
// that it spent the whole budget just now.
func SpentGate(now Time) Gate {
	return Count{Ages: make([]time.Duration, Limit)}.Restore(now, 0)
}
