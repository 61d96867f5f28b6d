package budget

import "testing"

func TestAPoolDoesNotShrinkFromUnderAPausedStream(t *testing.T) {
	const held = 16 << 20
	p := NewPool(20 << 20)
	p.Stretch(256 << 20)
	l := p.Open()
	if l.Want(held); !l.Take(held) {
		t.Fatal("the pool did not stretch")
	}
	if l.Want(0); l.Headroom() < 1<<20 {
		t.Errorf("the other streams have %d bytes", l.Headroom())
	}
	l.Charge(-held)
	if l.Want(0); p.Size() != 20<<20 {
		t.Errorf("once it is repaid, the pool has %d bytes", p.Size())
	}
}
