package tcpsock

import (
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// Exact reports whether Progress comes from the peer's acknowledgements.
// gVisor answers TCP_INFO, but leaves its later fields zero, from the pacing rate to the counts of bytes.
var Exact = sync.OnceValue(func() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer unix.Close(fd)
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.Max_pacing_rate != 0
})

// caRecovery is the first of the congestion states in which segments are lost.
const caRecovery = 3

func (c *Stream) kernelState() (k state, err error) {
	if cerr := c.control.Control(func(fd uintptr) { k, err = stateOf(fd) }); cerr != nil {
		return state{}, cerr
	}
	if !Exact() {
		return c.assumedState(), err
	}
	return k, err
}

// stateOf uses TCP_INFO and not SIOCOUTQ, whose answer means something only
// beside a count of bytes written, and so races with a Write in progress.
func stateOf(fd uintptr) (state, error) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return state{}, err
	}
	return state{
		acked: info.Bytes_acked, received: info.Bytes_received, closed: info.State == unix.BPF_TCP_CLOSE,
		peerEnded: info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_LAST_ACK || info.State == unix.BPF_TCP_CLOSING,
		inFlight:  info.Unacked > 0, unsent: info.Notsent_bytes > 0, probed: info.Probes > 0,
		sent: info.Bytes_sent - info.Bytes_retrans, resending: info.Ca_state >= caRecovery, silent: info.Last_ack_recv > info.Last_data_sent,
	}, nil
}

// Queued returns how many bytes wait to be read, not counting a FIN.
func (c *Stream) Queued() uint64 {
	var n int
	_ = c.control.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return uint64(n)
}

// Backlog returns how many connections wait for l to accept them.
func Backlog(l *net.TCPListener) (n int) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				n = int(info.Unacked)
			}
		})
	}
	return n
}

// LimitUnsent makes Write wait while about n bytes wait for the peer's window.
// What is in flight is not limited, so neither is the rate.
func (c *Stream) LimitUnsent(n int) (err error) {
	cerr := c.control.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, n) })
	return errors.Join(cerr, err)
}

// WaitReadable blocks until Read would not, so that an idle connection needs no
// buffer. It counts as a read: it obeys the read deadline, and fails on Close.
func (c *Conn) WaitReadable() error {
	return c.raw.Read(func(fd uintptr) bool {
		// Unlike a peek, poll leaves a pending error for Read to report.
		fds := [1]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for {
			if n, err := unix.Poll(fds[:], 0); !errors.Is(err, unix.EINTR) {
				return n != 0
			}
		}
	})
}

// WaitClosed blocks until the connection is over, which is how to notice a
// reset that follows the peer's FIN. It counts as a read, like WaitReadable.
func (c *Conn) WaitClosed() error {
	return c.raw.Read(func(fd uintptr) bool {
		k, err := stateOf(fd)
		return err != nil || k.closed
	})
}
