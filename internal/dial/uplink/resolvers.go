package uplink

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/sys/dnsstub"
)

// NameServers returns those for the client's own look-ups. It passes over systemd-resolved, which opens flows that the client cannot
// count, and returns that as forwarder. A user who has it encrypt look-ups may get a true answer only there.
func (f *Finder) NameServers() (servers []netip.AddrPort, forwarder netip.AddrPort) {
	if f.Resolvers != nil {
		return f.Resolvers(), forwarder
	}
	return pastResolved(dnsstub.System().Servers, dnsstub.ReadFile(dnsstub.ResolvedUplinks).Servers)
}

func pastResolved(systems, resolveds []netip.AddrPort) (servers []netip.AddrPort, forwarder netip.AddrPort) {
	i := slices.IndexFunc(systems, func(server netip.AddrPort) bool { return server.Addr() == dnsstub.ResolvedStub })
	if i < 0 || len(resolveds) == 0 {
		return systems, forwarder
	}
	return slices.Concat(systems[:i], resolveds, systems[i+1:]), systems[i]
}
