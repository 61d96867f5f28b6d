package trunk

import (
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

// Behind NAT, the machine that a relay has left cannot tell that it has been.
func TestTheMachineInARelaysRecordKeepsItsTrunk(t *testing.T) {
	t.Parallel()
	e, self := &testExit{packets: make(chan Packet, 1<<16)}, identity(network, fleet.RoleRelay, relayID)
	e.Listener = testkit.Must(Listen(ListenConfig{
		Addr: "127.0.0.1:0", Identity: identity(network, fleet.RoleExit, exitID),
		Home: func(uint16) netip.Addr { return netip.MustParseAddr("127.0.0.1") },
	}, e))
	defer e.Close()
	r := startRelay(t, self, exitAt(exitID, e.Addr()))
	roundTrip(t, r, e)
	left := testkit.Must(NewDialer(DialConfig{Identity: self, Source: netip.MustParseAddr("127.0.0.2"), Received: func([]carrier.Envelope) {}}))
	defer left.Close()
	testkit.Check(t, left.SetExits([]Exit{exitAt(exitID, e.Addr())}))
	testkit.Eventually(t, "the old machine's trunk", func() bool { return (*e.current.Load())[relayID].addr.Addr().Unmap().As4()[3] == 2 })

	testkit.Eventually(t, "a packet for the relay's own machine", func() bool {
		r.send("up")
		left.Forward([]carrier.Envelope{data(6, exitID, []byte("up"))}, func(*carrier.Envelope) {})
		b := e.Batch()
		b.Add(Route{relayID, 5}, []byte("down"))
		b.Send()
		return len(r.messages) > 0
	})
}
