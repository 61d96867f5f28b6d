package kit

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// A firewall knows who may reach the exits.
type firewall struct {
	network   fleet.PublicKey
	nodes     []*authority.Node // in service
	sources   map[fleet.Role][]netip.Prefix
	operators []netip.Prefix
	obsolete  string // commands that delete retired exits' tables
}

func newFirewall(a *authority.Authority, operators []netip.Prefix) *firewall {
	f := &firewall{network: a.PublicKey(), nodes: a.InService(), sources: map[fleet.Role][]netip.Prefix{}, operators: operators}
	for _, n := range a.Nodes() {
		if n.State != fleet.Retired {
			f.sources[n.Role] = append(f.sources[n.Role], sourcesOf(n, a.History(n.ID))...)
		} else if n.Role == fleet.RoleExit {
			f.obsolete += deletion(f.table(n)) + deletion(earlierTable(n))
		}
	}
	return f
}

// table names a node's rules apart from those of any other network on its machine.
func (f *firewall) table(n *authority.Node) string {
	return fmt.Sprintf("larchway_%x_%d", f.network[:6], n.ID)
}

// earlierTable is what earlier releases called them.
func earlierTable(n *authority.Node) string { return fmt.Sprintf("larchway_%d", n.ID) }

// deletion returns commands that delete a table, and succeed if there is none.
func deletion(table string) string {
	return fmt.Sprintf("table inet %s\ndelete table inet %[1]s\n", table)
}

// sourcesOf returns the addresses from which n may send. A relay that has lost its state
// starts at the address in its file, however old, and must be heard to learn where it is now.
func sourcesOf(n *authority.Node, history []*authority.Node) (sources []netip.Prefix) {
	add := func(ip netip.Addr) {
		if p := netip.PrefixFrom(ip, ip.BitLen()); ip.IsGlobalUnicast() && !slices.Contains(sources, p) {
			sources = append(sources, p)
		}
	}
	sources = slices.Clone(n.MoveWithin)
	for _, entry := range history {
		if n.Role == fleet.RoleRelay && (entry.Record.Moves == 0 || slices.ContainsFunc(history, func(earlier *authority.Node) bool {
			return slices.Contains(earlier.Spares, entry.Addr)
		})) {
			add(entry.Addr.Addr())
		}
	}
	for _, addr := range append([]netip.AddrPort{n.Addr, n.Settings.Listen}, n.Spares...) {
		add(addr.Addr())
	}
	for _, ip := range n.Machine {
		add(ip)
	}
	return sources
}

// machine returns the addresses that are known to be those of n's own machine.
// Behind a proxy, its public address may be a CDN's.
func machine(n *authority.Node) []netip.Addr {
	own := n.Addr.Addr()
	if n.Settings.BehindProxy {
		if own = n.Settings.Listen.Addr(); !own.IsGlobalUnicast() || own.IsPrivate() {
			return n.Machine
		}
	}
	return slices.Concat(n.Machine, []netip.Addr{own})
}

// unplaced returns the nodes in a role that reach exit from an address that is not known.
func (f *firewall) unplaced(role fleet.Role, exit *authority.Node) (names []string) {
	otherFamily := func(ip netip.Addr) bool { return ip.Is4() != exit.Addr.Addr().Is4() }
	for _, n := range f.nodes {
		if n.Role != role {
			continue
		}
		own := machine(n)
		spareIsElsewhere := len(n.Machine) == 0 && slices.ContainsFunc(n.Spares, func(spare netip.AddrPort) bool { return otherFamily(spare.Addr()) })
		if len(slices.DeleteFunc(slices.Clone(own), otherFamily)) == 0 || spareIsElsewhere || n.Unsure {
			names = append(names, n.Name)
		}
	}
	return names
}

func (f *firewall) warnings() []string {
	var names []string
	for _, n := range f.nodes {
		if n.Role == fleet.RoleExit {
			names = slices.Concat(names, f.unplaced(fleet.RoleExit, n), f.unplaced(fleet.RoleRelay, n))
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("it is not known from which address these reach some exits, whose firewalls therefore leave ports open to all: %s. "+
		`Give each its machine's IPv4 and IPv6 addresses with "larchway node set --machine", and run this again.`, strings.Join(slices.Compact(names), ", "))}
}

// of returns rules that concern only the node's own ports, so they cannot lock anybody out.
func (f *firewall) of(n *authority.Node) string {
	port := n.Addr.Port()
	if listen := n.Settings.Listen; listen.IsValid() {
		port = listen.Port()
	}
	rules := fmt.Sprintf("\t\t# Port %d is public, for TCP and UDP. Open it in any other firewall too.\n", port)
	if n.Role == fleet.RoleExit {
		exits, relays := f.sources[fleet.RoleExit], f.sources[fleet.RoleRelay]
		exitsKnown, relaysKnown := f.unplaced(fleet.RoleExit, n) == nil, f.unplaced(fleet.RoleRelay, n) == nil
		// The script reads the comment, to move the rules to the port in the server's file.
		if rules = fmt.Sprintf("\t\t# The exit listens on port %d\n\t\tiif lo accept\n", port); relaysKnown {
			rules += only("udp", port, relays)
		}
		if exitsKnown {
			rules += only("tcp", port, exits)
		}
		if len(f.operators) > 0 && exitsKnown && relaysKnown {
			rules += only("tcp", port+2, slices.Concat(exits, relays, f.operators))
		}
	}
	return f.obsolete + deletion(earlierTable(n)) + fmt.Sprintf("table inet %s\nflush table inet %[1]s\ntable inet %[1]s {\n"+
		"\tchain input {\n\t\ttype filter hook input priority 0\n%s\t}\n}\n", f.table(n), rules)
}

// only returns the rules that close a port to all but some sources.
func only(protocol string, port uint16, sources []netip.Prefix) (rules string) {
	var byFamily [2][]string
	for _, p := range sources {
		if p.Addr().Is4() {
			byFamily[0] = append(byFamily[0], p.String())
		} else {
			byFamily[1] = append(byFamily[1], p.String())
		}
	}
	for i, family := range []string{"ip", "ip6"} {
		if len(byFamily[i]) > 0 {
			rules += fmt.Sprintf("\t\t%s dport %d %s saddr { %s } accept\n", protocol, port, family, strings.Join(byFamily[i], ", "))
		}
	}
	return rules + fmt.Sprintf("\t\t%s dport %d drop\n", protocol, port)
}
