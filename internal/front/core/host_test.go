package core

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/sys/dnsstub"
)

type growingGateway struct {
	Gateway
	subnet  netip.Prefix
	changes chan struct{}
}

func (g growingGateway) OwnSubnets() []netip.Prefix     { return []netip.Prefix{g.subnet} }
func (g growingGateway) SubnetChanges() <-chan struct{} { return g.changes }

func TestNoStandInIsInASubnetThatComesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, g := New(Config{}), growingGateway{subnet: netip.MustParsePrefix("198.19.0.1/16"), changes: make(chan struct{})}
		isInSubnet := func() bool {
			reply := c.names.Answer(testkit.Must(dnsstub.Query("example.com", dnsmessage.TypeA)), netip.MustParseAddrPort("192.168.1.1:53"), false).Reply
			return g.subnet.Contains(netip.AddrFrom4([4]byte(reply[len(reply)-4:])))
		}
		c.names.Settings = nil
		before := isInSubnet()
		go c.followSubnets(t.Context(), g)
		g.changes <- struct{}{}
		if synctest.Wait(); !before || isInSubnet() {
			t.Error("the name did not move out of the subnet")
		}
	})
}
