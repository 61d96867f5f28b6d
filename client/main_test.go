package client_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/lab/lease"
	"larchway.example/larchway/internal/relay"
)

// TestMain runs two exits and two relays on loopback, and puts an invite where
// the examples look for one.
func TestMain(m *testing.M) {
	dir := testkit.Must(os.MkdirTemp("", "larchway-client-test"))
	defer os.RemoveAll(dir)
	withNetwork(dir, func(invite string, _ exits) {
		os.Setenv("LARCHWAY_INVITE", invite)
		m.Run()
	})
}

// exits stops each exit, by its id.
type exits map[uint16]func()

// withNetwork runs a network until use returns.
func withNetwork(dir string, use func(invite string, stop exits)) {
	a := testkit.Must(authority.Init(filepath.Join(dir, "net")))
	defer a.Close()

	var leases []*lease.Lease
	defer func() {
		for _, l := range leases {
			l.Close()
		}
	}()
	add := func(role fleet.Role, name string) *nodefile.Node {
		l := testkit.Must(lease.New())
		leases = append(leases, l)
		settings := nodefile.Defaults(role)
		settings.Metrics = "off"
		if role == fleet.RoleExit {
			settings.AllowDest = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
		}
		return testkit.Must(a.AddNode(authority.NodeSpec{Role: role, Name: name, Addr: l.Own(), Settings: &settings}, ""))
	}
	stop := exits{}
	var health []func() error
	for _, name := range []string{"e1", "e2"} {
		node := add(fleet.RoleExit, name)
		x := testkit.Must(exit.Start(exit.Config{Node: node, StateDir: filepath.Join(dir, name)}))
		stop[node.ID] = sync.OnceFunc(func() { x.Close() })
		defer stop[node.ID]()
		health = append(health, x.Health)
	}
	for _, name := range []string{"r1", "r2"} {
		r := testkit.Must(relay.Start(relay.Config{Node: add(fleet.RoleRelay, name), StateDir: filepath.Join(dir, name)}))
		defer r.Close()
		health = append(health, r.Health)
	}
	deadline := time.Now().Add(time.Minute)
	for _, healthy := range health {
		for healthy() != nil && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	use(testkit.Must(a.AddUser("u1", fleet.Account{})).String(), stop)
}
