package setup

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

func isPublic(ip netip.Addr) bool { return dest.IsGlobal(ip) }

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

// keepChoice has a server that runs nodes stay at their address, though a new server would be given another.
func (s *Server) keepChoice(a *authority.Authority) {
	for _, ip := range s.choices {
		runsThere := func(n *authority.Node) bool { return n.Addr.Addr() == ip && s.facts.has("node", n.Name) }
		if slices.ContainsFunc(a.InService(), runsThere) {
			s.Addr = ip
			return
		}
	}
}

// hasFamilyOf reports whether the server can send to an address.
func (s *Server) hasFamilyOf(to netip.Addr) bool {
	own := []netip.Addr{s.Addr}
	for i := range s.facts["address"] {
		if ip := s.facts.addrAt("address", i); isPublic(ip) {
			own = append(own, ip)
		}
	}
	for i := range s.facts["source"] {
		if ip := s.facts.addrAt("source", i); ip.IsGlobalUnicast() {
			own = append(own, ip)
		}
	}
	return includesFamilyOf(own, to)
}

func includesFamilyOf(addrs []netip.Addr, ip netip.Addr) bool {
	return slices.ContainsFunc(addrs, func(own netip.Addr) bool { return own.Is4() == ip.Is4() })
}

func familyOf(ip netip.Addr) string {
	if ip.Is4() {
		return "IPv4"
	}
	return "IPv6"
}

// checkCallsAnExit is for a new relay or accounts service.
func (s *Server) checkCallsAnExit(a *authority.Authority) error {
	exits := a.ExitRecords()
	if len(exits) == 0 || slices.ContainsFunc(exits, func(r *fleet.Record) bool { return s.hasFamilyOf(r.Exit.Addr.Addr()) }) {
		return nil
	}
	return fmt.Errorf("the server has no %s, and so could call none of the network's exits", familyOf(exits[0].Exit.Addr.Addr()))
}

// checkJoinsExits is for new exits. They must call all the others, and every node must call them.
func (s *Server) checkJoinsExits(a *authority.Authority) error {
	for _, n := range a.InService() {
		if n.Role == fleet.RoleExit && !s.hasFamilyOf(n.Addr.Addr()) {
			return fmt.Errorf("the server has no %s, so exits there could not call %s, nor reach the sites that it does", familyOf(n.Addr.Addr()), n.Name)
		}
		if known := n.MachineAddrs(); len(known) > 0 && !includesFamilyOf(known, s.ExitAddr) {
			return fmt.Errorf("%s is not known to have %s, and so could not call exits at %s. Give this server's %s address with --addr, "+
				`or name that node's other address with "larchway node set --machine"`, n.Name, familyOf(s.ExitAddr), s.ExitAddr, familyOf(known[0]))
		}
	}
	return nil
}
