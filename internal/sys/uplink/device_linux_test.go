package uplink

import (
	"slices"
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
