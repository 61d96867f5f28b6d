package uplink

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// The netlink library notes the byte order at its first use, and two goroutines must not race to do that.
func init() { nl.NativeEndian() }

var routeTable = "/proc/net/route"

// The columns of routeTable.
const (
	deviceColumn, destinationColumn, gatewayColumn = 0, 1, 2
	metricColumn, maskColumn                       = 6, 7
)

// defaultUplinks returns the interfaces that have an IPv4 default route, the preferred
// first. It returns none if that one is a tunnel, since the user then wants no other.
// Of the rest, it leaves out tunnels and links that have no signal. It returns none unless at least that many have a route.
func defaultUplinks(least int) (uplinks []dial.Route) {
	table, err := os.Open(routeTable)
	if err != nil {
		return nil
	}
	defer table.Close()
	devices := defaultDevices(firstRoutes(table))
	if len(devices) < least {
		return nil
	}
	for i, name := range devices {
		link, err := netlink.LinkByName(name)
		if err != nil || isTunnel(link, func() bool { return hasHostRoute(slices.Concat(devices[:i], devices[i+1:])) }) {
			if i == 0 {
				return nil
			}
			continue
		}
		device, err := net.InterfaceByName(name)
		if err != nil || i > 0 && device.Flags&net.FlagRunning == 0 {
			continue
		}
		if source := sourceOn(device); source.IsValid() {
			uplinks = append(uplinks, dial.Route{Source: source, Device: name})
		}
	}
	return uplinks
}

// anywhere is an address for documentation, which only a default route leads to. Nothing is sent there.
var anywhere = net.IPv4(203, 0, 113, 255)

// sourceOn returns the IPv4 address of a device from which its default route sends, or zero if it has none.
func sourceOn(device *net.Interface) (source netip.Addr) {
	routes, _ := netlink.RouteGetWithOptions(anywhere, &netlink.RouteGetOptions{OifIndex: device.Index})
	addrs, _ := device.Addrs()
	for _, addr := range addrs {
		prefix, _ := netip.ParsePrefix(addr.String())
		if ip := prefix.Addr(); ip.Is4() && (!source.IsValid() || len(routes) > 0 && routes[0].Src.Equal(ip.AsSlice())) {
			source = ip
		}
	}
	return source
}

// isTunnel reports whether a link runs over another uplink. PPP serves both DSL lines and VPNs,
// but only a VPN needs a route to its server that goes round it. Other programs add such routes too.
func isTunnel(link netlink.Link, routedRound func() bool) bool {
	switch link.Attrs().EncapType {
	case "ether":
		return slices.Contains([]string{"tuntap", "vxlan", "geneve", "gretap", "ip6gretap"}, link.Type())
	case "ppp":
		return routedRound() && !isModem(link) && !isAllPPPoE()
	}
	return !slices.Contains([]string{"device", "rmnet", "wwan"}, link.Type()) // modems that carry bare IP packets
}

func hasHostRoute(devices []string) bool {
	table, err := os.Open(routeTable)
	if err != nil {
		return true
	}
	defer table.Close()
	return listsHostRoute(table, devices, nameServers()...)
}

// upstreamFiles list the servers behind systemd-resolved, NetworkManager's forwarder and OpenWrt's.
var upstreamFiles = []string{dnsstub.ResolvedUplinks, "/run/NetworkManager/no-stub-resolv.conf", "/tmp/resolv.conf.d/resolv.conf.auto"}

// nameServers trusts a file in /tmp only if it is root's.
func nameServers() []netip.AddrPort {
	servers := dnsstub.System().Servers
	for _, path := range upstreamFiles {
		var file unix.Stat_t
		if unix.Stat(path, &file) == nil && (file.Uid == 0 || !strings.HasPrefix(path, "/tmp/")) {
			servers = append(servers, dnsstub.ReadFile(path).Servers...)
		}
	}
	return servers
}

// listsHostRoute reports whether some single host, other than a name server, is reached through a gateway
// on one of the devices. It assumes so of a table that would take too long to read.
func listsHostRoute(table io.Reader, devices []string, nameServers ...netip.AddrPort) bool {
	const mostLines = 20_000
	lines := bufio.NewScanner(table)
	for n := 0; lines.Scan(); n++ {
		f := strings.Fields(lines.Text())
		toHost := len(f) > maskColumn && f[maskColumn] == "FFFFFFFF" && f[gatewayColumn] != "00000000" && slices.Contains(devices, f[deviceColumn])
		if n == mostLines || toHost && !slices.Contains(nameServers, netip.AddrPortFrom(addressIn(f[destinationColumn]), dnsstub.Port)) {
			return true
		}
	}
	return false
}

func addressIn(column string) netip.Addr {
	n, _ := strconv.ParseUint(column, 16, 32)
	return netip.AddrFrom4([4]byte(binary.NativeEndian.AppendUint32(nil, uint32(n))))
}

// firstRoutes returns the routes to 0.0.0.0, which the kernel lists first. The rest can take seconds to read.
func firstRoutes(table io.Reader) string {
	var first strings.Builder
	lines := bufio.NewScanner(table)
	lines.Scan() // the heading
	for lines.Scan() {
		if f := strings.Fields(lines.Text()); len(f) > 1 && f[1] != "00000000" {
			break
		}
		first.WriteString(lines.Text() + "\n")
	}
	return first.String()
}

// defaultDevices reads the kernel's table of IPv4 routes.
func defaultDevices(table string) (devices []string) {
	metrics := map[string]int{}
	for line := range strings.Lines(table) {
		if f := strings.Fields(line); len(f) > maskColumn && f[destinationColumn] == "00000000" && f[maskColumn] == "00000000" && f[deviceColumn] != "*" && !slices.Contains(devices, f[deviceColumn]) {
			metrics[f[deviceColumn]], _ = strconv.Atoi(f[metricColumn])
			devices = append(devices, f[deviceColumn])
		}
	}
	slices.SortStableFunc(devices, func(a, b string) int { return cmp.Compare(metrics[a], metrics[b]) })
	return devices
}

func bindToDevice(c syscall.RawConn, device string) (err error) {
	outer := c.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), device) })
	return errors.Join(outer, err)
}

// portHold outlasts a relay's repeats.
const portHold = 30 * time.Second

// HoldPort keeps the port of a UDP socket that is about to be closed, if its uplink has lost its route. The kernel
// would otherwise answer the relay by another uplink, from an address for which that gateway may not even answer ARP.
func (f *Finder) HoldPort(socket syscall.RawConn, source netip.Addr) {
	if !f.Several || !source.Is4() || slices.ContainsFunc(defaultUplinks(1), func(r dial.Route) bool { return r.Source == source }) {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		if held, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			time.AfterFunc(portHold, func() { unix.Close(held) })
		}
	})
}
