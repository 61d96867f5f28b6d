// Package budget grants memory before it is used.
//
// Bytes that a peer has not confirmed can never be dropped, and a session may
// sit on them for five minutes with no carrier. So a pool is two halves. One
// is split evenly, and is what every session can count on even if all the
// others vanish with their loans. The other goes to whoever is fast, in loans
// that shrink as the pool fills.
package budget

import "sync/atomic"

const (
	// maxShare bounds one session: it covers 500 Mbit/s for a second.
	maxShare = 64 << 20
	// spareDivisor is how many sessions it takes to borrow most of the
	// second half.
	spareDivisor = 16
)

// Pool is the memory that all sessions of a process borrow from. It is safe
// for concurrent use.
type Pool struct {
	size  int64
	used  atomic.Int64
	loans atomic.Int64
}

// NewPool returns a pool of the given size.
func NewPool(bytes int64) *Pool { return &Pool{size: bytes} }

// Size returns the pool's size in bytes.
func (p *Pool) Size() int64 { return p.size }

// Used returns the bytes now lent.
func (p *Pool) Used() int64 { return p.used.Load() }

// Open starts one session's loan.
func (p *Pool) Open() *Loan {
	p.loans.Add(1)
	return &Loan{pool: p}
}

// Loan is what one session holds of a pool. It is not safe for concurrent use.
type Loan struct {
	pool   *Pool
	held   int
	closed bool
}

// Held returns the bytes now borrowed.
func (l *Loan) Held() int { return l.held }

// Headroom returns how much more may be borrowed now. It is negative when the
// session's share has shrunk below what it holds.
func (l *Loan) Headroom() int {
	p, half := l.pool, l.pool.size/2
	used := p.used.Load()
	even := half / max(1, p.loans.Load())
	spare := max(0, half-used) / spareDivisor
	return int(min(min(even+spare, maxShare)-int64(l.held), p.size-used))
}

// Take borrows n bytes if there is headroom for them.
func (l *Loan) Take(n int) bool {
	if n > l.Headroom() {
		return false
	}
	l.Charge(n)
	return true
}

// Charge borrows n bytes that were granted earlier, or repays them if n is
// negative.
func (l *Loan) Charge(n int) {
	if n == 0 || l.closed {
		return
	}
	l.held += n
	l.pool.used.Add(int64(n))
}

// Close repays everything. Later charges are ignored.
func (l *Loan) Close() {
	if l.closed {
		return
	}
	l.Charge(-l.held)
	l.closed = true
	l.pool.loans.Add(-1)
}
