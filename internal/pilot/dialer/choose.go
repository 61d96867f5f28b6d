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
	"larchway.example/larchway/internal/pilot/ways"
)

// The cost of a way to a relay. The lowest wins.
const (
	costWorks       = 0
	costLikely      = 0.5 // it does not freeze by another kind, and a censor's lists mostly hold addresses
	costUnknown     = 1
	costFrozeOthers = 2 // but in another disguise
	costRested      = 3
	costFreezes     = 4 // a few kilobytes are better than none
	costBlocked     = 6
	costPerDemerit  = 2
	costSameSubnet  = 0.6 // censors block ranges, but a relay that works is still preferred
	// costSameRelay puts a further address of a relay in use after every unused relay that has not failed.
	costSameRelay = 3
	// costOtherList has an outage's dials alternate between the relays of the latest list and those that it left
	// out, however few either are. A mirror's list may be the older one. It outweighs an outage's demerits.
	costOtherList = 20
	// costOwn puts a relay's own address, which many accounts know, after that of a cell, unless that has failed.
	// In an outage the cells' have every second dial, since all the others may be burned.
	costOwn = 1.5
	// costStale puts the addresses with which an outage began after one that a mirror or a link has named
	// since, until that has ignored a few dials. It leaves the cells and the other list their turns.
	costStale = 8
	// costPerBlame weighs the evidence against a way's traits.
	costPerBlame = 4
	// costSmallHello is outweighed once two handshakes with the usual hello have stalled.
	costSmallHello = 1.5
	costOfChance   = 0.3 // at most
)

