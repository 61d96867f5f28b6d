package tcpsock

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/sys/sockdiag"
)

func TestCutCountsWhatAHalfClosedPeerRead(t *testing.T) {
	countWhatAHalfClosedPeerRead(t, func(c *Conn) { testkit.Must(io.ReadAll(c)) })
}

// A FIN stays unread for as long as the upload before it waits.
func TestCutCountsWhatAHalfClosedPeerReadThoughItsFINIsUnread(t *testing.T) {
	countWhatAHalfClosedPeerRead(t, func(c *Conn) { testkit.Eventually(t, "the FIN arrives", c.PeerEnded) })
}

func countWhatAHalfClosedPeerRead(t *testing.T, awaitFIN func(*Conn)) {
	for _, linger := range []int{0, -1} {
		c, peer := pair(t)
		if _, ok := sockdiag.Peer(c); !ok {
			t.Skip("this kernel does not show its sockets")
		}
		testkit.Check(t, errors.Join(peer.CloseWrite(), peer.SetLinger(linger)))
		awaitFIN(c)
		testkit.Check(t, testkit.Must(peer.SyscallConn()).Control(func(fd uintptr) {
			testkit.Check(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
		}))
		testkit.Must(c.Write(make([]byte, 100)))
		testkit.Must(io.CopyN(io.Discard, peer, 100))
		peer.Close()
		_, _ = c.Write(make([]byte, 50)) // which comes too late
		if n := c.Cut(); n != 100 {
			t.Errorf("with linger %d, it counts %d bytes of the 100 that were read", linger, n)
		}
	}
}

// cutAfterAReset returns what Cut counts at 192.0.2.1 of 100 bytes that a peer has read, and not acknowledged before its reset.
func cutAfterAReset(t *testing.T, from string) (n, most uint64) {
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(machine)
	testkit.Check(t, machine.IP("link set lo up\naddr add 192.0.2.1/24 dev lo\n"))
	var ours, peer net.Conn
	testkit.Check(t, machine.Do(func() (err error) {
		l := testkit.Must(net.Listen("tcp", "192.0.2.1:0"))
		defer l.Close()
		peer = testkit.Must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", l.Addr().String()))
		ours, err = l.Accept()
		return err
	}))
	c := testkit.Must(Wrap(ours.(*net.TCPConn)))
	testkit.Check(t, testkit.Must(peer.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		testkit.Check(t, errors.Join(lingerZero(fd), unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)))
	}))
	testkit.Must(c.Write(make([]byte, 100)))
	testkit.Must(io.CopyN(io.Discard, peer, 100))
	peer.Close()
	n = c.Cut()
	_, most = c.Bounds()
	return n, most
}

func TestCutCountsWhatAPeerAtTheMachinesOwnAddressReadBeforeItsReset(t *testing.T) {
	if n, most := cutAfterAReset(t, "192.0.2.1"); n != 100 || most != 100 {
		t.Errorf("it counts %d to %d bytes of the 100 that were read", n, most)
	}
}
