package core

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
)

type noFence struct{}

func (noFence) Refuse(netip.Addr) error                        { return nil }
func (noFence) IsOutside(context.Context, netip.AddrPort) bool { return true }

// A countingTunnel opens nothing.
type countingTunnel struct {
	front.Network
	dials int
}

func (n *countingTunnel) Dial(context.Context, dest.Addr) (front.Stream, error) {
	n.dials++
	return nil, net.ErrClosed
}

func TestOneMachinesDirectConnectionsLeaveDescriptorsForAnother(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	site := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer site.Close()
	testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 200, Max: 200}))
	tunnel := new(countingTunnel)
	open := func(tries int) (opened uint64) {
		c := New(Config{Rules: &rules.Set{Default: rules.Direct}})
		c.router.Tunnel = tunnel
		direct := c.fenced(noFence{}, func() uint64 { return opened })
		for range tries {
			if s, err := direct.Dial(t.Context(), testkit.Must(dest.FromNetAddr(site.Addr()))); err == nil {
				t.Cleanup(func() { s.Close() })
				opened++
			}
		}
		return opened
	}
	if greedy, modest := open(120), open(10); modest != 10 || tunnel.dials != 120-int(greedy) {
		t.Errorf("beside %d direct connections another machine got %d, and %d took the tunnel", greedy, modest, tunnel.dials)
	}
}
