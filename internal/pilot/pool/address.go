package pool

import (
	"bytes"
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// When a NAT changes the client's address, every UDP flow and every unanswered
// dial that sends afterwards is a new flow to the censor. The client learns of
// that only from a relay, and in a blackout from nobody. So a flow is exposed from
// the last ping that showed its address unchanged until its last packet, and a dial
// leaves room for all that one such change could have added.
//
// Nothing is charged on one relay's word but that relay's own carrier.

const (
	// freshPing is how long a ping that was answered speaks for the present.
	freshPing = 800 * time.Millisecond
	// patientFor is how long a patient dial sends nothing more.
	patientFor = time.Second
	// staleFlow is longer than loss alone leaves a flow in use without a pong.
	staleFlow = 5 * time.Second
	// mostMoves of one carrier are charged in a window, unless another moves as often.
	mostMoves = 2
)

var errMoves = errors.New("the relay keeps naming new addresses")

// An exposure is the time in which a flow may have become a new one unseen.
type exposure struct {
	public netip.Addr // where it is believed to come from; zero before the first pong of all
	sure   Time       // it had not moved by then
	last   Time       // its last packet that could begin a new flow
	// unexcused is set once it has sent in an outage, or while idle. The flows that were
	// in use until then hold back no dial of that outage: there may be four, and the client needs those dials.
	unexcused bool
	// forgiven marks a new client's first two dials. No pong can clear them, and to
	// count them twice would cost every newcomer a carrier where UDP is blocked.
	forgiven bool
}

// A flow is a carrier as a NAT sees it.
type flow struct {
	exposure
	source            netip.AddrPort // as its relay last saw it
	moves             int            // since movedAt, which is under a window ago
	movedAt, lastMove Time
	parked            bool // it may be a new flow that nothing would excuse; see turns.go
	knocks            int  // how often it has answered, while parked, what came through the NAT
	finishing         bool // it is held, but for the pings that it still owes
	reborn            Time // when it last set out as a flow that is surely new
}

type address struct {
	public  netip.Addr // as the latest pong had it
	changed Time       // when one last showed another
	past    []exposure // of flows that send no more
}

// lastPacket returns when c last sent something that could begin a new flow.
func (c *Carrier) lastPacket(now Time) Time {
	switch {
	case c.Unanswered() && c.Patient && now < c.Dialled+patientFor:
		return min(now, c.Dialled+helloTime)
	case c.Unanswered() || c.State == Dialing && c.Kind == carrier.QUIC:
		return now
	}
	return c.last
}

// exposedBy returns c's exposure. A patient dial's first packets are the dial itself.
func (c *Carrier) exposedBy(now Time) exposure {
	e := c.exposure
	if !c.Unanswered() || !c.Patient || now >= c.Dialled+patientFor {
		e.last = c.lastPacket(now)
	}
	return e
}

// setAside keeps c's exposure so far, whatever becomes of c.
func (p *Pool) setAside(now Time, c *Carrier) {
	a := &p.address
	a.past = slices.DeleteFunc(append(a.past, c.exposedBy(now)), func(e exposure) bool {
		return e.last <= e.sure || now >= e.last+dial.Window
	})
}

// exposed returns the dates of the new flows that a change of address could have
// made of those that match, had it come at the worst moment.
func (p *Pool) exposed(now Time, besides *Carrier, match func(exposure) bool) (dates []Time) {
	flows := slices.Clone(p.address.past)
	for _, c := range p.Carriers {
		// Had a NAT moved a carrier that has just frozen, it would have thawed and said so.
		if frozen := c.Alive() && !c.Validated && c.bytes >= leastAllowance && now < c.Dialled+staleFlow; c != besides && !frozen {
			flows = append(flows, c.exposedBy(now))
		}
	}
	flows = slices.DeleteFunc(flows, func(e exposure) bool { return e.last <= e.sure || now >= e.last+dial.Window || !match(e) })
	slices.SortFunc(flows, func(a, b exposure) int { return cmp.Compare(b.last, a.last) })
	// Each address that the client has had may have been left at a moment of its own.
	worst := map[netip.Addr]int{}
	for _, moment := range flows {
		n := 0
		for _, e := range flows {
			if e.public == moment.public && e.sure < moment.last && moment.last <= e.last {
				if n++; n > worst[e.public] {
					worst[e.public], dates = n, append(dates, e.last)
				}
			}
		}
	}
	return dates
}

// Budget returns the gate as a censor may have it, for a dial that is made now.
// A flow that has moved in the last second is excused for such a dial.
func (p *Pool) Budget(now Time) dial.Gate { return p.budget(now, nil) }

func (p *Pool) budget(now Time, besides *Carrier) dial.Gate {
	g := p.Gate.With(p.exposed(now, besides, func(e exposure) bool { return now > e.sure+freshPing && (e.unexcused || !p.outage) }))
	for _, c := range p.Carriers {
		g.Started(c.began())
	}
	return g
}

// dialEvery is how often a client with no carrier must dial, while the censor has counted under five.
// It leaves a second, under the promised 30, for late timers and for saving the gate.
const dialEvery = 29 * time.Second

// DialDue returns when that is next.
func (p *Pool) DialDue() Time { return p.lastDial + dialEvery }

// Affords reports whether the gate will open in time for that, after a dial at
// that time or none, if so many flows are exposed meanwhile.
func (p *Pool) Affords(at Time, dials bool, exposed int) bool {
	sure, due := p.Gate, p.DialDue()
	if dials {
		sure, due = sure.With([]Time{at}), at+dialEvery
	}
	worst := sure.With(slices.Repeat([]Time{at}, exposed))
	opens := worst.Opens(at, 0)
	return len(worst.Ages(at)) <= dial.Limit && (opens <= due || sure.Free(opens-dialEvery) <= 1)
}

// Exposed counts the flows that a dial in an outage must leave room for.
func (p *Pool) Exposed(now Time) int { return len(p.exposed(now, nil, exposure.counts)) }

func (e exposure) counts() bool { return e.unexcused }

// Verified reports whether the client's address was just seen to be unchanged.
func (p *Pool) Verified(now Time) bool {
	return p.Any(func(c *Carrier) bool {
		return c.Alive() && c.ponged > 0 && (now < c.ponged+freshPing || now < c.measured+leastGap)
	})
}

// Ages returns the gate's saved form; see dial.RestoreGate. It includes what a
// silence or a new address has exposed, which another process could not clear.
func (p *Pool) Ages(now Time) []time.Duration {
	g := p.Gate.With(p.unclear(now))
	return g.Ages(now)
}

// Doubts returns those of Ages that are only exposed.
func (p *Pool) Doubts(now Time) []time.Duration {
	g := new(dial.Gate).With(p.unclear(now))
	return g.Ages(now)
}

func (p *Pool) unclear(now Time) []Time {
	return p.exposed(now, nil, func(e exposure) bool {
		return e.unexcused && (p.outage || now > e.sure+freshPing) || e.last > e.sure+staleFlow || e.public.IsValid() && e.public != p.address.public
	})
}

// Moved takes a relay's word that c has a new address, which comes sooner than a pong's.
func (p *Pool) Moved(now Time, c *Carrier, payload []byte) {
	token, source, ok := carrier.ParsePong(payload)
	if !ok || c.Kind != carrier.QUIC {
		return
	}
	if source != c.source || c.moves == 0 { // a first pong may have come from the new address
		p.move(now, c, source)
	}
	if allowed, _ := p.Sent(now, c); allowed {
		p.owner.Send(c, carrier.Message{Type: carrier.Moved, Payload: bytes.Clone(token)})
	}
}

// learnAddress takes the address from which c's relay saw a ping that left at asked.
func (p *Pool) learnAddress(now Time, c *Carrier, source netip.AddrPort, asked Time) {
	public := source.Addr()
	switch {
	case source != c.source && c.moves > 0 && asked < c.sure:
		return // it tells of the address before the move
	case c.Kind == carrier.QUIC && c.source.IsValid() && source != c.source:
		p.move(now, c, source)
	case c.public.IsValid() && c.public != public:
		// The address changed before its dial, or the NAT has many.
		c.public, p.address.changed = public, asked
		p.owner.Counted()
	}
	if c.State == Closed {
		return
	}
	c.source, p.address.public = source, public
	vouch := func(e *exposure) bool {
		same := e.public == public || !e.public.IsValid() && (e.forgiven && e.last > asked-staleFlow || e.sure >= c.answeredAt)
		if same {
			e.public, e.sure = public, max(e.sure, asked)
		}
		return same
	}
	c.public, c.unexcused = public, c.unexcused && p.outage
	for i := range p.address.past {
		vouch(&p.address.past[i])
	}
	for _, o := range p.Carriers {
		if vouch(&o.exposure) && now < asked+slowRoute && asked > o.Changed-failAfter && !o.forgotten(now) {
			o.parked = false
		}
	}
}

// move counts the new flow that c has become.
func (p *Pool) move(now Time, c *Carrier, source netip.AddrPort) {
	if now > c.movedAt+dial.Window {
		c.moves, c.movedAt = 0, now
	}
	// A NAT that moves one flow again and again, and no other, is less likely than a lie.
	first, last := c.movedAt, c.lastMove
	steady := func(o *Carrier) bool {
		between := o.answeredAt < first && first < o.ponged || o.answeredAt < last && last < o.ponged
		return o != c && o.Alive() && between && (o.lastMove == 0 || o.lastMove < first-natTimeout)
	}
	if c.moves, c.lastMove = c.moves+1, now; c.moves > 1 && p.Any(steady) {
		c.sure = now
		p.blame(now, c, dial.Unhelpful)
		p.Ended(now, c, errMoves)
		return
	}
	seconds := func(o *Carrier) bool { return o != c && o.moves > 1 && now < o.lastMove+dial.Window }
	if paid := c.reborn > 0 && now < c.reborn+2*patientFor; (c.moves <= mostMoves || p.Any(seconds)) && !paid {
		p.Gate.Charge(now)
		p.owner.Counted()
	}
	c.source, c.reborn, c.exposure = source, 0, exposure{public: source.Addr(), sure: now}
	p.address.public, p.address.changed = source.Addr(), now
	for _, o := range p.Carriers {
		if o.Alive() && (p.InUse || o == c) {
			o.Check(now)
		}
	}
}

// explainSilence takes a change of route for the reason why c's last packets were
// never vouched for. To suspect the NAT as well would halve the dials whenever a
// phone leaves the house. It explains no silence that was there before.
func (p *Pool) explainSilence(now Time, c *Carrier) {
	if c.Alive() && now < c.sure+staleFlow || c.Unanswered() {
		c.sure = now
	}
}
