package middlebox

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/neighbour"
)

const (
	sweepEvery    = time.Second
	tcpIdle       = 30 * time.Minute
	tcpLinger     = 2 * time.Minute // how long a closed TCP flow still carries packets
	throttleDepth = 2 * time.Second // long, since late duplicates are the point of a throttle
	maxHeld       = 8192            // packets of one held flow
)

// Config is what an [Engine] starts from.
type Config struct {
	Policy Policy
	Seed   uint64
	// Relays are the destinations known in advance. Exactly Policy.Freeze of
	// them freeze; any other destination does so with that probability.
	Relays []netip.AddrPort
	// Spares gives further addresses of those relays, each with the relay's first.
	// A provider freezes or blocks them as it does the first, but burns each apart.
	Spares map[netip.AddrPort]netip.AddrPort
	// StandsFor443, if set, reports whether a destination's port takes the place of
	// 443, which a socket proxy with no privileges cannot listen on.
	StandsFor443 func(netip.AddrPort) bool
	// Neighbours, if set, is to run real downloads from an address, in place of any that it ran
	// there before. It must not block or call the engine. Without it, neighbours are modelled.
	Neighbours func(from netip.Addr, downloads []neighbour.Algorithm)
	// OwnClocks means that the caller makes subscribers' clocks drift, as a simulator can.
	// Otherwise the engine imitates that, by moving delay from one direction to the other.
	OwnClocks bool
	// Log, if set, is given every event. It must not call the engine.
	Log func(Event)
}

// An Engine decides the fate of packets. The same seed and the same calls give
// the same results. Times passed to it must not decrease, and it is not safe
// for concurrent use.
type Engine struct {
	policy Policy
	seed   uint64
	rng    *rand.Rand
	log    func(Event)

	rules        [MaxProviders]Rules
	standsFor443 func(netip.AddrPort) bool
	ownClocks    bool

	realNeighbours func(netip.Addr, []neighbour.Algorithm)
	neighbours     map[netip.Addr]*bottleneck // the real ones
	lastNeighbour  netip.Addr
	beside         [2]Count // what all neighbours have had delivered

	behind time.Duration // the longest that a packet has waited in a socket

	flows          map[FlowKey]*flow
	relays         map[netip.AddrPort]*relay
	relayList      []*relay
	subscribers    map[netip.Addr]*subscriber // by every address that each has had
	subscriberList []*subscriber
	links          []*bottleneck
	blackouts      []blackout // kept for subscribers that have yet to appear

	// The clock starts with the first flow, so that the time a network takes
	// to start does not shift its faults.
	began     time.Time
	nextSweep time.Time
	lastBurn  time.Time
	script    []Step    // those still to come
	endings   []ending  // in order
	due       time.Time // the earliest of the four above; zero until began is set

	flowCount uint64
	traffic   [2]Traffic
}

// New returns an engine with no flows.
func New(c Config) *Engine {
	e := &Engine{
		policy:         c.Policy,
		seed:           c.Seed,
		rng:            rand.New(rand.NewPCG(c.Seed, 0)),
		log:            c.Log,
		flows:          make(map[FlowKey]*flow),
		relays:         make(map[netip.AddrPort]*relay),
		subscribers:    make(map[netip.Addr]*subscriber),
		script:         c.Policy.Script,
		standsFor443:   c.StandsFor443,
		ownClocks:      c.OwnClocks,
		realNeighbours: c.Neighbours,
		neighbours:     make(map[netip.Addr]*bottleneck),
	}
	for d := range e.traffic {
		e.traffic[d].Dropped = make(map[Cause]Count)
	}
	e.addKnownRelays(c.Relays, c.Spares)
	e.adoptPolicy()
	return e
}

