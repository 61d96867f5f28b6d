package egress

import (
	"errors"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/base/dest"
)

var errForbidden = errors.New("the exit does not connect to this address")

const smtpPort = 25

var (
	globalIPv6 = netip.MustParsePrefix("2000::/3")
	carrierNAT = netip.MustParsePrefix("100.64.0.0/10")
	nat64      = netip.MustParsePrefix("64:ff9b::/96")

	// special is what remains of IANA's special-purpose registries once IPv6 is
	// confined to globalIPv6.
	special = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),
		netip.MustParsePrefix("10.0.0.0/8"),
		carrierNAT,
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

// A Policy is the part of a Config that may change.
type Policy struct {
	Allow     []netip.Prefix
	AllowSMTP bool
	Machine   []netip.Addr // those that the operator says are this machine's, though no interface need have them
}

// SetPolicy decides on new connections and datagrams from now on.
func (e *Egress) SetPolicy(p Policy) { e.policy.Store(&p) }

// Permits reports whether clients may reach an address.
func (e *Egress) Permits(to netip.AddrPort) bool {
	e.learnNewRanges()
	return e.permitsAsKnown(to)
}

// permitsAsKnown saves a system call where nothing is about to be sent to the address.
func (e *Egress) permitsAsKnown(to netip.AddrPort) bool {
	return to.Port() != 0 && (to.Port() != smtpPort || e.policy.Load().AllowSMTP) && (e.permitsHost(to.Addr()) || e.isPages(to)) && !e.denies(dest.FromAddrPort(to))
}

// SetPages names the ports of the accounts' pages, which clients may reach though they are on an exit's machine.
func (e *Egress) SetPages(ports []netip.AddrPort) { e.pages.Store(&ports) }

func (e *Egress) isPages(to netip.AddrPort) bool {
	ports, ip := e.pages.Load(), to.Addr().Unmap()
	return ports != nil && isPublic(ip) && slices.Contains(*ports, netip.AddrPortFrom(ip, to.Port()))
}

func (e *Egress) permitsHost(ip netip.Addr) bool {
	ip = ip.Unmap().WithZone("")
	switch {
	case !ip.IsValid() || ip.IsUnspecified(): // the kernel would take it for loopback
		return false
	case covers(e.policy.Load().Allow, ip):
		return true
	case nat64.Contains(ip):
		return e.permitsHost(behindNAT64(ip))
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

func covers(ranges []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(ip) })
}
