package uplink

import (
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
)

func TestDefaultDevicesGoByMetric(t *testing.T) {
	const table = `Iface	Destination	Gateway 	Flags	RefCnt	Use	Metric	Mask		MTU	Window	IRTT
wwan0	00000000	410200C0	0003	0	0	700	00000000	0	0	0
wlan0	000200C0	00000000	0001	0	0	600	C0FFFFFF	0	0	0
wlan0	00000000	010200C0	0003	0	0	600	00000000	0	0	0
*	00000000	00000000	0201	0	0	900	00000000	0	0	0
`
	if got := defaultDevices(table); !slices.Equal(got, []string{"wlan0", "wwan0"}) {
		t.Error(got)
	}
}

func TestALongTableOfRoutesIsNotReadToItsEnd(t *testing.T) {
	table := strings.NewReader(`Iface	Destination	Gateway 	Flags	RefCnt	Use	Metric	Mask		MTU	Window	IRTT
tun0	00000000	00000000	0001	0	0	0	00000080	0	0	0
wlan0	00000000	010200C0	0003	0	0	600	00000000	0	0	0
wwan0	00000000	410200C0	0003	0	0	700	00000000	0	0	0
` + strings.Repeat("wlan0	000200C0	00000000	0001	0	0	600	C0FFFFFF	0	0	0\n", 100_000))
	if got := defaultDevices(firstRoutes(table)); !slices.Equal(got, []string{"wlan0", "wwan0"}) {
		t.Error(got)
	}
	if read := int(table.Size()) - table.Len(); read > 64<<10 {
		t.Errorf("%d bytes were read", read)
	}
}

func TestOnlyALinkOverAnotherUplinkIsATunnel(t *testing.T) {
	finder := Finder{VPNs: []string{"L2TP"}}
	for name, c := range map[string]struct {
		kind, encapsulation string
		tunnel              bool
	}{
		"Ethernet":       {"device", "ether", false},
		"PPPoE":          {"ppp", "ppp", false},
		"a USB modem":    {"device", "none", false},
		"a phone's":      {"rmnet", "unknown519", false},
		"L2TP":           {"ppp", "ppp", true},
		"WireGuard":      {"wireguard", "none", true},
		"OpenVPN":        {"tuntap", "none", true},
		"a TAP device":   {"tuntap", "ether", true},
		"a tunnel of IP": {"ipip", "ipip", true},
	} {
		link := &netlink.GenericLink{LinkType: c.kind, LinkAttrs: netlink.LinkAttrs{Name: name, EncapType: c.encapsulation}}
		if got := finder.isTunnel(link); got != c.tunnel {
			t.Errorf("%s: a tunnel is %t", name, got)
		}
	}
}
