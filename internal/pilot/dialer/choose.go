package dialer

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
)

// The cost of a relay. The lowest wins.
const (
	costWorks      = 0
	costUnknown    = 1
	costRested     = 3
	costFreezes    = 4 // a few kilobytes are better than none
	costBlocked    = 6
	costPerDemerit = 2
	costSameSubnet = 0.6 // censors block ranges, but a relay that works is still preferred
	costOfChance   = 0.3 // at most
)

const (
	// firsthand is how long a success of the client's own outranks the fleet's warning.
	firsthand = 5 * time.Minute
	// One leisurely dial in exploreEvery goes to a relay that the fleet warns of,
	// so that it learns when one has recovered.
	exploreEvery = 40
)

// Expect returns what a carrier to that relay is likely to do. The client's own
// experience outranks the fleet's.
func (s *Situation) Expect(addr netip.AddrPort, kind carrier.Kind) advice.Verdict {
	fleets := s.Directory.Advice(addr, kind).Verdict
	switch e := s.History.Record.Lookup(s.Now, addr); {
	case e == nil:
	case e.Outcome == dial.Proven && (!fleets.Bad() || s.Now < e.At+firsthand):
		return advice.Works
	case e.Outcome == dial.Froze && (fleets != advice.Works || s.Now < e.Rested()):
		return advice.Freezes
	case e.Outcome == dial.Froze:
		return advice.Unknown
	}
	return fleets
}

// Vouched reports whether a carrier to that relay needs no validation. The fleet's
// word alone is enough only where nothing freezes: elsewhere a false word that is
// never put to the test would stand for ever.
func (s *Situation) Vouched(addr netip.AddrPort, kind carrier.Kind) bool {
	doubtful := func(r fleet.Relay) bool {
		v := s.Directory.Advice(r.Addr, kind).Verdict
		return v == advice.Unknown || v == advice.Freezes
	}
	e := s.History.Record.Lookup(s.Now, addr)
	return s.Expect(addr, kind) == advice.Works && (e != nil && e.Outcome == dial.Proven || !slices.ContainsFunc(s.Directory.Relays(), doubtful))
}

// cost ranks a relay, and says when it is worth a dial that could wait.
func (s *Situation) cost(addr netip.AddrPort, kind carrier.Kind) (cost float64, rested Time) {
	record := &s.History.Record
	e, expected := record.Lookup(s.Now, addr), s.Expect(addr, kind)
	switch {
	case e == nil || e.Outcome == dial.Proven:
	case e.Outcome == dial.Froze:
		// Among relays that all freeze, take turns: one may have been let off.
		return costFreezes + 1 - 1/float64(1+max(e.Strikes, 0)), e.Rested()
	case record.UDPMisses() > 0 && e.Kind == carrier.QUIC && kind == carrier.TLS:
		return costRested, s.Now // the fault was probably UDP's, not the relay's
	case e.Rested() > s.Now:
		return costBlocked + 1, e.Rested()
	case !expected.Bad():
		return costRested, s.Now
	}
	if rested = s.Now; expected.Bad() {
		rested += time.Minute
	}
	return [...]float64{advice.Unknown: costUnknown, advice.Works: costWorks, advice.Freezes: costFreezes, advice.Blocked: costBlocked}[expected], rested
}

// wear ranks a relay by how much a censor has seen of it. A censor blocks what it
// has seen, so the least used is the best when all in use may be blocked, even one
// that freezes: a few kilobytes resume a session and bring new addresses.
func (s *Situation) wear(addr netip.AddrPort, kind carrier.Kind) float64 {
	switch e, fleets := s.History.Record.Lookup(s.Now, addr), s.Directory.Advice(addr, kind).Verdict; {
	case e != nil && e.Outcome == dial.Unreachable || fleets == advice.Blocked:
		return 2 * costBlocked
	case e != nil && e.Outcome == dial.Froze || fleets == advice.Freezes:
		return 1
	case e != nil:
		return costBlocked
	}
	return 0
}

