package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/tcpsock"
)

// sendLimit returns the most that a socket's send buffer can be made to hold.
func sendLimit() int {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	n, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return maxBuffer // the kernel will cut it down
	}
	return 2 * min(n, maxBuffer/2)
}

// timeWaitReuse follows tcp_tw_reuse, whose default is for loopback alone.
func timeWaitReuse() func(netip.Addr) bool {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_tw_reuse")
	setting := strings.TrimSpace(string(text))
	return func(to netip.Addr) bool { return setting == "1" || setting == "2" && to.IsLoopback() }
}

// hasTimestamps reports whether the destination agreed to TCP timestamps. Without them, no port in TIME-WAIT is reused.
func (s *socket) hasTimestamps() (ok bool) {
	const timestamps = 1 // TCPI_OPT_TIMESTAMPS
	_ = s.polled.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		ok = err == nil && info.Options&timestamps != 0
	})
	return ok
}

// receiveSize returns the receive buffer's size, or 0 if the socket is closed.
func (s *socket) receiveSize() (n int) {
	_ = s.polled.Control(func(fd uintptr) { n, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	return n
}

// invited returns the bytes that wait to be read, and those that the window still allows.
// Before Linux 6.2 it knows only the first.
func (s *socket) invited() (n int) {
	_ = s.polled.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			n += int(info.Rcv_wnd)
		}
	})
	return n
}

func (s *socket) unpinReceive(n int) { unpinReceive(s.polled, n) }

// unpinReceive sets the receive buffer's size and hands it back to the kernel.
// Before Linux 5.14 it stays pinned at that size.
func unpinReceive(raw tcpsock.Controller, n int) {
	_ = setOption(raw, unix.SOL_SOCKET, unix.SO_RCVBUF, n/2)
	_ = setOption(raw, unix.SOL_SOCKET, unix.SO_BUF_LOCK, unix.SOCK_SNDBUF_LOCK)
}

// limitWindow comes before the dial, and makes the window's scale 128 bytes. The coarser that
// is, the larger are the segments for which the window never closes.
func limitWindow(raw tcpsock.Controller) {
	_ = setOption(raw, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, maxBuffer-1)
}

// openWindow lets the window reach n bytes. The kernel keeps it to what suited
// the buffer when it last chose that buffer's size itself.
func (s *socket) openWindow(n int) {
	_ = setOption(s.polled, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, n)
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

func setOption(raw tcpsock.Controller, level, option, value int) error {
	return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

func control(raw tcpsock.Controller, f func(fd int) error) error {
	var err error
	cerr := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(cerr, err)
}

// ephemeralPorts returns the ports that the system hands out.
func ephemeralPorts() (r portRange) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &r.low, &r.high); err != nil {
		return usualPorts
	}
	return r
}

// withheldPorts returns those that the system keeps for other programs.
func withheldPorts() portSet {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_reserved_ports")
	return parsePorts(string(text))
}

// parsePorts reads a list such as "8080,9000-9010".
func parsePorts(list string) (s portSet) {
	for item := range strings.SplitSeq(list, ",") {
		var low, high uint16
		n, _ := fmt.Sscanf(item, "%d-%d", &low, &high)
		for p := int(low); n > 0 && p <= int(max(low, high)); p++ {
			s.add(uint16(p))
		}
	}
	return s
}
