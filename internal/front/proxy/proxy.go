// Package proxy serves SOCKS and HTTP proxy requests on one port.
package proxy

import (
	"context"
	"io"
	"net/http"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/httpproxy"
	"larchway.example/larchway/internal/front/socks"
)

// Handler tells the protocols apart by their first byte. local answers HTTP
// requests that are meant for the proxy itself, and may be nil.
func Handler(network front.Network, password front.Password, local http.Handler) front.Handler {
	socksServer := &socks.Server{Network: network, Password: password}
	httpServer := &httpproxy.Server{Network: network, Password: password, Local: local}
	return func(ctx context.Context, c *front.Conn) {
		_ = c.SetReadDeadline(c.HandshakeBy)
		first := make([]byte, 1)
		if _, err := io.ReadFull(c, first); err != nil {
			return
		}
		c.Unread(first)
		switch b := first[0]; {
		case b == socks.Version:
			socksServer.Serve(ctx, c)
		case b == socks.Version4:
			socksServer.Serve4(ctx, c)
		case 'A' <= b && b <= 'Z', 'a' <= b && b <= 'z', b == '\r', b == '\n':
			httpServer.Serve(ctx, c)
		}
		// Anything else, such as TLS, is reset at once: waiting for the
		// end of a line that never comes would look like a hang.
	}
}
