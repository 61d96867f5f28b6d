package device

import (
	"context"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
)

// destination returns what an application means by an address: a stand-in's name, or
// the address itself. It reports false if that is unknown, or is not to be reached.
func (s *Server) destination(ctx context.Context, network string, src, dst netip.AddrPort) (dest.Addr, bool) {
	if ForGuest(ctx) && !s.Names.AdmitsGuest(network, src, dst) {
		return dest.Addr{}, false
	}
	to, ok := s.Names.Meaning(dest.FromAddrPort(dst))
	return to, ok && (to.Name != "" || dst.Addr().IsGlobalUnicast() && !s.Names.HidesLookUps(dst))
}

func (s *Server) tunnels(to dest.Addr) bool {
	return s.Names.Rules == nil || s.Names.Rules.Match(to) == rules.Tunnel
}

func (s *Server) tunnel() front.Network {
	if s.Tunnel == nil {
		return s.Network
	}
	return s.Tunnel
}

// exitLacks reports whether the exit has said that it cannot reach such an address.
func (s *Server) exitLacks(to dest.Addr) bool {
	return to.IP.Is6() && s.Exit != nil && !s.Exit.ExitReachesIPv6()
}

// exitMayLack reports whether that is yet to be said.
func (s *Server) exitMayLack(to dest.Addr) bool {
	return to.IP.Is6() && s.Exit != nil && s.Exit.Status().Epoch == 0
}

type guestKey struct{}

// ForGuest reports whether a dial or an association with this context may be for another
// host, such as a container. Only a hop limit of 255 shows that a packet was not forwarded.
func ForGuest(ctx context.Context) bool { return ctx.Value(guestKey{}) != nil }

// AsGuest returns a context of which ForGuest is true.
func AsGuest(ctx context.Context) context.Context { return context.WithValue(ctx, guestKey{}, true) }

func mayBeForwarded(pkt *stack.PacketBuffer) bool { return hasLostAHop(pkt.NetworkHeader().Slice()) }

func hasLostAHop(ip []byte) bool {
	if header.IPVersion(ip) == header.IPv4Version {
		return header.IPv4(ip).TTL() < 255
	}
	return header.IPv6(ip).HopLimit() < 255
}
