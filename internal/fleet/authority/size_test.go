package authority

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func addBulkyRelays(a *Authority, model *Node, count int) []*Node {
	for range count {
		n := model.clone()
		n.ID = a.nodes[len(a.nodes)-1].ID + 1
		n.SignedSettings = testkit.Must(a.signer.SignRecord(fleet.Record{Settings: &fleet.Settings{Node: n.ID, Role: n.Role, Sealed: make([]byte, 3000)}})).Signed
		a.nodes = append(a.nodes, n)
	}
	return a.nodes[len(a.nodes)-count:]
}

func TestAnExitsFileFitsACredentialOfSystemd(t *testing.T) {
	a, path := newNetwork(t, 1), filepath.Join(t.TempDir(), "exit.toml")
	exit, relay := a.nodes[0], a.nodes[len(a.nodes)-1]
	exit.Settings.Firewall = true
	addBulkyRelays(a, relay, 400)
	testkit.Check(t, a.WriteFile(exit, path))
	if size := testkit.Must(os.Stat(path)).Size(); size > 1<<20 {
		t.Errorf("it has %d bytes", size)
	}
}

func TestTheExitsFilesHaveEveryRelayBetweenThem(t *testing.T) {
	const relays = 400
	a, dir := newNetwork(t, 1), t.TempDir()
	relay := a.nodes[len(a.nodes)-1]
	for i := range 3 {
		name := fmt.Sprint("more", i)
		spec := NodeSpec{Role: fleet.RoleExit, Name: name, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(201 + i)}), 7000), Settings: new(nodefile.Defaults(fleet.RoleExit))}
		testkit.Must(a.AddNode(spec, filepath.Join(dir, name)))
	}
	exits, missing := slices.DeleteFunc(a.InService(), func(n *Node) bool { return n.Role != fleet.RoleExit }), map[string]bool{}
	for _, n := range addBulkyRelays(a, relay, relays) {
		missing[string(n.SignedSettings)] = true
	}
	for _, exit := range exits {
		exit.Settings.Firewall = true
	}
	for _, exit := range exits {
		testkit.Check(t, a.WriteFile(exit, filepath.Join(dir, exit.Name)))
		for _, r := range testkit.Must(nodefile.Load(filepath.Join(dir, exit.Name), fleet.RoleExit)).Records() {
			delete(missing, string(r.Signed))
		}
	}
	if len(missing) > 0 || a.FilesLeaveRelaysOut() {
		t.Errorf("%d are in no file, and it warns: %v", len(missing), a.FilesLeaveRelaysOut())
	}
}
