package daemon

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/routes"
)

// resolvers finds whom to ask outside the tunnel, in place of the system's resolver.
// That differs for a forwarder on this machine, such as systemd-resolved, whose own
// query would enter the device and be given a stand-in.
type resolvers struct {
	server     *device.Server
	readScopes func() routes.Scopes
	control    func(network, address string, c syscall.RawConn) error

	mu        sync.Mutex
	scopes    routes.Scopes
	scopesAt  time.Time
	failures  recent.Map[netip.AddrPort, time.Time] // the last of each of the scopes' resolvers
	upstreams recent.Map[forwarded, upstream]
}

// A forwarded is a name at a forwarder, which may have a resolver for each domain.
type forwarded struct {
	by   netip.AddrPort
	name string
}

// An upstream is where a forwarder was seen to send its queries. It is not valid if nowhere.
type upstream struct {
	addr netip.AddrPort
	seen time.Time
}

// upstreamLife is short, since a change of network changes it.
const upstreamLife, keptUpstreams = 3 * time.Second, 64

// dial is for a net.Resolver.
func (r *resolvers) dial(ctx context.Context, network, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err == nil && routes.IsOwn(to.Addr()) {
		to = r.behind(ctx, to)
		address = to.String()
	}
	c, err := (&net.Dialer{Control: r.control}).DialContext(ctx, network, address)
	if err != nil {
		r.failed(to)
	}
	if udp, ok := c.(*net.UDPConn); ok {
		return watchedQuery{udp, func() { r.failed(to) }}, nil
	}
	return c, err
}

func (r *resolvers) behind(ctx context.Context, forwarder netip.AddrPort) netip.AddrPort {
	key := forwarded{forwarder, front.LookedUp(ctx)}
	if server, ok := r.inScope(key.name); ok {
		return server
	}
	r.mu.Lock()
	up, _ := r.upstreams.Get(key)
	r.mu.Unlock()
	if time.Since(up.seen) > upstreamLife {
		seen, _ := r.server.Upstream(ctx, forwarder, key.name)
		up.addr = routes.Meant(seen)
		r.mu.Lock()
		r.upstreams.Put(key, upstream{up.addr, time.Now()}, keptUpstreams)
		r.mu.Unlock()
	}
	return cmp.Or(up.addr, forwarder)
}

// inScope returns the one of systemd-resolved's resolvers for a name that failed longest ago.
func (r *resolvers) inScope(name string) (netip.AddrPort, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.scopesAt) > upstreamLife {
		r.scopes, r.scopesAt = r.readScopes(), time.Now()
	}
	servers := r.scopes.For(name)
	if len(servers) == 0 {
		return netip.AddrPort{}, false
	}
	return slices.MinFunc(servers, func(a, b netip.AddrPort) int {
		failedA, _ := r.failures.Get(a)
		failedB, _ := r.failures.Get(b)
		return failedA.Compare(failedB)
	}), true
}

func (r *resolvers) failed(server netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures.Put(server, time.Now(), keptUpstreams)
}

// A watchedQuery tells when it meets silence, a refusal or a failure. It is still a net.PacketConn, by which a net.Resolver knows UDP.
type watchedQuery struct {
	*net.UDPConn
	failed func()
}

func (q watchedQuery) Read(p []byte) (int, error) {
	n, err := q.UDPConn.Read(p)
	if head, _ := new(dnsmessage.Parser).Start(p[:n]); err != nil || head.RCode == dnsmessage.RCodeRefused || head.RCode == dnsmessage.RCodeServerFailure {
		q.failed()
	}
	return n, err
}
