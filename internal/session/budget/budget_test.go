package budget

import "testing"

// Sessions that borrow all they can and then vanish must leave the others an
// even share.
func TestGreedyLoansLeaveAnEvenShare(t *testing.T) {
	const size, sessions = 1 << 30, 5500
	pool := NewPool(size)
	loans := make([]*Loan, sessions)
	for i := range loans {
		loans[i] = pool.Open()
	}
	for i, l := range loans {
		for l.Take(4096) {
		}
		if l.Held() < size/2/sessions-4096 {
			t.Fatalf("session %d got only %d bytes", i, l.Held())
		}
	}
	if pool.Used() > size {
		t.Errorf("lent %d of %d bytes", pool.Used(), size)
	}
	for _, l := range loans {
		l.Close()
		l.Charge(-1)
	}
	if pool.Used() != 0 {
		t.Errorf("%d bytes still lent", pool.Used())
	}
}
