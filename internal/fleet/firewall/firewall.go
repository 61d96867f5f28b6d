// Package firewall hides an exit's ports from all but the network's own nodes.
//
// The rules follow from the nodes' signed settings, and the exit puts them on its own sockets
// as kernel filters. So they always fit the address that it has bound, and change as the fleet does.
// Recent kernels filter a TCP socket only for a process with CAP_NET_ADMIN.
// A filter can only drop, so a [Refuser] answers strangers as the machine's closed ports do.
// The ports check their callers' keys with or without them.
package firewall

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// A Rule lists the sources that a port admits. A nil one admits all.
type Rule []netip.Prefix

// Rules are those of one exit.
type Rules struct {
	Trunks  Rule // its own port, UDP
	Mesh    Rule // its own port, TCP
	Control Rule // two above, TCP
	// Known has every source that is or was the network's. A port that does not admit one is silent to
	// it, and never refuses it, since a node takes a refusal for a sign that the exit has died.
	Known Rule
	// Unplaced are the nodes whose sources are not all known, so that their ports are left open.
	Unplaced []fleet.NodeID
}

// Localhost admits nobody else. Every other rule includes it.
var Localhost = Rule{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("::1/128")}

// For returns the rules of the exit at an address, given its settings and the fleet's records.
func For(exit netip.Addr, s *nodefile.Settings, records *ledger.Ledger) (rules Rules) {
	if !s.Firewall {
		return rules
	}
	// A file has the relays' settings but not their records, and an earlier release signed no settings.
	admitted, open := map[fleet.Role]Rule{}, map[fleet.Role]bool{}
	// A retired exit that comes back would serve by its old records until it hears of its retirement, at a control port.
	var former Rule
	rules.Known = slices.Concat(Localhost, s.OperatorFrom)
	consider := func(id fleet.NodeID, role fleet.Role, sources fleet.Sources) {
		rules.Known = append(rules.Known, sources.Ranges...)
		switch {
		case records.Retired(id):
			if role == fleet.RoleExit && !records.Seized(id) {
				former = append(former, sources.Ranges...)
			}
		case sources.Known&fleet.FamilyOf(exit) == 0:
			open[role], rules.Unplaced = true, append(rules.Unplaced, id)
		default:
			admitted[role] = append(admitted[role], sources.Ranges...)
		}
	}
	for _, r := range records.AllSettings() {
		consider(r.Settings.Node, r.Settings.Role, r.Settings.Sources)
	}
	for _, r := range records.Nodes() {
		switch id := fleet.NodeID(r.Key().ID); {
		case records.Settings(id) != nil:
		case r.Exit != nil:
			consider(id, fleet.RoleExit, fleet.Sources{})
		default:
			consider(id, fleet.RoleRelay, fleet.Sources{})
		}
	}
	exits, relays := admitted[fleet.RoleExit], admitted[fleet.RoleRelay]
	if !open[fleet.RoleRelay] {
		rules.Trunks = slices.Concat(Localhost, relays)
	}
	if !open[fleet.RoleExit] {
		rules.Mesh = slices.Concat(Localhost, exits)
	}
	if len(open) == 0 && len(s.OperatorFrom) > 0 {
		rules.Control = slices.Concat(Localhost, exits, former, relays, s.OperatorFrom)
	}
	return rules
}

// Operators returns the ranges from which an exit admits the operator. It is nil if the exit admits all.
func Operators(s *nodefile.Settings) Rule {
	if !s.Firewall || len(s.OperatorFrom) == 0 {
		return nil
	}
	return s.OperatorFrom
}

// Covers reports whether r admits every address of a range.
func (r Rule) Covers(sources netip.Prefix) bool {
	return r == nil || slices.ContainsFunc(r, func(p netip.Prefix) bool { return p.Bits() <= sources.Bits() && p.Contains(sources.Addr()) })
}

// Admits reports whether r admits an address.
func (r Rule) Admits(source netip.Addr) bool {
	return r.Covers(only(source))
}

// Familiar returns the addresses of the nodes in service and of the operators, as far as the records have them.
func Familiar(s *nodefile.Settings, records *ledger.Ledger) Rule {
	familiar := slices.Concat(Localhost, s.OperatorFrom)
	for _, r := range records.AllSettings() {
		if !records.Retired(r.Settings.Node) {
			familiar = append(familiar, r.Settings.Sources.Ranges...)
		}
	}
	for _, r := range records.Nodes() {
		switch {
		case r.State == fleet.Retired:
		case r.Exit != nil:
			familiar = append(familiar, only(r.Exit.Addr.Addr()))
		default:
			familiar = append(familiar, only(r.Relay.Addr.Addr()))
		}
	}
	return familiar
}

func only(ip netip.Addr) netip.Prefix { return netip.PrefixFrom(ip, ip.BitLen()) }
