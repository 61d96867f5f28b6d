package dial

import "net/netip"

// A Route is one way from this machine to a relay. The zero value leaves the
// choice to the system.
type Route struct {
	// Source is the local address that the route uses.
	Source netip.Addr
	// Device, if set, is an interface other than the default route's, or one of an interface's further gateways.
	Device string
	// Via, if valid, is the address that stands for the relay at a NAT64.
	Via netip.Addr
}
