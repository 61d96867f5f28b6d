package uplink

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"larchway.example/larchway/internal/dial"
)

// otherUplinks returns the interfaces that have an IPv4 default route, the preferred
// first. It returns none if that one is a tunnel, since the user then wants no other.
func otherUplinks() (uplinks []dial.Route) {
	table, _ := os.ReadFile("/proc/net/route")
	devices := defaultDevices(string(table))
	if len(devices) < 2 {
		return nil
	}
	for i, name := range devices {
		device, err := net.InterfaceByName(name)
		if i == 0 && (err != nil || len(device.HardwareAddr) == 0) {
			return nil
		} else if err != nil {
			continue
		}
		addrs, _ := device.Addrs()
		for _, addr := range addrs {
			if prefix, err := netip.ParsePrefix(addr.String()); err == nil && prefix.Addr().Is4() {
				uplinks = append(uplinks, dial.Route{Source: prefix.Addr(), Device: name})
				break
			}
		}
	}
	return uplinks
}

// defaultDevices reads the kernel's table of IPv4 routes.
func defaultDevices(table string) (devices []string) {
	const device, destination, metric, mask = 0, 1, 6, 7
	metrics := map[string]int{}
	for line := range strings.Lines(table) {
		if f := strings.Fields(line); len(f) > mask && f[destination] == "00000000" && f[mask] == "00000000" && f[device] != "*" && !slices.Contains(devices, f[device]) {
			metrics[f[device]], _ = strconv.Atoi(f[metric])
			devices = append(devices, f[device])
		}
	}
	slices.SortStableFunc(devices, func(a, b string) int { return cmp.Compare(metrics[a], metrics[b]) })
	return devices
}

func bindToDevice(c syscall.RawConn, device string) (err error) {
	outer := c.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), device) })
	return errors.Join(outer, err)
}
