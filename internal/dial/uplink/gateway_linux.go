package uplink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/dial"
)

// Two modems on one switch are two gateways behind one interface. A socket cannot be bound to a gateway, so one that is to
// take the second gets a mark, for which a routing rule looks in a table of its own. That needs CAP_NET_ADMIN.
// See journal/bugs/two-modems-on-one-switch.md.
const (
	// via joins an interface's name and a gateway's address in the Device of such a route.
	via = " via "
	// A gateway's mark is the number of its table, which is one of so many from the first.
	firstTable, tables = 0x4d00, 256
	rulePriority       = 19400
)

// laterGateways returns the gateways of default routes whose interface has another with a lower metric.
func laterGateways(table string) (names []string) {
	seen := map[string][]netip.Addr{}
	for _, f := range defaultRoutes(table) {
		word, _ := strconv.ParseUint(f[gatewayColumn], 16, 32)
		gateway, _ := netip.AddrFromSlice(binary.NativeEndian.AppendUint32(nil, uint32(word)))
		device := f[deviceColumn]
		if word != 0 && len(seen[device]) > 0 && !slices.Contains(seen[device], gateway) {
			names = append(names, device+via+gateway.String())
		}
		seen[device] = append(seen[device], gateway)
	}
	return names
}

// mayMark reports whether the Finder can send its sockets to a gateway. With a Control, they may have a mark already.
func (f *Finder) mayMark() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return f.Control == nil && err == nil && sets[0].Effective&(1<<unix.CAP_NET_ADMIN) != 0
}

// withGateways adds those of the named gateways whose interfaces are among the uplinks.
func withGateways(uplinks []dial.Route, names []string) []dial.Route {
	for _, name := range names {
		device, gateway, _ := strings.Cut(name, via)
		routes, err := netlink.RouteGetWithOptions(net.ParseIP(gateway), &netlink.RouteGetOptions{Oif: device})
		if err != nil || len(routes) == 0 || !slices.ContainsFunc(uplinks, func(r dial.Route) bool { return r.Device == device }) {
			continue
		}
		if source, ok := netip.AddrFromSlice(routes[0].Src.To4()); ok {
			uplinks = append(uplinks, dial.Route{Source: source, Device: name})
		}
	}
	return uplinks
}

// bindToUplink has a socket take the uplink that a route's Device names.
func bindToUplink(c syscall.RawConn, name string) error {
	device, gateway, marked := strings.Cut(name, via)
	if marked {
		if err := markFor(c, device, net.ParseIP(gateway).To4()); err != nil {
			return fmt.Errorf("routing a socket by %s: %w", name, err)
		}
	}
	return BindToDevice(c, device)
}

// markFor leaves its rule and its route in place, since other clients may share them. They affect no other socket.
func markFor(c syscall.RawConn, device string, gateway net.IP) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	mark, err := tableFor(link.Attrs().Index, gateway)
	if err != nil {
		return err
	}
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Mark, rule.OifName, rule.Table = unix.AF_INET, rulePriority, uint32(mark), device, mark
	if err := netlink.RuleAdd(rule); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	outer := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, mark) })
	return errors.Join(outer, err)
}

// tableFor returns the first table that routes by a gateway, or that was empty and now does.
func tableFor(link int, gateway net.IP) (int, error) {
	for table := firstTable; table < firstTable+tables; table++ {
		route := &netlink.Route{Table: table, LinkIndex: link, Gw: gateway, Flags: int(netlink.FLAG_ONLINK)}
		if err := netlink.RouteAdd(route); !errors.Is(err, unix.EEXIST) {
			return table, err
		}
		same, err := netlink.RouteListFiltered(netlink.FAMILY_V4, route, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_OIF|netlink.RT_FILTER_GW)
		if err != nil || len(same) > 0 {
			return table, err
		}
	}
	return 0, errors.New("every routing table for gateways is in use")
}
