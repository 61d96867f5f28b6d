package cells

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// journal/cells.md and journal/unfinished-tests.md have what other values of these serve.
const (
	// trialMass is how many informers a new cell is expected to hold. A third of such cells then burn.
	trialMass = 0.4
	// clearing is about by how much one probation divides an account's hazard.
	clearing = 4
	// sleeping is the share of its first hazard that an account keeps however long it lasts, since an informer may sleep.
	sleeping = 1.0 / 16
	// horizon is how many accounts it is worth cutting off once, to serve one that would otherwise go on waiting.
	horizon = 60
	// weighedStrikes each double the hazard of an account that is probably an informer, so that it waits behind those with fewer.
	weighedStrikes = 3
)

// A need is why an account waits for an address. It is the account's Class, plus redundant if it has one already.
type need int

const (
	redundant = need(classes)
	needs     = 2 * redundant
)

// worth is what it is worth to meet one account's need.
var worth = [needs]float64{
	1, 1, 0.9, 0.8, 0.7, 0.6, 0.5, 0.25,
	0.01, 0.01, 0.009, 0.008, 0.007, 0.006, 0.005, 0,
}

// grades is how many halvings of hazard are told apart.
const grades = 32

// A waiting account, and its hazard.
type waiting struct {
	account Account
	hazard  float32
}

// A round is one call of Assign.
type round struct {
	*Table
	now     Time
	prior   float64
	queues  [needs][]waiting // each has the lowest hazard first
	adrift  []Account        // those that need a lifeline, the lowest hazard first
	refused []Account        // those of them that got none
	free    []Address
	exposed []Address        // they would be free, but a revoked account knows them
	known   map[Address]bool // by revoked accounts
	loads   []load           // of the cells that have members
}

// Supply is how many more addresses could be had now.
type Supply struct {
	// Urgent bounds them all, and Spare those for accounts that already have one.
	Urgent, Spare int

	// The rest are for replacing addresses. Budget is what Spare would be if relays had room, and Room is all that they have or are about to.
	Budget, Room int
	// Replaces reports whether closing an address of a relay would add to that.
	Replaces func(relay uint16) bool
}

// Assign gives the free addresses to the accounts that wait, first where one address serves most.
// It returns how many of supply it wants added for the next call. Once supply is short, it frees
// addresses by merging cells, wherever that is expected to cut off fewer accounts than it serves.
func (t *Table) Assign(now Time, supply Supply) (wanted int) {
	r := &round{Table: t, now: now, prior: t.prior(len(t.open()) + supply.Spare)}
	r.survey()
	r.calm()
	for {
		n, size := r.bestGroup()
		switch {
		case len(r.adrift) > 0 && worth[n]*float64(size) <= lifelineWorth:
			if r.rescue(wanted, supply) {
				wanted++
			}
			if len(r.adrift) == 0 {
				r.queueRefused()
			}
		case size == 0:
			return wanted
		case r.fill(n, size):
		case wanted < supply.Urgent && (n < redundant || wanted < supply.Spare && len(r.free) == 0):
			wanted, r.queues[n] = wanted+1, r.queues[n][size:]
		case n < redundant && r.makeRoom(&r.exposed, wanted, supply):
			wanted, r.queues[n] = wanted+1, r.queues[n][size:]
		case n < redundant && r.acceptsExposed(n): // one that cannot be replaced is better than none
			r.free, r.exposed = append(r.free, r.exposed[0]), r.exposed[1:]
		case r.hasUnused(n) || !r.merge(horizon*worth[n]*float64(size)/float64(1+2*r.queues[n][0].hazard)):
			r.squeeze(n, supply)
			if len(r.open()) == 1 { // so no merge will ever free one
				for _, w := range r.queues[n] {
					r.share(w.account)
				}
			}
			r.queues[n] = nil
		}
	}
}

// survey queues the accounts that wait, and weighs the cells.
func (r *round) survey() {
	hazards := make([]float32, len(r.state.Accounts))
	newcomers := float32(r.newcomersRisk(r.now))
	for a := range r.state.Accounts {
		s := &r.state.Accounts[a]
		if s.untested() && s.In[0] == 0 {
			s.Risk = newcomers
		}
		lasted := r.lasted(s)
		hazards[a] = float32(s.hazardAfter(lasted, r.prior))
		if lasted >= 1 {
			r.clear(s)
		}
		if len(r.stranded) > 0 && r.needsLifeline(Account(a)) {
			r.adrift = append(r.adrift, Account(a))
		} else if n, waits := r.needOf(s, lasted); waits {
			r.enqueue(n, Account(a), float64(hazards[a]))
		}
	}
	slices.SortStableFunc(r.adrift, func(a, b Account) int {
		return cmp.Or(cmp.Compare(r.state.Accounts[a].Strikes, r.state.Accounts[b].Strikes), cmp.Compare(hazards[a], hazards[b]))
	})
	r.sortQueues()
	r.known = r.knownToRevoked()
	for _, addr := range r.open() {
		c := &r.state.Cells[addr]
		l := load{addr: addr, onTrial: c.Reached < c.Given+r.config.Probation/4}
		for _, a := range r.Members(addr) {
			l.size, l.mass, l.class = l.size+1, l.mass+float64(hazards[a]), max(l.class, r.state.Accounts[a].Class)
		}
		switch {
		case l.size == 0:
			r.release(addr)
		case !r.Private(r.now, addr):
			r.loads = append(r.loads, l)
		}
	}
}

