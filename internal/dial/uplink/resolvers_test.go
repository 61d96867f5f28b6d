package uplink

import (
	"net/netip"
	"slices"
	"testing"
)

func TestTheClientsOwnLookUpsPassOverSystemdResolved(t *testing.T) {
	stub := []netip.AddrPort{netip.MustParseAddrPort("127.0.0.53:53")}
	providers := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53"), netip.MustParseAddrPort("192.0.2.2:53")}
	if servers, forwarder := pastResolved(stub, providers); !slices.Equal(servers, providers) || forwarder != stub[0] {
		t.Errorf("it asks %v, and then %v", servers, forwarder)
	}
	if servers, forwarder := pastResolved(stub, nil); !slices.Equal(servers, stub) || forwarder.IsValid() {
		t.Errorf("with none behind it, it asks %v, and then %v", servers, forwarder)
	}
}
