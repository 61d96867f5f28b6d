package directory

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"time"

	"golang.org/x/net/proxy"

	"larchway.example/larchway/internal/fleet"
)

// ProxyVariable names the SOCKS5 proxy, if any, through which the operator's commands call exits.
const ProxyVariable = "LARCHWAY_PROXY"

type dialerKey netip.Addr

// WithDialer returns a context in which the operator calls the exits at one IP address through dialer, or as usual if that is nil.
func WithDialer(ctx context.Context, exits netip.Addr, dialer proxy.ContextDialer) context.Context {
	return context.WithValue(ctx, dialerKey(exits), dialer)
}

// dialAsOperator returns how an operator or a monitor connects to an exit's directory. Each of
// an operator's connections shows a pass, so that it may also go through the network's own tunnel.
func dialAsOperator(id *fleet.Identity, exit fleet.NodeID) func(ctx context.Context, network, addr string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
		defer cancel()
		dialer, err := operatorDialer(ctx, addr)
		if err != nil {
			return nil, err
		}
		conn, err := dialer.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		config := id.ClientTLS(exit)
		if id.Role == fleet.RoleOperator {
			config.NextProtos = id.Pass(exit, time.Now())
		}
		secured := tls.Client(conn, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		return secured, nil
	}
}

// operatorDialer never falls back to a direct call, which the operator may want to keep from a censor.
func operatorDialer(ctx context.Context, addr string) (proxy.ContextDialer, error) {
	to, _ := netip.ParseAddrPort(addr)
	if dialer, ok := ctx.Value(dialerKey(to.Addr())).(proxy.ContextDialer); ok {
		return dialer, nil
	}
	text := os.Getenv(ProxyVariable)
	if text == "" {
		return proxy.Direct, nil
	}
	if !strings.Contains(text, "://") {
		text = "socks5://" + text
	}
	if u, err := url.Parse(text); err == nil && u.Hostname() != "" {
		if dialer, err := proxy.FromURL(u, proxy.Direct); err == nil {
			return dialer.(proxy.ContextDialer), nil
		}
	}
	return nil, fmt.Errorf("%s is not a SOCKS5 proxy such as 127.0.0.1:1080 or socks5://USER:PASSWORD@127.0.0.1:1080", ProxyVariable)
}
