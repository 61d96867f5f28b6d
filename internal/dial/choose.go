package dial

import (
	"math"
	"math/rand/v2"
	"net/netip"

	"larchway.example/larchway/internal/carrier"
)

// A Candidate is a relay that could be dialled.
type Candidate struct {
	Addr netip.AddrPort
	// Doubts counts silences that were not held against the relay, because the
	// client's own link may have been down. They only send it down the queue.
	Doubts int
}

// A Need describes the carrier that is wanted.
type Need struct {
	Kind carrier.Kind
	// Urgent admits relays that are still resting after a failure.
	Urgent bool
	// Blocked says that the relays in use may all have been blocked. A censor
	// blocks what it has seen, so the least used is then the best, even one that
	// freezes: a few kilobytes resume a session and bring new addresses.
	Blocked bool
	// Last says that there is no time left to go through them all.
	Last bool
	// InUse holds the relays of live carriers, whose subnets are best avoided.
	InUse []netip.AddrPort
}

// The cost of a candidate. The lowest wins.
const (
	costProven      = 0
	costUnknown     = 1
	costRested      = 3
	costFreezes     = 4 // a few kilobytes are better than none
	costResting     = 6
	costPerDoubt    = 2
	costSameSubnet  = 0.6 // censors block ranges, but a proven relay is still preferred
	costRandomRange = 0.3
)

// Choose returns the index of the best candidate. If there is none it returns
// -1, and when the first resting one will be ready.
func (r *Record) Choose(now Time, candidates []Candidate, need Need, rng *rand.Rand) (best int, ready Time) {
	best, ready = -1, math.MaxInt64
	lowest := math.Inf(1)
	for i, c := range candidates {
		cost, rested := r.cost(now, c.Addr, need.Kind)
		if rested > now && !need.Urgent {
			ready = min(ready, rested)
			continue
		}
		doubt := costPerDoubt * float64(c.Doubts)
		if need.Blocked {
			cost = r.wear(now, c.Addr)
		}
		if need.Last {
			doubt /= 5 // most come from the outage, and only settle ties
		}
		cost += doubt
		cost += costRandomRange * rng.Float64()
		if sharesSubnet(c.Addr.Addr(), need.InUse) {
			cost += costSameSubnet
		}
		if cost < lowest {
			best, lowest = i, cost
		}
	}
	return best, ready
}

func (r *Record) cost(now Time, addr netip.AddrPort, kind carrier.Kind) (cost float64, rested Time) {
	e := r.lookup(now, addr)
	switch {
	case e == nil:
		return costUnknown, now
	case e.Outcome == Proven:
		return costProven, now
	case e.Outcome == Froze:
		// Among relays that all freeze, take turns: one may have been let off.
		return costFreezes + 1 - 1/float64(1+max(e.Strikes, 0)), e.rested()
	}
	if r.here().UDPMisses > 0 && e.Kind == carrier.QUIC && kind == carrier.TLS {
		return costRested, now // the fault was probably UDP's, not the relay's
	}
	if e.rested() > now {
		return costResting, e.rested()
	}
	return costRested, now
}

// wear ranks a relay by how much a censor has seen of it.
func (r *Record) wear(now Time, addr netip.AddrPort) float64 {
	switch e := r.lookup(now, addr); {
	case e == nil:
		return 0
	case e.Outcome == Froze:
		return 1
	case e.Outcome == Unreachable:
		return 2 * costResting
	}
	return costResting
}

func sharesSubnet(a netip.Addr, others []netip.AddrPort) bool {
	bits := 48
	if a.Is4() {
		bits = 24
	}
	subnet, _ := a.Prefix(bits) // the zero Prefix contains nothing
	for _, other := range others {
		if subnet.Contains(other.Addr()) {
			return true
		}
	}
	return false
}
