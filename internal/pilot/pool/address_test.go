package pool

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
)

// After a change of address, a TCP connection's next segment is a new flow, which its relay resets.
func TestTLSCarriersThatANewAddressEndedCountAgainstLaterDials(t *testing.T) {
	home, away := netip.MustParseAddrPort("192.0.2.1:4000"), netip.MustParseAddrPort("198.51.100.1:4000")
	proxy := netip.MustParseAddrPort("127.0.0.1:4000")
	for sources, moved := range map[[2]netip.AddrPort]int{{home, home}: 0, {home, away}: Size, {proxy, proxy}: Size} {
		home, source, want := sources[0], sources[1], dial.Limit-1-moved
		now := time.Hour
		p := emptyPool(now)
		connect := func(source netip.AddrPort) {
			now += 2 * time.Second
			c := p.Add(now, Dial{Kind: carrier.TLS, Relay: fleet.Relay{Endpoints: fleet.UsualEndpoints(true)}})
			p.Up(now, c)
			p.seen(now, c, source, now)
		}
		for range Size {
			connect(home)
		}
		now += 2 * dial.Window
		p.seen(now-time.Second, p.Carriers[0], home, now-time.Second)
		for range Size {
			p.Ended(now, p.Carriers[0], io.EOF)
		}
		if free := p.Budget.Worst(now).Free(now); free != dial.Limit {
			t.Errorf("the outage has %d places", free)
		}
		connect(source)
		if free := p.Budget.Worst(now).Free(now); free != want {
			t.Errorf("back at %v, it has %d places, want %d", source, free, want)
		}
	}
}
