package tcpsock

import "golang.org/x/sys/unix"

func provableBuffer(n int) int { return n }

// glimpseOf is for gVisor, which shows a connection's state, and whether its send buffer is full.
func glimpseOf(fd uintptr, writeClosed bool) (g glimpse) {
	if !writeClosed { // a socket that is shut is always writable
		g.unacked, g.bounded = boundSendQueue(int(fd))
	}
	// The state is read last, since a reset empties the buffer too.
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return glimpse{phase: gone}
	}
	switch info.State {
	case unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_CLOSE_WAIT:
		return g
	case unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK:
		return glimpse{phase: sending}
	case unix.BPF_TCP_FIN_WAIT2, unix.BPF_TCP_TIME_WAIT:
		return glimpse{phase: finAcked}
	default:
		return glimpse{phase: gone}
	}
}

// boundSendQueue finds a small send buffer with which the socket is writable. Bytes leave that buffer only
// when they are acknowledged, so fewer than its size are not. The least that gVisor allows is 4 KiB.
func boundSendQueue(fd int) (most uint64, ok bool) {
	usual, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	if err != nil {
		return 0, false
	}
	// The kernel doubles the size that it is given.
	defer unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, usual/2) //nolint:errcheck // it fails only once closed
	for asked := 2 << 10; asked <= usual; asked *= 2 {
		if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, asked) != nil {
			return 0, false
		}
		size, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
		if err == nil && isWritable(fd) {
			return uint64(size), true
		}
	}
	return 0, false
}

func isWritable(fd int) bool {
	fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
	_, err := unix.Poll(fds, 0)
	return err == nil && fds[0].Revents == unix.POLLOUT
}
