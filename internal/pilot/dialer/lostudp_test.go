package dialer

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// The SYN to a silent carrier's relay is lost, and TCP then passes elsewhere, so the relays seem to be blocked.
func TestAnIgnoredDialOverUDPClearsTheRelaysThatWereBlamed(t *testing.T) {
	dialTo := func(addr string, kind carrier.Kind) pool.Dial {
		return pool.Dial{Relay: fleet.Relay{Addr: netip.MustParseAddrPort(addr)}, Kind: kind}
	}
	own, other, third := dialTo("192.0.2.1:443", carrier.TLS), dialTo("192.0.2.2:443", carrier.TLS), dialTo("192.0.2.3:443", carrier.QUIC)
	h := NewHistory(ways.Record{}, 1)
	h.everUp, h.count = true, pool.Size
	h.udp = udpLoss{state: udpSilent, relays: []ways.Place{ways.PlaceOf(&own.Relay)}}

	h.Dialled(1*time.Second, &Plan{Mode: Outage, Dial: own}, false, 1)
	h.Dialled(3*time.Second, &Plan{Mode: Outage, Dial: other}, false, 1)
	h.Answered(3*time.Second, &pool.Carrier{Dial: other})
	if h.udp.state != udpDoubted {
		t.Fatalf("after TCP has passed elsewhere, the state is %d", h.udp.state)
	}
	h.Dialled(5*time.Second, &Plan{Mode: Degraded, Dial: third}, false, 1)
	h.Changed(6*time.Second, new(pool.Pool), &pool.Carrier{Dial: third, State: pool.Closed, Dialled: 5 * time.Second}, pool.Dialing)
	if h.udp.state != udpLost {
		t.Errorf("after a dial over UDP has been ignored, the state is %d", h.udp.state)
	}
}
