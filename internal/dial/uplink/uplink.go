// Package uplink finds out how this machine can reach an address, without
// sending a packet: by its default route, by another interface, or through a NAT64.
package uplink

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/sys/sockerr"
)

// Control is called on a socket before it is used, as in [net.Dialer].
type Control = func(network, address string, c syscall.RawConn) error

// discardPort is what a socket is connected to that will send nothing.
const discardPort = 9

// A Finder finds routes for sockets that are made with its settings.
type Finder struct {
	Control   Control
	LocalAddr netip.Addr // if valid, the only source
	// DialResolver, if set, takes the place of a dial to the system's name server.
	DialResolver func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolvers, if set, takes the place of the system's list of them.
	Resolvers func() []netip.AddrPort
	// Prefix is the network's NAT64 prefix, if that has been looked up.
	Prefix netip.Prefix
	// NoPrefix is when the name server last said that there is none.
	NoPrefix time.Time
	// Several says that Routes has returned more than one way to an address, or is expected to. Sockets are then bound to
	// their uplinks, and whoever has seen those ways must close them when a VPN takes over. Uplinks under a VPN do not count.
	Several bool
	// VPNs names the interfaces that are tunnels, though they do not look it. No dial goes round one.
	VPNs Names

	askedOn    netip.Prefix // the machine's IPv6 subnet, for which those two hold
	unanswered int          // dials through the NAT64, counted towards doubtAfter
}

// Routes returns the ways to each address, the default first. It leaves out those
// of which the system will not tell. guessed says that some go through a NAT64
// whose prefix is assumed to be the well-known one, or may have changed.
func (f *Finder) Routes(addrs []netip.Addr) (routes map[netip.Addr][]dial.Route, guessed bool) {
	routes = make(map[netip.Addr][]dial.Route)
	if f.LocalAddr.IsValid() {
		for _, addr := range addrs {
			routes[addr] = []dial.Route{{}}
			if f.Unreachable(addr) {
				routes[addr] = nil
			}
		}
		return routes, false
	}
	reached, others := false, f.defaultUplinks(2)
	for _, addr := range addrs {
		source, err := f.source(addr)
		if err == nil {
			reached, routes[addr] = true, append([]dial.Route{{Source: source}}, besides(others, source, addr)...)
			f.Several = f.Several || len(routes[addr]) > 1
		} else if noRoute(err) {
			routes[addr] = nil
		}
	}
	f.forgetOtherNetwork()
	if !f.Prefix.IsValid() && (reached || time.Since(f.NoPrefix) < noPrefixFor || awaitsIPv4()) {
		return routes, false
	}
	for _, addr := range addrs {
		if ways, known := routes[addr]; known && ways == nil && addr.Is4() {
			via := synthesize(f.Prefix, addr)
			if source, err := f.source(via); err == nil {
				routes[addr], guessed = []dial.Route{{Source: source, Via: via}}, !f.Prefix.IsValid() || f.unanswered >= doubtAfter
			}
		}
	}
	return routes, guessed
}

// besides returns the other uplinks, if source is the first's. Otherwise addr is
// reached by a route of its own or through a VPN, which is not to be bypassed.
func besides(uplinks []dial.Route, source, addr netip.Addr) []dial.Route {
	if len(uplinks) < 2 || uplinks[0].Source != source || !addr.Is4() {
		return nil
	}
	return uplinks[1:]
}

// Unreachable reports whether the machine is known to have no route to addr.
func (f *Finder) Unreachable(addr netip.Addr) bool {
	if f.bound() && addr.Is4() != f.LocalAddr.Unmap().Is4() {
		return true
	}
	if f.LocalAddr.IsLoopback() && addr.IsLoopback() { // so that a swarm's thousands of clients open no socket to ask
		return false
	}
	_, err := f.source(addr)
	return noRoute(err)
}

func (f *Finder) bound() bool { return f.LocalAddr.IsValid() && !f.LocalAddr.IsUnspecified() }

// source returns the address that the system would send to addr from. To connect
// a UDP socket sends nothing.
func (f *Finder) source(addr netip.Addr) (netip.Addr, error) {
	dialer := net.Dialer{Control: f.Control}
	if f.bound() {
		dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(f.LocalAddr, 0))
	}
	conn, err := dialer.Dial("udp", netip.AddrPortFrom(addr, discardPort).String())
	if err != nil {
		return netip.Addr{}, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

func noRoute(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case sockerr.NetUnreachable, sockerr.HostUnreachable, sockerr.AddrNotAvailable, sockerr.FamilyNotSupported:
		return true
	}
	return false
}

// bind returns r with the device, if any, that its socket is to be bound to. Where there are or have been
// several uplinks that is its own, so that it goes on working when the system comes to prefer another.
func (f *Finder) bind(r dial.Route) dial.Route {
	if f.Several && r.Device == "" && r.Source.Is4() {
		if all := f.defaultUplinks(1); len(all) > 0 && all[0].Source == r.Source && !sharesNetwork(all[0], all[1:]) {
			return all[0]
		}
	}
	return r
}

// sharesNetwork reports whether one of the others is on r's subnet, as a docked laptop's Wi-Fi is.
// Either device then answers ARP for both addresses, and a bound socket would miss what comes by the other.
func sharesNetwork(r dial.Route, others []dial.Route) bool {
	addrs, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(addrs, func(addr net.Addr) bool {
		subnet, _ := netip.ParsePrefix(addr.String())
		return subnet.Addr() == r.Source && slices.ContainsFunc(others, func(o dial.Route) bool { return subnet.Contains(o.Source) })
	})
}

// ControlFor returns the Control of a socket that takes that route.
func (f *Finder) ControlFor(r dial.Route) Control {
	if r = f.bind(r); r.Device == "" {
		return f.Control
	}
	return func(network, address string, c syscall.RawConn) error {
		if f.Control != nil {
			if err := f.Control(network, address, c); err != nil {
				return err
			}
		}
		return bindToUplink(c, r.Device)
	}
}
