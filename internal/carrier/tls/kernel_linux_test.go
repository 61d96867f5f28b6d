package tls

import (
	"math"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// connected returns a tuned connection over loopback, and its other end.
func connected(t *testing.T) (c *net.TCPConn, raw, peer syscall.RawConn) {
	t.Helper()
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	c, err = net.DialTCP("tcp", nil, ln.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	other, err := ln.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { other.Close() })
	raw, _ = c.SyscallConn()
	peer, _ = other.SyscallConn()
	tune(raw)
	return c, raw, peer
}

func TestTimeoutsInARowDoNotGrowLonger(t *testing.T) {
	_, trial, _ := connected(t)
	if undoBackoff(trial); tcpInfo(trial).Min_rtt != math.MaxUint32 {
		t.Skip("this kernel does not act on TCP_TX_DELAY at once")
	}
	c, raw, peer := connected(t)
	_ = peer.Control(func(fd uintptr) {
		deaf := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &deaf); err != nil {
			t.Skip("a socket cannot be made to lose packets:", err)
		}
	})
	first := tcpInfo(raw).Rto
	if _, err := c.Write(make([]byte, 100)); err != nil {
		t.Fatal(err)
	}
	s := stream{socket: newSocket(c, 0)}
	s.mu.Lock()
	s.idleLocked() // nothing more is written, and the connection has never lost
	s.mu.Unlock()
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if i := tcpInfo(raw); i.Retransmits >= 3 && i.Rto < 2*first {
			return
		}
	}
	t.Errorf("the timer grew from %d to %d microseconds", first, tcpInfo(raw).Rto)
}

func TestKernelCountsWhatIsWrittenAndKeepsBBR(t *testing.T) {
	c, raw, _ := connected(t)
	if _, err := c.Write(make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	r, ok := inspect(raw)
	if !ok {
		t.Skip("this kernel says too little of its connections")
	}
	if r.written != 1000 || r.segment == 0 || r.minRTT > r.rtt {
		t.Errorf("after 1000 bytes: %+v", r)
	}
	if restartBBR(raw, false) {
		t.Error("BBR was restarted during its start-up")
	}
	if !restartBBR(raw, true) {
		t.Skip("this process may not use BBR")
	}
	if !restartBBR(raw, true) {
		t.Error("a restart left the connection without BBR")
	}
}
