package pool

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// When a NAT changes the client's address, every UDP flow and every unanswered
// dial that sends afterwards is a new flow to the censor. The client learns of
// that only from a relay, and in a blackout from nobody. So a flow is exposed from
// the last ping that showed its address unchanged until its last packet. That is a
// doubt, or after a spell two: a place in the gate, until a pong shows the same address.
//
// One rule keeps the limit. A packet that could be held against the client leaves
// only if flows and doubts are six at most with it, and the last of the others is a
// second old. That binds a dial ([Pool.Budget]), and a dial's repeat, an outage's probe
// and an idle session's second flow ([Pool.admitsAt]). It does not bind the carrier that
// ends an outage, which the NAT can move unseen only while its answer is on the way.
//
// A second rule keeps the promise to dial in an outage: no doubt puts off the dial
// that is [Pool.Promised], unless it is [Pool.Binding]. So that the two agree,
// whatever is optional must first ask whether the gate [Pool.Affords] it.

const (
	// freshPing is how long a ping that was answered speaks for the present.
	freshPing = 800 * time.Millisecond
	// patientFor is how long a patient dial sends nothing more.
	patientFor = time.Second
	// SingleShot is the patience of a dial that is given up before its first repeat.
	SingleShot = 950 * time.Millisecond
	// dialEvery leaves a second, under the promised 30, for late timers and for saving the gate.
	dialEvery = 29 * time.Second
	// A flow that has sent unanswered for longer than a spell may have been moved twice.
	// It is longer than a carrier takes to fail.
	spell = 3 * time.Second
	// underWay is the age up to which a dial serves as the first of an outage.
	underWay = 1300 * time.Millisecond
)

// An exposure is the time in which a flow may have become a new one unseen.
type exposure struct {
	of     ID
	public netip.Addr // where it is believed to come from; zero before the first pong of all
	sure   Time       // it had not moved by then
	// first and last are its packets since then that could begin a new flow.
	first, last Time
	// unexcusedAt is its last packet in an outage or an idle session. The flows that were in use
	// until an outage hold back none of its dials: there may be four, and the client needs those dials.
	unexcusedAt Time
	ofDial      bool // it ends as that dial is answered or given up
	// refused says that a reset ended its dial. A SYN that crossed the reset was a new
	// flow from the same address, which no pong can clear and no outage excuses.
	refused bool
	// overtaken says that relays have shown two changes since it was sure, and it sent between them.
	// It has then all but surely moved, so an outage does not excuse it.
	overtaken bool
}

func (e *exposure) unexcused() bool { return e.unexcusedAt > e.sure || e.overtaken }

func (e *exposure) open(now Time) bool { return e.last > e.sure && now < e.last+dial.Window }

// sends takes a packet that could begin a new flow.
func (e *exposure) sends(now Time) {
	if e.last <= e.sure {
		e.first = now
	}
	e.last = now
}

// silentFor returns how long the dial c waits before its first repeat.
func (c *Carrier) silentFor() time.Duration {
	if c.Patient || c.Kind == carrier.TLS {
		return SingleShot + c.Longer
	}
	return helloTime
}

// lastPacket returns when c last sent something that could begin a new flow.
func (c *Carrier) lastPacket(now Time) Time {
	switch {
	case c.Unanswered() && c.yetToRepeat(now):
		return min(now, c.Dialled+helloTime)
	case c.Unanswered() || c.State == Dialing && c.Kind == carrier.QUIC:
		return now
	}
	return c.last
}

func (c *Carrier) yetToRepeat(now Time) bool {
	return now < c.Dialled+c.silentFor()+patientFor-SingleShot
}

// exposedBy returns c's exposure. A dial's first packets are the dial itself.
func (c *Carrier) exposedBy(now Time) exposure {
	e := c.exposure
	if !c.Unanswered() || !c.yetToRepeat(now) {
		e.first, e.last = max(e.first, c.Dialled), c.lastPacket(now)
	}
	return e
}

// setAside keeps c's exposure so far, whatever becomes of c.
func (p *Pool) setAside(now Time, c *Carrier) {
	a := &p.address
	a.past = slices.DeleteFunc(append(a.past, c.exposedBy(now)), func(e exposure) bool { return !e.open(now) })
}

// noteRefusal marks what is set aside of c's dial, which is nothing unless it repeated.
func (p *Pool) noteRefusal(c *Carrier) {
	for i := range p.address.past {
		if e := &p.address.past[i]; e.of == c.ID {
			e.refused, e.unexcusedAt = true, Never
		}
	}
}

