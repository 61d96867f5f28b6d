package routes

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/dest"
)

const (
	mark     = 0x4c57 // "LW"; also the number of the table
	table    = mark
	priority = 19500 // of the rule for look-ups; the main table's is 32766
	// earlyPriority is that of the same rule for packets that another program has marked. It comes
	// before that program's own rules, which would send them to an uplink, where the firewall drops them.
	earlyPriority = 90
	// lastResort is the metric of the table's "unreachable". The device's route has the default, which is lower.
	lastResort = 1 << 20
	// hopLimit tells the machine's own packets from its guests', which lose a hop
	// in being forwarded (RFC 5082).
	hopLimit = 255
)

// A family is one version of IP.
type family struct {
	id int
	// address is the device's. That of IPv6 is a unique local one, which makes
	// programs prefer IPv4 where a host has both: the exit may have no IPv6, and
	// a connection here succeeds before it is tried.
	address netip.Addr
	// local is what may be reached outside the tunnel. It is fixed, since the
	// network could otherwise draw any site out by announcing a route to it.
	local []netip.Prefix
}

var families = []family{
	{unix.AF_INET, netip.MustParseAddr("192.0.0.6"), localOfLength(32)}, // from the range for such uses, RFC 7335
	{unix.AF_INET6, netip.MustParseAddr("fd4c:6172:6368::1"), localOfLength(128)},
}

// localOfLength returns the private and the link's ranges whose addresses have so many bits.
func localOfLength(bits int) []netip.Prefix {
	local := slices.DeleteFunc(slices.Concat(dest.PrivateRanges, dest.LinkRanges), func(p netip.Prefix) bool { return p.Addr().BitLen() != bits })
	slices.SortFunc(local, netip.Prefix.Compare)
	return local
}

// privateRanges are the local ones that a router forwards, and so an exit may serve.
var privateRanges = dest.PrivateRanges

func isPrivate(subnet netip.Prefix) bool {
	return slices.ContainsFunc(privateRanges, func(p netip.Prefix) bool { return p.Bits() <= subnet.Bits() && p.Overlaps(subnet) })
}

func isDevices(ip net.IP) bool {
	return slices.ContainsFunc(families, func(f family) bool { return ip.Equal(f.address.AsSlice()) })
}

func prefixes(texts ...string) (list []netip.Prefix) {
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

func ipNet(addr netip.Addr, bits int) *net.IPNet {
	return &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(bits, addr.BitLen())}
}

func prefixOf(n *net.IPNet) netip.Prefix {
	addr, _ := netip.AddrFromSlice(n.IP)
	bits, _ := n.Mask.Size()
	return netip.PrefixFrom(addr.Unmap(), bits)
}

func (f family) everything() *net.IPNet {
	return ipNet(netip.PrefixFrom(f.address, 0).Masked().Addr(), 0)
}

// eachFamily passes over a family that the kernel lacks.
func eachFamily(do func(family) error) error {
	var errs []error
	for _, f := range families {
		if err := do(f); !errors.Is(err, unix.EAFNOSUPPORT) && !errors.Is(err, unix.EOPNOTSUPP) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// block adds what is missing and removes no protection, so a restart leaves no gap.
func (f family) block(s *summary) error {
	if err := s.ensure(f.lastResort()); err != nil {
		return fmt.Errorf("adding a route: %w", err)
	}
	if err := addRules(f.rules()...); err != nil {
		return err
	}
	return errors.Join(f.keepProhibitions(), f.overtakeDetours(s), removeRules(f.formerSourceRule()))
}

func addRules(rules ...*netlink.Rule) error {
	for _, rule := range rules {
		if err := netlink.RuleAdd(rule); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("adding a routing rule: %w", err)
		}
	}
	return nil
}

func removeRules(rules ...*netlink.Rule) error {
	for _, rule := range slices.Backward(rules) {
		var err error
		for err == nil {
			err = netlink.RuleDel(rule)
		}
		if !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("removing a routing rule: %w", err)
		}
	}
	return nil
}

func (f family) lastResort() *netlink.Route {
	return &netlink.Route{Table: table, Dst: f.everything(), Type: unix.RTN_UNREACHABLE, Priority: lastResort}
}

var errIncomplete = errors.New("a route or a rule is missing")

// keepsIn reports whether the routing layer of the kill switch is whole.
func (s *summary) keepsIn() bool {
	return eachFamily(func(f family) error { return f.check(s) }) == nil
}

// check returns nil if what keeps traffic in is there. It needs no privilege.
func (f family) check(s *summary) error {
	rules, err := f.listRules()
	if err != nil {
		return err
	}
	leadsHere := func(rank uint32) bool {
		return slices.ContainsFunc(rules, func(r listedRule) bool {
			return r.number(unix.FRA_PRIORITY) == priority+rank && r.number(unix.FRA_TABLE) == table
		})
	}
	if !leadsHere(0) || !leadsHere(2) || !s.has(f.lastResort()) {
		return errIncomplete
	}
	return nil
}

