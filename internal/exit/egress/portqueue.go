package egress

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

const (
	// A reservation takes this part of the range, and the next is made when half of
	// it is left. More would cost more at a crash, and less would be written more often.
	blocksInRange = 16
	minBlock      = 32
	// A run's first is this much smaller, and grows with use. Each start makes suspects
	// of the last one's, so a process that keeps crashing would soon leave no port.
	firstBlockPart = 16
	// Suspects are left alone while they are under this part of the range.
	suspectsInRange = 4
	// maxChoice ports are looked at for one that is new to a flow's peer.
	maxChoice = 64
)

// A portRange is the ports from low to high.
type portRange struct{ low, high uint16 }

func (r portRange) size() int            { return int(r.high-r.low) + 1 }
func (r portRange) has(port uint16) bool { return r.low <= port && port <= r.high }

// A portSet has a bit for each port, the least significant first.
type portSet [1 << 16 / 8]byte

func (s *portSet) add(ports ...uint16) {
	for _, p := range ports {
		s[p/8] |= 1 << (p % 8)
	}
}

func (s *portSet) has(port uint16) bool { return s[port/8]>>(port%8)&1 != 0 }

func (s *portSet) count(r portRange) (n int) {
	for i := range r.size() {
		if s.has(r.low + uint16(i)) {
			n++
		}
	}
	return n
}

// A portQueue has the ports of the range on which the exit holds no socket. They
// go round: idle, pending, reserved, with a flow, watched, and idle again. Each
// list has the longest unused first.
type portQueue struct {
	portRange
	idle []uint16
	// pending are left out of the record that is being stored. Once it is, they
	// are reserved, and only those may be sent from.
	pending, reserved []uint16
	// suspect may have peers of an earlier run, and must be watched to become idle.
	suspect []uint16
	// owed have settled in an older process, and are yet to be returned to the head.
	owed  []uint16
	given int // to flows or in loans, up to a full block

	advances map[fleet.AccountID]*advance
	advanced int // the sum of their sizes
	// rested saves counting again until ports next settle.
	rested map[way]int
}

// newPortQueue starts with an order that no stranger can guess.
func newPortQueue(r portRange) portQueue {
	q := portQueue{portRange: r, advances: map[fleet.AccountID]*advance{}, rested: map[way]int{}}
	for _, i := range rand.Perm(r.size()) {
		q.idle = append(q.idle, r.low+uint16(i))
	}
	return q
}

func (q *portQueue) fullBlock() int { return max(q.size()/blocksInRange, minBlock) }

func (q *portQueue) block() int {
	return min(max(q.fullBlock()/firstBlockPart, minBlock)+2*q.given, q.fullBlock())
}

// gave counts n ports that have left those reserved.
func (q *portQueue) gave(n int) { q.given = min(q.given+n, q.fullBlock()) }

// short reports whether a reservation is due.
func (q *portQueue) short() bool { return len(q.reserved) <= q.block()/2 && len(q.idle) > 0 }

// beginReserving leaves the ports that are of little use for last, or they would hold up the others.
func (q *portQueue) beginReserving(useless func(port uint16) bool) {
	var first, last []uint16
	for _, p := range q.idle {
		if useless(p) {
			last = append(last, p)
		} else {
			first = append(first, p)
		}
	}
	q.idle = append(first, last...)
	n := min(q.block()-len(q.pending), len(q.idle))
	q.pending, q.idle = append(q.pending, q.idle[:n]...), q.idle[n:]
}

func (q *portQueue) finishReserving() { q.reserved, q.pending = append(q.reserved, q.pending...), nil }

// take removes the first port that suits, if one is among the first n of a list.
func (q *portQueue) take(list *[]uint16, n int, suits func(port uint16) bool) (port uint16, ok bool) {
	choice := (*list)[:min(len(*list), n)]
	i := slices.IndexFunc(choice, suits)
	if i < 0 {
		return 0, false
	}
	port = choice[i]
	copy(choice[1:], choice[:i])
	*list = (*list)[1:]
	q.gave(1)
	return port, true
}

// settled returns the lists of ports that flows may come to use with no watch first.
func (q *portQueue) settled() []*[]uint16 {
	lists := []*[]uint16{&q.idle, &q.pending, &q.reserved}
	for _, a := range q.advances {
		lists = append(lists, &a.kept)
	}
	return lists
}

// doubt makes suspects of the ports that are in use elsewhere, or may have been.
func (q *portQueue) doubt(used func(port uint16) bool) {
	for _, list := range q.settled() {
		*list = slices.DeleteFunc(*list, func(p uint16) bool {
			if !used(p) {
				return false
			}
			q.suspect = append(q.suspect, p)
			return true
		})
	}
}

// resume takes up the order of an earlier run.
func (q *portQueue) resume(r *portRecord) {
	q.doubt(r.used())
	rank := make([]int32, 1<<16) // zero for a port that was outside the range
	for i, p := range r.idle() {
		rank[p] = int32(i + 1)
	}
	slices.SortStableFunc(q.idle, func(a, b uint16) int { return cmp.Compare(rank[a], rank[b]) })
	// Were a later record lost with all trace of it, its ports would be these very first.
	// Those that rest stay behind.
	rested := max(len(q.idle)-len(r.resting), 0)
	shuffle(q.idle[:min(len(q.idle)/2, rested)])
	shuffle(q.idle[rested:]) // so that no class of peers finds only ports that rest from it
	slices.SortStableFunc(q.idle[rested:], func(a, b uint16) int { return cmp.Compare(r.resting[b].steps, r.resting[a].steps) })
}

func shuffle(ports []uint16) {
	rand.Shuffle(len(ports), func(i, j int) { ports[i], ports[j] = ports[j], ports[i] })
}

// taken returns the ports that this process uses, watches or may yet use.
func (q *portQueue) taken() (s portSet) {
	var free portSet
	free.add(q.idle...)
	free.add(q.suspect...)
	for i := range q.size() {
		if p := q.low + uint16(i); !free.has(p) {
			s.add(p)
		}
	}
	return s
}
