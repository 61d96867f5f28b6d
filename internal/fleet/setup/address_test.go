package setup

import (
	"net/netip"
	"testing"
)

func TestAServerIsGivenItsIPv4AddressUnlessAnotherWasTyped(t *testing.T) {
	const (
		overIPv6 = "connection 2a0b:1::1 5000 2a0b:2::2 22\n"
		direct   = "address 11.22.1.2\nsource 11.22.1.2\nsource 2a0b:2::2\n"
		behind   = "address 10.0.1.2\nsource 10.0.1.2\nsource 2a0b:2::2\n"
	)
	for what, c := range map[string]struct{ described, host, named, want string }{
		"a name with both":         {overIPv6 + direct, "vps.example", "11.22.1.2", "11.22.1.2"},
		"a name with only IPv6":    {overIPv6 + direct, "vps.example", "", "11.22.1.2"},
		"a name behind a proxy":    {overIPv6 + direct, "vps.example", "11.22.9.9", "11.22.1.2"},
		"a NAT for IPv4":           {overIPv6 + behind, "vps.example", "11.22.1.2", "11.22.1.2"},
		"no public IPv4":           {overIPv6 + behind, "vps.example", "", "2a0b:2::2"},
		"an address that is typed": {overIPv6 + direct, "2a0b:2::2", "", "2a0b:2::2"},
	} {
		named, _ := netip.ParseAddr(c.named)
		got := parseFacts(c.described).publicAddrs(c.host, []netip.Addr{named})
		if len(got) == 0 || got[0].String() != c.want {
			t.Errorf("%s: %v, want %s first", what, got, c.want)
		}
	}
}
