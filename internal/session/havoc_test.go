package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/wire"
)

// A havoc is an exit whose client sends well-formed frames that make no sense
// together, and whose destinations do as they please. Random bytes seldom get
// past a packet's first frame; these reach the states behind it.
type havoc struct {
	*rand.Rand
	s       *Session
	now     Time
	serial  uint64 // for versions and packet numbers
	paths   PathID
	streams []*Stream
}

// near returns v, mostly, or something close to it, or an extreme.
func (h *havoc) near(v uint64) uint64 {
	switch n := h.IntN(400); {
	case n == 0:
		return 1 << h.IntN(63)
	case n < 100:
		return v - min(v, h.Uint64N(1<<h.IntN(14)))
	}
	return v
}

func (h *havoc) stream() (id uint64, st *Stream) {
	id = uint64(h.s.streamLimit.highest) + 1
	id -= h.Uint64N(min(id, 6))
	if st = h.s.streams[StreamID(id)]; st == nil {
		st = h.s.newStream()
	}
	return id, st
}

func (h *havoc) frame(b []byte, nested bool) []byte {
	id, st := h.stream()
	junk := make([]byte, h.IntN(1<<h.IntN(9)))
	h.serial++
	switch n := h.IntN(40); {
	case n < 3:
		return wire.Open{Stream: id, Credit: h.near(1 << h.IntN(22))}.Append(b)
	case n < 10 && !st.in.Whole():
		offset := h.near(st.in.Contiguous())
		return append(wire.AppendDataHeader(b, id, offset, len(junk), offset == st.in.Contiguous() && h.IntN(10) == 0), junk...)
	case n < 16:
		return wire.Window{Stream: id, Version: h.near(h.serial), Confirmed: h.near(st.out.Reached()), Credit: h.near(st.out.Written() << h.IntN(2))}.Append(b)
	case n < 17:
		return wire.Reset{Stream: id, Reason: h.near(0), Size: h.near(0)}.Append(b)
	case n < 19:
		count := 1 + h.Uint64N(3)
		return wire.Datagram{Flow: h.near(3), Number: 2 + h.near(h.serial), Offset: h.Uint64N(count) * uint64(len(junk)), Size: count * uint64(len(junk)), Bytes: junk}.Append(b)
	case n < 20:
		return wire.Note{Kind: uint64(allFreezeNote), Version: h.serial, Bytes: []byte{byte(h.IntN(5))}}.Append(b)
	case n < 21:
		return wire.Path{Path: h.Uint64N(uint64(h.paths) + 30), Verdict: h.Uint64N(3), Number: h.near(h.serial)}.Append(b)
	case nested || len(h.s.paths) == 0:
		return wire.Append(b, wire.TypePing)
	case n < 24:
		return wire.Symbol{Block: h.serial / 20, Index: h.Uint64N(8), Bytes: h.frame(nil, true)}.Append(b)
	case n < 25:
		return wire.Symbol{Block: 1 + h.serial/20, Count: 1, Bytes: h.frame(nil, true)}.Append(b)
	case n < 26:
		source := wire.Datagram{Number: h.near(h.serial), Size: uint64(len(junk)), Bytes: junk}.Append(nil)
		return wire.Sliding{Newest: 64 + h.near(h.serial/8), Mask: h.Uint64N(2) << h.IntN(20), Bytes: source}.Append(b)
	case n < 27:
		return wire.Repaired{Newest: h.near(h.s.blocks.next), Mask: h.Uint64()}.Append(b)
	}
	p := h.s.paths[h.IntN(len(h.s.paths))]
	if p.sent.Len() == 0 {
		return b
	}
	f := wire.Receipt{Path: uint64(p.id), Largest: p.next - 1, Delay: h.near(0), Arrival: uint32(h.near(uint64(h.now.Microseconds())))}
	f.Bitmap = make([]byte, min((p.sent.Len()+6)/8, 50))
	for i := range min(p.sent.Len()-1, 8*len(f.Bitmap)) {
		if p.sent.At(p.sent.Len()-2-i).fate != skipped && h.IntN(4) > 0 {
			f.Bitmap[i/8] |= 1 << (i % 8)
		}
	}
	return f.Append(b)
}

func (h *havoc) actAsDestination(st *Stream) {
	switch n := h.IntN(100); {
	case n < 40:
		_, _ = st.Write(h.now, make([]byte, min(st.Room(), 1<<h.IntN(16))))
	case n < 70:
		_, _ = st.Read(h.now, make([]byte, 1<<h.IntN(12)))
	case n < 90:
		st.Confirm(h.now, st.in.Consumed(), true)
	case n < 94:
		_ = h.s.SendDatagram(h.now, FlowID(h.near(1)), make([]byte, h.IntN(3000)))
	case n < 99:
		st.CloseWrite(h.now)
	default:
		st.Reset(h.now, ReasonDestinationReset, 0, false)
	}
}

func (h *havoc) step(t *testing.T) {
	s := h.s
	if h.paths == 0 || h.IntN(100) == 0 {
		h.paths++
		s.AddPath(h.now, h.paths, TraitsOf(h.IntN(2) == 1), 0, h.IntN(2) == 0)
	}
	packet := h.frame(h.frame(nil, false), false)
	// A driver would stop at the first lie that is caught. Going on reaches more.
	_ = s.HandlePacket(h.now, h.paths-PathID(h.IntN(3)), h.serial, packet)
	h.now += time.Duration(h.Int64N(1 << (10 + h.IntN(20))))
	s.HandleTimeout(h.now)
	for e, ok := s.PollEvent(); ok; e, ok = s.PollEvent() {
		switch e.Kind {
		case StreamOpened:
			h.streams = append(h.streams, e.Stream)
		case StreamAborted:
			e.Stream.Reset(h.now, ReasonAborted, 0, true)
		}
	}
	if n := len(h.streams); n > 0 {
		h.actAsDestination(h.streams[n-1-h.IntN(min(n, 6))])
	}
	buf := make([]byte, MaxPacket)
	for range 10_000 {
		if p, ok := s.PollPacket(h.now, buf); p.Len > MaxPacket {
			t.Fatalf("a packet of %d bytes", p.Len)
		} else if !ok {
			if s.NextTimeout() > h.now {
				return
			}
			s.HandleTimeout(h.now)
		}
	}
	t.Fatalf("at %v it never comes to rest; its timer is set for %v", h.now, s.NextTimeout())
}

func FuzzHavoc(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		pool := budget.NewPool(64 << 10 << (seed % 10))
		limit := int64(seed / 10 % 2 * 100_000)
		h := &havoc{Rand: rand.New(rand.NewPCG(seed, 0))}
		h.s = New(0, Config{Role: Exit, Pool: pool, Seed: seed, FirstStream: 1, RateLimit: limit, ReadLimit: limit})
		for range 2000 {
			h.step(t)
			if held := h.s.loan.Held(); held < 0 || int64(held) > pool.Size()+1<<20 {
				t.Fatalf("it holds %d bytes of a pool of %d", held, pool.Size())
			}
		}
	})
}
