package setup

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// Every site, and every app on a user's device, learns the address from which the exits send.
// So they take a second address if the server has one, and the relay's stays unknown.

// ChooseExitAddr sets ExitAddr. wanted may be zero, and counts only until the server has a node.
func (s *Server) ChooseExitAddr(ctx context.Context, a *authority.Authority, wanted netip.Addr) error {
	s.ExitAddr = s.Addr
	here, err := s.Nodes(a)
	for _, n := range here {
		if n.Role == fleet.RoleExit {
			s.ExitAddr, s.exitAddrs = n.Addr.Addr(), append(s.exitAddrs, n.Addr.Addr())
		}
	}
	if err != nil || len(here) > 0 {
		return err
	}
	seconds := s.secondAddrs(a)
	switch {
	case !wanted.IsValid():
		if i := slices.IndexFunc(seconds, func(ip netip.Addr) bool { return s.answersAt(ctx, ip) }); i >= 0 {
			s.ExitAddr = seconds[i]
		}
	case slices.Contains(seconds, wanted):
		s.ExitAddr = wanted
	case wanted != s.Addr:
		return fmt.Errorf("--exit-addr: %s and the relay's %s must both be public IPv4 addresses on the server's interfaces, which no other node has", wanted, s.Addr)
	}
	return nil
}

// secondAddrs returns the server's further public IPv4 addresses that no node has. Those of
// IPv6 would hide nothing, since a censor blocks the whole range that they share.
func (s *Server) secondAddrs(a *authority.Authority) (seconds []netip.Addr) {
	if !s.Addr.Is4() || s.behindNAT() {
		return nil
	}
	for i := range s.facts["address"] {
		ip := s.facts.addrAt("address", i)
		taken := ip == s.Addr || hasNodeAt(a, ip)
		if ip.Is4() && isPublic(ip) && !taken {
			seconds = append(seconds, ip)
		}
	}
	return seconds
}

func hasNodeAt(a *authority.Authority, ip netip.Addr) bool {
	return slices.ContainsFunc(a.InService(), func(n *authority.Node) bool { return n.Addr.Addr() == ip })
}

// answersAt reports whether this computer reaches ssh's port at an address. An interface can keep one that the provider no longer routes.
func (s *Server) answersAt(ctx context.Context, ip netip.Addr) bool {
	port, err := strconv.ParseUint(s.facts.at("connection", 3), 10, 16)
	return err == nil && !s.IsProxied() && s.CheckPorts(ctx, []netip.AddrPort{netip.AddrPortFrom(ip, uint16(port))}) == nil
}
