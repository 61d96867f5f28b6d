package egress

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/sys/sockerr"
	"larchway.example/larchway/internal/sys/udpio"
)

// ownAddrs are the machine's addresses. Services that listen on them often
// trust a connection that comes from the machine itself.
type ownAddrs struct {
	addrs []netip.Addr   // of its interfaces
	local []netip.Prefix // all that it takes for itself: whole ranges, and broadcast addresses
	// routesIPv6 says that IPv6 has a way to the internet, or to a global range that is allowed.
	routesIPv6 bool
	// sendsAsPublic says that the exit listens on every address, and a link has its public one.
	sendsAsPublic bool
}

func (own *ownAddrs) has(ip netip.Addr) bool {
	return slices.Contains(own.addrs, ip) || dest.Covers(own.local, ip)
}

func (e *Egress) isOwn(ip netip.Addr) bool {
	return ip == e.cfg.Public.Unmap() || ip == e.cfg.Source.Unmap() || e.own.Load().has(ip) || slices.Contains(e.policy.Load().Machine, ip)
}

// source returns the address to send from.
func (e *Egress) source() netip.Addr {
	if e.own.Load().sendsAsPublic {
		return e.cfg.Public.Unmap()
	}
	return e.cfg.Source
}

// querySource returns the address from which to ask a resolver. One on a private network
// may have no route back to the exit's own, so there the system chooses.
func (e *Egress) querySource(server netip.Addr) netip.Addr {
	if !server.IsGlobalUnicast() || dest.IsPrivate(server) {
		return netip.Addr{}
	}
	return sourceFor(e.source(), server)
}

// OnThisMachine reports whether another exit runs here, given its address and what Machine returns there.
func (e *Egress) OnThisMachine(addr netip.Addr, machine []netip.Prefix) bool {
	return e.isOwn(addr.Unmap()) || slices.ContainsFunc(machine, func(p netip.Prefix) bool {
		return p.IsSingleIP() && (slices.Contains(e.own.Load().addrs, p.Addr()) || p.Addr() == e.cfg.Public.Unmap())
	})
}

// Machine returns the public ranges that are this machine's own, the widest first.
func (e *Egress) Machine() []netip.Prefix {
	own := e.own.Load()
	ranges := slices.Clone(own.local)
	for _, ip := range slices.Concat(own.addrs, e.policy.Load().Machine) {
		ranges = append(ranges, netip.PrefixFrom(ip, ip.BitLen()))
	}
	ranges = slices.DeleteFunc(ranges, func(p netip.Prefix) bool { return !isPublic(p.Addr()) })
	hostBits := func(p netip.Prefix) int { return p.Addr().BitLen() - p.Bits() }
	slices.SortFunc(ranges, func(a, b netip.Prefix) int { return cmp.Or(hostBits(b)-hostBits(a), a.Compare(b)) })
	return slices.Compact(ranges)
}

// HasIPv6 reports whether the machine has an address and a route by which to reach IPv6 destinations.
// A private address, such as a container's bridge has, counts only if it is the one that the exit was given.
func (e *Egress) HasIPv6() bool {
	own := e.own.Load()
	return own.routesIPv6 && slices.ContainsFunc(own.addrs, func(ip netip.Addr) bool {
		return dest.GlobalIPv6.Contains(ip) || ip.Is6() && ip.IsPrivate() && ip == e.cfg.Source
	})
}

// Survey reads the machine's addresses again, and must be called every few seconds. It can take
// many, as Linux answers only under a lock that any change to any interface holds. So nothing that
// serves a session reads them itself.
func (e *Egress) Survey() {
	e.learnNewRanges()
	before := e.own.Load()
	e.own.CompareAndSwap(before, e.readOwnAddrs(before)) // the list may lack a range that was learned meanwhile
}

// announcements are the kernel's messages about new local ranges. It queues each before
// the command that added the range returns, and they can be read without its lock.
type announcements struct {
	watch   *rangeWatch
	mu      sync.Mutex
	reading atomic.Bool // messages have left the queue, and are not yet in Egress.own
}

// learnNewRanges adds the ranges that the machine has gained since the last call.
func (e *Egress) learnNewRanges() {
	a := &e.announced
	if !a.watch.pending() && !a.reading.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reading.Store(true)
	defer a.reading.Store(false)
	added, complete := a.watch.drain()
	own := e.own.Load()
	if !complete {
		own = e.readOwnAddrs(own)
	}
	e.own.Store(&ownAddrs{own.addrs, slices.Concat(own.local, added), own.routesIPv6, own.sendsAsPublic})
}

// readOwnAddrs keeps the previous list if the system will not give a new one.
func (e *Egress) readOwnAddrs(previous *ownAddrs) *ownAddrs {
	own := &ownAddrs{routesIPv6: isRoutedIPv6(dest.GlobalIPv6) || slices.ContainsFunc(e.policy.Load().Allow, isRoutedIPv6)}
	own.sendsAsPublic = e.cfg.Source.IsUnspecified() && udpio.OnALink(e.cfg.Public.Unmap())
	addrs, err := net.InterfaceAddrs()
	if err != nil {
		own.addrs = previous.addrs
	}
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil {
			own.addrs = append(own.addrs, p.Addr().Unmap())
		}
	}
	own.local, err = localRanges()
	if err != nil {
		own.local = previous.local
	}
	return own
}

// isRoutedIPv6 reports whether a range is global IPv6, and the system has not said that it lacks a route there.
func isRoutedIPv6(p netip.Prefix) bool {
	if !dest.GlobalIPv6.Contains(p.Addr()) {
		return false
	}
	err := checkRoute(netip.Addr{}, netip.AddrPortFrom(p.Addr(), resolverPort))
	return err == nil || errors.Is(err, sockerr.TooManySockets)
}
