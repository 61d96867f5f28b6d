package egress

import (
	"errors"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/base/dest"
)

var errForbidden = errors.New("the exit does not connect to this address")

const smtpPort = 25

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
	case dest.Covers(e.policy.Load().Allow, ip):
		return true
	case dest.BehindNAT64(ip) != ip:
		return e.permitsHost(dest.BehindNAT64(ip))
	}
	return isPublic(ip) && !e.isOwn(ip) && !e.isExit(ip)
}

func isPublic(ip netip.Addr) bool { return dest.ClassOf(ip) == dest.Public }

// SetExits names the network's other exits, which are refused like this one.
// Their firewalls admit this exit, and would otherwise admit its clients too.
// Relays are not refused, since a refusal would tell a client that it had found one.
func (e *Egress) SetExits(addrs []netip.Addr) { e.exits.Store(&addrs) }

func (e *Egress) isExit(ip netip.Addr) bool {
	exits, others := e.exits.Load(), e.others.Load()
	return exits != nil && slices.Contains(*exits, ip) || others != nil && dest.Covers((*others)[blockOf(ip)], ip)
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
