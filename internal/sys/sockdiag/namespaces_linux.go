package sockdiag

import (
	"bufio"
	"encoding/hex"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const ownDir = "/proc/self/net"

// maxRoutes is how much of a namespace's routes is searched for its addresses.
const maxRoutes = 1 << 20

// namespacesByAddress returns, for each address, the /proc/PID/net of one process in each namespace that has it.
func namespacesByAddress() map[netip.Addr][]string {
	dirs := make(map[netip.Addr][]string)
	add := func(addr netip.Addr, dir string) {
		if !slices.Contains(dirs[addr], dir) {
			dirs[addr] = append(dirs[addr], dir)
		}
	}
	seen := make(map[uint64]bool)
	// Our own addresses are asked for, which spares the reading of a router's many routes.
	var ours unix.Stat_t
	if own, err := net.InterfaceAddrs(); err == nil && unix.Stat(ownDir+"/tcp", &ours) == nil {
		seen[ours.Ino] = true
		for _, a := range own {
			if subnet, err := netip.ParsePrefix(a.String()); err == nil {
				add(subnet.Addr(), ownDir)
			}
		}
	}
	processes, _ := os.ReadDir("/proc") // with none, nothing is found
	for _, p := range processes {
		if _, err := strconv.Atoi(p.Name()); err != nil {
			continue
		}
		// Each namespace's files have inodes of their own. The link ns/net is for the process's owner alone.
		var file unix.Stat_t
		dir := "/proc/" + p.Name() + "/net"
		if unix.Stat(dir+"/tcp", &file) != nil || seen[file.Ino] {
			continue
		}
		addrs, err := addressesOf(dir)
		seen[file.Ino] = err == nil
		for _, addr := range addrs {
			add(addr, dir)
		}
	}
	return dirs
}

// addressesOf returns a namespace's own addresses, some of them twice.
func addressesOf(dir string) (addrs []netip.Addr, err error) {
	list, _ := os.ReadFile(dir + "/if_inet6") // a kernel may lack IPv6
	for line := range strings.Lines(string(list)) {
		digits, _, _ := strings.Cut(line, " ")
		raw, _ := hex.DecodeString(digits)
		if addr, ok := netip.AddrFromSlice(raw); ok {
			addrs = append(addrs, addr)
		}
	}
	routes, err := os.Open(dir + "/fib_trie")
	if err != nil {
		return nil, err
	}
	defer routes.Close()
	lines, leaf := bufio.NewScanner(io.LimitReader(routes, maxRoutes)), ""
	for lines.Scan() {
		line := strings.TrimSpace(lines.Text())
		if next, ok := strings.CutPrefix(line, "|-- "); ok {
			leaf = next
		} else if addr, err := netip.ParseAddr(leaf); err == nil && line == "/32 host LOCAL" {
			addrs = append(addrs, addr)
		}
	}
	return addrs, lines.Err()
}

// machineHasOrphans is quick, and counts the sockets of every namespace.
func machineHasOrphans() bool {
	text, err := os.ReadFile("/proc/net/sockstat")
	return err == nil && !strings.Contains(string(text), " orphan 0 ")
}

var (
	// tcpCounters matches ActiveOpens and PassiveOpens together, and then CurrEstab.
	tcpCounters = regexp.MustCompile(`(?m)^Tcp:(?: -?\d+){4} (\d+ \d+) \d+ \d+ (\d+) `)
	tcpInUse    = regexp.MustCompile(`(?m)^TCP6?: inuse (\d+)`)
)

// allEstablished reports that a namespace has TCP sockets, and that none listens, connects or closes.
// It reads counters, which takes a small part of the time that a table does.
func allEstablished(dir string) bool {
	read := func(name string, pattern *regexp.Regexp) []string {
		text, _ := os.ReadFile(dir + "/" + name) // what cannot be read does not match
		return pattern.FindStringSubmatch(string(text))
	}
	before := read("snmp", tcpCounters)
	var sockets int
	for _, name := range []string{"sockstat", "sockstat6"} {
		if inUse := read(name, tcpInUse); inUse != nil {
			n, _ := strconv.Atoi(inUse[1])
			sockets += n
		}
	}
	after := read("snmp", tcpCounters)
	if before == nil || after == nil || before[1] != after[1] { // a new connection could stand in for a closing one
		return false
	}
	return sockets > 0 && after[2] == strconv.Itoa(sockets)
}
