package gateway

import (
	"net"
	"net/netip"
	"testing"
)

func TestTheFencePassesOnlyOtherPeoplesPublicAddresses(t *testing.T) {
	f := fence{list: func() ([]net.Addr, error) {
		return []net.Addr{
			&net.IPNet{IP: net.ParseIP("203.0.113.9"), Mask: net.CIDRMask(28, 32)},
			&net.IPNet{IP: net.ParseIP("2001:db8:1::9"), Mask: net.CIDRMask(64, 128)},
		}, nil
	}}
	for text, passes := range map[string]bool{
		"203.0.113.77": true, "2001:db8:2::1": true, "64:ff9b::203.0.113.77": true,
		"203.0.113.9": false, "203.0.113.1": false, "::ffff:203.0.113.9": false, "2001:db8:1::7": false,
		"127.0.0.1": false, "::1": false, "0.0.0.0": false, "0.1.2.3": false, "169.254.1.1": false, "fe80::1%eth0": false,
		"192.168.1.1": false, "fd00::1": false, "100.64.0.1": false, "64:ff9b::10.0.0.1": false,
		"224.0.0.251": false, "255.255.255.255": false, "198.19.0.1": false,
	} {
		if err := f.check(netip.MustParseAddr(text)); (err == nil) != passes {
			t.Errorf("%s: %v", text, err)
		}
	}
}
