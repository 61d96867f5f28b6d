package mesh

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// knock connects to an exit, and reports whether an ICMP message answered. That is how
// firewalls reject unless told otherwise. It gives the same error as a closed port's reset,
// so the socket's queue of errors is read, through a descriptor that outlives the dial.
func knock(ctx context.Context, d net.Dialer, addr netip.AddrPort) (conn net.Conn, rejected bool, err error) {
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVERR
	if addr.Addr().Unmap().Is4() {
		level, option = unix.IPPROTO_IP, unix.IP_RECVERR
	}
	kept := -1
	d.Control = func(_, _ string, c syscall.RawConn) (err error) {
		if failed := c.Control(func(fd uintptr) { kept, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil || err != nil {
			return cmp.Or(failed, err)
		}
		_ = unix.SetsockoptInt(kept, level, option, 1) // without it, a rejection passes for a reset
		return nil
	}
	if conn, err = d.DialContext(ctx, "tcp", addr.String()); kept < 0 {
		return conn, false, err
	}
	defer unix.Close(kept)
	if err == nil {
		_ = unix.SetsockoptInt(kept, level, option, 0) // or a stray ICMP message would end the link
		return conn, false, nil
	}
	_, _, _, _, empty := unix.Recvmsg(kept, nil, nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
	return nil, empty == nil, err
}
