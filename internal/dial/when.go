package dial

import (
	"slices"
	"time"
)

// Three rules decide when a packet may leave that could be a new flow.
//
//  1. The limit. Certain and possible flows must be six at most with it, and the last of the others a second old.
//  2. The promise. In an outage the client must dial every 30 s. Flows that a NAT only might
//     have made do not delay that dial, unless a relay has shown that the address did change.
//  3. Whatever is optional must leave a place for the promised dial, and one in which an
//     old flow can answer its relay when the link returns.

const (
	// dialEvery leaves a second, under the promised 30, for late timers and for saving the count.
	dialEvery = 29 * time.Second
	// stallWait is how long an outage's first dial waits for a stall to end. It leaves half a second under the promised 1.5.
	stallWait = time.Second
	// UnderWay is the age up to which a dial serves as the first of an outage.
	UnderWay = 1300 * time.Millisecond
)

// Certain returns the gate with only the flows that are known to be new, or were inherited.
func (b *Budget) Certain() Gate { return b.gate }

// Worst returns the gate as a censor may hold it against a dial that is made now.
func (b *Budget) Worst(now Time) Gate {
	u := &b.Uplink
	// Flows that have moved in the last second are excused for such a dial.
	counts := func(s *span) bool { return s.unexcused() && u.outage || !u.outage && now > s.verified+Fresh }
	spans := b.spans(now, nil, counts)
	for i := range spans {
		if s := &spans[i]; s.flow > mostOpen && !s.address.IsValid() && !u.outage {
			s.address = u.nat(s.on).address // so long a start has had time for more than two changes
		}
	}
	g := b.gate.with(slices.Concat(possibleFlows(spans...), b.inheritedLive())...)
	g.quiet = b.Spaced()
	for _, s := range b.spans(now, nil, func(s *span) bool { return s.on != u.Main && s.unseenAt(s.last) }) {
		g.hold(s.last)
	}
	if u.outage {
		return g
	}
	for _, s := range b.spans(now, nil, func(s *span) bool { return s.address.IsValid() && u.leftBehind(s) }) {
		g.hold(s.last)
		if s.brief() && (s.unexcused() || s.afterSilence()) {
			g = g.with(s.last) // a dial that can wait allows for a second change within its spell
		}
	}
	return g
}

// A Need is what a dial asks of the Budget.
type Need struct {
	Since   Time // it has been wanted
	Reserve int  // places that it is to leave
	// Elsewhere says that it leaves by another network than the prober, and so may take the prober's place.
	Elsewhere bool
}

// Opens returns when a dial may start.
func (b *Budget) Opens(now Time, need Need) Time {
	u, worst, since := &b.Uplink, b.Worst(now), need.Since
	var held []Time
	if !need.Elsewhere {
		held = b.heldPlace(now, nil)
	}
	// Beside a flow that could be asked or moved, the last place of a reserve must be there whatever a NAT has done.
	last := 0
	if u.any(func(f *Flow) bool { return f.Movable && f.alive() }) {
		last = min(need.Reserve, 1)
	}
	opens := max(worst.with(held...).Opens(since, last), b.gate.Opens(since, need.Reserve))
	if !u.any((*Flow).alive) {
		opens = min(opens, max(b.Promised(), b.gate.room(since), worst.quiet))
	}
	if u.MayStall && b.Undialled() {
		opens = max(opens, u.began+stallWait)
	}
	return max(opens, b.binding(now).Opens(since, 0))
}

// binding returns the gate that even a promised dial must pass. It is empty unless a NAT is known to have
// changed the address under a flow that probed. The spans from before that change then count, and
// all do if that flow, which has most likely moved, would leave no dial promised.
func (b *Budget) binding(now Time) Gate {
	u := &b.Uplink
	left := b.spans(now, nil, func(s *span) bool {
		explained := s.verified <= u.explainedTo()
		return s.unexcused() && s.address.IsValid() && u.leftBehind(s) && !explained
	})
	probed := slices.ContainsFunc(left, func(s span) bool { return s.unexcusedAt != forever })
	switch opened := b.gate.count(now, func(c counted) bool { return !c.moved && !c.possible() }); {
	case !probed && b.gate.count(now, func(c counted) bool { return c.moved }) == 0:
		return Gate{}
	case opened+1 >= roomLimit:
		return b.Worst(now)
	}
	return b.gate.with(possibleFlows(left...)...)
}

// heldPlace returns a date for the place that others must leave to an outage's prober, unless it has one already.
func (b *Budget) heldPlace(now Time, asker *Flow) []Time {
	u := &b.Uplink
	f := u.prober
	switch {
	case !u.outage || !u.holdsPlace || f == asker:
		return nil
	case f.Forgotten(now) || f.unexcused() && f.open(now):
		return nil
	}
	return []Time{now}
}

// Undialled reports whether an outage has yet to have its first dial. One from just before it serves while it lasts.
func (b *Budget) Undialled() bool {
	u := &b.Uplink
	serves := b.lastDial >= u.began-UnderWay && u.any(func(f *Flow) bool { return f.stage != established })
	return u.outage && b.lastDial < u.began && !serves
}

// Promised returns the latest time for the next dial, while no relay answers.
func (b *Budget) Promised() Time {
	if began := b.Uplink.began; b.Undialled() && b.gate.room(began) == began {
		return began + Gap/2
	}
	return b.gate.room(b.lastDial) + dialEvery
}

