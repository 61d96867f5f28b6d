package session

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session/budget"
)

// A long flight is written in pieces, and the first looks like a short one.
func TestAFlightThatGrowsLongHoldsUpNoShortOneBehindAProxy(t *testing.T) {
	s := New(0, Config{Role: Client, Pool: budget.NewPool(1 << 24)})
	s.AddPath(0, 1, Ordered, 0, true)
	s.turns.ordered, s.turns.proxied = true, true
	open := func() *Stream {
		st := s.Open(0, []byte("a"))
		testkit.Must(st.Write(0, make([]byte, 1000)))
		s.openNext()
		return st
	}
	long, short := open(), open()
	if next, _ := s.nextProxied(); next != long {
		t.Fatal("the first stream does not have the first turn")
	}
	testkit.Must(long.Write(0, make([]byte, 16_000)))
	if next, _ := s.nextProxied(); next != short {
		t.Errorf("a flight of %d bytes kept its place among the short ones", long.out.Backlog())
	}
}
