package tcpsock

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

func TestCutCountsWhatAPeerReadBeforeItFellSilent(t *testing.T) {
	testkit.KnownIssue(t, `it counts 0 bytes`, "down_delivered can be too low for a program on another machine that falls silent")
	testkit.NeedTCPFilters(t)
	c, peer := pair(t)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	testkit.Check(t, c.raw.Control(func(fd uintptr) {
		testkit.Check(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	testkit.Check(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	testkit.Must(c.Write(make([]byte, 1000)))
	testkit.Must(io.CopyN(io.Discard, peer, 1000))
	if n := c.Cut(); n != 1000 {
		t.Errorf("it counts %d bytes of the 1000 that were read", n)
	}
}

func TestCutCountsWhatARemotePeerReadBeforeItsReset(t *testing.T) {
	testkit.KnownIssue(t, `it counts 0 bytes`, "down_delivered can be too low for a program on another machine that resets")
	if n := cutAfterAReset(t, "192.0.2.2"); n != 100 {
		t.Errorf("it counts %d bytes of the 100 that were read", n)
	}
}
