package trunk

import (
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAFloodFromManySourcesDelaysNoRelaysHello(t *testing.T) {
	var l *Listener
	refusedFirst := make(chan uint64, 1)
	l = testkit.Must(Listen(ListenConfig{Addr: "127.0.0.1:0", Identity: identity(network, fleet.RoleExit, 1), Retired: func(uint16) bool {
		select {
		case refusedFirst <- l.counts.refused.Load():
		default:
		}
		return true // so that nothing is sent
	}}, new(testExit)))
	defer l.Close()
	relay := netip.MustParseAddrPort("192.0.2.1:1000")
	l.Expect([]netip.Addr{relay.Addr()})
	real := testkit.Must(newOffer(identity(network, fleet.RoleRelay, 2), 1, exitAt(1, l.Addr()).Key)).hello
	l.inAdmit(func() {
		for i := range 4 * helloQueue {
			if i == 3*helloQueue {
				l.hellos.add(&hello{from: relay, data: real})
			}
			l.hellos.add(&hello{from: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 1000), data: make([]byte, helloSize)})
		}
	})
	if n := testkit.Receive(t, refusedFirst); n > 40 {
		t.Errorf("%d strangers' Hellos were read first", n)
	}
}
