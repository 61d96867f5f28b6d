package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// A Dialer reaches the origin. For "tcp" it returns a connection that has
// CloseWrite; for "udp", one that reads and writes whole datagrams.
type Dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// Direct dials with no proxy.
func Direct(ctx context.Context, network, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, addr)
}

// ParseProxy returns the Dialer for "socks5://HOST:PORT", "http://HOST:PORT" or
// "direct". A bare HOST:PORT is a SOCKS5 proxy.
func ParseProxy(s string) (Dialer, error) {
	if s == "direct" {
		return Direct, nil
	}
	u, err := url.Parse(s)
	if err != nil || u.Host == "" {
		u, err = url.Parse("socks5://" + s)
	}
	if err == nil && u.Port() != "" && u.User == nil {
		switch u.Scheme {
		case "socks5", "socks5h":
			return SOCKS5(u.Host, Direct), nil
		case "http":
			return HTTPConnect(u.Host, Direct), nil
		}
	}
	return nil, fmt.Errorf("proxy %q is not socks5://HOST:PORT, http://HOST:PORT or direct", s)
}

// shake connects to a proxy and runs a handshake that ctx can interrupt.
func shake(ctx context.Context, via Dialer, proxy string, handshake func(net.Conn) error) (net.Conn, error) {
	conn, err := via(ctx, "tcp", proxy)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)) })
	err = handshake(conn)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("proxy %s: %w", proxy, err)
	}
	return conn, nil
}

// HTTPConnect dials through an HTTP proxy, which it reaches with via.
func HTTPConnect(proxy string, via Dialer) Dialer {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if network != "tcp" {
			return nil, errors.New("an HTTP proxy cannot carry a call")
		}
		return shake(ctx, via, proxy, func(conn net.Conn) error {
			req := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr}
			if err := req.Write(conn); err != nil {
				return err
			}
			// The origin never speaks first, so the buffer swallows nothing.
			resp, err := http.ReadResponse(bufio.NewReader(conn), req)
			if err == nil && resp.StatusCode/100 != 2 {
				err = fmt.Errorf("answered %q", resp.Status)
			}
			return err
		})
	}
}

// A Client is a tunnel in this process, such as Larchway's Go client.
type Client interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
	ListenPacket(ctx context.Context) (net.PacketConn, error)
}

// Through dials with a Client.
func Through(c Client) Dialer {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if network == "tcp" {
			return c.DialContext(ctx, network, addr)
		}
		conn, err := c.ListenPacket(ctx)
		if err != nil {
			return nil, err
		}
		return connected{conn, udpName(addr)}, nil
	}
}

// udpName is an address that the tunnel, not this machine, resolves.
type udpName string

func (udpName) Network() string  { return "udp" }
func (n udpName) String() string { return string(n) }

// connected is a PacketConn with one peer.
type connected struct {
	net.PacketConn
	peer net.Addr
}

func (c connected) RemoteAddr() net.Addr        { return c.peer }
func (c connected) Write(b []byte) (int, error) { return c.WriteTo(b, c.peer) }

func (c connected) Read(b []byte) (int, error) {
	n, _, err := c.ReadFrom(b)
	return n, err
}
