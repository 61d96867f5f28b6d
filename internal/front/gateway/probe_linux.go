package gateway

import (
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/dest"
)

const (
	// mostRouters allows for a container's host, a home's router and a modem. Providers' own routers often have private addresses too.
	mostRouters = 3
	traceWait   = 200 * time.Millisecond
)

// nowhere is no host's address, so a packet for it takes the default route of each router.
var nowhere = netip.MustParseAddrPort("192.0.2.1:33434")

// hearOnlyBeyond has a socket drop what has passed fewer routers than these. Every system sends with one of three hop limits.
func hearOnlyBeyond(fd uintptr, from netip.Addr, routers int) error {
	const networkHeader = 1<<32 - 0x100000 // SKF_NET_OFF
	hopLimit := uint32(networkHeader + 8)
	if from.Is6() {
		hopLimit = networkHeader + 7
	}
	drop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: hopLimit}}
	for _, first := range []int{64, 128, 255} {
		for passed := range routers {
			program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(first - passed), Jf: 1}, drop)
		}
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16})
	return unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// leaveHalfOpen has a socket hold back the last step of its handshake, and end with a reset. No server then
// accepts a probe, which matters to one that accepts only once, as for FTP's data.
func leaveHalfOpen(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1) // the probe works without either
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

// watchReports keeps a socket open until wasRejected is called. That tells a firewall's rejection, which may be the router's
// own, from an expiry, although a connection fails alike by both. Older kernels do not say.
func watchReports(fd uintptr, to netip.Addr) (wasRejected func() bool) {
	level, option, timeExceeded := unix.IPPROTO_IP, unix.IP_RECVERR, byte(ipv4.ICMPTypeTimeExceeded)
	if to.Is6() {
		level, option, timeExceeded = unix.IPPROTO_IPV6, unix.IPV6_RECVERR, byte(ipv6.ICMPTypeTimeExceeded)
	}
	kept, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return func() bool { return true }
	}
	_ = unix.SetsockoptInt(kept, level, option, 1) // there is then no report
	return sync.OnceValue(func() bool {
		defer unix.Close(kept)
		report, ok := nextReport(kept)
		return ok && report[reportType] != timeExceeded
	})
}

// A report is a sock_extended_err, and then its sender's sockaddr. These are the offsets of ICMP's type and of an IPv4 address.
const reportType, reportSender = 5, 16 + 4

// nextReport takes an ICMP message from a socket's queue of errors.
func nextReport(fd int) (report []byte, ok bool) {
	control := make([]byte, 128)
	_, n, _, _, err := unix.Recvmsg(fd, nil, control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
	return control[unix.CmsgLen(0):], err == nil && n >= unix.CmsgLen(reportSender+4)
}

// countRouters returns how many of the first routers on the way out have private addresses, or 1.
// The last of those may hold the home's public address. Silence does not lower an earlier count.
func countRouters(before int, subnets []netip.Prefix) int {
	var previous netip.Addr
	for count := 1; count < mostRouters; count++ {
		next, ok := routerAt(count + 1)
		if !ok {
			return max(count, before)
		}
		if !dest.IsPrivate(next) || next == previous || dest.Covers(subnets, next) { // the last two have no route onward
			return count
		}
		previous = next
	}
	return mostRouters
}

// routerAt returns the router that gives up a packet with this hop limit.
func routerAt(hops int) (router netip.Addr, ok bool) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return router, false
	}
	defer unix.Close(fd)
	if limitHops(uintptr(fd), nowhere.Addr(), hops) != nil || unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_RECVERR, 1) != nil {
		return router, false
	}
	for range 2 {
		if unix.Sendto(fd, nil, 0, &unix.SockaddrInet4{Addr: nowhere.Addr().As4(), Port: int(nowhere.Port())}) != nil {
			break
		}
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, int(traceWait.Milliseconds())); n > 0 {
			break
		}
	}
	report, ok := nextReport(fd)
	return netip.AddrFrom4([4]byte(report[reportSender:])), ok
}

// specificRoutes returns the ranges that have routes of their own, in any table.
func specificRoutes() (ranges []netip.Prefix, err error) {
	everyTable := &netlink.Route{Table: unix.RT_TABLE_UNSPEC}
	err = netlink.RouteListFilteredIter(netlink.FAMILY_ALL, everyTable, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		// A default route is also written as two halves, or for global IPv6 alone.
		if p, err := netip.ParsePrefix(r.Dst.String()); err == nil && p.Bits() > dest.GlobalIPv6.Bits() {
			ranges = append(ranges, p)
		}
		return true
	})
	return ranges, err
}
