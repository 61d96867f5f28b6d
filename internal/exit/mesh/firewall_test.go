package mesh

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// A firewall that rejects packets leaves a link silent, and refuses the next.
func TestARefusingFirewallIsNotTakenForADeath(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1, 1), start(t, 1, 2)
	var shut sync.RWMutex
	proxy := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	b.meet(1, proxy.Addr())
	in, out := testkit.Must(proxy.Accept()), testkit.Must(net.Dial("tcp", a.listener.Addr().String()))
	defer in.Close()
	defer out.Close()
	go func() { _, _ = io.Copy(gate{out, &shut}, in) }()
	go func() { _, _ = io.Copy(gate{in, &shut}, out) }()
	b.awaitPeers(t, 1)

	shut.Lock()
	defer shut.Unlock()
	proxy.Close()
	b.awaitPeers(t, 0)
	if _, err := io.Copy(io.Discard, in); err == nil {
		t.Error("the link was given up with a FIN, which its peer would take for a death")
	}
	testkit.Eventually(t, "an attempt to connect", func() bool {
		_, tried := b.absent.Load(uint16(1))
		return tried
	})
	time.Sleep(2 * redial)
	if n, _ := b.Neighbour(1); n.Gone {
		t.Error("a live exit is called dead")
	}
}
