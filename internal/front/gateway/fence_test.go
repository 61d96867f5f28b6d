package gateway

import (
	"net/netip"
	"testing"
	"time"
)

func TestTheFencePassesOnlyOtherPeoplesPublicAddresses(t *testing.T) {
	f := fence{home: newHome()}
	own := networks{known: true, subnets: []netip.Prefix{netip.MustParsePrefix("203.0.113.9/28"), netip.MustParsePrefix("2001:db8:1::9/64")}}
	f.home.networks = cached[networks]{lasts: time.Hour, read: func(networks) networks { return own }}
	for text, passes := range map[string]bool{
		"203.0.113.77": true, "2001:db8:2::1": true, "64:ff9b::203.0.113.77": true,
		"203.0.113.9": false, "203.0.113.1": false, "::ffff:203.0.113.9": false, "2001:db8:1::7": false,
		"127.0.0.1": false, "::1": false, "0.0.0.0": false, "0.1.2.3": false, "169.254.1.1": false, "fe80::1%eth0": false,
		"192.168.1.1": false, "fd00::1": false, "100.64.0.1": false, "64:ff9b::10.0.0.1": false,
		"224.0.0.251": false, "255.255.255.255": false, "198.19.0.1": false,
		"168.63.129.16": false, "192.0.0.170": false, "2002:c0a8:101::1": false, "fec0::1": false,
	} {
		if err := f.Refuse(netip.MustParseAddr(text)); (err == nil) != passes {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestEveryEndpointThatADeviceWasGivenIsTheHomes(t *testing.T) {
	r := Registry{Key: newKey().Bytes(), Endpoint: "203.0.113.1:51820", Devices: []Device{{Name: "of release 0.5", Number: firstNumber}}}
	for _, endpoint := range []string{"203.0.113.2:51820", "[2001:db8:5:1::2]:51820", "192.168.1.1:51820"} {
		if _, err := r.Add(endpoint, endpoint, time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	h := newHome()
	h.networks.read = func(networks) networks { return networks{known: true} }
	h.setEndpoints(r.endpoints())
	for text, want := range map[string]bool{"203.0.113.1": true, "203.0.113.2": true, "2001:db8:5:7::1": true, "203.0.113.3": false} {
		if h.mayHave(netip.MustParseAddr(text)) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}
