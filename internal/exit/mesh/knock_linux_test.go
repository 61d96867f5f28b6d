package mesh

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

func TestOnlyAClosedPortAnswersAKnockWithAReset(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { netns.Close(machine) })
	testkit.Check(t, machine.IP("link set lo up"))
	const closed, rejecting = 1, 2
	const wall = "table inet wall { chain in { type filter hook input priority 0; tcp dport 2 reject; }; }"
	testkit.Check(t, machine.Do(exec.Command("nft", wall).Run))
	for _, ip := range []string{"127.0.0.1", "::1"} {
		for port, want := range map[uint16]bool{closed: true, rejecting: false} {
			addr := netip.AddrPortFrom(netip.MustParseAddr(ip), port)
			t.Run(addr.String(), func(t *testing.T) {
				t.Parallel()
				var reset bool
				err := machine.Do(func() (err error) {
					_, reset, err = knock(t.Context(), net.Dialer{}, addr)
					return err
				})
				if errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT) {
					t.Skip(err)
				}
				if !errors.Is(err, syscall.ECONNREFUSED) || reset != want {
					t.Errorf("reset: %v, with %v", reset, err)
				}
			})
		}
	}
}

// Such a dial tries three sockets.
func TestAKnockFromALostAddressLeavesNoDescriptor(t *testing.T) {
	if t.Parallel(); testkit.RanApart(t) {
		return
	}
	own := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer own.Close()
	open := func() int { return len(testkit.Must(os.ReadDir("/proc/self/fd"))) }
	before := open()
	lost := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 77)}, Timeout: setupTimeout}
	if _, _, err := knock(t.Context(), lost, own.Addr().(*net.TCPAddr).AddrPort()); !errors.Is(err, syscall.EADDRNOTAVAIL) {
		t.Skip("this machine lets a socket have any address:", err)
	}
	if left := open() - before; left > 0 {
		t.Errorf("%d descriptors were left open", left)
	}
}
