package routes

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	mark     = 0x4c57 // "LW"; also the number of the table
	table    = mark
	priority = 19500 // of the rule for look-ups; the main table's is 32766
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
	{unix.AF_INET, netip.MustParseAddr("192.0.0.6"), // from the range for such uses, RFC 7335
		prefixes("10.0.0.0/8", "100.64.0.0/10", "169.254.0.0/16", "172.16.0.0/12", "192.168.0.0/16", "224.0.0.0/4", "255.255.255.255/32")},
	{unix.AF_INET6, netip.MustParseAddr("fd4c:6172:6368::1"), prefixes("fc00::/7", "fe80::/10", "ff00::/8")},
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

// block adds what is missing and removes nothing, so a restart leaves no gap.
func (f family) block() error {
	if err := f.ensure(f.lastResort()); err != nil {
		return fmt.Errorf("adding a route: %w", err)
	}
	for _, rule := range f.rules() {
		if err := netlink.RuleAdd(rule); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("adding a routing rule: %w", err)
		}
	}
	return nil
}

func (f family) lastResort() *netlink.Route {
	return &netlink.Route{Table: table, Dst: f.everything(), Type: unix.RTN_UNREACHABLE, Priority: lastResort}
}

// has reports whether the table has a route of this type, and device if it has one.
func (f family) has(want *netlink.Route) bool {
	routes, _ := f.routes()
	return slices.ContainsFunc(routes, func(r netlink.Route) bool {
		return r.Type == want.Type && r.Dst.String() == want.Dst.String() && (want.LinkIndex == 0 || r.LinkIndex == want.LinkIndex)
	})
}

// ensure leaves a route that is there alone, since replacing it counts as a change.
func (f family) ensure(route *netlink.Route) error {
	if f.has(route) {
		return nil
	}
	return netlink.RouteReplace(route)
}

var errIncomplete = errors.New("a route or a rule is missing")

// check returns nil if what keeps traffic in is there. It needs no privilege.
func (f family) check() error {
	rules, err := whole(func() ([]netlink.Rule, error) { return netlink.RuleList(f.id) })
	if err != nil {
		return err
	}
	leadsHere := func(rank int) bool {
		return slices.ContainsFunc(rules, func(r netlink.Rule) bool { return r.Priority == priority+rank && r.Table == table })
	}
	if !leadsHere(0) || !leadsHere(2) || !f.has(f.lastResort()) {
		return errIncomplete
	}
	return nil
}

// rules are in an order in which adding them never catches the client's own packets.
// One rule cannot both match a port and exclude a mark, so those jump over the rest.
func (f family) rules() []*netlink.Rule {
	dns, rest := f.rule(0, table), f.rule(2, table)
	dns.Dport = netlink.NewRulePortRange(dnsPort, dnsPort)
	rest.Mark, rest.Invert = mark, true
	rules := append(f.jumpRules(), dns)
	for _, p := range f.local {
		local := f.localRule()
		local.Dst = ipNet(p.Addr(), p.Bits())
		rules = append(rules, local)
	}
	replies := f.localRule() // to a guest, whose address may be a public one
	replies.IifName = Device
	return append(rules, replies, rest)
}

func (f family) jumpRules() []*netlink.Rule {
	landing, jump := f.rule(3, unix.RT_TABLE_UNSPEC), f.rule(-1, unix.RT_TABLE_UNSPEC)
	landing.Type = unix.FR_ACT_NOP
	jump.Mark, jump.Goto = mark, landing.Priority
	return []*netlink.Rule{landing, jump}
}

func (f family) localRule() *netlink.Rule {
	rule := f.rule(1, unix.RT_TABLE_MAIN)
	rule.SuppressPrefixlen = 0
	return rule
}

func (f family) rule(rank, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Table = f.id, priority+rank, table
	return rule
}

// unblock removes the rules, whatever they match, and empties the table.
func (f family) unblock() error {
	for _, rule := range append([]*netlink.Rule{f.rule(2, table), f.localRule(), f.rule(0, table)}, f.jumpRules()...) {
		var err error
		for err == nil {
			err = netlink.RuleDel(rule)
		}
		if !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("removing a routing rule: %w", err)
		}
	}
	left, err := f.routes()
	for _, route := range left {
		err = errors.Join(err, netlink.RouteDel(&route))
	}
	return err
}

func (f family) routes() ([]netlink.Route, error) {
	return whole(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(f.id, &netlink.Route{Table: table}, netlink.RT_FILTER_TABLE)
	})
}

// steer gives the device its address and its route, unless it has them.
func (f family) steer(link netlink.Link) error {
	err := netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(f.address, f.address.BitLen()), Flags: unix.IFA_F_NODAD})
	if f.id == unix.AF_INET6 && errors.Is(err, unix.EACCES) {
		return nil // IPv6 is turned off for the device, so it stays unreachable
	}
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	return f.ensure(&netlink.Route{Table: table, Dst: f.everything(), Type: unix.RTN_UNICAST, LinkIndex: link.Attrs().Index, Src: f.address.AsSlice(), Hoplimit: hopLimit})
}
