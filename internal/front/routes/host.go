package routes

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
)

var (
	resolvConf = "/etc/resolv.conf"
	// resolvedUplinks lists the resolvers that systemd-resolved knows, while it runs.
	resolvedUplinks = "/run/systemd/resolve/resolv.conf"
)

// Host tells of the machine's real network as it is now. It is a device.Host.
type Host struct{}

// IsSearchDomain reports whether the system's resolver tries names under a domain.
func (Host) IsSearchDomain(domain string) bool {
	return slices.ContainsFunc(slices.Concat(setting(resolvConf, "search"), setting(resolvConf, "domain"), setting(resolvedUplinks, "search")),
		func(word string) bool { return strings.EqualFold(strings.TrimSuffix(word, "."), domain) })
}

// SearchesFirst reports whether the system's resolver tries a name under those domains before it does by itself.
func (Host) SearchesFirst(name string) bool {
	least := 1
	for _, option := range setting(resolvConf, "options") {
		_, _ = fmt.Sscanf(option, "ndots:%d", &least) // any other leaves it as it is
	}
	return strings.Count(name, ".") < least
}

// IsOfTheNetwork reports whether an address is on one of the machine's links, or is the system's resolver.
func (Host) IsOfTheNetwork(addr netip.Addr) bool {
	return slices.ContainsFunc(ownPrefixes(), func(p netip.Prefix) bool { return p.Contains(addr) }) ||
		slices.ContainsFunc(setting(resolvConf, "nameserver"), func(word string) bool {
			resolver, _ := netip.ParseAddr(word)
			return resolver == addr
		})
}

// IsOwn reports whether an address leads to this machine.
func IsOwn(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	return addr.IsLoopback() || addr.IsUnspecified() || slices.ContainsFunc(ownPrefixes(), func(p netip.Prefix) bool { return p.Addr() == addr })
}

func ownPrefixes() (list []netip.Prefix) {
	addrs, _ := net.InterfaceAddrs()
	for _, addr := range addrs {
		if p, err := netip.ParsePrefix(addr.String()); err == nil {
			list = append(list, p)
		}
	}
	return list
}

// setting returns the words that follow a keyword in a file like resolv.conf.
func setting(path, keyword string) (words []string) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] == keyword {
			words = append(words, fields[1:]...)
		}
	}
	return words
}