// exposures returns those that match, but for one carrier's.
func (p *Pool) exposures(now Time, besides *Carrier, match func(*exposure) bool) []exposure {
	flows := slices.Clone(p.address.past)
	for _, c := range p.Carriers {
		// Had a NAT moved a young carrier that has just frozen, it would have thawed and said so.
		if frozen := c.Alive() && !c.Validated && c.Confirmed && now < c.Dialled+2*failAfter; c != besides && (!frozen || p.leftBehind(&c.exposure)) {
			flows = append(flows, c.exposedBy(now))
		}
	}
	return slices.DeleteFunc(flows, func(e exposure) bool { return !e.open(now) || !match(&e) })
}

// doubts returns the dates of the new flows that a NAT may have made of those.
func doubts(flows ...exposure) (dates []Time) {
	var unplaced []Time
	for _, e := range flows {
		list := &dates
		if !e.public.IsValid() {
			list = &unplaced
		}
		if *list = append(*list, e.last); e.last > max(e.first, e.sure)+spell || e.overtaken {
			*list = append(*list, e.last)
		}
	}
	// Before its first pong a client sends on one flow at a time, so two changes move two at most.
	slices.Sort(unplaced)
	return append(dates, unplaced[max(len(unplaced)-2, 0):]...)
}

// Budget returns the gate as a censor may hold it against a dial that is made now.
func (p *Pool) Budget(now Time) dial.Gate {
	// Flows that have moved in the last second are excused for such a dial.
	flows := p.exposures(now, nil, func(e *exposure) bool {
		return e.unexcused() && p.outage || !p.outage && now > e.sure+freshPing
	})
	for i := range flows {
		if e := &flows[i]; e.of > Size && !e.public.IsValid() && !p.outage {
			e.public = p.address.public // so long a start has had time for more than two changes
		}
	}
	g := p.Gate.With(doubts(flows...)...)
	for _, c := range p.Carriers {
		g.Started(c.began())
	}
	if !p.outage { // one that a known change has left behind is new as soon as it sends
		for _, e := range p.exposures(now, nil, func(e *exposure) bool { return e.public.IsValid() && p.leftBehind(e) }) {
			if g.Started(e.last); e.unexcused() && e.last > e.first+helloTime && len(doubts(e)) == 1 {
				g = g.With(e.last) // a dial that can wait allows for a second change within its spell
			}
		}
	}
	return g
}

// Verified reports whether the client's address was just seen to be unchanged.
func (p *Pool) Verified(now Time) bool {
	return p.Any(func(c *Carrier) bool {
		return c.Alive() && c.ponged > 0 && (now < c.ponged+freshPing || now < c.measured+leastGap)
	})
}

// Unverified reports whether a dial must wait for a pong, since it could come
// within a second of a moved flow, and more than that after the first.
func (p *Pool) Unverified(now Time) bool {
	if !p.InUse && p.Any(func(c *Carrier) bool { return c.Kind == carrier.QUIC && c.Alive() && !c.parked && c.awaiting() }) {
		return true // only one flow of an idle session is excused
	}
	if p.Verified(now) || !p.CanAsk() {
		return false
	}
	flows := p.exposures(now, nil, func(e *exposure) bool { return now < e.last+2*dial.Gap })
	return slices.ContainsFunc(flows, func(e exposure) bool { return e.of != flows[0].of })
}

// fitsAt returns when c may send, by the count alone, although that may begin a new flow.
func (p *Pool) fitsAt(now Time, c *Carrier) Time {
	counts := func(e *exposure) bool { return !e.public.IsValid() || p.counts(e) }
	flows, own := p.exposures(now, c, counts), c.exposedBy(now)
	if c.Up() {
		own = c.probing(now)
	}
	g := p.Gate.With(doubts(append(flows, own)...)...)
	return g.Fits(now)
}

// admitsAt is fitsAt, with the gap from every other flow that may be new.
func (p *Pool) admitsAt(now Time, c *Carrier) Time {
	at := max(p.fitsAt(now, c), p.quietAt(now, c), p.Gate.Quiet())
	for _, o := range p.Carriers {
		at = max(at, o.began()+dial.Gap)
	}
	return at
}

// counts matches all but the flows that were in use as the present outage began.
func (p *Pool) counts(e *exposure) bool { return e.unexcused() || !p.outage }