// rules are in an order in which adding them never catches the client's own packets.
// One rule cannot both match a port and exclude a mark, so those jump over the rest.
func (f family) rules() []*netlink.Rule {
	rest := f.rule(priority+2, table)
	rest.Mark, rest.Invert = mark, true
	rules := slices.Concat(f.jumpOver(priority, mark), f.lookUpRules(priority, f.localRules(f.localRule)), []*netlink.Rule{rest})
	early := append(f.jumpOver(earlyPriority, 0, mark), f.lookUpRules(earlyPriority, f.localRules(f.earlyLocalRule))...)
	return slices.Concat(rules, early, []*netlink.Rule{f.rule(earlyPriority+2, table)}, f.renewalRules())
}

// renewalRules take the machine's DHCP past all of ours. A lease is renewed from a socket that may be tied to no
// link, and through the tunnel it would tell the exit the user's address, and the provider the exit's.
func (f family) renewalRules() (rules []*netlink.Rule) {
	if f.id != unix.AF_INET {
		return nil
	}
	for _, first := range []int{priority, earlyPriority} {
		rule := f.rule(first-1, unix.RT_TABLE_UNSPEC)
		rule.IifName, rule.IPProto, rule.Goto = "lo", unix.IPPROTO_UDP, first+3
		rule.Sport, rule.Dport = netlink.NewRulePortRange(dhcpClientPort, dhcpClientPort), netlink.NewRulePortRange(dhcpServerPort, dhcpServerPort)
		rules = append(rules, rule)
	}
	return rules
}

// jumpOver takes packets with these marks past the three priorities from first on.
func (f family) jumpOver(first int, marks ...uint32) []*netlink.Rule {
	landing := f.rule(first+3, unix.RT_TABLE_UNSPEC)
	landing.Type = unix.FR_ACT_NOP
	rules := []*netlink.Rule{landing}
	for _, m := range marks {
		jump := f.rule(first-1, unix.RT_TABLE_UNSPEC)
		jump.Mark, jump.Mask, jump.Goto = m, new(^uint32(0)), landing.Priority
		rules = append(rules, jump)
	}
	return rules
}

// lookUpRules puts the rule for look-ups before the local ones. What comes from the device is no look-up, whatever its port.
func (f family) lookUpRules(priority int, local []*netlink.Rule) []*netlink.Rule {
	lookUps, replies := f.rule(priority, table), f.rule(priority-1, unix.RT_TABLE_UNSPEC)
	lookUps.Dport = netlink.NewRulePortRange(dnsPort, dnsPort)
	replies.IifName, replies.Goto = Device, priority+1
	return slices.Concat([]*netlink.Rule{lookUps}, local, []*netlink.Rule{replies})
}

func (f family) localRule() *netlink.Rule {
	rule := f.rule(priority+1, unix.RT_TABLE_MAIN)
	rule.SuppressPrefixlen = 0
	return rule
}

// earlyLocalRule leaves local destinations to the other program's rules, since they may be its VPN's.
func (f family) earlyLocalRule() *netlink.Rule {
	rule := f.rule(earlyPriority+1, unix.RT_TABLE_UNSPEC)
	rule.Goto = earlyPriority + 3
	return rule
}

func only(to netip.Prefix, rule *netlink.Rule) *netlink.Rule {
	rule.Dst = ipNet(to.Addr(), to.Bits())
	return rule
}

// localRules makes a rule for each local range, and one for replies to a guest, whose address may be a public one.
func (f family) localRules(newRule func() *netlink.Rule) (rules []*netlink.Rule) {
	for _, p := range f.local {
		rules = append(rules, only(p, newRule()))
	}
	replies := newRule()
	replies.IifName = Device
	return append(rules, replies)
}

func (f family) rule(priority, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Table = f.id, priority, table
	return rule
}

// unblock removes the rules, and empties the table.
func (f family) unblock() error {
	if err := removeRules(f.rules()...); err != nil {
		return err
	}
	rules, err1 := f.listRules()
	s, err2 := summarize()
	err := errors.Join(err1, err2, removeExceptions(rules, nil), f.overtakeDetours(new(summary)), f.routeToGuests(nil), f.fencePrivate(false))
	for _, route := range s.routes(f) {
		err = errors.Join(err, netlink.RouteDel(&route))
	}
	return err
}

// steer gives the device its address and its route, unless it has them.
func (f family) steer(s *summary, link netlink.Link) error {
	err := netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(f.address, f.address.BitLen()), Flags: unix.IFA_F_NODAD})
	if f.id == unix.AF_INET6 && errors.Is(err, unix.EACCES) {
		return nil // IPv6 is turned off for the device, so it stays unreachable
	}
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	if err := f.fencePrivate(false); err != nil {
		return err
	}
	return s.ensure(&netlink.Route{Table: table, Dst: f.everything(), Type: unix.RTN_UNICAST, LinkIndex: link.Attrs().Index, Src: f.address.AsSlice(), Hoplimit: hopLimit})
}
