package directory

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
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
		greet := func(config *tls.Config, pass func(fleet.NodeID, time.Time) []string) (_ net.Conn, isRefused bool, _ error) {
			conn, err := dialer.DialContext(ctx, network, addr)
			if err != nil {
				return nil, false, err
			}
			if id.Role == fleet.RoleOperator {
				config.NextProtos = pass(exit, time.Now())
			}
			secured := tls.Client(conn, config)
			if err := secured.HandshakeContext(ctx); err != nil {
				conn.Close()
				return nil, isRefusal(err), err
			}
			return secured, false, nil
		}
		conn, isRefused, err := greet(id.NamelessTLS(exit), id.Pass)
		if isRefused { // the exit, or the one at the end of a tunnel, may be of release 0.5
			conn, _, err = greet(id.ClientTLS(exit), id.PlainPass)
		}
		return conn, err
	}
}

// isRefusal reports whether a handshake was ended by an alert or a close, and not by silence or a stranger's answer.
func isRefusal(err error) bool {
	failure, isOfConn := errors.AsType[*net.OpError](err)
	return errors.Is(err, io.EOF) || isOfConn && !failure.Timeout()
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