// Handle decides what becomes of a packet that arrives now.
func (e *Engine) Handle(now time.Time, p Packet) Verdict {
	if e.began.IsZero() && p.Dir == Up {
		e.start(now)
	}
	e.Advance(now)
	if b := e.neighbours[p.Flow.Client.Addr()]; b != nil {
		return e.carryBeside(now, b, p.Dir, p.Size)
	}
	v := e.judge(now, &p)

	t := &e.traffic[p.Dir]
	switch {
	case v.Action == Deliver:
		t.Offered.add(p.Size)
		t.Delivered.add(p.Size)
	case !p.Reliable: // which is only made to wait, and will be back
		t.Offered.add(p.Size)
		dropped := t.Dropped[v.Cause]
		dropped.add(p.Size)
		t.Dropped[v.Cause] = dropped
	}
	return v
}

func (e *Engine) judge(now time.Time, p *Packet) Verdict {
	f := e.track(now, p)
	if cause := e.censor(now, f, p); cause != "" {
		if p.Flow.Proto == TCP && !p.RST && (cause == CauseReset || cause == CauseNoFlow) {
			return Verdict{Action: Reset, Cause: cause}
		}
		return Verdict{Cause: cause}
	}
	out, cause := e.shape(now, f, p)
	if cause != "" {
		return Verdict{Cause: cause}
	}
	e.spend(now, f, p)
	if f.frozen.covers(now, p.Dir) {
		return Verdict{Cause: CauseFrozen}
	}
	at := e.arrival(now, out, f, p)
	f.count(p)
	if p.RST {
		e.end(now, f, "closed")
	}
	return Verdict{Action: Deliver, At: at, Source: f.sub.public, TCP: f.sub.link.access.TCP}
}

// censor returns why the packet may not pass, if it may not. f may be nil.
func (e *Engine) censor(now time.Time, f *flow, p *Packet) Cause {
	var s *subscriber
	var r *relay
	if f != nil {
		s, r = f.sub, f.relay
	} else {
		s, r = e.subscribers[p.Flow.Client.Addr()], e.relays[p.Flow.Relay]
	}
	switch {
	case s != nil && (s.blackout.covers(now, p.Dir) || s.addr != p.Flow.Client.Addr()):
		return CauseBlackout
	case r != nil && now.Before(r.burned):
		return CauseBurned
	case f == nil:
		return CauseNoFlow
	case s.rules.blocks(f):
		return CauseBlocked
	case f.reset:
		return CauseReset
	case f.frozen.covers(now, p.Dir):
		return CauseFrozen
	}
	return ""
}

// shape returns when the packet leaves the bottleneck, or why it never does.
func (e *Engine) shape(now time.Time, f *flow, p *Packet) (time.Time, Cause) {
	pol, d, link := f.sub.link.access, p.Dir, f.sub.link
	if p.Size > pol.MTU && !p.Reliable {
		return now, CauseMTU
	}
	if f.held.covers(now, d) && f.heldPackets >= maxHeld {
		return now, CauseQueue
	}
	link.catchUp(now)
	if d == Up {
		e.noteLateness(now, f.sub)
	}
	if !f.policer[d].admit(now, p.Size, pol.FlowPolice[d], pol.PoliceBurst) {
		return now, CausePolicer
	}
	if !link.policer[d].admit(now, p.Size, pol.Police[d], pol.PoliceBurst) {
		return now, CausePolicer
	}
	depth := link.Queue
	if p.Reliable {
		depth /= 2 // a stream never backs off, so it would leave no room for others
	}
	limits := [...]limit{
		{&link.queue[d], link.Rate[d], depth, link.Bucket},
		{&f.relay.queue[d], f.relay.rate, depth, 0},
		{&f.throttle[d], 0, throttleDepth, 0},
	}
	if f.throttled.covers(now, d) {
		limits[2].rate = f.throttleRate
	}
	out, ok := pass(now, p.Size, limits[:])
	if !ok {
		return now, CauseQueue
	}
	if !p.Reliable && f.sub.loss[d].lose(out, link.Loss[d], pol, e.rng) {
		return now, CauseLoss
	}
	return out, ""
}

