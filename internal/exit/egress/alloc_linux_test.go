//go:build !race

package egress

import (
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/sys/poll"
)

// These count the whole process, so they are not parallel. The race detector empties pools.

// A sink takes all that it is given, for a test that polls and serves by itself.
type sink struct {
	fakeTunnel
	owner
	got int
}

func (*sink) Wake()                  {}
func (*sink) Borrow(int) bool        { return true }
func (*sink) Repay(int)              {}
func (s *sink) Write(p []byte) error { s.got += len(p); return nil }
func (s *sink) Deliver(p []byte)     { s.got += len(p) }

func unlooped(t *testing.T) *Egress {
	cfg := loopback
	cfg.Sockets = testkit.Must(poll.NewSet())
	t.Cleanup(cfg.Sockets.Close)
	return start(t, New(cfg), new(keeper))
}

func TestDownloadAllocatesNothing(t *testing.T) {
	e, l, s := unlooped(t), listenTCP(t), &sink{fakeTunnel: fakeTunnel{room: 1 << 20}}
	tcp := e.Connect(tcpAddr(l), s)
	defer tcp.Cut()
	c, data := accept(t, l), noise(20_000)
	if n := testing.AllocsPerRun(200, func() {
		testkit.Must(c.Write(data))
		for s.got = 0; s.got < len(data); tcp.Serve(1) {
			e.cfg.Sockets.Poll()
		}
	}); n > 0 {
		t.Errorf("%v allocations for each read", n)
	}
}

func TestDatagramsAllocateNothing(t *testing.T) {
	e, peer, s := unlooped(t), listenUDP(t), new(sink)
	f := e.NewFlow(s)
	defer f.Close()
	to, data := dest.FromAddrPort(udpAddr(peer)), noise(160)
	if n := testing.AllocsPerRun(200, func() {
		f.Send(1, to, data)
		_, from, _ := peer.ReadFromUDPAddrPort(data)
		testkit.Must(peer.WriteToUDPAddrPort(data, from))
		for s.got = 0; s.got == 0; f.Serve(1) {
			e.cfg.Sockets.Poll()
		}
	}); n > 0 {
		t.Errorf("%v allocations for a datagram each way", n)
	}
}
