package gossip

import (
	"net"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

func TestARelayCallsNoSilentExitWhileItReachesAnother(t *testing.T) {
	r := newRig(t)
	var calls atomic.Int64
	for range 12 {
		silent := testkit.Must(net.Listen("tcp", fleet.DirectoryAddr(r.add(fleet.RoleExit).Addr()).String()))
		defer silent.Close()
		go func() {
			if c, err := silent.Accept(); err == nil {
				calls.Add(1)
				c.Close()
			}
		}()
	}
	node := r.add(fleet.RoleExit)
	live := testkit.Must(net.Listen("tcp", fleet.DirectoryAddr(node.Addr()).String()))
	defer live.Close()
	w := testkit.Must(directory.Watch(directory.WatchConfig{
		Node: r.add(fleet.RoleRelay), StateDir: t.TempDir(), Log: quiet,
		Load: func() directory.Load { return directory.Load{} }, OnExits: func([]fleet.Exit) {},
		Reaches: func(id fleet.NodeID) bool { return id == node.ID },
	}))
	defer w.Close()
	for range 2 {
		testkit.Must(live.Accept()).Close()
	}
	if n := calls.Load(); n > 0 {
		t.Errorf("it called %d others", n)
	}
}