// choose completes w with a relay that has no carrier. If the need is urgent it may
// take one whose carrier is useless, and make that the victim.
func (s *Situation) choose(w *want) {
	relay, ready := s.best(w)
	if w.relay != nil {
		relay, w.Victim = w.relay, cmp.Or(s.carrierTo(w.relay), w.Victim)
	}
	if relay == nil && w.Dial.Kind == carrier.QUIC && !s.History.answered[carrier.QUIC] && (w.Victim == nil || !w.Victim.Alive()) {
		w.Dial.Kind = carrier.TLS // the relays that are left have failed only over UDP
		relay, ready = s.best(w)
	}
	if old := s.redial(w, relay); old != nil {
		// TCP at heavy loss is silent for seconds, and mostly back before a new handshake is through.
		// A parked flow whose relay only has its turn is still the quickest way out of a blackout.
		kept := old.Kind == carrier.TLS || relay != nil
		if relay, w.Victim = &old.Relay, old; kept && old.State == pool.Failed && !old.Judged && len(s.Pool.Carriers) < pool.Size {
			w.Victim = nil
		}
	} else if relay == nil {
		w.At = ready
		return
	}
	routes := s.routes(relay.Addr)
	if w.Dial.Relay, w.Dial.Route = *relay, routes[w.uplink%len(routes)]; relay.TLSOnly {
		w.Dial.Kind, w.Dial.Patience = carrier.TLS, max(w.Dial.Patience, longDial)
	}
}

// redial returns a useless carrier whose relay is to be dialled in place of free, which may be nil.
// An outage closes no tls carrier, so their relays must take turns with those that have ignored a dial.
// Where some others were unreachable already, they have every second dial. A parked flow probes its
// relay already, but may be frozen, so that relay takes turns too once every other has ignored
// two dials, or one if the outage has had many.
func (s *Situation) redial(w *want, free *fleet.Relay) *pool.Carrier {
	demerits := func(c *pool.Carrier) float64 { return s.History.demerits(s.Now, c.Relay.Addr) }
	blocked := func(e dial.Entry) bool { return e.Outcome == dial.Unreachable && e.Kind == carrier.TLS }
	turn := s.History.attempts%2 == 1 && !w.lastCall && slices.ContainsFunc(s.History.Record.Entries(), blocked)
	useless := func(c *pool.Carrier) bool {
		better := free == nil
		if !better && w.Mode == Outage {
			ignored, tls := s.History.demerits(s.Now, free.Addr), c.Kind == carrier.TLS
			better = tls && turn && demerits(c) == 0 || (tls || ignored > 2 || s.History.attempts > dial.Limit) && demerits(c) < ignored
		}
		return w.urgent && better && (c.State == pool.Failed || c.Unfit != "") && len(s.routes(c.Relay.Addr)) > 0 && s.Pool.Twin(c) == nil
	}
	return s.leastValuable(func(c *pool.Carrier) bool {
		return useless(c) && !s.Pool.Any(func(o *pool.Carrier) bool { return useless(o) && demerits(o) < demerits(c) })
	})
}

// best returns the cheapest relay for w, or else when one will be ready.
func (s *Situation) best(w *want) (best *fleet.Relay, ready Time) {
	h, kind, relays := s.History, w.Dial.Kind, s.Directory.Relays()
	explores := w.Leisurely && h.count > dial.Limit && h.luck%exploreEvery == 0
	lowest, ready := math.Inf(1), pool.Never
	for i, r := range relays {
		if s.Pool.Any(func(c *pool.Carrier) bool { return c.Relay.Addr == r.Addr }) || len(s.routes(r.Addr)) == 0 || s.leadsNowhere(r) {
			continue
		}
		cost, rested := s.cost(r.Addr, kind)
		if explores && h.Record.Lookup(s.Now, r.Addr) == nil && s.Expect(r.Addr, kind).Bad() {
			cost, rested = costWorks-1, s.Now
		}
		if rested > s.Now && !w.urgent {
			ready = min(ready, rested)
			continue
		}
		demerits := h.demerits(s.Now, r.Addr)
		if r.TLSOnly && kind == carrier.QUIC {
			if w.Victim != nil && w.Victim.Alive() && w.Victim.Unfit == "" && !w.urgent {
				continue // no better than the carrier that it would replace
			}
			demerits++
		}
		if w.blocked {
			cost = s.wear(r.Addr, kind)
		}
		if w.lastCall && r.Addr != h.lastRelay {
			demerits /= 5 // most come from the outage, and only settle ties
		}
		if s.Pool.Any(func(c *pool.Carrier) bool { return c.Alive() && sameSubnet(c.Relay.Addr.Addr(), r.Addr.Addr()) }) {
			cost += costSameSubnet
		}
		if cost += costPerDemerit*demerits + costOfChance*s.chance(r.Addr, kind); cost < lowest {
			best, lowest = &relays[i], cost
		}
	}
	return best, ready
}

