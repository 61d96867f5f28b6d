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
	// maxShare bounds one session. A stream can have half of it, which covers
	// 500 Mbit/s for a second.
	maxShare = 128 << 20
	// spareDivisor is how many sessions it takes to borrow most of the
	// second half.
	spareDivisor = 16
)

// Pool is the memory that all sessions of a process borrow from. It is safe
// for concurrent use.
type Pool struct {
	size atomic.Int64
	// It stretches beyond size, up to ceiling, by what its loans want.
	ceiling, wanted atomic.Int64

	used  atomic.Int64
	loans atomic.Int64
}

// NewPool returns a pool of the given size.
func NewPool(bytes int64) *Pool {
	p := new(Pool)
	p.Resize(bytes)
	return p
}

// Resize changes the pool's size. Loans beyond it stand, and nothing more is lent.
func (p *Pool) Resize(bytes int64) { p.size.Store(bytes) }

// Stretch lets the pool grow to ceiling while a fast or long link needs it to.
func (p *Pool) Stretch(ceiling int64) { p.ceiling.Store(ceiling) }

// Size returns the pool's size in bytes.
func (p *Pool) Size() int64 { return max(p.size.Load(), min(p.wanted.Load(), p.ceiling.Load())) }

// Used returns the bytes now lent.
func (p *Pool) Used() int64 { return p.used.Load() }

// Borrowers returns how many loans are open.
func (p *Pool) Borrowers() int64 { return p.loans.Load() }

// Open starts one session's loan.
func (p *Pool) Open() *Loan {
	p.loans.Add(1)
	return &Loan{pool: p}
}

// Loan is what one session holds of a pool. It is not safe for concurrent use.
type Loan struct {
	pool   *Pool
	held   int
	wants  int64
	closed bool
}

// Want says how much one of the session's streams could use. A stream can have
// a quarter of a pool. That comes on top of what the session holds, of which a direction
// can have a third, or streams whose readers have paused would leave the others nothing.
func (l *Loan) Want(bytes int) {
	if n := max(4*int64(bytes)+3*int64(l.held), min(l.wants, 4*int64(l.held))); n != l.wants && !l.closed {
		l.pool.wanted.Add(n - l.wants)
		l.wants = n
	}
}

// Held returns the bytes now borrowed.
func (l *Loan) Held() int { return l.held }

// Headroom returns how much more may be borrowed now. It is negative when the
// session's share has shrunk below what it holds.
func (l *Loan) Headroom() int {
	return int(min(int64(l.share()-l.held), l.pool.Size()-l.pool.used.Load()))
}

func (l *Loan) share() int {
	p, half := l.pool, l.pool.Size()/2
	even := half / max(1, p.loans.Load())
	spare := max(0, half-p.used.Load()) / spareDivisor
	return int(min(even+spare, maxShare))
}

// SparesBriefly reports whether n more bytes may be borrowed beyond the headroom, for a use that holds
// so many already and repays within moments. Paused streams can keep all of a share that has shrunk.
func (l *Loan) SparesBriefly(holds, n int) bool {
	return holds+n <= l.share()/4 && int64(n) <= l.pool.Size()-l.pool.used.Load()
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
	l.Want(0)
	l.closed = true
	l.pool.loans.Add(-1)
}

// Part is what one direction of a session holds of its loan. It may take only
// two thirds of the session's share, so that uploads never starve downloads,
// nor the other way round.
type Part struct {
	Loan  *Loan
	held  int
	whole *Part // set if this is one user's portion of that
}

// Portion returns the part for one of a shared session's users. It may take
// three quarters of what the others leave it, so the next user always finds some.
func (p *Part) Portion() *Part { return &Part{Loan: p.Loan, whole: p} }

// Headroom returns how much more the direction may borrow now.
func (p *Part) Headroom() int {
	if p.whole != nil {
		return (p.whole.Headroom()+p.held)/4*3 - p.held
	}
	return min(p.Loan.Headroom(), p.Loan.share()/3*2-p.held)
}

// Charge is Loan.Charge.
func (p *Part) Charge(n int) {
	p.held += n
	if p.whole != nil {
		p.whole.Charge(n)
	} else {
		p.Loan.Charge(n)
	}
}
