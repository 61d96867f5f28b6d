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

	"larchway.example/larchway/internal/dial"
)

// otherUplinks returns the interfaces that have an IPv4 default route, the preferred
// first. It returns none if that one is a tunnel, since the user then wants no other.
func otherUplinks() (uplinks []dial.Route) {
	table, err := os.Open("/proc/net/route")
	if err != nil {
		return nil
	}
	defer table.Close()
	devices := defaultDevices(firstRoutes(table))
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
