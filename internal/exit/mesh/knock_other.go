//go:build !linux

package mesh

import (
	"context"
	"net"
	"net/netip"
)

// knock connects to an exit. Here a firewall's rejection cannot be told from a closed port, so no reset is reported.
func knock(ctx context.Context, d net.Dialer, addr netip.AddrPort) (conn net.Conn, reset bool, err error) {
	conn, err = d.DialContext(ctx, "tcp", addr.String())
	return conn, false, err
}
