package sockdiag

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestManyGuestsShareTheirScansOfTheProcesses(t *testing.T) {
	testkit.KnownIssue(t, `guests cost \d+ scans`, "among many busy containers, looking for their sockets delays their requests and takes a whole core")
	const guests = 100
	c, scans := tableCache{holders: make(map[netip.Addr]*holder)}, make(map[time.Time]bool)
	for i := range byte(guests) {
		guest := netip.AddrFrom4([4]byte{192, 0, 2, 100 + i})
		c.find("tcp", ends{from: netip.AddrPortFrom(guest, 40000), to: netip.MustParseAddrPort("192.0.2.1:1080")}, time.Now())
		scans[c.holders[guest].scannedAt] = true
	}
	if len(scans) > guests/2 {
		t.Errorf("%d guests cost %d scans", guests, len(scans))
	}
}
