package setup

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet/authority"
)

var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

func isPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !carrierNAT.Contains(ip)
}

// chooseAddr sets Addr for the server that ssh calls host.
func (s *Server) chooseAddr(ctx context.Context, host string) error {
	var named []netip.Addr
	if !s.indirect {
		named, _ = net.DefaultResolver.LookupNetIP(ctx, "ip4", host) // it may have only the other family
	}
	s.choices = s.facts.publicAddrs(host, named)
	if len(s.choices) == 0 {
		return fmt.Errorf("ssh reached the server at %s, which is not a public address: give the one that users will call with --addr", s.facts.addrAt("connection", 2))
	}
	s.Addr = s.choices[0]
	return nil
}

// publicAddrs returns those at which users could call a server, the best first. named has the IPv4 addresses of its name.
// Many users have no IPv6, so that comes last unless the operator has typed such an address.
func (f facts) publicAddrs(host string, named []netip.Addr) (addrs []netip.Addr) {
	add := func(ip netip.Addr) {
		if isPublic(ip.Unmap()) {
			addrs = append(addrs, ip.Unmap())
		}
	}
	typed, _ := netip.ParseAddr(host)
	add(typed)
	answering := f.addrAt("connection", 2)
	if answering.Is4() {
		add(answering)
	}
	// A name may lead to a proxy in one family, so the machine's own addresses come first.
	for _, ip := range named {
		if f.has("address", ip.Unmap().String()) {
			add(ip)
		}
	}
	if source := f.addrAt("source", 0); isPublic(answering) && source.Is4() {
		add(source)
	}
	for _, ip := range named {
		add(ip)
	}
	add(answering)
	return addrs
}

// KeepChoice has a server that runs nodes stay at their address, though a new server would be given another.
func (s *Server) KeepChoice(a *authority.Authority) {
	for _, ip := range s.choices {
		runsThere := func(n *authority.Node) bool { return n.Addr.Addr() == ip && s.facts.has("node", n.Name) }
		if slices.ContainsFunc(a.InService(), runsThere) {
			s.Addr = ip
			return
		}
	}
}
