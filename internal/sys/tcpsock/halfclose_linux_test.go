package tcpsock

import (
	"errors"
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/sys/sockdiag"
)

func TestCutCountsWhatAHalfClosedPeerRead(t *testing.T) {
	for _, linger := range []int{0, -1} {
		c, peer := pair(t)
		if _, ok := sockdiag.Peer(c); !ok {
			t.Skip("this kernel does not show its sockets")
		}
		testkit.Check(t, errors.Join(peer.CloseWrite(), peer.SetLinger(linger)))
		testkit.Must(io.ReadAll(c))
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
