package cover

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"

	quicgo "github.com/apernet/quic-go"

	"larchway.example/larchway/internal/base/share"
)

// These bound the memory that strangers can take: about 70 KB for a connection,
// maxUnread more if it sends ahead, and up to 100 KB for a request. A carrier
// counts only until it is taken over.
const (
	// maxVisitors is for each of TCP and QUIC.
	maxVisitors = 2048
	// maxUnlimitedVisitors is for a site that leaves HTTP's limits as Caddy has them, so that each can take 2 MB.
	maxUnlimitedVisitors = 256
	// maxRequests is for all connections together. Each still offers the usual
	// number of streams, since an unusual one would mark the server.
	maxRequests = 1024
	// From retryAbove QUIC connections on, a new one must prove its address,
	// which costs it a round trip and stops a flood from forged addresses.
	retryAbove = maxVisitors / 2
	// maxHandshakes bounds those too that never finish their hello.
	maxHandshakes = 2 * maxVisitors

	maxHeader, maxUnread, maxFrame = 32 << 10, 64 << 10, 16 << 10
	maxOneWayStreams               = 8 // HTTP/3 needs three, and browsers add one
)

// A visitor is one connection. Its close does not wait.
type visitor struct {
	source netip.Prefix
	close  func()
}

type request struct{ *visitor }

// visitors shares the site among addresses. Room is made by closing the oldest
// connection of the address that has most, so those who sit idle cannot keep
// out a client that needs only a second.
type visitors struct {
	tcp        *share.Table[netip.Prefix, net.Conn]
	quic       *share.Table[netip.Prefix, *visitor]
	requests   *share.Table[netip.Prefix, *request]
	handshakes *share.Quota[netip.Prefix]
}

func newVisitors(registry *share.Registry, mostOverTCP int) *visitors {
	v := &visitors{
		tcp:        share.NewTable[netip.Prefix, net.Conn]("site_tcp_connections", mostOverTCP),
		quic:       share.NewTable[netip.Prefix, *visitor]("site_quic_connections", maxVisitors),
		requests:   share.NewTable[netip.Prefix, *request]("site_requests", maxRequests),
		handshakes: share.NewQuota[netip.Prefix]("site_quic_handshakes", maxHandshakes),
	}
	registry.Add(v.tcp, v.quic, v.requests, v.handshakes)
	return v
}

func sourceOf(a net.Addr) netip.Prefix {
	addr, _ := netip.ParseAddrPort(a.String())
	return share.Source(addr.Addr())
}

func (v *visitors) enterTCP(c net.Conn) *visitor {
	source := sourceOf(c.RemoteAddr())
	if victim, evicted := v.tcp.Add(source, c); evicted {
		closeAtOnce(victim)
	}
	return &visitor{source, func() { closeAtOnce(c) }}
}

func (v *visitors) leaveTCP(c net.Conn) { v.tcp.Remove(c) }

// closeAtOnce leaves out the goodbye of TLS, which can wait on the network.
func closeAtOnce(c net.Conn) {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	c.Close()
}

// request counts a request until done is called.
func (v *visitors) request(from *visitor) (done func()) {
	r := &request{from}
	if victim, evicted := v.requests.Add(from.source, r); evicted {
		victim.close()
	}
	return func() { v.requests.Remove(r) }
}

func (v *visitors) limitHandshakes(t *quicgo.Transport) {
	t.VerifySourceAddress = func(net.Addr) bool { return v.handshakes.Used() >= retryAbove }
	t.ConnContext = func(ctx context.Context, client *quicgo.ClientInfo) (context.Context, error) {
		var source netip.Prefix // all that may be forged count as one
		if client.AddrVerified {
			source = sourceOf(client.RemoteAddr)
		}
		if !v.handshakes.Take(source, 1) {
			return nil, errors.New("too many connections")
		}
		context.AfterFunc(ctx, func() { v.handshakes.Release(source, 1) })
		return ctx, nil
	}
}
