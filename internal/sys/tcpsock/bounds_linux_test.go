package tcpsock

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

func TestCutBoundsWhatAPeerReadBeforeItFellSilent(t *testing.T) {
	testkit.NeedTCPFilters(t)
	c, peer := pair(t)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	testkit.Check(t, c.raw.Control(func(fd uintptr) {
		testkit.Check(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	testkit.Check(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	testkit.Must(c.Write(make([]byte, 1000)))
	testkit.Must(io.CopyN(io.Discard, peer, 1000))
	n := c.Cut()
	if least, most := c.Bounds(); n != 0 || least != 0 || most != 1000 {
		t.Errorf("it counts %d, within %d to %d, of 1000 bytes that were read and not acknowledged", n, least, most)
	}
}

func TestCutBoundsWhatARemotePeerReadBeforeItsReset(t *testing.T) {
	if n, most := cutAfterAReset(t, "192.0.2.2"); n > 100 || most != 100 {
		t.Errorf("it counts %d to %d bytes of the 100 that were read", n, most)
	}
}