// leadsNowhere reports whether a relay is known to be cut off from the exit. In an outage any will do.
func (s *Situation) leadsNowhere(r fleet.Relay) bool {
	return len(s.Detours) > 0 && !slices.Contains(s.Detours, r.ID) && s.Pool.Any((*pool.Carrier).Alive)
}

// chance returns a number in [0, 1) that is the least among equals as often as
// the relay's weight calls for.
func (s *Situation) chance(addr netip.AddrPort, kind carrier.Kind) float64 {
	name := fnv.New64a()
	name.Write([]byte(addr.String()))
	draw := rand.New(rand.NewPCG(s.History.luck, name.Sum64())).ExpFloat64()
	if weight := s.Directory.Advice(addr, kind).Weight; weight > 0 {
		draw /= weight
	}
	return draw / (1 + draw)
}

func sameSubnet(a, b netip.Addr) bool {
	bits := 48
	if a.Is4() {
		bits = 24
	}
	subnet, _ := a.Prefix(bits) // the zero Prefix contains nothing
	return subnet.Contains(b)
}

// likeliestKind is the kind to try first when no relay answers.
func (s *Situation) likeliestKind() carrier.Kind {
	h := s.History
	switch _, blocked := h.Record.UDPBlocked(); {
	case h.allFreeze:
		return h.richerKind()
	case blocked, h.answered[carrier.TLS] && !h.answered[carrier.QUIC], !s.advised(carrier.QUIC) && s.advised(carrier.TLS):
		return carrier.TLS
	}
	return carrier.QUIC
}

// advised reports whether the fleet holds out any hope for that kind.
func (s *Situation) advised(kind carrier.Kind) bool {
	var rated [advice.Blocked + 1]int
	for _, r := range s.Directory.Relays() {
		rated[s.Directory.Advice(r.Addr, kind).Verdict]++
	}
	return rated[advice.Works]+rated[advice.Freezes] > 0 || rated[advice.Blocked] < min(3, len(s.Directory.Relays()))
}

var systemsChoice = []dial.Route{{}}

func (s *Situation) routes(addr netip.AddrPort) []dial.Route {
	if routes, known := s.Routes[addr.Addr()]; known {
		return routes
	}
	return systemsChoice
}

// routed reports whether a dial to some relay could leave the machine.
func (s *Situation) routed() bool {
	return slices.ContainsFunc(s.Directory.Relays(), func(r fleet.Relay) bool { return len(s.routes(r.Addr)) > 0 })
}

// uplink returns which route the dial should take that follows so many unanswered
// ones, and how many of those took the same.
func (s *Situation) uplink(attempts int) (uplink, same int) {
	var most []dial.Route
	for _, r := range s.Directory.Relays() {
		if routes := s.routes(r.Addr); len(routes) > len(most) {
			most = routes
		}
	}
	if len(most) < 2 {
		return 0, attempts
	}
	first := max(slices.IndexFunc(most, func(r dial.Route) bool { return r.Device == s.History.device }), 0)
	if s.History.everUp && attempts >= len(most) {
		attempts++ // the silence of the carriers stands for the second try of theirs
	}
	return (first + attempts) % len(most), attempts / len(most)
}
