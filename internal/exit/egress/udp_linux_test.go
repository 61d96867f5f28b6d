package egress

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/sys/udpio"
)

// Datagrams for a neighbour that does not answer stay in their socket's buffer.
// Whoever calls Send serves other users too, and must not wait for room.
func TestSendDoesNotWaitForDeadNeighbours(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	ns := testkit.Must(netns.New())
	defer netns.Close(ns)
	for _, command := range []string{"link add near type veth peer name far", "address add 192.0.2.1/24 dev near", "link set near up", "link set far up"} {
		if err := ns.IP("%s", command); err != nil {
			t.Fatal(err)
		}
	}
	o := new(owner)
	f := newFlow(start(t, New(Config{Sockets: testLoop.Sockets(), Descriptors: 30, Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}), new(keeper)), o)
	defer f.Close()
	start := time.Now()
	err := ns.Do(func() error {
		for i := range 2000 {
			f.Send(dest.Addr{IP: netip.AddrFrom4([4]byte{192, 0, 2, byte(2 + i%200)}), Port: 9}, make([]byte, 1200))
		}
		return nil
	})
	// The kernel gives up on a neighbour after 3 s.
	if took := time.Since(start); err != nil || o.sockets.Load() != 1 || took > 2*time.Second {
		t.Errorf("sending from %d sockets took %v: %v", o.sockets.Load(), took, err)
	}
}

func TestPortsThatTheSystemWithholdsAreNotUsed(t *testing.T) {
	e, first := narrow(8, ""), firstNarrowPort()
	e.ports.withheld = parsePorts(fmt.Sprintf("80,%d-%d,%d\n", first, first+5, first+7))
	p := openPort(t, start(t, e, new(keeper)), time.Now(), 1, 9)
	if p.close(); p.local.Port() != first+6 {
		t.Errorf("the flow got %v", p.local)
	}
}

// The pause holds up the loop that all these tests share, so no other may run beside it.
func TestAReplyThatWaitedOutAPauseIsDropped(t *testing.T) {
	testkit.Slow(t)
	peer := listenUDP(t)
	c := place(t, withPorts(t, 4), 1, peer)
	pause := func(d time.Duration) {
		c.between(func() { stray(peer, c.port); time.Sleep(d) })
	}
	testkit.Eventually(t, "the kernel to keep times", func() (keeps bool) {
		pause(50 * time.Millisecond)
		<-c.replies
		c.between(func() { keeps = c.mappings[0].Age() >= 50*time.Millisecond })
		return keeps
	})
	pause(udpio.StaleAfter + 100*time.Millisecond)
	c.expect(t, peer)
}
