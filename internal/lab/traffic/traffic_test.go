package traffic

import (
	"bytes"
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

func TestPatternFindsEveryWrongByteAtAnyAlignment(t *testing.T) {
	p := patternOf(1, history.App)
	whole := make([]byte, 100)
	p.fill(whole, 0)
	for offset := range 20 {
		b := make([]byte, 43)
		if p.fill(b, int64(offset)); !bytes.Equal(b, whole[offset:offset+len(b)]) || p.mismatch(b, int64(offset)) >= 0 {
			t.Fatalf("the bytes at %d depend on how they are read", offset)
		}
		for i := range b {
			b[i] ^= 0x10
			if got := p.mismatch(b, int64(offset)); got != i {
				t.Fatalf("offset %d: byte %d is wrong, found %d", offset, i, got)
			}
			b[i] ^= 0x10
		}
	}
	if patternOf(1, history.Dest).mismatch(whole, 0) < 0 || patternOf(3, history.App).mismatch(whole, 0) < 0 {
		t.Error("another direction or stream has the same bytes")
	}
}

func TestPacketDamageIsSeen(t *testing.T) {
	p := Packet{ID: 5, Number: 3, Count: 9, Sent: time.Unix(7, 8), OneWay: time.Millisecond, Heard: Heard{Received: 1, OnTime: 2, Duplicates: 3, Wrong: 4}}
	b := p.Encode(history.App)
	if got, intact := DecodePacket(b, history.App); !intact || got != p || len(b) != PacketSize {
		t.Fatalf("decoded %+v, intact %v", got, intact)
	}
	if _, intact := DecodePacket(b, history.Dest); intact {
		t.Error("a reflected packet passed")
	}
	for i := range b {
		b[i] ^= 1
		_, flipped := DecodePacket(b, history.App)
		b[i] ^= 1
		if _, cut := DecodePacket(b[:i], history.App); flipped || cut {
			t.Errorf("damage at byte %d passed", i)
		}
	}
}

func TestTally(t *testing.T) {
	const ms = time.Millisecond
	for oneWay, want := range map[time.Duration]Heard{
		50 * ms: {Received: 4, OnTime: 2, Duplicates: 1},
		0:       {Received: 4, OnTime: 3, Duplicates: 1}, // the least delay, 60 ms, stands in
	} {
		var tally Tally
		sent := time.Unix(100, 0)
		for i, delay := range []time.Duration{60 * ms, 200 * ms, 201 * ms, 211 * ms, 60 * ms} {
			tally.Add(Packet{Number: uint32(i%4) * 100, Sent: sent, OneWay: oneWay}, sent.Add(delay))
		}
		if tally.Heard != want {
			t.Errorf("one way %v: got %+v, want %+v", oneWay, tally.Heard, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	var header [HeaderSize]byte
	Turn{Up: 1, Down: 2, AckEvery: 3, Delay: time.Second, Close: true}.encode(header[:], 4, 5)
	f.Add(header[:])
	f.Add(Packet{ID: 1, Count: 2}.Encode(history.App))
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, intact := DecodePacket(b, history.App); intact && p.Number > MaxPackets {
			t.Errorf("accepted %+v", p)
		}
		var h [HeaderSize]byte
		copy(h[:], b)
		if turn, id, offset, ok := decodeTurn(h); ok {
			turn.encode(h[:], id, offset)
			if again, _, _, _ := decodeTurn(h); again != turn || turn.Up < 0 || turn.Down < 0 {
				t.Errorf("%+v came back as %+v", turn, again)
			}
		}
	})
}

func BenchmarkFillAndCheck(b *testing.B) {
	buf := make([]byte, largeBuffer)
	b.SetBytes(largeBuffer)
	for b.Loop() {
		pattern(1).fill(buf, 3)
		pattern(1).mismatch(buf, 3)
	}
}
