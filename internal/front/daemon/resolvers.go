package daemon

import (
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
	"larchway.example/larchway/internal/front/rules"
)

// directResolver returns the resolver for direct names with no device, or nil for the system's.
func directResolver(system string, set *rules.Set) *net.Resolver {
	if system != "linux" || set == nil || set.Default != rules.Direct { // elsewhere only the system knows whom to ask
		return nil
	}
	return set.Resolver(new(net.Dialer).DialContext)
}

// resolvers finds whom to ask outside the tunnel, in place of the system's resolver.
// That differs for a forwarder on this machine, such as systemd-resolved, or in a guest,
// whose own query would enter the device and be given a stand-in.
type resolvers struct {
	server     *device.Server
	readScopes func() routes.Scopes
	isOwn      func(netip.Addr) bool
	isGuest    func(netip.Addr) bool
	control    func(network, address string, c syscall.RawConn) error

	mu        sync.Mutex
	scopes    routes.Scopes
	scopesAt  time.Time
	failures  recent.Map[netip.AddrPort, time.Time] // the last of each of the scopes' resolvers
	upstreams recent.Map[forwarded, upstream]
	guests    recent.Map[netip.Addr, guest]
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

// A guest says whether a resolver was one when last seen.
type guest struct {
	is   bool
	seen time.Time
}

const (
	// maxForwarders bounds a chain of them, such as from systemd-resolved to a container.
	maxForwarders = 3
	// guestWait is long for a guest to give an answer that comes from itself or the device.
	guestWait = time.Second
	// repeatAfter leaves room for three tries within guestWait, and within a probe's wait.
	repeatAfter = 300 * time.Millisecond
)

// upstreamLife is short, since a change of network changes it.
const upstreamLife, keptUpstreams = 3 * time.Second, 64

// dial is for a net.Resolver.
func (r *resolvers) dial(ctx context.Context, network, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err == nil {
		to = r.outside(ctx, to)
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

// outside follows forwarders from a resolver to the first whose answers do not come from the device.
func (r *resolvers) outside(ctx context.Context, to netip.AddrPort) netip.AddrPort {
	name := front.LookedUp(ctx)
	for range maxForwarders {
		next := r.behind(ctx, forwarded{to, name})
		if !next.IsValid() || next == to {
			break
		}
		to = next
	}
	return to
}

// behind returns whom to ask in a resolver's place. It is not valid if there is no need, or nobody.
func (r *resolvers) behind(ctx context.Context, key forwarded) netip.AddrPort {
	isOwn := r.isOwn(key.by.Addr())
	if isOwn {
		if server, ok := r.inScope(key.name); ok {
			return server
		}
	} else if !r.inGuest(key.by.Addr()) {
		return netip.AddrPort{}
	}
	r.mu.Lock()
	up, _ := r.upstreams.Get(key)
	r.mu.Unlock()
	if time.Since(up.seen) > upstreamLife {
		probe := func() netip.AddrPort {
			seen, _ := r.server.Upstream(ctx, &net.Dialer{Control: r.control}, key.by, key.name)
			return seen
		}
		var seen netip.AddrPort
		if isOwn {
			seen = probe()
		} else if key.name == "" || repeated(func() bool { return r.givesStandIn(ctx, key) }) {
			seen = repeated(probe)
		}
		up = upstream{routes.Meant(seen), time.Now()}
		r.mu.Lock()
		r.upstreams.Put(key, up, keptUpstreams)
		r.mu.Unlock()
	}
	return up.addr
}

// repeated asks a guest up to twice more while its first answer is awaited. A repeat counts only if it finds something.
// Each must be a new query: dnsmasq takes a copy to mean that its upstream has failed, and turns to another.
func repeated[T comparable](ask func() T) T {
	const repeats = 2
	found := make(chan T, 1+repeats)
	for i := range time.Duration(repeats) {
		defer time.AfterFunc((i+1)*repeatAfter, func() {
			var nothing T
			if v := ask(); v != nothing {
				found <- v
			}
		}).Stop()
	}
	go func() { found <- ask() }()
	return <-found
}

func (r *resolvers) inGuest(addr netip.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	g, _ := r.guests.Get(addr)
	if time.Since(g.seen) > upstreamLife {
		g = guest{r.isGuest(addr), time.Now()}
		r.guests.Put(addr, g, keptUpstreams)
	}
	return g.is
}

// givesStandIn tells a name that a guest passes to the device from one that it knows
// by itself, as of the local network's hosts.
func (r *resolvers) givesStandIn(ctx context.Context, key forwarded) bool {
	ctx, cancel := context.WithTimeout(ctx, guestWait)
	defer cancel()
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{Control: r.control}).DialContext(ctx, network, key.by.String())
	}}
	addrs, _ := resolver.LookupNetIP(ctx, "ip4", key.name)
	return slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return device.StandInRange.Contains(addr.Unmap()) })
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
