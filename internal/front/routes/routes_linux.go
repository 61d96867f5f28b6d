package routes

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	mark     = 0x4c57 // "LW"; also the number of the table
	table    = mark
	priority = 19500 // of the first rule; the main table's is 32766
)

// A family is the device's address in one version of IP. That of IPv6 is a
// unique local one, which makes programs prefer IPv4 where a host has both:
// the exit may have no IPv6, and a connection here succeeds before it is tried.
type family struct {
	id      int
	address net.IP
}

var families = []family{
	{unix.AF_INET, net.IPv4(192, 0, 0, 6).To4()}, // from the range for such uses, RFC 7335
	{unix.AF_INET6, net.ParseIP("fd4c:6172:6368::1")},
}

// Exempt is a Control hook that keeps a socket out of the device.
func Exempt(_, _ string, socket syscall.RawConn) error {
	var err error
	cerr := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, mark) })
	return errors.Join(cerr, err)
}

// Capture makes the device and sends the host's traffic to it. Closing fd
// removes the device and its routes, and restore undoes the rest.
func Capture(mtu int) (fd int, restore func() error, err error) {
	fd, err = create()
	switch {
	case errors.Is(err, os.ErrPermission):
		return 0, nil, fmt.Errorf("whole-device mode needs root or CAP_NET_ADMIN: %w", err)
	case errors.Is(err, unix.EBUSY):
		return 0, nil, fmt.Errorf("%s exists already: only one client can carry the whole device", Device)
	case err != nil:
		return 0, nil, fmt.Errorf("creating %s: %w", Device, err)
	}
	restoreFilter, err := loosenSourceFilter()
	restore = func() error { return errors.Join(removeRules(), restoreFilter()) }
	if err == nil {
		err = steer(mtu)
	}
	if err != nil {
		unix.Close(fd)
		return 0, nil, errors.Join(fmt.Errorf("routing through %s: %w", Device, err), restore())
	}
	return fd, restore, nil
}

// create asks for no offloads. With a large MTU they gain nothing, and reading
// their batches would take megabytes of buffers.
func create() (int, error) {
	request, err := unix.NewIfreq(Device)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_TUN_EXCL)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("/dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

func steer(mtu int) error {
	link, err := netlink.LinkByName(Device)
	if err != nil {
		return err
	}
	if err := errors.Join(removeRules(), netlink.LinkSetMTU(link, mtu), netlink.LinkSetUp(link)); err != nil {
		return err
	}
	for _, f := range families {
		if err := f.steer(link); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
			return err
		}
	}
	return steerResolved()
}

func (f family) steer(link netlink.Link) error {
	bits := 8 * len(f.address)
	everything := &net.IPNet{IP: make(net.IP, len(f.address)), Mask: net.CIDRMask(0, bits)}
	route := &netlink.Route{Table: table, Dst: everything, LinkIndex: link.Attrs().Index, Src: f.address}
	err := netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: f.address, Mask: net.CIDRMask(bits, bits)}, Flags: unix.IFA_F_NODAD})
	if f.id == unix.AF_INET6 && (errors.Is(err, unix.EACCES) || errors.Is(err, unix.EOPNOTSUPP)) {
		// IPv6 is turned off for new devices, but another may still have it.
		route, err = &netlink.Route{Table: table, Dst: everything, Type: unix.RTN_UNREACHABLE}, nil
	}
	if err != nil {
		return err
	}
	if err := netlink.RouteReplace(route); err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	for _, rule := range f.rules() {
		if err := netlink.RuleAdd(rule); err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
			return err
		}
	}
	return nil
}

func (f family) rules() []*netlink.Rule {
	rules := []*netlink.Rule{netlink.NewRule(), netlink.NewRule(), netlink.NewRule()}
	for i, rule := range rules {
		rule.Family, rule.Priority, rule.Table = f.id, priority+i, table
	}
	dns, local, rest := rules[0], rules[1], rules[2]
	dns.Mask, dns.Dport = new(uint32(mark)), netlink.NewRulePortRange(53, 53)
	local.Table, local.SuppressPrefixlen = unix.RT_TABLE_MAIN, 0
	rest.Mark, rest.Invert = mark, true
	return rules
}

// removeRules also empties the table, in case a route there needs no device.
func removeRules() error {
	var errs []error
	for _, f := range families {
		for _, rule := range f.rules() {
			if err := netlink.RuleDel(rule); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EAFNOSUPPORT) && !errors.Is(err, unix.EOPNOTSUPP) {
				errs = append(errs, err)
			}
		}
		left, _ := netlink.RouteListFiltered(f.id, &netlink.Route{Table: table}, netlink.RT_FILTER_TABLE)
		for _, route := range left {
			errs = append(errs, netlink.RouteDel(&route))
		}
	}
	return errors.Join(errs...)
}

// loosenSourceFilter turns strict reverse-path filtering, if any device has it,
// into the loose kind. The strict kind would drop every packet from a relay,
// because the unmarked way back to it is now through the device.
func loosenSourceFilter() (restore func() error, err error) {
	const all = "/proc/sys/net/ipv4/conf/all/rp_filter" // the higher of this and a device's own counts
	restore = func() error { return nil }
	was, err := os.ReadFile(all)
	if err != nil {
		return restore, err
	}
	paths, _ := filepath.Glob("/proc/sys/net/ipv4/conf/*/rp_filter")
	for _, path := range paths {
		if value, _ := os.ReadFile(path); bytes.HasPrefix(value, []byte("1")) {
			return func() error { return os.WriteFile(all, was, 0) }, os.WriteFile(all, []byte("2"), 0)
		}
	}
	return restore, nil
}
