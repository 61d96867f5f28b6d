package exit

import (
	"errors"
	"net/netip"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

func TestUnderGVisorAnExitStartsOnlyOnLoopback(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	a := must(authority.Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	node := must(a.AddNode(authority.NodeSpec{Role: fleet.RoleExit, Name: "e", Addr: netip.MustParseAddrPort("192.0.2.1:7000")}, ""))
	if _, err := Start(Config{Node: node, StateDir: t.TempDir()}); !errors.Is(err, errBlindKernel) {
		t.Errorf("an exit with a public address gave %v", err)
	}
	testkit.Check(t, checkKernel(netip.AddrPortFrom(localhost, 7000)))
}
