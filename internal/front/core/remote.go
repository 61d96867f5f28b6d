package core

import (
	"context"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/sys/dnsstub"
)

// ServeRemote is Serve for the packets of one other machine, such as a gateway's device. This machine's own traffic
// does not come to dev. It needs Attach and no OpenDevice, keeps the place of its stand-ins in dir, and closes dev.
func (c *Core) ServeRemote(ctx context.Context, dev tun.Device, mtu int, dir string) error {
	c.router.Searched = true
	c.names.Settings = withoutSearchList
	c.names.KeepPlace(dir)
	defer c.names.Close()
	server := c.deviceServer(mtu)
	server.Remote = true
	return server.Serve(ctx, dev)
}

// withoutSearchList returns this machine's resolvers. Its search domains are not the other machine's.
func withoutSearchList() dnsstub.Settings {
	own := dnsstub.System()
	return dnsstub.Settings{Servers: own.Servers, Timeout: own.Timeout, Dots: 1}
}
