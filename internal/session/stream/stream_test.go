package stream

import (
	"bytes"
	"errors"
	"testing"

	"larchway.example/larchway/internal/session/budget"
)

// Each three bytes of the input are a frame: where it starts, how long it is,
// and how much is read after it.
func FuzzReassembly(f *testing.F) {
	f.Add([]byte{1, 9, 0, 0, 9, 200, 0, 255, 3, 40, 255, 255, 20, 255, 255})
	content := make([]byte, 256*200+256*20)
	for i := range content {
		content[i] = byte(i ^ i>>8)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		pool := budget.NewPool(64 << 10)
		r := NewReceiver(&budget.Part{Loan: pool.Open()}, uint64(len(content)))
		var got []byte
		for ; len(script) >= 3; script = script[3:] {
			start := int(script[0]) * 200
			err := r.Store(uint64(start), content[start:][:int(script[1])*20], false)
			if err != nil && !errors.Is(err, ErrNoRoom) {
				t.Fatal(err)
			}
			p := make([]byte, int(script[2])*30)
			got = append(got, p[:r.Read(p)]...)
		}
		if r.Discard(); !bytes.HasPrefix(content, got) || pool.Used() != 0 {
			t.Errorf("read %d bytes, not all right, or still holds %d", len(got), pool.Used())
		}
	})
}

func TestFloorNeedsNoPool(t *testing.T) {
	loan := &budget.Part{Loan: budget.NewPool(0).Open()}
	r := NewReceiver(loan, 1<<20)
	if err := r.Store(100_000, []byte{1}, false); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a frame far ahead, with no pool: %v", err)
	}
	if err := r.Store(0, make([]byte, Floor), false); err != nil {
		t.Errorf("the floor: %v", err)
	}
	if s := NewSender(loan, 1<<20); s.Room(1<<20, 1<<20) != Floor {
		t.Errorf("room with no pool is %d", s.Room(1<<20, 1<<20))
	}
}

func TestALoweredFloorIsBorrowedAndStillLetsBytesThrough(t *testing.T) {
	pool := budget.NewPool(0)
	s := NewSender(&budget.Part{Loan: pool.Open()}, 1<<20)
	s.Write(make([]byte, Floor))
	if s.SetFloor(MinFloor); pool.Used() != Floor-MinFloor {
		t.Errorf("%d bytes are borrowed", pool.Used())
	}
	s.Take(0, Floor, make([]byte, Floor))
	if err := s.Confirm(Floor); err != nil || pool.Used() != 0 || s.Room(1<<20, 1<<20) != MinFloor {
		t.Errorf("once confirmed, %d bytes are borrowed and there is room for %d: %v", pool.Used(), s.Room(1<<20, 1<<20), err)
	}
}

func TestAReleasedSenderHoldsNothingAndSendsNothingAgain(t *testing.T) {
	const size = 4 * Floor
	pool := budget.NewPool(1 << 20)
	s := NewSender(&budget.Part{Loan: pool.Open()}, size)
	s.Write(make([]byte, size))
	s.End()
	held := pool.Used()
	if s.Release(); pool.Used() != held {
		t.Fatal("it freed bytes that it has yet to send")
	}
	s.Take(0, size+1, make([]byte, size))
	s.Lost(0, 100)
	s.Release()
	s.Lost(100, 200)
	next, _ := s.Next()
	if confirmed, _ := s.Confirmed(); pool.Used() != 0 || confirmed != 0 || next.Start < next.End {
		t.Errorf("it holds %d bytes, has %d confirmed and would send %v", pool.Used(), confirmed, next)
	}
	if err := errors.Join(s.Confirm(100), s.Confirm(size+1)); err != nil {
		t.Error("a late confirm:", err)
	}
}
