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
	// JustTried says that the latest dial went to it.
	JustTried bool
}

// A Need describes the carrier that is wanted.
type Need struct {
	Kind carrier.Kind
	// Urgent admits relays that are still resting after a failure.
	Urgent bool
	// Brief says that a few kilobytes will do, if only the relay answers. A censor
	// blocks what it has seen in use, so the least used is then the best.
	Brief bool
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
		cost += costPerDoubt * float64(c.Doubts)
		if need.Brief {
			cost = r.wear(now, c)
		}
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
func (r *Record) wear(now Time, c Candidate) float64 {
	wear := 0.0
	if e := r.lookup(now, c.Addr); e != nil && e.Outcome == Froze {
		wear = 1
	} else if e != nil {
		wear = costResting
	}
	if c.JustTried {
		wear += costPerDoubt
	}
	return wear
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
