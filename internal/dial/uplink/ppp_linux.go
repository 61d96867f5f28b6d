package uplink

import (
	"bufio"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
)

// The kernel's tables of routes and of sockets all write addresses and ports in the same hexadecimal form.
const (
	localColumn, remoteColumn, stateColumn = 1, 2, 3 // of the sockets

	hostMask, established = "FFFFFFFF", "01"
	l2tpPort              = "06A5"
	dnsPort, dnsTLSPort   = "0035", "0355"

	// mostRows bounds the time that a table takes to read.
	mostRows = 20_000
)

// isPPPOver reports whether a link is a PPP VPN that runs over one of the other devices. Such a VPN has
// a route to its server that goes round it, and a socket for that server. A line's neighbour can have
// routes to single hosts too, but those are for name servers and pings. See journal/bugs/carriers-pass-a-ppp-vpn.md.
func isPPPOver(link netlink.Link, others []string) bool {
	if link.Attrs().EncapType != "ppp" {
		return false
	}
	servers := hostsRoutedBy(others)
	if len(servers) == 0 {
		return false
	}
	for _, protocol := range []string{"udp", "tcp"} {
		for socket := range rowsOf(filepath.Join(filepath.Dir(routeTable), protocol), stateColumn) {
			_, localPort, _ := strings.Cut(socket[localColumn], ":")
			host, port, _ := strings.Cut(socket[remoteColumn], ":")
			isLookUp := port == dnsPort || port == dnsTLSPort
			isToServer := servers[host] && socket[stateColumn] == established && !isLookUp
			isL2TP := protocol == "udp" && localPort == l2tpPort // which need not be connected
			if isToServer || isL2TP {
				return true
			}
		}
	}
	return false
}

func hostsRoutedBy(devices []string) map[string]bool {
	hosts := map[string]bool{}
	for route := range rowsOf(routeTable, maskColumn) {
		if route[maskColumn] == hostMask && slices.Contains(devices, route[deviceColumn]) {
			hosts[route[destinationColumn]] = true
		}
	}
	return hosts
}

// rowsOf yields those rows of one of the kernel's tables that reach to a column.
func rowsOf(path string, column int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		table, err := os.Open(path)
		if err != nil {
			return
		}
		defer table.Close()
		lines := bufio.NewScanner(table)
		for n := 0; n < mostRows && lines.Scan(); n++ {
			if row := strings.Fields(lines.Text()); len(row) > column && !yield(row) {
				return
			}
		}
	}
}
