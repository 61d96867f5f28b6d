package client_test

import (
	"net"
	"testing"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
)

func TestADatagramOutlivesItsPacketConn(t *testing.T) {
	c := start(t, client.Config{})
	pipe(t, c) // datagrams do not wait for the session
	lost := 0
	for i := range 100 {
		var arrived, judged bool
		testkit.Eventually(t, "a round that is shorter than a datagram's life", func() bool { arrived, judged = sendAndClose(t, c); return judged })
		if !arrived {
			lost++
		}
		if lost > 3 { // a relay that stalls can cost one
			t.Fatalf("%d of %d were lost", lost, i+1)
		}
	}
}

// lostAfter is far longer than the tunnel holds a datagram.
const lostAfter = 2 * time.Second

// sendAndClose sends a datagram and closes its socket, and then sends another from an open one. The round
// cannot be judged if neither comes in the time after which any datagram may be dropped.
func sendAndClose(t *testing.T, c *client.Client) (arrived, judged bool) {
	const size, life = 60000, 300 * time.Millisecond // it is paced, so that a close could overtake it
	server := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	closed, open := testkit.Must(c.ListenPacket(t.Context())), testkit.Must(c.ListenPacket(t.Context()))
	defer open.Close()
	buf := make([]byte, size)
	_ = server.SetDeadline(time.Now().Add(life))
	testkit.Must(closed.WriteTo(buf, server.LocalAddr()))
	testkit.Check(t, closed.Close())
	testkit.Must(open.WriteTo(buf[:1000], server.LocalAddr()))
	n, _, err := server.ReadFrom(buf)
	judged = err == nil
	for _ = server.SetDeadline(time.Now().Add(lostAfter)); err == nil && n != size; {
		n, _, err = server.ReadFrom(buf)
	}
	return n == size, judged
}

func TestClosedPacketConnsLeaveRoomAtTheExit(t *testing.T) {
	c, server := start(t, client.Config{}), testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	defer c.Close() // while the port is still the test's
	for range 1000 {
		pc := testkit.Must(c.ListenPacket(t.Context()))
		testkit.Must(pc.WriteTo(nil, server.LocalAddr()))
		testkit.Check(t, pc.Close())
	}
	if n := c.Lingering(); n >= 512 {
		t.Errorf("%d stay open there, and it may evict one from 512 on", n)
	}
}

func TestOneUsersClosedFlowsHurryNoneOfAnothers(t *testing.T) {
	c, server := start(t, client.Config{}), testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	defer c.Close() // while the port is still the test's
	sendAndClose := func(user uint16) *client.PacketConn {
		pc := testkit.Must(c.ListenPacket(client.WithUser(t.Context(), user)))
		testkit.Must(pc.WriteTo(nil, server.LocalAddr()))
		testkit.Check(t, pc.Close())
		return pc.(*client.PacketConn)
	}
	began, quiet := time.Now(), sendAndClose(1)
	for range 300 {
		sendAndClose(2)
	}
	const lingers = 2 * time.Second
	if !quiet.StopLingering() && time.Since(began) < lingers {
		t.Error("the exit was told to close a flow whose datagram may not have left it")
	}
}