// A Use is something optional that may be asked of the Budget while no relay answers.
type Use struct {
	Dial bool
	// Sends is for how long that dial, or else one old flow, goes on sending unanswered.
	Sends     time.Duration
	Probe     bool // the prober, if there is one, probes until the dial after
	Elsewhere bool // as in Need
}

// Affords reports whether there is room for a use at that time, and the gate will still
// open in time for the next dial that an outage would promise.
func (b *Budget) Affords(at Time, use Use) bool {
	u, g, last := &b.Uplink, b.gate.with(), b.lastDial
	if use.Dial {
		last = at
		g.charge(at, at)
	}
	var prober *Flow
	var spans []span
	if use.Sends > 0 {
		spans = append(spans, span{address: u.nat(u.Main).address, first: at, last: at + use.Sends})
	}
	if use.Probe && u.prober != nil {
		prober = u.prober
		s := prober.probing(at)
		s.last = max(at+2*spell, last+dialEvery-Gap)
		if spans = append(spans, s); prober.Forgotten(at) {
			g.charge(at, at)
		}
	}
	g = g.with(possibleFlows(append(spans, b.spans(at, prober, u.counts)...)...)...)
	if !use.Elsewhere {
		g = g.with(b.heldPlace(at, prober)...)
	}
	inTime := g.Opens(at, 0) <= max(g.room(last)+dialEvery, at+2*Gap)
	return inTime && g.fits(at) == at
}

// AffordsAt returns when a use is first afforded, or else when a dial is promised.
func (b *Budget) AffordsAt(from Time, use Use) Time {
	g, due := b.Worst(from), b.Promised()
	for at := from; at < due; at = g.Refills(at) {
		if b.Affords(at, use) {
			return at
		} else if g.Refills(at) == at {
			break
		}
	}
	return due
}

// Fits returns when f may send, by the count alone, although that may begin a new flow.
func (b *Budget) Fits(now Time, f *Flow) Time {
	own := f.current(now)
	if f.stage == established {
		own = f.probing(now)
	}
	return b.fits(now, f, own)
}

func (b *Budget) fits(now Time, f *Flow, own span) Time {
	others := b.spans(now, f, b.Uplink.counts)
	dates := possibleFlows(append(others, own)...)
	for _, s := range others {
		if !b.Uplink.outage && f.stage == established && s.brief() && s.afterSilence() {
			dates = append(dates, s.last) // an idle turn can wait, so it allows for a second change within a spell
		}
	}
	return b.gate.with(append(dates, b.heldPlace(now, f)...)...).fits(now)
}

// Quiet returns when every flow that may be a new one, but for one, has been silent for a Gap.
func (b *Budget) Quiet(now Time, besides *Flow) (at Time) {
	for _, s := range b.spans(now, besides, b.Uplink.counts) {
		at = max(at, s.last+Gap)
	}
	return at
}

// Admits is Fits, with the gap from every other flow that may be new.
func (b *Budget) Admits(now Time, f *Flow) Time { return max(b.Fits(now, f), b.apart(now, f)) }

func (b *Budget) apart(now Time, f *Flow) Time { return max(b.Quiet(now, f), b.Spaced()) }

// Spaced returns when every flow that is known to be new is a Gap old.
func (b *Budget) Spaced() Time {
	at := b.gate.quiet
	for _, o := range b.Uplink.flows {
		at = max(at, o.began()+Gap)
	}
	return at
}

// Vouched reports whether the idle flow f can send without being admitted, since every other that has sent was answered.
func (b *Budget) Vouched(now Time, f *Flow) bool {
	unanswered := b.spans(now, f, func(s *span) bool { return s.address == f.address || now < s.last+Gap })
	return f.verified >= b.Uplink.nat(f.on).changed && len(unanswered) == 0
}

// Crowded reports whether several flows have just sent unanswered. A dial could then come
// within a second of one that has moved, and more than that after the first.
func (b *Budget) Crowded(now Time) bool {
	spans := b.spans(now, nil, func(s *span) bool { return now < s.last+2*Gap })
	return slices.ContainsFunc(spans, func(s span) bool { return s.flow != spans[0].flow })
}

// MayProbe reports whether the prober f, once admitted, may go on sending into an outage.
func (b *Budget) MayProbe(now Time, f *Flow) bool {
	// One that was forgotten is charged as a new flow, so it waits until it surely is one.
	if f.Forgotten(now) {
		return now > f.sent+NATTimeout+2*Gap && b.Affords(now, Use{Probe: true})
	}
	return b.Affords(now, Use{Probe: true})
}

// MayAnswer reports whether the parked flow f may send a burst, since its relay is being heard.
// That needs only one place, because the NAT has evidently kept the flow until now.
func (b *Budget) MayAnswer(now Time, f *Flow) bool {
	return max(b.fits(now, f, f.answering(now)), b.apart(now, f)) <= now
}

// answering is probing, for a packet that adds no possible flow to one that is counted.
func (f *Flow) answering(now Time) span {
	s := f.probing(now)
	if !f.long() {
		s.first = now
	}
	return s
}

// Admit counts f, which is about to send, as a flow that may be new from now on.
// With answering, that is for a burst which [Budget.MayAnswer] has allowed.
func (b *Budget) Admit(now Time, f *Flow, answering bool) {
	if !f.unexcused() && f.Parked {
		b.Uplink.setAside(now, f) // it may have moved while it was in use, and may now move again
	}
	if answering {
		f.span = f.answering(now)
	} else {
		f.span = f.probing(now)
	}
	if f.Forgotten(now) {
		b.gate.charge(now, now)
		f.sent, f.revived = now, now
	}
	b.changed(now)
}
