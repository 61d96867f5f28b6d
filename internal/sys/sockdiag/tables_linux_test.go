package sockdiag

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

// A guest is a container with a connection to itself.
type guest struct {
	listener net.Listener
	conn     *net.TCPConn
	ends     ends
}

// newGuest makes one at an address that other processes' tests do not have.
func newGuest(t *testing.T, number byte) (g guest) {
	box, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { netns.Close(box) })
	addr := netip.AddrFrom4([4]byte{10, byte(os.Getpid() >> 8), byte(os.Getpid()), number})
	testkit.Check(t, box.IP("link set lo up\naddr add %s dev lo", addr))
	resident := exec.CommandContext(t.Context(), "sleep", "600")
	testkit.Check(t, box.Start(resident))
	t.Cleanup(func() { _ = resident.Wait() })
	testkit.Check(t, box.Do(func() error {
		g.listener = testkit.Must(net.ListenTCP("tcp4", &net.TCPAddr{IP: addr.AsSlice()}))
		g.conn = testkit.Must(net.DialTCP("tcp4", nil, g.listener.Addr().(*net.TCPAddr)))
		return nil
	}))
	other := testkit.Must(g.listener.Accept())
	t.Cleanup(func() { g.listener.Close(); g.conn.Close(); other.Close() })
	g.ends, _ = peerEnds(other)
	return g
}

func TestManyGuestsShareTheirScansOfTheProcesses(t *testing.T) {
	testkit.Slow(t)
	var guests []guest
	for number := range byte(10) {
		guests = append(guests, newGuest(t, 1+number))
	}
	c, scans := tableCache{holders: make(map[netip.Addr]*holder)}, make(map[time.Time]bool)
	look := func(g guest) {
		t.Helper()
		if _, ok := c.find("tcp", g.ends, time.Now()); !ok {
			t.Errorf("%v is not found", g.ends.from)
		}
		scans[c.scannedAt] = true
	}
	for _, g := range guests {
		look(g)
	}
	if len(scans) != 1 {
		t.Errorf("%d guests cost %d scans", len(guests), len(scans))
	}
	look(newGuest(t, 100)) // which is newer than the scan
}

func TestCountersShowThatNoSocketOfAGuestIsClosing(t *testing.T) {
	g := newGuest(t, 101)
	g.listener.Close()
	c, addr := tableCache{holders: make(map[netip.Addr]*holder)}, g.ends.from.Addr()
	if c.closesNone(addr) {
		t.Error("it vouches for a guest that it has not found")
	}
	c.find("tcp", g.ends, time.Now())
	testkit.Eventually(t, "both ends are established", func() bool { return c.closesNone(addr) })
	for sent := 0; sent == 0; {
		testkit.Check(t, g.conn.SetDeadline(time.Now().Add(100*time.Millisecond)))
		sent, _ = g.conn.Write(make([]byte, 32<<20))
	}
	g.conn.Close()
	if c.closesNone(addr) {
		t.Error("a closed socket with a backlog does not show")
	}
}

func TestAGuestThatListensIsSparedTheReadingOfItsTable(t *testing.T) {
	testkit.KnownIssue(t, `each look reads its table`, "among many busy containers, looking for their sockets delays their requests")
	g := newGuest(t, 102)
	c := tableCache{holders: make(map[netip.Addr]*holder)}
	c.find("tcp", g.ends, time.Now())
	first := c.scannedAt
	if socket, ok := c.find("tcp", g.ends, time.Now()); !ok || socket.Orphan || c.scannedAt != first {
		t.Fatalf("the second look missed the open socket, or scanned again: %+v, %v", socket, ok)
	}
	if !c.closesNone(g.ends.from.Addr()) {
		t.Error("each look reads its table")
	}
}
