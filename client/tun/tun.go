// Package tun carries a whole device's traffic through a client. It is for
// phone apps, which get a TUN descriptor from the system and leave addresses
// and routes to it. It is a package apart because it brings in a TCP/IP stack.
//
// The client's own sockets must be kept out of the device. On Android, call
// VpnService.protect from the Control hook of the client's Config.
package tun

import (
	"context"
	"fmt"
	"net/netip"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
)

// Config describes a device.
type Config struct {
	// MTU must be the device's own, from 1280 to 65535. Its packets never reach
	// a wire, so a large one is fastest.
	MTU int
	// DNS, if set, is a resolver to ask through the tunnel in place of any but
	// the well-known open ones, such as 1.1.1.1. Without it, those queries are
	// answered on the spot with stand-in addresses from 240.0.0.0/5, and the
	// exit looks up the names. So tell the system to use any private address.
	DNS netip.AddrPort
	// HTTP3 lets browsers use QUIC, which is many times slower through the tunnel
	// than TCP. Without it, the first flight to UDP port 443 is refused. Set it for
	// a program that has only QUIC and gives up at that.
	HTTP3 bool
}

// Serve carries TCP and UDP, over IPv4 and IPv6, between the TUN device fd and
// c. It returns nil once ctx has ended, or an error if the device fails. It
// owns fd from the call on.
func Serve(ctx context.Context, c *client.Client, fd int, config Config) error {
	dev, err := device.Open(fd)
	if err != nil {
		return fmt.Errorf("descriptor %d: %w", fd, err)
	}
	server := device.Server{Network: front.Tunnel{Client: c}, Exit: c, MTU: config.MTU, DNS: config.DNS, HTTP3: config.HTTP3}
	return server.Serve(ctx, dev)
}