const (
	// firsthand is how long a success of the client's own outranks the fleet's warning.
	firsthand = 5 * time.Minute
	// One leisurely dial in exploreEvery goes to a relay that the fleet warns of,
	// so that it learns when one has recovered.
	exploreEvery = 40
	// In a long outage it is one dial in doubtEvery. That is odd, so that kinds which take turns each get some.
	doubtEvery = 3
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

// cost ranks a way's address, and says when it is worth a dial that could wait.
func (s *Situation) cost(w *want, way ways.Way) (cost float64, rested Time) {
	record := &s.History.Record
	e, expected := record.At(s.Now, way.Place()), s.Expect(way.Addr, way.Kind)
	unblemished := e == nil || e.Outcome == dial.Proven
	freezes := unblemished && expected == advice.Freezes || !unblemished && e.Outcome == dial.Froze
	switch {
	case w.Dial.Evasive && freezes:
		return costFrozeOthers, s.Now
	case unblemished:
	case record.Explained(s.Now, e.Way, way) && (e.Outcome != dial.Froze || e.Kind == way.Kind):
		return costRested, s.Now // the fault was probably not the address's
	case e.Outcome == dial.Froze:
		// Among relays that all freeze, take turns: one may have been let off.
		return costFreezes + 1 - 1/float64(1+max(e.Strikes, 0)), e.Rested()
	case e.Rested() > s.Now:
		return costBlocked + 1, e.Rested()
	case !expected.Bad():
		return costRested, s.Now
	}
	switch {
	case expected == advice.Freezes:
		return costFreezes, s.Now + time.Minute
	case expected == advice.Blocked:
		return costBlocked, s.Now + time.Minute
	case s.SingledOut(way.Addr):
		return costFreezes, s.Now
	case expected == advice.Works:
		return costWorks, s.Now
	case s.worksSomehow(way.Addr):
		return costLikely, s.Now
	}
	return costUnknown, s.Now
}

// SingledOut reports whether the fleet has found an address blocked for a kind that works at others. The word
// on its other kinds may be older, since a tls carrier is blamed later than a quic one.
func (s *Situation) SingledOut(addr netip.AddrPort) bool {
	for kind := range s.kinds() {
		works := func(r fleet.Relay) bool { return s.Directory.Advice(r.Addr, kind).Verdict == advice.Works }
		if s.Directory.Advice(addr, kind).Verdict == advice.Blocked && slices.ContainsFunc(s.Directory.Relays(), works) {
			return true
		}
	}
	return false
}

// doubtsAdvice reports whether w is one of the few dials of a long outage that go where the fleet has warned against.
// No new advice can come without a carrier, so a block that has been lifted would otherwise be believed for ever.
func (s *Situation) doubtsAdvice(w *want) bool {
	h := s.History
	long := w.Mode == Outage && h.attempts >= dial.Limit
	return long && !w.lastCall && h.attempts%doubtEvery == 0
}

// warnedOff reports whether the fleet has found an address blocked.
func (s *Situation) warnedOff(addr netip.AddrPort, kind carrier.Kind) bool {
	return s.Directory.Advice(addr, kind).Verdict == advice.Blocked || s.SingledOut(addr)
}

// worksSomehow reports whether the fleet has seen carriers of some kind last at an address.
func (s *Situation) worksSomehow(addr netip.AddrPort) bool {
	for kind := range s.kinds() {
		if s.Directory.Advice(addr, kind).Verdict == advice.Works {
			return true
		}
	}
	return false
}

// wear ranks a relay by how much a censor has seen of it. A censor blocks what it
// has seen, so the least used is the best when all in use may be blocked, even one
// that freezes: a few kilobytes resume a session and bring new addresses.
func (s *Situation) wear(r *fleet.Relay, kind carrier.Kind) float64 {
	switch e, fleets := s.History.Record.At(s.Now, ways.PlaceOf(r)), s.Directory.Advice(r.Addr, kind).Verdict; {
	case e != nil && e.Outcome == dial.Unreachable || fleets == advice.Blocked || s.SingledOut(r.Addr):
		return 2 * costBlocked
	case e != nil && e.Outcome == dial.Froze || fleets == advice.Freezes:
		return 1
	case e != nil || s.Pool.WasInUse(r) || s.History.downAtCDN(r) > 0:
		return costBlocked
	case s.worksSomehow(r.Addr):
		return -costLikely
	}
	return 0
}

// suspicion ranks a way by the evidence against its traits, whichever relays that came from.
func (s *Situation) suspicion(w *want, way ways.Way) (cost float64) {
	blame := s.History.Record.Suspicion(s.Now, way, w.Leisurely && !w.urgent)
	for _, t := range s.History.tries {
		if t.stage != ways.Allowance { // it never had the chance to fail there
			blame += t.weight(s.Now) * t.Shared(t.stage, way)
		}
	}
	switch cost = costPerBlame * blame; {
	case !way.Hello.Small || s.History.allFreeze:
		return cost
	case w.prospect.small && !w.Leisurely:
		return cost - costOfChance
	case w.call.lossy:
		return cost - costOfChance // the session is at stake, and a shorter handshake is more often in time
	}
	return cost + costSmallHello
}

// bestWay returns the least suspect way to r, which is of w's kind if r offers that.
func (s *Situation) bestWay(w *want, r *fleet.Relay) (best ways.Way, lowest float64) {
	lowest = math.Inf(1)
	for way := range ways.To(r) {
		way = way.In(w.Dial.Disguise, r)
		cost, fits, fitted := s.suspicion(w, way), way.Kind == w.Dial.Kind, best.Kind == w.Dial.Kind && best.Addr.IsValid()
		if fits && !fitted || fits == fitted && cost < lowest {
			best, lowest = way, cost
		}
	}
	return best, lowest
}

// choose completes w with a way to a relay that has no carrier. If the need is urgent it may
// take one whose carrier is useless, and make that the victim.
func (s *Situation) choose(w *want) {
	s.disguise(w)
	relay, ready := s.best(w)
	refuge := s.refuge(w)
	w.relay = cmp.Or(w.relay, refuge)
	hasRoom := len(s.Pool.Carriers) < pool.Size || w.Victim != nil && w.Victim.Judged
	switch {
	case w.relay == nil:
	case w.relay == refuge && hasRoom:
		relay = refuge // its silent carrier stays open beside the dial, since the link may only have stalled
	default:
		relay, w.Victim = w.relay, cmp.Or(s.carrierTo(w.relay), w.Victim)
	}
	// The relays that are left may have failed only by this kind.
	for relay == nil && s.mayTryNextKind(w) {
		w.Dial.Kind = s.kindAfter(w.Dial.Kind)
		s.disguise(w)
		relay, ready = s.best(w)
	}
	if old := s.redial(w, relay); old != nil && refuge == nil {
		// A silent carrier may only be slow, and is then back before a new handshake is through. After a blackout
		// it is the quickest way out, too. So it stays open beside the dial, until one of the two works.
		relay, w.Victim = &old.Relay, old
		if old.State == pool.Failed && !old.Judged && len(s.Pool.Carriers) < pool.Size {
			w.Victim = nil
		}
	} else if relay == nil {
		w.At = ready
		return
	}
	routes := s.routes(relay.Addr)
	way, _ := s.bestWay(w, relay)
	switch {
	case w.lastCall && listens(w.Dial.Kind) && !listens(way.Kind):
		w.Dial.Patience, w.Dial.Longer = singleShot, 0 // its repeats would take the places of later slots
	case !w.lastCall && (way.Kind != w.Dial.Kind || relay.Proxied()):
		w.Dial.Patience = max(w.Dial.Patience, min(longDial, w.longest))
	}
	w.Dial.Relay, w.Dial.Route = *relay, routes[w.uplink%len(routes)]
	w.Dial.Kind, w.Dial.Name, w.Dial.Hello = way.Kind, way.Name, way.Hello
	if !wears(way, w.Dial.Disguise) {
		w.Dial.Disguise, w.Dial.Evasive = carrier.Disguise{Kind: way.Kind}, false
	}
}

// mayTryNextKind reports whether w can turn from an unanswered kind to a later one, at no cost of a live carrier.
func (s *Situation) mayTryNextKind(w *want) bool {
	spares := w.Victim == nil || !w.Victim.Alive()
	return spares && !s.answered(w.Dial.Kind) && s.kindAfter(w.Dial.Kind) > w.Dial.Kind
}

// redial returns a useless carrier whose relay is to be dialled in place of free, which may be nil.
// An outage closes no tls carrier, so their relays must take turns with those that have ignored a dial.
// Where some others were unreachable already, they have every second dial. A parked flow probes its
// relay already, but may be frozen, so that relay takes turns too once every other has ignored
// two dials, or one if the outage has had many.
func (s *Situation) redial(w *want, free *fleet.Relay) *pool.Carrier {
	demerits := func(c *pool.Carrier) float64 { return s.History.demerits(s.Now, &c.Relay) }
	blocked := func(e ways.Entry) bool { return e.Outcome == dial.Unreachable && e.Kind.Ordered() }
	turn := s.History.attempts%2 == 1 && slices.ContainsFunc(s.History.Record.Entries(), blocked)
	useless := func(c *pool.Carrier) bool {
		better := free == nil
		if !better && w.Mode == Outage {
			ignored, tls := s.History.demerits(s.Now, free), c.Kind.Ordered()
			mayRedial := tls || ignored > 2 || s.History.attempts > dial.Limit
			spotless := tls && turn && demerits(c) == 0
			better = spotless || mayRedial && demerits(c) < ignored
			if w.lastCall { // whose slot says which it is for
				better = !s.triedInCall(&c.Relay) && (w.forUsed || s.wear(free, w.Dial.Kind) > costBlocked)
			}
			if poor := s.poorLastHope(w, free); poor != s.poorLastHope(w, &c.Relay) {
				better = poor
			}
		}
		spent := c.State == pool.Failed || c.Unfit != ""
		if !w.urgent || !better || !spent {
			return false
		}
		return len(s.routes(c.Relay.Addr)) > 0 && s.Pool.Twin(c) == nil
	}
	return s.leastValuable(func(c *pool.Carrier) bool {
		return useless(c) && !s.Pool.Any(func(o *pool.Carrier) bool { return useless(o) && demerits(o) < demerits(c) })
	})
}

// best returns the cheapest relay for w, or else when one will be ready.
func (s *Situation) best(w *want) (best *fleet.Relay, ready Time) {
	h, kind, relays := s.History, w.Dial.Kind, s.Directory.Relays()
	explores := w.Leisurely && h.count > dial.Limit && h.luck%exploreEvery == 0
	lowest, ready, othersTurn := math.Inf(1), pool.Never, s.leftOutsTurn()
	canWait := s.canWait(w)
	for i, r := range relays {
		// A dial that stalls may mean that the address is blocked, for all the relays behind it.
		taken := func(c *pool.Carrier) bool {
			return c.Through(&r) || canWait && c.State == pool.Dialing && c.Relay.Addr == r.Addr
		}
		if s.Pool.Any(taken) || len(s.routes(r.Addr)) <= w.uplink || s.leadsNowhere(r) {
			continue
		}
		way, suspicion := s.bestWay(w, &r)
		cost, rested := s.cost(w, way)
		if explores && h.Record.Lookup(s.Now, r.Addr) == nil && s.Expect(r.Addr, kind).Bad() {
			cost, rested = costWorks-1, s.Now
		}
		demerits := h.demerits(s.Now, &r)
		if s.pardoned(way) {
			cost, rested, demerits = costLikely, s.Now, 0
		}
		if rested > s.Now && !w.urgent {
			ready = min(ready, rested)
			continue
		}
		if way.Kind != kind {
			if w.Victim != nil && w.Victim.Alive() && w.Victim.Unfit == "" && !w.urgent {
				continue // no better than the carrier that it would replace
			}
			demerits++
		}
		if w.blocked && !w.Dial.Evasive && !s.flees(w) {
			cost = s.wear(&r, kind)
		} else if w.forUsed && !s.Pool.WasInUse(&r) {
			cost += costSameRelay
		}
		if s.doubtsAdvice(w) && s.warnedOff(r.Addr, kind) {
			cost = -costBlocked
		}
		if w.Dial.Evasive && !wears(way, w.Dial.Disguise) && s.Expect(r.Addr, way.Kind) != advice.Works {
			cost += costFreezes
		}
		if w.Mode == Outage && s.Directory.Advice(r.Addr, kind).LeftOut != othersTurn {
			cost += costOtherList
		}
		stale := w.Mode == Outage && len(h.fresh) > 0 && !slices.Contains(h.fresh, r.Addr)
		if stale {
			cost += costStale
		}
		cellsTurn := w.Mode == Outage && h.attempts%2 == 0 && (h.attempts > 0 || !stale)
		if cell := s.Directory.Advice(r.Addr, kind).Cell; cell && cellsTurn {
			cost -= 2 * costOtherList
		} else if cell {
			cost -= costOwn
			if demerits < 2 && w.Mode != Outage {
				demerits = 0 // the accounts service is told only of a second failure
			}
		}
		if demerits == 0 && !w.lastCall && slices.Contains(h.ignored, ways.PlaceOf(&r)) {
			cost += costOfChance // its demerit has lapsed, but one that has never been tried still comes first
		}
		if s.poorLastHope(w, &r) {
			cost += costBlocked + 1 // after the relays that were in use
		}
		if w.lastCall && s.triedInCall(&r) {
			cost += costSameRelay
		} else if w.lastCall {
			demerits /= 5 // they come from the outage, and only settle ties
		}
		if s.Pool.Any(func(c *pool.Carrier) bool { return c.Alive() && sameSubnet(c.Relay.Addr.Addr(), r.Addr.Addr()) }) {
			cost += costSameSubnet
		}
		if s.Pool.Any(func(c *pool.Carrier) bool { return c.Relay.ID == r.ID && c.State != pool.Failed && c != w.Victim }) {
			cost += costSameRelay
		}
		cost += suspicion + costPerDemerit*demerits + costOfChance*s.chance(&r, kind)
		if cost < lowest {
			best, lowest = &relays[i], cost
		}
	}
	if best != nil && w.urgent && !w.lastCall {
		best = s.nextAtCDN(best)
	}
	return best, ready
}

// nextAtCDN has the relays at r's address take turns while their CDN says that they are down. What a censor
// has done is the same for them all, so older word of each is worth less than that.
func (s *Situation) nextAtCDN(r *fleet.Relay) *fleet.Relay {
	relays := s.Directory.Relays()
	for i := range relays {
		o := &relays[i]
		if o.Addr == r.Addr && s.History.downAtCDN(o) < s.History.downAtCDN(r) && s.carrierTo(o) == nil && !s.leadsNowhere(*o) {
			r = o
		}
	}
	return r
}

// canWait reports whether w is neither one of a session's last dials, nor one that an outage is due.
func (s *Situation) canWait(w *want) bool {
	budget := s.Pool.Budget
	return w.Mode != Outage || !w.lastCall && !budget.Undialled() && s.Now < budget.Promised()
}

// leftOutsTurn reports whether an outage's next dial is for the relays that the latest list left out.
// Cells take every second dial, and the two lists then share the rest.
func (s *Situation) leftOutsTurn() bool {
	every := 2
	if slices.ContainsFunc(s.Directory.Relays(), func(r fleet.Relay) bool { return s.Directory.Advice(r.Addr, carrier.QUIC).Cell }) {
		every = 4
	}
	return s.History.attempts%every == every-1
}

// leadsNowhere reports whether a relay is known to be cut off from the exit. In an outage any will do.
func (s *Situation) leadsNowhere(r fleet.Relay) bool {
	return len(s.Detours) > 0 && !slices.Contains(s.Detours, r.ID) && s.Pool.Any((*pool.Carrier).Alive)
}

// chance returns a number in [0, 1) that is the least among equals as often as
// the relay's weight calls for.
func (s *Situation) chance(r *fleet.Relay, kind carrier.Kind) float64 {
	name := fnv.New64a()
	name.Write([]byte(r.Addr.String() + r.CDNHost))
	draw := rand.New(rand.NewPCG(s.History.luck, name.Sum64())).ExpFloat64()
	if weight := s.Directory.Advice(r.Addr, kind).Weight; weight > 0 {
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
// ones, and that route's device.
func (s *Situation) uplink(attempts int) (uplink int, device string) {
	most := s.mostRoutes()
	if len(most) < 2 {
		return 0, ""
	}
	if s.History.everUp && attempts >= len(most) {
		attempts++ // the silence of the carriers stands for the second try of theirs
	}
	uplink = s.uplinkAfter(attempts)
	return uplink, most[uplink].Device
}

// uplinkAfter returns the route that comes n after the last that worked.
func (s *Situation) uplinkAfter(n int) int {
	most := s.mostRoutes()
	first := max(slices.IndexFunc(most, func(r dial.Route) bool { return r.Device == s.History.device }), 0)
	return (first + n) % max(len(most), 1)
}

// mostRoutes returns those of the relay that has the most.
func (s *Situation) mostRoutes() (most []dial.Route) {
	for _, r := range s.Directory.Relays() {
		if routes := s.routes(r.Addr); len(routes) > len(most) {
			most = routes
		}
	}
	return most
}
