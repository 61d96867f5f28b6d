package dest

import (
	"net/netip"
	"strings"
	"testing"
)

func TestClasses(t *testing.T) {
	for want, list := range map[Class]string{
		Special: `0.0.0.0 0.1.2.3 127.0.0.1 169.254.1.1 168.63.129.16 192.0.0.170 192.88.99.1 224.0.0.251 240.0.0.1 255.255.255.255
			:: ::1 ::10.0.0.1 ::ffff:127.0.0.1 fe80::1%eth0 fec0::1 ff02::1 64:ff9b::1.2.3.4 64:ff9b:1::1 2001::1 2002:c0a8:101::1`,
		Private: "10.0.0.1 100.64.0.1 172.31.255.255 192.168.1.1 ::ffff:192.168.1.1 fd00::1 fd00::1%eth0",
		Example: "192.0.2.1 198.18.3.1 198.51.100.1 203.0.113.1 2001:2::1 2001:db8::1 3fff::1",
		Public:  "1.2.3.4 100.128.0.1 172.32.0.1 ::ffff:1.2.3.4 2001:200::1 2a00::1",
	} {
		for text := range strings.FieldsSeq(list) {
			if got := ClassOf(netip.MustParseAddr(text)); got != want {
				t.Errorf("%s is of class %d, not %d", text, got, want)
			}
		}
	}
	if IsGlobal(netip.Addr{}) {
		t.Error("the zero address is global")
	}
}

func TestAddressesThatANetworksOwnNAT64WouldTurnToLocalOnes(t *testing.T) {
	for text, want := range map[string]bool{
		"2001:db8:c0a8:101::": true, "2001:db8:1c0:a801:1::": true, "2001:db8:122:c0a8:1:100::": true,
		"2001:db8:122:3c0:a8:101::": true, "2001:db8:122:344:c0:a801:100:0": true, "2001:db8:122:344::192.168.1.1": true,
		"2001:db8:122:344::1.2.3.4": false, "2001:db8::1": false, "2001:db8:c0a8:101::1": false, "192.168.1.1": false,
	} {
		if MayWrapLocal(netip.MustParseAddr(text)) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}
