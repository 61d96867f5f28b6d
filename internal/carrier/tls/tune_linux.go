package tls

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tcpRTOMaxMS is TCP_RTO_MAX_MS, from Linux 6.15.
const tcpRTOMaxMS = 44

// tune readies a TCP socket for heavy loss. Each option is only an improvement,
// and a kernel or a sandbox may refuse any of them.
func tune(raw syscall.RawConn) {
	_ = raw.Control(func(fd uintptr) {
		set := func(option, value int) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) }
		// BBR does not take loss for congestion.
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		// Data that waits in our queue can still be dropped; in the kernel's it cannot.
		set(unix.TCP_NOTSENT_LOWAT, maxBundle)
		set(unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		set(tcpRTOMaxMS, 1000) // the least that the kernel allows
		// With that cap the kernel would give up after 15 s, on a carrier that
		// may yet come back and save a dial.
		set(unix.TCP_USER_TIMEOUT, 90_000)
	})
}
