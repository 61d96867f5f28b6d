package egress

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
)

var errForbidden = errors.New("the exit does not connect to this address")

const smtpPort = 25

var (
	globalIPv6 = netip.MustParsePrefix("2000::/3")
	nat64      = netip.MustParsePrefix("64:ff9b::/96")

	// special is what remains of IANA's special-purpose registries once IPv6 is
	// confined to globalIPv6.
	special = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),
		netip.MustParsePrefix("10.0.0.0/8"),
		netip.MustParsePrefix("100.64.0.0/10"), // carrier-grade NAT
		netip.MustParsePrefix("127.0.0.0/8"),
		netip.MustParsePrefix("168.63.129.16/32"), // Azure's host services, though it looks public
		netip.MustParsePrefix("169.254.0.0/16"),   // link-local, with most clouds' host services
		netip.MustParsePrefix("172.16.0.0/12"),
		netip.MustParsePrefix("192.0.0.0/24"),
		netip.MustParsePrefix("192.0.2.0/24"),
		netip.MustParsePrefix("192.88.99.0/24"),
		netip.MustParsePrefix("192.168.0.0/16"),
		netip.MustParsePrefix("198.18.0.0/15"), // benchmarking
		netip.MustParsePrefix("198.51.100.0/24"),
		netip.MustParsePrefix("203.0.113.0/24"),
		netip.MustParsePrefix("224.0.0.0/3"), // multicast, reserved and broadcast
		netip.MustParsePrefix("2001::/23"),   // protocol assignments, with Teredo
		netip.MustParsePrefix("2001:db8::/32"),
		netip.MustParsePrefix("2002::/16"), // 6to4, which can wrap any IPv4 address
		netip.MustParsePrefix("3fff::/20"),
	}
)

// Permits reports whether clients may reach an address.
func (e *Egress) Permits(to netip.AddrPort) bool {
	return to.Port() != 0 && (to.Port() != smtpPort || e.cfg.AllowSMTP) && e.permitsHost(to.Addr())
}

func (e *Egress) permitsHost(ip netip.Addr) bool {
	ip = ip.Unmap().WithZone("")
	switch {
	case !ip.IsValid() || ip.IsUnspecified(): // the kernel would take it for loopback
		return false
	case covers(e.cfg.Allow, ip):
		return true
	case nat64.Contains(ip):
		return e.permitsHost(netip.AddrFrom4([4]byte(ip.AsSlice()[12:])))
	}
	return isPublic(ip) && !e.isOwn(ip) && !e.isExit(ip)
}

func isPublic(ip netip.Addr) bool {
	return (ip.Is4() || globalIPv6.Contains(ip)) && !covers(special, ip)
}

// SetExits names the network's other exits, which are refused like this one.
// Their firewalls admit this exit, and would otherwise admit its clients too.
// Relays are not refused, since a refusal would tell a client that it had found one.
func (e *Egress) SetExits(addrs []netip.Addr) { e.exits.Store(&addrs) }

func (e *Egress) isExit(ip netip.Addr) bool {
	exits, others := e.exits.Load(), e.others.Load()
	return exits != nil && slices.Contains(*exits, ip) || others != nil && covers((*others)[blockOf(ip)], ip)
}

// blocks holds ranges by the block that each lies in.
type blocks map[netip.Prefix][]netip.Prefix

// blockOf returns the widest range around ip that one machine is believed to have.
func blockOf(ip netip.Addr) netip.Prefix {
	if ip.Is4() {
		return netip.PrefixFrom(ip, 22).Masked()
	}
	return netip.PrefixFrom(ip, 48).Masked()
}

// SetMachines takes what Machine returns at the other exits, and refuses that too. Nothing
// checks their word, so a range that is wider than a block is ignored.
func (e *Egress) SetMachines(ranges []netip.Prefix) {
	others := blocks{}
	for _, p := range ranges {
		if block := blockOf(p.Addr()); p.Bits() >= block.Bits() {
			others[block] = append(others[block], p)
		}
	}
	e.others.Store(&others)
}

// Machine returns the public ranges that are this machine's own, the widest first.
func (e *Egress) Machine() []netip.Prefix {
	own := e.own.Load()
	ranges := slices.Clone(own.local)
	for _, ip := range own.addrs {
		ranges = append(ranges, netip.PrefixFrom(ip, ip.BitLen()))
	}
	ranges = slices.DeleteFunc(ranges, func(p netip.Prefix) bool { return !isPublic(p.Addr()) })
	hostBits := func(p netip.Prefix) int { return p.Addr().BitLen() - p.Bits() }
	slices.SortFunc(ranges, func(a, b netip.Prefix) int { return cmp.Or(hostBits(b)-hostBits(a), a.Compare(b)) })
	return slices.Compact(ranges)
}

func covers(ranges []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// ownAddrs are the machine's addresses. Services that listen on them often
// trust a connection that comes from the machine itself.
type ownAddrs struct {
	addrs []netip.Addr   // of its interfaces
	local []netip.Prefix // all that it takes for itself: whole ranges, and broadcast addresses
}

func (e *Egress) isOwn(ip netip.Addr) bool {
	own := e.own.Load()
	return ip == e.cfg.Public.Unmap() || ip == e.cfg.Source.Unmap() || slices.Contains(own.addrs, ip) || covers(own.local, ip)
}

// HasIPv6 reports whether the machine has an address from which to reach IPv6 destinations.
// A private one, such as a container's bridge has, counts only if it is the one that the exit was given.
func (e *Egress) HasIPv6() bool {
	return slices.ContainsFunc(e.own.Load().addrs, func(ip netip.Addr) bool {
		return globalIPv6.Contains(ip) || ip.Is6() && ip.IsPrivate() && ip == e.cfg.Source
	})
}

// Survey reads the machine's addresses again, and must be called every few seconds. It can take
// many, as Linux answers only under a lock that any change to any interface holds. So nothing that
// serves a session reads them itself.
func (e *Egress) Survey() { e.own.Store(readOwnAddrs(e.own.Load())) }

// readOwnAddrs keeps the previous list if the system will not give a new one.
func readOwnAddrs(previous *ownAddrs) *ownAddrs {
	own := new(ownAddrs)
	addrs, err := net.InterfaceAddrs()
	if err != nil && previous != nil {
		own.addrs = previous.addrs
	}
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil {
			own.addrs = append(own.addrs, p.Addr().Unmap())
		}
	}
	if own.local, err = localRanges(); err != nil && previous != nil {
		own.local = previous.local
	}
	return own
}
