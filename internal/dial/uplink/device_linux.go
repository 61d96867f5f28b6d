package uplink

import (
	"bufio"
	"cmp"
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
// An interface's further gateways come last.
func (f *Finder) defaultUplinks(least int) (uplinks []dial.Route) {
	table, err := os.Open(routeTable)
	if err != nil {
		return nil
	}
	defer table.Close()
	routes := firstRoutes(table)
	devices, gateways := defaultDevices(routes), laterGateways(routes)
	if len(gateways) > 0 && !f.mayMark() {
		gateways = nil
	}
	if len(devices)+len(gateways) < least {
		return nil
	}
	for i, name := range devices {
		link, err := netlink.LinkByName(name)
		if err != nil || f.isTunnel(link) || isPPPOver(link, slices.Concat(devices[:i], devices[i+1:])) {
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
	return withGateways(uplinks, gateways)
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

// isTunnel reports whether a link runs over another uplink, by its name or its kind. PPP serves both lines and VPNs, so its kind says nothing.
func (f *Finder) isTunnel(link netlink.Link) bool {
	if f.VPNs.Has(link.Attrs().Name) {
		return true
	}
	switch link.Attrs().EncapType {
	case "ether":
		return slices.Contains([]string{"tuntap", "vxlan", "geneve", "gretap", "ip6gretap"}, link.Type())
	case "ppp":
		return false
	}
	return !slices.Contains([]string{"device", "rmnet", "wwan"}, link.Type()) // modems that carry bare IP packets
}

// PPPLine returns the preferred uplink, if that is a PPP link which is taken for a line and another uplink could take its place.
func (f *Finder) PPPLine() (name string) {
	uplinks := f.defaultUplinks(2)
	if len(uplinks) < 2 {
		return ""
	}
	link, err := netlink.LinkByName(uplinks[0].Device)
	if err != nil || link.Attrs().EncapType != "ppp" {
		return ""
	}
	return uplinks[0].Device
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

// defaultRoutes reads the kernel's table of IPv4 routes, and returns the columns of the default ones, the preferred first.
func defaultRoutes(table string) (routes [][]string) {
	for line := range strings.Lines(table) {
		f := strings.Fields(line)
		if len(f) > maskColumn && f[destinationColumn] == "00000000" && f[maskColumn] == "00000000" && f[deviceColumn] != "*" {
			routes = append(routes, f)
		}
	}
	metric := func(f []string) int {
		n, _ := strconv.Atoi(f[metricColumn])
		return n
	}
	slices.SortStableFunc(routes, func(a, b []string) int { return cmp.Compare(metric(a), metric(b)) })
	return routes
}

// defaultDevices returns their interfaces.
func defaultDevices(table string) (devices []string) {
	for _, f := range defaultRoutes(table) {
		if !slices.Contains(devices, f[deviceColumn]) {
			devices = append(devices, f[deviceColumn])
		}
	}
	return devices
}

// BindToDevice has a socket send and receive only on one interface.
func BindToDevice(c syscall.RawConn, device string) (err error) {
	outer := c.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), device) })
	return errors.Join(outer, err)
}

// portHold outlasts a relay's repeats.
const portHold = 30 * time.Second

// HoldPort keeps the port of a UDP socket that is about to be closed, if its uplink has lost its route. The kernel
// would otherwise answer the relay by another uplink, from an address for which that gateway may not even answer ARP.
func (f *Finder) HoldPort(socket syscall.RawConn, source netip.Addr) {
	if !f.Several || !source.Is4() || slices.ContainsFunc(f.defaultUplinks(1), func(r dial.Route) bool { return r.Source == source }) {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		if held, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			time.AfterFunc(portHold, func() { unix.Close(held) })
		}
	})
}
