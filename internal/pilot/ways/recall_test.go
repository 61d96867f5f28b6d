package ways

import (
	"net/netip"
	"testing"
)

func TestTheMachinesAddressRecallsTheLikeliestNetwork(t *testing.T) {
	visits := []struct{ public, local string }{
		{"198.51.100.7", "192.168.1.20"},
		{"203.0.113.9", "10.41.7.3"},
		{"2001:db8:1::1", "2001:db8:1::1"},
		{"192.0.2.5", "192.168.8.20"},
	}
	for local, want := range map[string]string{
		"192.168.1.33":  "198.51.100.7",
		"192.168.77.2":  "192.0.2.5", // as near to one as to the other, so the later wins
		"10.200.0.1":    "203.0.113.9",
		"2001:db8:9::2": "2001:db8:1::1",
		"172.16.0.4":    "192.0.2.5", // unknown
		"no route":      "192.0.2.5",
	} {
		var r Record
		for _, v := range visits {
			r.SetLocal(netip.MustParseAddr(v.local))
			r.Locate(netip.MustParseAddr(v.public))
		}
		addr, _ := netip.ParseAddr(local)
		r.SetLocal(addr)
		r.Recall()
		if got := r.Networks[0].Range; !got.Contains(netip.MustParseAddr(want)) || len(r.Networks) != len(visits) {
			t.Errorf("from %s it recalls %v, of %d networks", local, got, len(r.Networks))
		}
	}
}
