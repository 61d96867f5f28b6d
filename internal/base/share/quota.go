package share

// A Quota shares out something that cannot be taken back, such as bytes or
// descriptors. A holder may grow only while it has no more than is left free
// (Choudhury and Hahne's dynamic threshold). So one holder gets half at most, n
// greedy ones leave 1/(n+1), and one that holds nothing is served while anything is left.
type Quota[H comparable] struct{ tally[H] }

// NewQuota returns a quota of limit units. The name is for the operator.
func NewQuota[H comparable](name string, limit int64) *Quota[H] {
	q := new(Quota[H])
	q.init(name, limit)
	return q
}

// Take gives a holder n more units, or counts a drop and reports false.
func (q *Quota[H]) Take(id H, n int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, left := q.heldLocked(id), q.limit-q.used-n; left < 0 || held > 0 && held+n > left {
		q.drops, q.blamed = q.drops+1, id
		if len(q.bySize) > 0 && q.bySize[0].held > held {
			q.blamed = q.bySize[0].id
		}
		return false
	}
	q.addLocked(id, n)
	return true
}

// Left returns how many units nobody holds.
func (q *Quota[H]) Left() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.limit - q.used
}

// Charge is Take for what cannot be refused. It may pass the limit.
func (q *Quota[H]) Charge(id H, n int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.addLocked(id, n)
}

// Release returns n of a holder's units.
func (q *Quota[H]) Release(id H, n int64) { q.Charge(id, -n) }
