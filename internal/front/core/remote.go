package core

import (
	"context"
	"net/netip"
	"strings"
	"syscall"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// A Fence restricts another machine's traffic outside the tunnel.
type Fence interface {
	// Refuse returns an error for an address that the other machine must not try at all.
	Refuse(netip.Addr) error
	// IsOutside reports whether a destination is known to be on none of this machine's networks. Any other takes the tunnel.
	IsOutside(context.Context, netip.AddrPort) bool
}

// A Remote is another machine, such as a gateway's device.
type Remote struct {
	Packets tun.Device
	MTU     int
	Dir     string // for the place of its stand-ins
	RollKey []byte // see device.Server
	Fence   Fence
}

// ServeRemote is Serve for one other machine. It needs Attach and no OpenDevice, and closes r.Packets.
func (c *Core) ServeRemote(ctx context.Context, r Remote) error {
	c.names.Settings = withoutSearchList
	c.names.KeepPlace(r.Dir)
	defer c.names.Close()
	server := c.deviceServer(r.MTU)
	server.Remote, server.RollKey = true, r.RollKey
	c.router.Direct, c.router.Searched = c.fenced(r.Fence, server.Conns), true
	return server.Serve(ctx, r.Packets)
}

// fenced returns the network outside the tunnel for a machine with so many connections. It leaves
// other machines as many descriptors as it has connections, and beyond that takes the tunnel.
func (c *Core) fenced(fence Fence, conns func() uint64) front.Direct {
	return front.Direct{
		Control: func(network, address string, raw syscall.RawConn) error {
			if strings.HasPrefix(network, "tcp") && !front.LeavesForOthers(raw, conns()) {
				return front.Detour{Network: c.router.Tunnel}
			}
			return front.SpareDescriptors(network, address, raw)
		},
		LookUp: c.names.LookUpDirect,
		Permit: func(ctx context.Context, to dest.Addr, addr netip.Addr) error {
			if err := c.router.Permit(ctx, to, addr); err != nil {
				return err
			}
			return fence.Refuse(addr)
		},
		Clear: func(ctx context.Context, to netip.AddrPort) error {
			if fence.IsOutside(ctx, to) {
				return nil
			}
			return c.router.Detour(ctx)
		},
	}
}

// withoutSearchList returns this machine's resolvers. Its search domains are not the other machine's.
func withoutSearchList() dnsstub.Settings {
	own := dnsstub.System()
	return dnsstub.Settings{Servers: own.Servers, Timeout: own.Timeout, Dots: 1}
}
