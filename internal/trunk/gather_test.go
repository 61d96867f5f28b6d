package trunk

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/loop"
)

// inCrowdedTurn calls f in a turn of l's only worker, once that is batching.
func inCrowdedTurn(t *testing.T, l *loop.Loop, f func()) {
	done, party := make(chan struct{}), uint32(0)
	l.Wake(&loop.Task{Run: func(loop.Turn) (loop.Time, loop.Class) {
		party++
		if l.Saw(party); !l.Batching() {
			return 0, loop.Urgent
		}
		f()
		close(done)
		return loop.Never, loop.Urgent
	}}, loop.Urgent)
	testkit.Receive(t, done)
}

func TestABusyRelaysTLSPacketsShareDatagramsAndPrecedeTheirCarriersEnd(t *testing.T) {
	const packets = 20
	l := testkit.Must(loop.Start(loop.Config{Clock: loop.SystemClock(), Workers: 1, Tick: time.Millisecond}))
	defer l.Close()
	e, id := startExit(t, exitID), carrier.NewID(1, carrier.TLS)
	d := testkit.Must(NewDialer(DialConfig{
		Identity: identity(network, fleet.RoleRelay, relayID), Source: netip.MustParseAddr("127.0.0.1"), Loop: l, Received: func([]carrier.Envelope) {},
	}))
	defer d.Close()
	if err := d.SetExits([]Exit{exitAt(exitID, e.Addr())}); err != nil {
		t.Fatal(err)
	}
	testkit.Eventually(t, "the trunk is up", func() bool { return e.Stats().Trunks == 1 })
	c := (*d.links.Load())[exitID].channel()

	for _, ends := range []bool{false, true} {
		before := c.sealed()
		inCrowdedTurn(t, l, func() {
			for i := range byte(packets) {
				d.Forward([]carrier.Envelope{data(id, exitID, []byte{i})}, func(*carrier.Envelope) {})
			}
			if !ends {
				return
			}
			d.Closed(exitID, id)
			if c.sealed() < before+2 {
				t.Error("a carrier's end left before its packets")
			}
		})
		for i := range byte(packets) {
			if p := testkit.Receive(t, e.packets); p.Data[0] != i {
				t.Fatalf("packet %d came in place of %d", p.Data[0], i)
			}
		}
		if sent := c.sealed() - before; sent > packets/2 {
			t.Errorf("%d packets took %d datagrams", packets, sent)
		}
	}
}
