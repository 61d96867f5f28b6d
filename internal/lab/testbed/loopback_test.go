package testbed

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// No server has bound any of these yet, so a probe finds them all free.
func TestNetworksNeverChooseTheSamePorts(t *testing.T) {
	chosen := map[uint16]bool{}
	for range 200 {
		n := new(Network)
		t.Cleanup(func() { testkit.Check(t, n.Close()) })
		first := (&Host{Addr: localhost, network: n}).Endpoint(0).Port()
		for port := first; port < first+3; port++ {
			if chosen[port] {
				t.Fatalf("port %d was chosen twice", port)
			}
			chosen[port] = true
		}
	}
}
