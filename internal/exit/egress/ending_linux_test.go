package egress

import (
	"bytes"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
)

func tcpInfo(c *net.TCPConn) (info *unix.TCPInfo) {
	testkit.Must(0, control(testkit.Must(c.SyscallConn()), func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	}))
	return info
}

// replyAndForget has the destination send a reply that is acknowledged whole. Its kernel then
// drops the connection without a word, as it does a minute after any close.
func replyAndForget(t *testing.T, c *net.TCPConn, reply []byte) {
	testkit.Must(c.Write(reply))
	testkit.Check(t, c.CloseWrite())
	testkit.Eventually(t, "the FIN's acknowledgement", func() bool { return tcpInfo(c).State == unix.BPF_TCP_FIN_WAIT2 })
	testkit.Check(t, setOption(testkit.Must(c.SyscallConn()), unix.IPPROTO_TCP, unix.TCP_LINGER2, 1))
	testkit.Check(t, c.Close())
	time.Sleep(2500 * time.Millisecond)
}

func TestAWholeDownloadEndsCleanlyThoughItsServerHasForgottenIt(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 0)
	f.hasten(2, unix.TCP_KEEPIDLE)
	reply := noise(20 << 10)
	replyAndForget(t, c, reply)
	f.with(func() { f.room = 1 << 20 })
	f.between(f.tcp.Writable)
	f.await("the download's end", func() bool { return f.downEnd })
	f.send(nil, true)
	if got := f.outcome(); got != (outcome{Delivery: Delivery{Exact: true, End: true}, clean: true}) || !bytes.Equal(f.down.Bytes(), reply) {
		t.Errorf("outcome %+v with %d bytes down", got, f.down.Len())
	}
}

func TestAnUploadThatAClosedServerNeverTookIsReset(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 1<<20)
	replyAndForget(t, c, []byte("early"))
	f.send([]byte("late"), true)
	if got := f.outcome(); got.clean || got.Bytes != 0 || got.reason != session.ReasonDestinationReset {
		t.Errorf("outcome = %+v", got)
	}
}

func TestAnAcknowledgedReplyOutlivesAResetWithNoGrant(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 0)
	reply := noise(20 << 10)
	replyAndForget(t, c, reply)
	f.send([]byte("ping"), false)
	if got := f.outcome(); got.reason != session.ReasonDestinationReset || !bytes.Equal(f.down.Bytes(), reply) {
		t.Errorf("outcome %+v with %d of %d bytes down", got, f.down.Len(), len(reply))
	}
}

// trickle sends messages of one size, each after the last was acknowledged, as a ticker
// does. It reports whether the window closed before four narrow buffers were taken.
func trickle(c *net.TCPConn, size int) (closed bool) {
	for sent, at := 0, time.Now(); sent < 4*narrowReceive; time.Sleep(time.Millisecond) {
		if info := tcpInfo(c); info.Bytes_acked >= uint64(sent) {
			sent, at = sent+testkit.Must(c.Write(make([]byte, size))), time.Now()
		} else if time.Since(at) > time.Second {
			return info.Unacked == 0
		}
	}
	return false
}

func TestATrickleClosesAStalledWindow(t *testing.T) {
	t.Parallel()
	l := listenTCP(t)
	(&fakeTunnel{t: t, short: true, poor: true}).connect(New(loopback), tcpAddr(l))
	if c := accept(t, l); !trickle(c, 400) {
		t.Errorf("the exit took %d bytes, and dropped %d segments", tcpInfo(c).Bytes_acked, tcpInfo(c).Unacked)
	}
}

func TestABufferThatGoesOnStretchingUnpaidIsPinnedUntilItIsRead(t *testing.T) {
	f, c := pair(t, 0)
	f.with(func() { f.poor, f.overdrawn = true, true })
	f.awaitConnection()
	testkit.Must(c.Write([]byte("tick")))
	time.Sleep(2 * stalledAfter)
	pinned := func() (is bool) {
		f.between(func() {
			testkit.Check(t, control(f.tcp.sock.polled, func(fd int) error {
				locks, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK)
				is = locks&unix.SOCK_RCVBUF_LOCK != 0
				return err
			}))
		})
		return is
	}
	f.between(func() { f.tcp.sock.unpinReceive(2 * usualReceive) }) // as tiny segments would, in minutes
	testkit.Eventually(t, "the buffer to be pinned", func() bool { return pinned() && f.receiveSize() == usualReceive })
	f.with(func() { f.room = 1 << 20 })
	f.between(f.tcp.Writable)
	testkit.Eventually(t, "it to be let go", func() bool { return !pinned() })
}

// deafen has a destination's kernel drop all that comes, as if the path were cut. It demands
// a TTL that no packet has, since some kernels let only root put a filter on a TCP socket.
func deafen(t *testing.T, c *net.TCPConn) {
	testkit.Check(t, setOption(testkit.Must(c.SyscallConn()), unix.IPPROTO_IP, unix.IP_MINTTL, 255))
}

func TestASilentDestinationOutlastsAnyOutageAndThenTimesOut(t *testing.T) {
	f, c := pair(t, 1<<20)
	f.awaitConnection()
	deafen(t, c)
	was := map[int]int{}
	f.between(func() {
		for _, option := range []int{unix.TCP_KEEPCNT, unix.TCP_KEEPINTVL, unix.TCP_KEEPIDLE} {
			testkit.Check(t, control(f.tcp.sock.polled, func(fd int) (err error) {
				was[option], err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, option)
				return err
			}))
			testkit.Check(t, setOption(f.tcp.sock.polled, unix.IPPROTO_TCP, option, 1)) // so that no minutes need pass
		}
	})
	// An outage may begin just before the first probe, and must end before the last.
	if survived := time.Duration((was[unix.TCP_KEEPCNT]-1)*was[unix.TCP_KEEPINTVL]) * time.Second; survived <= 6*time.Minute {
		t.Errorf("an outage of over %v can end the connection", survived)
	}
	if got := f.outcome(); got.clean || got.reason != session.ReasonTimeout {
		t.Errorf("outcome = %+v", got)
	}
}

// hasten sets options of the exit's socket, so that no minutes need pass.
func (f *fakeTunnel) hasten(value int, options ...int) {
	f.awaitConnection()
	f.between(func() {
		for _, option := range options {
			testkit.Check(f.t, setOption(f.tcp.sock.polled, unix.IPPROTO_TCP, option, value))
		}
	})
}

func TestADestinationThatVanishesAfterItsFINTimesOut(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 1<<20)
	testkit.Check(t, c.CloseWrite())
	testkit.Eventually(t, "the FIN's acknowledgement", func() bool { return tcpInfo(c).State == unix.BPF_TCP_FIN_WAIT2 })
	deafen(t, c)
	f.hasten(1, unix.TCP_KEEPCNT, unix.TCP_KEEPINTVL, unix.TCP_KEEPIDLE)
	if got := f.outcome(); got.clean || got.reason != session.ReasonTimeout {
		t.Errorf("outcome = %+v", got)
	}
}

func TestADestinationThatVanishesInAnUploadTimesOut(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 1<<20)
	deafen(t, c)
	f.hasten(500, unix.TCP_USER_TIMEOUT)
	f.send(noise(4<<20), false)
	if got := f.outcome(); got.clean || got.reason != session.ReasonTimeout {
		t.Errorf("outcome = %+v", got)
	}
}
