package kit

import (
	"net/netip"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/firewall"
)

func TestAKitHidesTheControlPortByDefault(t *testing.T) {
	testkit.KnownIssue(t, `^the control port admits`, "without --operator-from, a scan finds the control ports of a kit's exits open")
	dir := t.TempDir()
	a := testkit.Must(authority.Init(filepath.Join(dir, "net")))
	defer a.Close()
	testkit.Must(a.AddNode(authority.NodeSpec{Role: fleet.RoleExit, Name: "e1", Addr: netip.MustParseAddrPort("192.0.2.1:7000")}, ""))
	testkit.Must(Write(dir, a, nil))
	if firewall.Operators(testkit.Must(a.Node("e1")).Settings).Admits(netip.MustParseAddr("198.51.100.1")) {
		t.Error("the control port admits a stranger")
	}
}
