package service

// Two databases may take changes at once, and each may reach only some of the exits. This file says what each may then do.
// Changes that commute need half of the exits. Two halves can miss each other, so whatever else needs more. See journal/the-casting-vote.md.

// A reach is how many of the exits have granted a lease, or stored a batch.
type reach struct{ have, of int }

func (r reach) plus(more int) reach { return reach{r.have + more, r.of} }

// half is enough to confirm a change.
func (r reach) half() bool { return r.have > 0 && 2*r.have >= r.of }

// most shares an exit with every half, and so hears of every change that has been confirmed.
func (r reach) most() bool { return 2*r.have > r.of }

func (r reach) all() bool { return r.have == r.of }

// canTie reports whether there are two halves with no exit in common.
func (r reach) canTie() bool { return r.of%2 == 0 }

// mayFold reports whether old additions may be folded, which would hide for good any that the database lacks.
func (r reach) mayFold() bool { return r.most() }

// mayTakeVote reports whether the casting vote may pass to a database. Its claim must then be stored with such a reach too.
func (r reach) mayTakeVote() bool { return r.canTie() && r.most() }

// alone is as in Work. Where there can be a tie, even more than half is not enough, since only half may store the batch.
func (r reach) alone(hasVote func() bool) bool { return r.half() && (!r.canTie() || hasVote()) }