// quietAt returns when every flow but c that may be a new one has been silent for a dial's gap.
func (p *Pool) quietAt(now Time, c *Carrier) (at Time) {
	for _, e := range p.exposures(now, c, p.counts) {
		at = max(at, e.last+dial.Gap)
	}
	return at
}

// Undialled reports whether an outage has yet to have its first dial. One from just before it serves while it lasts.
func (p *Pool) Undialled() bool {
	serves := p.lastDial >= p.began-underWay && p.Any(func(c *Carrier) bool { return c.State == Dialing })
	return p.outage && p.lastDial < p.began && !serves
}

// Promised returns the latest time for the next dial, while no relay answers.
func (p *Pool) Promised() Time {
	if p.Undialled() && p.Gate.Room(p.began) == p.began {
		return p.began + dial.Gap/2
	}
	return p.Gate.Room(p.lastDial) + dialEvery
}

// A Use is what may be asked of the gate in an outage.
type Use struct {
	Dial bool
	// Sends is for how long that dial, or else one old flow, goes on sending unanswered.
	Sends time.Duration
	Probe bool // the parked flow, if there is one, probes until the dial after
}

// Affords reports whether the gate has room for a use at that time, and will still
// open in time for the next dial that an outage would promise.
func (p *Pool) Affords(at Time, u Use) bool {
	g, last := p.Gate.With(), p.lastDial
	if u.Dial {
		last = at
		g.Charge(at, at)
	}
	var c *Carrier
	var flows []exposure
	if u.Sends > 0 {
		flows = append(flows, exposure{public: p.address.public, first: at, last: at + u.Sends})
	}
	if u.Probe && p.turns.kept != nil {
		c = p.turns.kept
		e := c.probing(at)
		e.last = max(at+2*spell, last+dialEvery-dial.Gap)
		if flows = append(flows, e); c.forgotten(at) {
			g.Charge(at, at)
		}
	}
	flows = append(flows, p.exposures(at, c, p.counts)...)
	g = g.With(doubts(flows...)...)
	inTime := g.Opens(at, 0) <= max(g.Room(last)+dialEvery, at+2*dial.Gap)
	return inTime && g.Fits(at) == at
}

// probing returns the exposure of c's probes, had it sent one now.
func (c *Carrier) probing(now Time) exposure {
	e := c.exposure
	if !e.unexcused() || !e.open(now) {
		e.first = now
	}
	e.last, e.unexcusedAt = now, now
	return e
}

// AffordsAt returns when the gate first affords a dial, or else when one is promised.
func (p *Pool) AffordsAt(from Time, u Use) Time {
	g, due := p.Budget(from), p.Promised()
	for at := from; at < due; at = g.Refills(at) {
		if p.Affords(at, u) {
			return at
		} else if g.Refills(at) == at {
			break
		}
	}
	return due
}

// Saved returns the gate for the next process. That could clear no exposure, so
// the gate has those that a silence or a new address has left, and in an outage
// one for whichever flow sends next.
func (p *Pool) Saved(now Time) dial.Gate {
	flows := p.exposures(now, nil, func(e *exposure) bool {
		early := e.ofDial && !e.public.IsValid() // no pong can clear a dial that repeated before the first
		return e.unexcused() && now > e.sure+freshPing || e.last > e.sure+outageAfter || p.leftBehind(e) || early
	})
	dates := append(doubts(flows...), p.hushedFlows(now, flows)...)
	if p.Any(func(c *Carrier) bool { return c.Unanswered() && !p.CanAsk() || p.outage && c.Up() && !c.Held }) {
		dates = append(dates, now+dialEvery)
	}
	for _, c := range p.Carriers {
		// Its first repeat will be a new flow, and nothing is saved then.
		if p.CanAsk() && c.Unanswered() && c.yetToRepeat(now) && !c.Listening() && p.leftBehind(&c.exposure) {
			dates = append(dates, c.Dialled+c.silentFor()+helloTime)
		}
	}
	return p.Gate.With(dates...)
}

// Ages returns the saved gate's; see dial.RestoreGate.
func (p *Pool) Ages(now Time) []time.Duration { return new(p.Saved(now)).Ages(now) }

// Count returns the saved gate's. If this process dies with a carrier, no outage will excuse its doubts.
func (p *Pool) Count(now Time) dial.Count {
	c := new(p.Saved(now)).Count(now)
	if p.Any((*Carrier).Alive) {
		c.Doubts, c.Hearsay = nil, append(c.Hearsay, c.Doubts...)
	}
	return c
}
