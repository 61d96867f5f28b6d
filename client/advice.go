package client

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// askAdvice spends the link's dial on one query to the provider's resolver.
func (l *link) askAdvice(ctx context.Context, uplinks *uplink.Finder, q *dnsadvice.Question) {
	if !l.start(ctx) {
		return
	}
	a, err := l.query(ctx, uplinks, q)
	l.sent()
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleAdvice(now, l.id, a, err)
}

// query listens until an exit's answer comes, so a forged one does not end it. It never turns to TCP, which would be a second flow.
func (l *link) query(ctx context.Context, uplinks *uplink.Finder, q *dnsadvice.Question) (none dnsadvice.Answer, _ error) {
	if q == nil {
		return none, errors.New("the exit's key for queries is unusable")
	}
	query, err := dnsstub.Query(q.Name, dnsmessage.TypeTXT)
	if err != nil {
		return none, err
	}
	conn, err := dialProvider(ctx, uplinks)
	if err != nil {
		return none, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if udp, ok := conn.(*net.UDPConn); ok {
		if socket, err := udp.SyscallConn(); err == nil {
			l.socket.Store(&dialSocket{RawConn: socket})
		}
	}
	for range pilot.QueryCopies {
		if _, err := conn.Write(query); err != nil {
			return none, err
		}
	}
	l.written()
	for reply := make([]byte, 2048); ; {
		n, err := conn.Read(reply)
		if err != nil {
			return none, err
		}
		if a, err := q.OpenReply(reply[:n]); err == nil {
			return a, nil
		}
	}
}

func dialProvider(ctx context.Context, uplinks *uplink.Finder) (net.Conn, error) {
	servers, _ := uplinks.NameServers()
	if len(servers) == 0 {
		return nil, errors.New("this device has no name server")
	}
	server := servers[0]
	if uplinks.DialResolver != nil {
		return uplinks.DialResolver(ctx, "udp", server.String())
	}
	dialer := net.Dialer{Control: uplinks.Control}
	if local := uplinks.LocalAddr; local.IsValid() && !server.Addr().IsLoopback() {
		dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	}
	return dialer.DialContext(ctx, "udp", server.String())
}