// enqueue adds an account to the end of a queue, which must then be sorted.
func (r *round) enqueue(n need, a Account, hazard float64) {
	hazard = max(hazard, r.prior) // so that no new cell is larger than usual
	if hazard > 0.5 {
		hazard = math.Ldexp(hazard, min(int(r.state.Accounts[a].Strikes), weighedStrikes))
	}
	r.queues[n] = append(r.queues[n], waiting{a, float32(hazard)})
}

func (r *round) sortQueues() {
	for n, queue := range r.queues {
		var graded [grades][]waiting
		for _, w := range queue {
			grade := &graded[min(weighedStrikes-math.Ilogb(float64(w.hazard)), grades-1)]
			*grade = append(*grade, w)
		}
		r.queues[n] = queue[:0]
		for _, grade := range slices.Backward(graded[:]) {
			// Accounts that shared one cell seldom share the next, so an informer cuts few off from both.
			r.rng.Shuffle(len(grade), func(i, j int) { grade[i], grade[j] = grade[j], grade[i] })
			r.queues[n] = append(r.queues[n], grade...)
		}
	}
}

// clear takes an account that has passed a probation. Its single strikes are forgiven.
func (r *round) clear(s *Standing) {
	r.noteTest(r.now, s, 0)
	s.Burns, s.Strikes = 0, s.Strikes-s.Strikes%burnStrikes
	if s.Class == Newcomer {
		s.Class, s.Cleared = Junior, r.now
	} else if s.Class != Senior {
		seniorities := max(r.now-s.Cleared, 0) / seniority / r.config.Probation
		s.Class = Junior - min(Class(bits.Len64(uint64(seniorities))), Junior-1)
	}
}

func (r *round) needOf(s *Standing, lasted float64) (n need, waits bool) {
	held := len(s.cells())
	switch {
	case s.Out || held >= r.config.Lanes || r.suspends(s):
		return 0, false
	case held > 0:
		// A second address for a suspect account would let an informer burn two for one test.
		const oneBurn = 4 // in a cell of the usual size, which multiplies the risk by no more
		return redundant + need(s.Class), lasted >= 1 || s.Class != Newcomer && float64(s.Risk) <= oneBurn*r.prior
	}
	return need(s.Class), true
}

// suspends reports whether an account is a suspect that must still wait.
func (r *round) suspends(s *Standing) bool {
	return s.Strikes >= suspectStrikes && r.now < s.Since+r.config.Probation<<(2*(s.Strikes/burnStrikes-1))
}

// bestGroup returns the queue, and the number of accounts at its front, for which one address is worth most.
func (r *round) bestGroup() (best need, size int) {
	for n, queue := range r.queues {
		count, mass := 0, 0.0
		for ; count < min(len(queue), r.config.Capacity) && mass < trialMass*0.999; count++ {
			mass += float64(queue[count].hazard)
		}
		if worth[n]*float64(count) > worth[best]*float64(size) {
			best, size = need(n), count
		}
	}
	return best, size
}

// fill gives a free address to as many of a group as have none on its relay, and reports whether there were any.
func (r *round) fill(n need, size int) bool {
	for i, addr := range r.free {
		queue, placed := r.queues[n], 0
		for j := 0; j < len(queue) && placed < size && queue[j].hazard <= 2*queue[size-1].hazard; j++ {
			if a := queue[j].account; r.fits(a, r.state.Cells[addr].Relay) && !r.keptFrom(a, addr) {
				if n < redundant {
					r.state.Accounts[a].Since = r.now
				}
				r.join(a, addr)
				queue[placed], queue[j] = queue[j], queue[placed]
				placed++
			}
		}
		if placed > 0 {
			r.state.Cells[addr].Given = r.now
			r.queues[n], r.free = queue[placed:], slices.Delete(r.free, i, i+1)
			return true
		}
	}
	return false
}

// makeRoom closes one of some addresses that have no members, if another can be bought in its place, and reports whether it did.
func (r *round) makeRoom(unused *[]Address, wanted int, supply Supply) bool {
	if wanted >= supply.Budget {
		return false
	}
	i := slices.IndexFunc(*unused, func(addr Address) bool { return supply.Replaces(r.state.Cells[addr].Relay) })
	if i >= 0 {
		r.Drop((*unused)[i])
		*unused = slices.Delete(*unused, i, i+1)
	}
	return i >= 0
}

// SupplyOf returns the Supply when so much is left of a daily budget, and relays have room for so many more
// addresses. The last quarter of the budget is kept for accounts that have none.
func SupplyOf(perDay, left, room int) Supply {
	return Supply{Urgent: max(min(left, room), 0), Spare: max(min(left-perDay/4, room), 0), Budget: left - perDay/4}
}
