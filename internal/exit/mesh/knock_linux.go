package mesh

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// knock connects to an exit, and reports whether a TCP reset is known to have answered. Firewalls
// reject by ICMP unless told otherwise, which gives the same error as a closed port but brings no
// segment. So the socket's count of those is read, through a descriptor that outlives the dial.
// Linux before 4.2 keeps no count, and then no reset is reported.
func knock(ctx context.Context, d net.Dialer, addr netip.AddrPort) (conn net.Conn, reset bool, err error) {
	kept := -1
	release := func() {
		if kept >= 0 {
			unix.Close(kept)
		}
		kept = -1
	}
	defer release()
	d.Control = func(_, _ string, c syscall.RawConn) (err error) {
		release() // one dial may try several sockets
		failed := c.Control(func(fd uintptr) { kept, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
		return cmp.Or(failed, err)
	}
	if conn, err = d.DialContext(ctx, "tcp", addr.String()); err == nil {
		return conn, false, nil
	}
	info, unknown := unix.GetsockoptTCPInfo(kept, unix.IPPROTO_TCP, unix.TCP_INFO)
	return nil, unknown == nil && info.Segs_in > 0, err
}
