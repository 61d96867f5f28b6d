package middlebox

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/hello"
)

// forever ends a fault that has no duration.
var forever = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// A span says, for each direction, until when a fault is in force.
type span [2]time.Time

func (s *span) set(dirs Dirs, until time.Time) {
	for d := range s {
		if dirs.has(Dir(d)) {
			s[d] = until
		}
	}
}

func (s *span) covers(now time.Time, d Dir) bool { return now.Before(s[d]) }
func (s *span) active(now time.Time) bool        { return s.covers(now, Up) || s.covers(now, Down) }

type subscriber struct {
	id     netip.Addr // the address that it first had
	addr   netip.Addr // the address that it has now
	public netip.Addr // the address that relays see
	draw   float64    // in [0, 1); a fault on a share of subscribers hits those below it
	link   *bottleneck
	owner  *subscriber // if this is one of several uplinks, the first of them
	// provider is that of its first address.
	provider int
	rules    *Rules // that provider's, unless it has settings of its own
	loss     [2]lossChain
	flows    []*flow // those that the engine tracks, oldest first

	blackout span
	dark     bool                  // the log has a blackout and not yet its end
	punished time.Time             // flows that start before this are born frozen
	ended    map[FlowKey]time.Time // when its latest flows did
	dials    []time.Time           // when its flows of the last DialWindow started, oldest first
	sampled  time.Time             // when the engine last asked whether its link was late
	stats    SubscriberStats
}

type relay struct {
	addr     netip.AddrPort
	port     uint16                // as the censor takes it
	position int                   // in Config.Relays, counting from 1; 0 for any other destination
	rank     [MaxProviders]float64 // in [0, 1), by provider

	// From the policy.
	treated [MaxProviders]Treatment
	rtt     time.Duration
	rate    float64

	queue  [2]queue
	burned time.Time // until when
	dark   bool      // the log has a burn and not yet its end
	bytes  int64     // IP bytes delivered
	recent int64     // the same, halved at every sweep
}

type flow struct {
	id    uint64
	key   FlowKey
	sub   *subscriber
	relay *relay
	began time.Time
	heard time.Time // the client's last packet
	ended bool      // logged as ended; it lingers to carry a TCP close

	hello    hello.Reader
	firstSeq uint32 // that of the client's first byte

	// What the log last said: which directions are frozen, and that the client has
	// not sent since the latest freeze.
	shut  [2]bool
	quiet bool

	// What is left of the allowance. Both are unlimited once it has frozen, so
	// that it freezes only once. They fall below zero while its name is allowed.
	bytesLeft, packetsLeft int64

	frozen, held, throttled span
	frozenBy                string
	reset                   bool
	heldPackets             int
	releases                [2][]time.Time // when packets that are held go on, in order, until that is logged
	throttleRate            float64
	throttle                [2]queue
	policer                 [2]policer
	lastAt                  [2]time.Time // no packet passes an earlier one unless reordered

	payload [2]int64 // delivered
	recent  int64    // IP bytes delivered, halved at every sweep
}

const unlimited = math.MaxInt64

// draw returns a number in [0, 1) that depends only on the seed and the name,
// so that the processes of one sharded proxy agree on it.
func (e *Engine) draw(name string) float64 { return draw(e.seed, name) }

// Draw returns a subscriber's place in [0, 1) under a seed. A fault on a share
// of subscribers hits those whose place is below that share.
func Draw(seed uint64, subscriber netip.Addr) float64 { return draw(seed, subscriber.String()) }

func draw(seed uint64, name string) float64 { return named(seed, name).Float64() }

// named returns random numbers that depend only on the seed and the name.
func named(seed uint64, name string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(name))
	return rand.New(rand.NewPCG(seed, h.Sum64()))
}

func (e *Engine) subscriber(now time.Time, addr netip.Addr) *subscriber {
	if s := e.subscribers[addr]; s != nil {
		return s
	}
	s := &subscriber{id: addr, addr: addr, public: addr, draw: e.draw(addr.String()), link: e.bottleneckFor(now, addr), provider: e.policy.ProviderOf(addr)}
	e.adoptOwn(s)
	e.subscribers[addr] = s
	e.subscriberList = append(e.subscriberList, s)
	for _, b := range e.blackouts {
		if now.Before(b.until) && b.fault.selectsSubscriber(s) {
			e.blackOut(now, s, b.fault.Dir, b.until)
		}
	}
	return s
}

func (e *Engine) relay(addr netip.AddrPort) *relay {
	r := e.relays[addr]
	if r == nil {
		r = &relay{addr: addr, port: addr.Port()}
		if e.standsFor443 != nil && e.standsFor443(addr) {
			r.port = 443
		}
		for provider := range r.rank {
			r.rank[provider] = draw(e.seed+uint64(provider), addr.String())
		}
		e.relays[addr] = r
		e.relayList = append(e.relayList, r)
		e.configure(r)
	}
	return r
}

// addKnownRelays ranks the relays evenly over [0, 1) in a seeded order, so that
// a share of them is an exact number, whatever their addresses.
func (e *Engine) addKnownRelays(addrs []netip.AddrPort, spares map[netip.AddrPort]netip.AddrPort) {
	for provider := range MaxProviders {
		rng := e.rng
		if provider > 0 {
			rng = rand.New(rand.NewPCG(e.seed, uint64(provider)))
		}
		for i, place := range rng.Perm(len(addrs)) {
			r := e.relay(addrs[i])
			r.position, r.rank[provider] = i+1, (float64(place)+0.5)/float64(len(addrs))
		}
	}
	for _, spare := range slices.SortedFunc(maps.Keys(spares), netip.AddrPort.Compare) {
		e.relay(spare).rank = e.relay(spares[spare]).rank
	}
}

// adoptPolicy works out what follows from the policy.
func (e *Engine) adoptPolicy() {
	for provider := range e.rules {
		e.rules[provider] = e.policy.RulesOf(provider)
	}
	for _, r := range e.relayList {
		e.configure(r)
	}
	for _, s := range e.subscriberList {
		e.adoptOwn(s)
	}
}

func (e *Engine) configure(r *relay) {
	r.rtt, r.rate = 0, 0
	for provider, rank := range r.rank {
		r.treated[provider] = e.rules[provider].treat(r, rank)
	}
	for _, name := range []string{"*", strconv.Itoa(r.position), r.addr.String()} {
		p := e.policy.Relays[name]
		for provider := range r.treated {
			t := &r.treated[provider]
			t.Freezes = *cmp.Or(p.Freeze, &t.Freezes)
		}
		r.rtt = *cmp.Or(p.RTT, &r.rtt)
		r.rate = *cmp.Or(p.Rate, &r.rate)
	}
}

// flowsWhere returns flows oldest first, so that no log depends on map order.
func (e *Engine) flowsWhere(keep func(*flow) bool) []*flow {
	var flows []*flow
	for _, f := range e.flows {
		if keep(f) {
			flows = append(flows, f)
		}
	}
	slices.SortFunc(flows, func(a, b *flow) int { return cmp.Compare(a.id, b.id) })
	return flows
}
