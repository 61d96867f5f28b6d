package authority

import (
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAnExitsFileFitsACredentialOfSystemd(t *testing.T) {
	a, path := newNetwork(t, 1), filepath.Join(t.TempDir(), "exit.toml")
	exit, relay := a.nodes[0], a.nodes[len(a.nodes)-1]
	exit.Settings.Firewall = true
	for id := range fleet.NodeID(400) {
		n := relay.clone()
		n.ID += 1 + id
		n.SignedSettings = testkit.Must(a.signer.SignRecord(fleet.Record{Settings: &fleet.Settings{Node: n.ID, Role: n.Role, Sealed: make([]byte, 3000)}})).Signed
		a.nodes = append(a.nodes, n)
	}
	testkit.Check(t, a.WriteFile(exit, path))
	if size := testkit.Must(os.Stat(path)).Size(); size > 1<<20 {
		t.Errorf("it has %d bytes", size)
	}
}
