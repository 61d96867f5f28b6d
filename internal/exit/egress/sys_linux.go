package egress

import (
	"errors"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// bufferLimits returns the most that a socket's buffers can be made to hold.
func bufferLimits() (receive, send int) {
	limit := func(name string) int {
		text, _ := os.ReadFile("/proc/sys/net/core/" + name)
		n, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			return maxBuffer // the kernel will cut it down
		}
		return min(2*n, maxBuffer)
	}
	return limit("rmem_max"), limit("wmem_max")
}

// bindSource leaves the port to be chosen at connect. An ordinary bind would
// reserve one for each connection, and a busy exit would run out of them.
func bindSource(raw syscall.RawConn, from netip.Addr) error {
	var sa unix.Sockaddr = &unix.SockaddrInet6{Addr: from.As16()}
	if from.Is4() {
		sa = &unix.SockaddrInet4{Addr: from.As4()}
	}
	if err := setOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
		return err
	}
	return control(raw, func(fd int) error { return unix.Bind(fd, sa) })
}

// limitSegments keeps to Ethernet's segment size on every path. Where a segment
// can be as large as our buffers, as on loopback, TCP waits for timers.
func limitSegments(raw syscall.RawConn) error {
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460)
}

func limitWindow(raw syscall.RawConn, n int) error {
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, n)
}

func setOption(raw syscall.RawConn, level, option, value int) error {
	return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

func control(raw syscall.RawConn, f func(fd int) error) error {
	var err error
	cerr := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(cerr, err)
}

// waitDatagram blocks until a read would not, and needs no buffer to do so.
func waitDatagram(raw syscall.RawConn) error {
	return raw.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), nil, unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
}
