package uplink

import (
	"slices"
	"strings"
	"testing"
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
