package quic

import (
	"encoding/binary"
	"encoding/json"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/udpio"
)

type deaf struct{}

func (deaf) Accepted(carrier.ID)         {}
func (deaf) Received([]carrier.Envelope) {}
func (deaf) Ended(carrier.ID)            {}

// loopbackCarrier returns the frozen sample, whose client is now the server itself.
func loopbackCarrier(t testing.TB) (*Server, Carrier) {
	socket := testkit.Must(udpio.Listen("127.0.0.1:0"))
	s := Serve([]*udpio.Conn{socket}, login.NewDoor(carrier.Secret{1}, 1), 0, deaf{})
	t.Cleanup(func() { s.Close() })
	c := testkit.Frozen[Carrier](t, "testdata/carrier-1.json")
	c.Addr, c.Left = socket.LocalAddr(), time.Hour
	return s, c
}

func TestACarrierIsYieldedAsItWasInherited(t *testing.T) {
	s, c := loopbackCarrier(t)
	s.Inherit(c)
	var got []Carrier
	s.Yield(func(part []Carrier) { got = append(got, part...) })
	if len(got) != 1 || got[0].Left > c.Left || got[0].Left < c.Left/2 {
		t.Fatalf("yielded %+v", got)
	}
	if got[0].Left = c.Left; got[0] != c {
		t.Errorf("yielded %+v, want %+v", got[0], c)
	}
	if _, ok := s.RemoteAddr(c.ID); ok {
		t.Error("the server still has it")
	}
}

// BenchmarkHandOver is what both processes do for 10,000 carriers while the sockets are not read.
func BenchmarkHandOver(b *testing.B) {
	s, c := loopbackCarrier(b)
	for i := range uint32(10_000) {
		c.ID = carrier.ID(2 * i)
		binary.BigEndian.PutUint32(c.ConnID[:], i)
		s.Inherit(c)
	}
	for b.Loop() {
		var frames [][]byte
		s.Yield(func(part []Carrier) { frames = append(frames, testkit.Must(json.Marshal(part))) })
		for _, frame := range frames {
			var part []Carrier
			testkit.Check(b, json.Unmarshal(frame, &part))
			for _, c := range part {
				s.Inherit(c)
			}
		}
	}
}