// arrival returns when a packet that leaves the bottleneck at out arrives.
func (e *Engine) arrival(now, out time.Time, f *flow, p *Packet) time.Time {
	pol, d, link := f.sub.link.access, p.Dir, f.sub.link
	if f.held.covers(now, d) {
		f.heldPackets++
		out = later(out, f.held[d])
		f.releases[d] = slices.Compact(append(f.releases[d], f.held[d]))
	}
	at := out.Add((link.roundTrip(out.Sub(link.began))+f.relay.rtt)/2 + pol.jitter(e.rng))
	if !e.ownClocks {
		at = at.Add(link.skew(out, d))
	}
	if !pol.JitterPasses || p.Reliable {
		at = later(at, f.lastAt[d])
	}
	f.lastAt[d] = at
	if pol.Reorder > 0 && !p.Reliable && e.rng.Float64() < pol.Reorder {
		at = at.Add(pol.ReorderDelay)
	}
	return at
}

// spend takes a packet from its flow's allowance, and freezes the flow if it
// does not fit.
func (e *Engine) spend(now time.Time, f *flow, p *Packet) {
	rules := f.sub.rules
	if p.Payload == 0 && !rules.FreezeACKs || !rules.suspects(f) {
		return
	}
	f.bytesLeft -= int64(p.Payload)
	f.packetsLeft--
	if rules.FreezeACKs {
		f.packetsLeft -= int64(p.Unseen)
	}
	if (f.bytesLeft < 0 || f.packetsLeft < 0) && !rules.spares(f) {
		f.bytesLeft, f.packetsLeft = unlimited, unlimited
		f.freeze(rules.FreezeDirs, forever, "allowance")
		e.review(now, f)
	}
}

// count adds a delivered packet to the totals of its flow, relay and subscriber.
func (f *flow) count(p *Packet) {
	f.payload[p.Dir] += int64(p.Payload)
	f.recent += int64(p.Size)
	f.relay.recent += int64(p.Size)
	f.relay.bytes += int64(p.Size)
	f.sub.stats.Bytes[p.Dir] += int64(p.Size)
}

func (e *Engine) start(now time.Time) {
	e.began, e.lastBurn, e.nextSweep = now, now, now.Add(sweepEvery)
	e.emit(now, Event{Event: EventStart, Detail: e.policy.Name})
	e.schedule()
}

// Advance does all that was due by now: scripted faults, burns and the ageing
// of flows, each dated when it was due. The other methods call it themselves.
func (e *Engine) Advance(now time.Time) {
	for !e.due.IsZero() && !now.Before(e.due) {
		at := e.due
		switch {
		case len(e.script) > 0 && !at.Before(e.began.Add(e.script[0].After)):
			fault := e.script[0].Fault
			e.script = e.script[1:]
			if _, err := e.apply(at, fault); err != nil {
				e.emit(at, Event{Event: EventFaultFailed, Detail: fault.String(), Cause: err.Error()})
			}
		case len(e.endings) > 0 && !at.Before(e.endings[0].at):
			e.reviewFor(at, e.endings[0].only)
			e.endings = e.endings[1:]
		case at.Equal(e.nextSweep):
			e.nextSweep = at.Add(sweepEvery)
			e.sweep(at)
		default:
			e.lastBurn = at
			if r := e.busiestRelay(at); r != nil {
				e.burn(at, r, forever)
				e.reviewAll(at)
			}
		}
		e.schedule()
	}
}

func (e *Engine) schedule() {
	if e.began.IsZero() {
		return
	}
	e.due = e.nextSweep
	if burn := e.lastBurn.Add(e.policy.BurnEvery); e.policy.BurnEvery > 0 && burn.Before(e.due) {
		e.due = burn
	}
	if len(e.endings) > 0 && e.endings[0].at.Before(e.due) {
		e.due = e.endings[0].at
	}
	if len(e.script) > 0 {
		if step := e.began.Add(e.script[0].After); step.Before(e.due) {
			e.due = step
		}
	}
}
