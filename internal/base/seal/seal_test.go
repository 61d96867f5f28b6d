package seal

import (
	"errors"
	"testing"
)

var header = []byte("header")

func TestNumbersCrossKeyPhasesAndWrap(t *testing.T) {
	s, o := NewSealer(Secret{1}), NewOpener(Secret{1})
	const phase = 1 << keyPhaseBits
	for _, n := range []uint64{1, 0, phase, phase - 1, phase + 1, 1 << 31, 1<<32 - 2, 1<<32 + 1, 1<<32 - 1} {
		packet := s.Seal(nil, n, header, []byte("text"))
		text, got, err := o.Open(nil, uint32(n), header, packet)
		if err != nil || got != n || string(text) != "text" {
			t.Fatalf("packet %d: got %q, %d, %v", n, text, got, err)
		}
		if _, _, err := o.Open(nil, uint32(n), header, packet); !errors.Is(err, ErrReplayed) {
			t.Fatalf("packet %d again: %v", n, err)
		}
	}
}

func TestKeyChangesWithPhase(t *testing.T) {
	nonce := make([]byte, 12)
	first := newKey(Secret{1}, 0).aead.Seal(nil, nonce, nil, nil)
	if _, err := newKey(Secret{1}, 1).aead.Open(nil, nonce, first, nil); err == nil {
		t.Fatal("two phases share a key")
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	s, o := NewSealer(Secret{1}), NewOpener(Secret{1})
	buf := make([]byte, 1200, 1200+Overhead)
	var n uint64
	allocs := testing.AllocsPerRun(100, func() {
		if _, _, err := o.Open(buf[:0], uint32(n), header, s.Seal(buf[:0], n, header, buf)); err != nil {
			t.Fatal(err)
		}
		n++
	})
	if allocs != 0 {
		t.Fatalf("%v allocations a packet", allocs)
	}
}

func FuzzForgeryChangesNothing(f *testing.F) {
	genuine := NewSealer(Secret{1}).Seal(nil, 7, header, []byte("text"))
	f.Add(uint32(7), genuine)
	f.Add(uint32(1<<30), genuine[:3])
	f.Fuzz(func(t *testing.T, number uint32, packet []byte) {
		o := NewOpener(Secret{1})
		if _, _, err := o.Open(nil, number, []byte("other"), packet); !errors.Is(err, ErrForged) {
			t.Fatalf("forgery: %v", err)
		}
		if _, _, err := o.Open(nil, 7, header, genuine); err != nil {
			t.Fatalf("genuine packet after a forgery: %v", err)
		}
	})
}
