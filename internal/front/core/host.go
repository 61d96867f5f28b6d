package core

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"syscall"

	"larchway.example/larchway/client/system"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// A Gateway is a system that may forward other hosts' traffic to its device, as a router does.
type Gateway interface {
	system.System
	names.Bypass
	names.LANs
	OwnSubnets() []netip.Prefix
	// SubnetChanges has a value whenever those may have changed.
	SubnetChanges() <-chan struct{}
}

// followSubnets keeps stand-ins out of the subnets that the machine gains.
func (c *Core) followSubnets(ctx context.Context, gateway Gateway) {
	for known := []netip.Prefix(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-gateway.SubnetChanges():
		}
		if subnets := gateway.OwnSubnets(); !slices.Equal(subnets, known) {
			known = subnets
			c.names.Withhold(subnets...)
		}
	}
}

func settingsOf(sys system.System) dnsstub.Settings {
	r := sys.Resolver()
	settings := dnsstub.Settings{Servers: r.Servers, Dots: r.Dots, Timeout: cmp.Or(r.Timeout, dnsstub.UsualTimeout)}
	settings.AddSearch(r.Search...)
	return settings
}

// A loneHost is the names.Bypass of a system that has no guests, such as a phone.
type loneHost struct{ system.System }

func (h loneHost) Exempt(network, address string, c syscall.RawConn) error {
	return h.Protect(network, address, c)
}

func (loneHost) IsOwn(addr netip.Addr) bool { return addr.IsLoopback() || addr.IsUnspecified() }

func (h loneHost) IsOfTheNetwork(addr netip.Addr) bool {
	return slices.ContainsFunc(h.Resolver().Servers, func(s netip.AddrPort) bool { return s.Addr() == addr })
}

func (loneHost) Providers() []netip.AddrPort { return nil }

// Upstreams also serves the standard library, which asks loopback where there is no resolv.conf.
func (h loneHost) Upstreams(string) []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(h.Resolver().Servers), func(s netip.AddrPort) bool { return h.IsOwn(s.Addr()) })
}

func (loneHost) IsGuest(netip.Addr) bool                           { return false }
func (loneHost) Meant(seen netip.AddrPort) netip.AddrPort          { return seen }
func (loneHost) Sender(_ string, src, _ netip.AddrPort) netip.Addr { return src.Addr() }
