package daemon

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
)

var errLoop = errors.New("that is one of this client's own forwarded ports, so it would connect to itself without end")

// forwardPorts are the addresses on which forwards listen, all on loopback. A
// forward dials as soon as it accepts, so a direct connection to one can loop.
type forwardPorts []netip.AddrPort

func portsOf(listeners []*net.TCPListener) (ports forwardPorts) {
	for _, l := range listeners {
		ports = append(ports, l.Addr().(*net.TCPAddr).AddrPort())
	}
	return ports
}

func (f forwardPorts) has(to netip.AddrPort) bool {
	return slices.ContainsFunc(f, func(own netip.AddrPort) bool {
		ip := to.Addr().Unmap()
		return own.Port() == to.Port() && (own.Addr().Unmap() == ip || ip.IsUnspecified())
	})
}

// check finds at the start the loops that need no look-up.
func (f forwardPorts) check(forwards []Forward, set *rules.Set) error {
	for _, forward := range forwards {
		to := forward.To.AddrPort()
		if strings.EqualFold(forward.To.Name, "localhost") {
			to = netip.AddrPortFrom(netip.IPv4Unspecified(), to.Port())
		}
		if f.has(to) && set.Match(forward.To) == rules.Direct {
			return fmt.Errorf("--forward: %v has a direct rule, and %w", forward.To, errLoop)
		}
	}
	return nil
}

// guard makes d refuse the ports, whatever name leads there.
func (f forwardPorts) guard(d front.Direct) front.Direct {
	control := d.Control
	d.Control = func(network, address string, c syscall.RawConn) error {
		if to, err := netip.ParseAddrPort(address); err == nil && f.has(to) {
			return errLoop
		}
		if control == nil {
			return nil
		}
		return control(network, address, c)
	}
	return d
}
