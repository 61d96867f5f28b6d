package cells

import (
	"cmp"
	"math"
	"slices"
)

// squeezedMass is the most informers that a crowded cell is expected to hold.
const squeezedMass = 1.5

// A load is one cell, as a round weighs it.
type load struct {
	addr  Address
	size  int     // zero once it has been merged away, or cannot be
	mass  float64 // the informers that it is expected to hold
	class Class   // of its newest member
	// onTrial says that its address has yet to work for a quarter of a probation.
	onTrial bool

	// partner is the load with which it is cheapest to merge, and cost how many accounts that is expected to cut off.
	// Merges only raise costs, so one that is out of date is still a lower bound.
	partner int
	cost    float64
}

// costWith is how many members of either cell an informer in the other is expected to cut off.
func (r *round) costWith(a, b *load) float64 {
	if a == b || a.size == 0 || b.size == 0 || a.size+b.size > r.config.Capacity || a.class != b.class {
		return math.Inf(1)
	}
	if a.class == Newcomer && (r.known[a.addr] || r.known[b.addr]) {
		return math.Inf(1)
	}
	// That would spoil both tests, and free an address that an informer may be about to burn.
	if (a.onTrial || b.onTrial) && a.mass+b.mass > trialMass {
		return math.Inf(1)
	}
	return float64(a.size)*b.mass + float64(b.size)*a.mass
}

// cheapest returns the two cells whose merging costs least, if that is under limit.
func (r *round) cheapest(limit float64) (a, b *load) {
	for len(r.loads) > 0 {
		a = &r.loads[0]
		for i := range r.loads {
			if r.loads[i].cost < a.cost {
				a = &r.loads[i]
			}
		}
		if a.cost >= limit {
			break
		}
		if b = &r.loads[a.partner]; r.costWith(a, b) == a.cost {
			return a, b
		}
		a.cost = math.Inf(1)
		for i := range r.loads {
			if cost := r.costWith(a, &r.loads[i]); cost < a.cost {
				a.cost, a.partner = cost, i
			}
		}
	}
	return nil, nil
}

// works reports whether an address has lately been reached.
func (r *round) works(addr Address) bool { return r.now < r.state.Cells[addr].Reached+lately }

// promise ranks an address by the evidence that it works.
func (r *round) promise(addr Address) int {
	switch {
	case r.works(addr):
		return 2
	case r.now < r.state.Cells[addr].Used+lately:
		return 1
	}
	return 0
}

// merge frees an address, if that costs less than it is worth. The address stays open,
// so a client that has yet to hear of the merge still gets through.
func (r *round) merge(worthIt float64) bool {
	for {
		from, to := r.cheapest(worthIt)
		if from == nil {
			return false
		}
		// The smaller moves, unless its address is likelier to work.
		if cmp.Or(r.promise(from.addr)-r.promise(to.addr), from.size-to.size) > 0 {
			from, to = to, from
		}
		// Those that already have an address on the other's relay are left with one fewer.
		relay, members := r.state.Cells[to.addr].Relay, r.Members(from.addr)
		clashes := 0
		for _, a := range members {
			if slices.ContainsFunc(r.Addresses(a), func(in Address) bool { return in != from.addr && r.state.Cells[in].Relay == relay }) {
				clashes++
			}
		}
		cost := r.costWith(from, to) + worth[redundant]*float64(clashes)
		from.size = 0
		if cost >= worthIt {
			continue
		}
		for _, a := range members {
			r.leave(a, from.addr)
			worse := func(in Address) bool { return r.state.Cells[in].Relay == relay && r.promise(in) < r.promise(to.addr) }
			if i := slices.IndexFunc(r.Addresses(a), worse); i >= 0 {
				r.withdraw(a, r.Addresses(a)[i])
			}
			if r.fits(a, relay) {
				r.join(a, to.addr)
			}
		}
		r.state.Cells[from.addr].members = nil
		r.release(from.addr)
		to.size, to.mass, to.onTrial = len(r.Members(to.addr)), to.mass+from.mass, to.onTrial || from.onTrial
		return true
	}
}

// share adds an account for which no address can be had to the smallest cell of its class that works, or else
// of a newer class. That is only for one with no burn against it, such as one whose relay has died.
func (r *round) share(a Account) {
	s := &r.state.Accounts[a]
	if len(s.cells()) > 0 || s.Burns > 0 || s.Strikes > 0 {
		return
	}
	hazard := s.hazardAfter(r.lasted(s), r.prior)
	var best *load
	for i := range r.loads {
		l := &r.loads[i]
		if r.keptFrom(a, l.addr) {
			continue
		}
		if l.size > 0 && l.size < r.config.Capacity && l.class >= s.Class && r.works(l.addr) && (best == nil || cmp.Or(cmp.Compare(l.class, best.class), l.size-best.size) < 0) {
			best = l
		}
	}
	if best != nil {
		s.Since = r.now
		r.join(a, best.addr)
		best.size, best.mass = best.size+1, best.mass+hazard
	}
}

// squeeze adds accounts for which there is no address to cells that are on trial, if the budget could
// replace all of those. More of them then burn, but no session waits for a trial to end.
func (r *round) squeeze(n need, supply Supply) {
	var trials []*load
	for i := range r.loads {
		if l := &r.loads[i]; l.onTrial && l.size > 0 && need(l.class) == n {
			trials = append(trials, l)
		}
	}
	if len(trials) > supply.Budget {
		return
	}
	// Each pass gives every cell one more, so that they fill evenly.
	slices.SortStableFunc(trials, func(a, b *load) int { return cmp.Compare(a.mass, b.mass) })
	for queue := r.queues[n]; len(trials) > 0; {
		trials = slices.DeleteFunc(trials, func(l *load) (full bool) {
			if len(queue) == 0 || queue[0].hazard >= 1 || l.mass+float64(queue[0].hazard) > squeezedMass || l.size >= r.config.Capacity {
				return true
			}
			if r.keptFrom(queue[0].account, l.addr) {
				return true
			}
			r.state.Accounts[queue[0].account].Since = r.now
			r.join(queue[0].account, l.addr)
			l.size, l.mass, queue = l.size+1, l.mass+float64(queue[0].hazard), queue[1:]
			return false
		})
	}
}
