package routes

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchway.example/larchway/internal/sys/dnsstub"
)

var (
	resolvConf      = "/etc/resolv.conf"
	resolvedUplinks = dnsstub.ResolvedUplinks
)

// deviceResolver is the address at which systemd-resolved is told to ask the device. Any private one would do.
var deviceResolver = netip.MustParseAddrPort("10.76.87.53:53")

// scopesLife is short, since a change of network changes them.
const scopesLife = 3 * time.Second

// Host tells of the machine's real network as it is now. It is a names.Bypass.
type Host struct {
	// Guard knows the routes, which can be too many to read for each look-up.
	Guard *Guard

	mu       sync.Mutex
	scopes   Scopes
	scopesAt time.Time
}

// Settings returns the system's, with the search domains that only systemd-resolved knows.
func (*Host) Settings() dnsstub.Settings {
	s := dnsstub.System()
	if slices.Contains(s.Servers, deviceResolver) { // the file is systemd-resolved's list, so its scopes say whom to ask
		s.Servers = []netip.AddrPort{netip.AddrPortFrom(dnsstub.ResolvedStub, dnsstub.Port)}
	}
	s.AddSearch(dnsstub.ReadFile(resolvedUplinks).Search...)
	return s
}

// Upstreams returns the servers that systemd-resolved has for a name.
func (h *Host) Upstreams(name string) []netip.AddrPort {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.scopesAt) > scopesLife {
		h.scopes, h.scopesAt = ReadScopes(), time.Now()
	}
	return h.scopes.For(name)
}

// Providers returns the servers on other hosts that systemd-resolved lists.
func (*Host) Providers() []netip.AddrPort {
	return slices.DeleteFunc(dnsstub.ReadFile(resolvedUplinks).Servers, func(server netip.AddrPort) bool { return server == deviceResolver || IsOwn(server.Addr()) })
}

// IsOfTheNetwork reports whether an address is on one of the machine's links, or is a resolver of the system's or of systemd-resolved's.
func (*Host) IsOfTheNetwork(addr netip.Addr) bool {
	return slices.ContainsFunc(OwnSubnets(), func(p netip.Prefix) bool { return p.Contains(addr) }) || isNameServer(addr) ||
		slices.Contains(dnsstub.ReadFile(resolvedUplinks).Servers, netip.AddrPortFrom(addr, dnsstub.Port))
}

func isNameServer(addr netip.Addr) bool {
	return slices.Contains(dnsstub.ReadFile(resolvConf).Servers, netip.AddrPortFrom(addr, dnsstub.Port))
}

// Exempt calls [Exempt].
func (*Host) Exempt(network, address string, c syscall.RawConn) error {
	return Exempt(network, address, c)
}

// IsOwn calls [IsOwn].
func (*Host) IsOwn(addr netip.Addr) bool { return IsOwn(addr) }

// IsGuest calls [Guard.IsGuest].
func (h *Host) IsGuest(addr netip.Addr) bool { return h.Guard.IsGuest(addr) }

// HasGuests calls [Guard.HasGuests].
func (h *Host) HasGuests() bool { return h.Guard.HasGuests() }

// IsNear calls [Guard.IsNear].
func (h *Host) IsNear(addr netip.Addr) bool { return h.Guard.IsNear(addr) }

// Meant calls [Meant].
func (*Host) Meant(seen netip.AddrPort) netip.AddrPort { return Meant(seen) }

// IsOwn reports whether an address leads to this machine.
func IsOwn(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	return addr.IsLoopback() || addr.IsUnspecified() || slices.ContainsFunc(OwnSubnets(), func(p netip.Prefix) bool { return p.Addr() == addr })
}

// OwnSubnets returns the addresses of the machine's interfaces, each with the length of its subnet.
func OwnSubnets() (list []netip.Prefix) {
	addrs, _ := net.InterfaceAddrs()
	for _, addr := range addrs {
		if p, err := netip.ParsePrefix(addr.String()); err == nil {
			list = append(list, p)
		}
	}
	return list
}
