package daemon

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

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
	meant      func(seen netip.AddrPort) netip.AddrPort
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
	// maxUpstreams bounds how many of a forwarder's are sent one query.
	maxUpstreams = 4
	// guestWait is long for a guest to give an answer that comes from itself or the device.
	guestWait = time.Second
)

// upstreamLife is short, since a change of network changes it.
const upstreamLife, keptUpstreams = 3 * time.Second, 64

var errNoUpstream = errors.New("the forwarder has no other upstream")

// dial is for a net.Resolver.
func (r *resolvers) dial(ctx context.Context, network, address string) (net.Conn, error) {
	given, err := netip.ParseAddrPort(address)
	if err != nil {
		return (&net.Dialer{Control: r.control}).DialContext(ctx, network, address)
	}
	key, most := forwarded{given, front.LookedUp(ctx)}, maxUpstreams
	if key.name == "" { // the client's own look-up, which is paced as one flow
		most = 1
	}
	var tried []netip.AddrPort
	next := func() (c net.Conn, err error) {
		for err = errNoUpstream; err != nil && len(tried) < most; {
			to := r.outside(ctx, key, tried)
			if slices.Contains(tried, to) || !to.IsValid() {
				break
			}
			tried = append(tried, to)
			if c, err = (&net.Dialer{Control: r.control}).DialContext(ctx, network, to.String()); err != nil {
				r.failed(to)
			}
		}
		return c, err
	}
	c, err := next()
	if udp, ok := c.(*net.UDPConn); ok {
		first := tried[len(tried)-1]
		deadline, _ := ctx.Deadline()
		return &query{UDPConn: udp, deadline: deadline, next: next, failed: func() { r.failed(first) }}, nil
	}
	return c, err
}

// outside follows forwarders from a resolver to the first whose answers do not come from the device.
// They are told that some have failed this query. It is not valid if they then know no other.
func (r *resolvers) outside(ctx context.Context, key forwarded, failed []netip.AddrPort) netip.AddrPort {
	for range maxForwarders {
		next := r.behind(ctx, key)
		if slices.Contains(failed, next) {
			return r.instead(ctx, key, failed)
		}
		if !next.IsValid() || next == key.by {
			break
		}
		key.by = next
	}
	return key.by
}

// instead returns to whom a forwarder turns when some upstreams fail. That is not kept:
// a fallback may know other hosts by the same names, and one failure says nothing of the next query.
func (r *resolvers) instead(ctx context.Context, key forwarded, failed []netip.AddrPort) netip.AddrPort {
	if r.isOwn(key.by.Addr()) {
		if _, ok := r.inScope(key.name); ok {
			return netip.AddrPort{}
		}
	}
	return r.probe(ctx, key, failed)
}

func (r *resolvers) probe(ctx context.Context, key forwarded, failed []netip.AddrPort) netip.AddrPort {
	failed = slices.Clone(failed) // the device may read it late
	seen, _ := r.server.Upstream(ctx, repeater{net.Dialer{Control: r.control}}, key.by, key.name, func(seen netip.AddrPort) bool {
		return len(failed) > 0 && slices.Contains(failed, r.meant(seen))
	})
	return r.meant(seen)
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
		var addr netip.AddrPort
		if isOwn || key.name == "" || r.givesStandIn(ctx, key) {
			addr = r.probe(ctx, key, nil)
		}
		up = upstream{addr, time.Now()}
		r.mu.Lock()
		r.upstreams.Put(key, up, keptUpstreams)
		r.mu.Unlock()
	}
	return up.addr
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
		return repeater{net.Dialer{Control: r.control}}.DialContext(ctx, network, key.by.String())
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
