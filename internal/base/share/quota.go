package share

// A Quota shares out something that cannot be taken back, such as bytes or
// descriptors. A holder may grow only while it has no more than is left free
// (Choudhury and Hahne's dynamic threshold). So one holder gets half at most, n
// greedy ones leave 1/(n+1), and one that holds nothing is served while anything is left.
//
// The same rule divides a holder's share among its users: what a user holds counts twice against it.
type Quota[H comparable] struct {
	tally[H]
	byUser map[Member[H]]int64 // none for user zero, and no count of zero
}

// A User is one of the people who share a holder, as a gateway's devices share an account. A user divides
// the holder's share and never enlarges it, so nothing is gained by inventing users. Zero stands for the holder itself.
type User uint8

// A Member is one user of a holder.
type Member[H comparable] struct {
	Holder H
	User   User
}

// NewQuota returns a quota of limit units. The name is for the operator.
func NewQuota[H comparable](name string, limit int64) *Quota[H] {
	q := &Quota[H]{byUser: map[Member[H]]int64{}}
	q.init(name, limit)
	return q
}

// Take gives a holder n more units, or counts a drop and reports false.
func (q *Quota[H]) Take(id H, n int64) bool { return q.TakeFor(Member[H]{Holder: id}, n) }

// TakeFor is Take for one of a holder's users.
func (q *Quota[H]) TakeFor(m Member[H], n int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	held, left := q.heldLocked(m.Holder), q.limit-q.used-n
	if left < 0 || held > 0 && held+q.byUser[m]+n > left {
		q.drops, q.blamed = q.drops+1, m.Holder
		if len(q.bySize) > 0 && q.bySize[0].held > held {
			q.blamed = q.bySize[0].id
		}
		return false
	}
	q.chargeLocked(m, n)
	return true
}

// HeldBy returns how much a user has, which is nothing for user zero.
func (q *Quota[H]) HeldBy(m Member[H]) int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.byUser[m]
}

// Left returns how many units nobody holds.
func (q *Quota[H]) Left() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.limit - q.used
}

// Charge is Take for what cannot be refused. It may pass the limit.
func (q *Quota[H]) Charge(id H, n int64) { q.ChargeFor(Member[H]{Holder: id}, n) }

// ChargeFor is Charge for one of a holder's users. A negative n returns units.
func (q *Quota[H]) ChargeFor(m Member[H], n int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.chargeLocked(m, n)
}

func (q *Quota[H]) chargeLocked(m Member[H], n int64) {
	q.addLocked(m.Holder, n)
	if m.User == 0 {
		return
	}
	q.byUser[m] += n
	if q.byUser[m] <= 0 {
		delete(q.byUser, m)
	}
}

// Release returns n of a holder's units.
func (q *Quota[H]) Release(id H, n int64) { q.Charge(id, -n) }
