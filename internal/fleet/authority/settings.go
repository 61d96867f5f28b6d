package authority

import (
	"net/netip"
	"reflect"
	"slices"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// signSettings gives n, which is to be its node's next entry, its signed settings at a revision.
func (a *Authority) signSettings(n *Node, revision uint64) error {
	powers, err := a.powers(n)
	if err != nil {
		return err
	}
	entries := append(slices.Clone(a.History(n.ID)), n)
	signed := nodefile.Signed{Changes: changes(entries), Addr: n.Addr, Powers: powers}
	r, err := a.signer.SignRecord(fleet.Record{
		Revision: revision,
		Settings: &fleet.Settings{Node: n.ID, Role: n.Role, Sources: a.sources(entries), Sealed: signed.Seal([32]byte(n.Seed))},
	})
	if err == nil {
		n.SignedSettings = r.Signed
	}
	return err
}

func (a *Authority) powers(n *Node) (p nodefile.Powers, err error) {
	p.Machine = n.Machine
	if n.Settings.MirrorDir != "" {
		p.MirrorKey = a.mirrorKey()
	}
	if n.Role == fleet.RoleRelay && n.ServerName == "" {
		p.MadeUpName = n.Record.Relay.ServerName
	}
	if n.Role == fleet.RoleRelay {
		p.FormerNames = a.formerNames(n)
	}
	if err := a.grantCells(n, &p); err != nil {
		return p, err
	}
	p.Delegations, err = a.delegate(n)
	return p, err
}

// formerNames returns a relay's Powers.FormerNames, so that those outlast its disk.
func (a *Authority) formerNames(n *Node) (names []string) {
	const most = 16
	present := n.Record.Relay
	for _, entry := range slices.Backward(a.History(n.ID)) {
		was := entry.Record.Relay
		isKnown := was.ServerName == present.ServerName || slices.Contains(names, was.ServerName)
		if was.Secret == present.Secret && !isKnown && len(names) < most {
			names = append(names, was.ServerName)
		}
	}
	if names == nil {
		return nil
	}
	return append([]string{n.cover(present).Name()}, names...)
}

// changes returns the settings that any of a node's entries has set after the first, as the last has
// them. The others that are not at their defaults are there so that a file tells what it was before any edit.
func changes(entries []*Node) map[string]nodefile.Change {
	changed, last := map[string]nodefile.Change{}, entries[len(entries)-1]
	flags := new(*last.Settings).Flags(last.Role)
	for _, key := range last.Settings.Differences(last.Role, nodefile.Defaults(last.Role)) {
		changed[key] = nodefile.Change{Value: flags.Lookup(key).Value.String(), Revision: nodefile.FromTheStart}
	}
	for i, entry := range entries {
		if i == 0 && !entry.FromLog { // one that is from the log may stand for many
			continue
		}
		before := entries[max(0, i-1)]
		set := slices.Concat(entry.Given, entry.Settings.Differences(entry.Role, *before.Settings))
		new(*entry.Settings).Flags(entry.Role).VisitAll(func(f *pflag.Flag) {
			if before.Unsure || before.Edited || slices.Contains(set, f.Name) {
				changed[f.Name] = nodefile.Change{Value: f.Value.String(), Revision: entry.Record.Granted()}
			}
		})
	}
	return changed
}

// settingsRecord returns the node's signed settings, or nil if the folder has signed none.
func (n *Node) settingsRecord() *fleet.Record {
	r, _ := fleet.ParseRecord(n.SignedSettings) // nil for none
	return r
}

// SignSources signs again the settings of each node whose sources the exits' firewalls lack, as when
// the first firewall is turned on. It leaves the nodes' records, and so their leave to move, as they are.
func (a *Authority) SignSources() error {
	var signed []*Node
	for _, n := range a.InService() {
		var told fleet.Sources
		if r := n.settingsRecord(); r != nil {
			told = r.Settings.Sources
		}
		if n.Unsure || reflect.DeepEqual(told, a.sources(a.History(n.ID))) {
			continue
		}
		next := n.clone()
		next.Vacating = n.Vacating
		if err := a.signSettings(next, a.nextRevision(0)); err != nil {
			return err
		}
		signed = append(signed, next)
	}
	return a.commit(signed...)
}

// sources returns the addresses from which the node with these entries may send. They
// include a relay's spares, so the exits are told them only if some firewall needs them.
func (a *Authority) sources(entries []*Node) (s fleet.Sources) {
	n := entries[len(entries)-1]
	if !n.Settings.Firewall && !slices.ContainsFunc(a.nodes, func(exit *Node) bool { return exit.Settings.Firewall && exit.State != fleet.Retired }) {
		return s
	}
	add := func(ip netip.Addr) {
		if p := netip.PrefixFrom(ip, ip.BitLen()); (ip.IsGlobalUnicast() || ip.IsLoopback()) && !slices.Contains(s.Ranges, p) {
			s.Ranges = append(s.Ranges, p)
		}
	}
	s.Ranges = append(s.Ranges, n.MoveWithin...)
	// A relay that has lost its state starts at the address in its file, however old, and must be heard to learn where it is now.
	for _, entry := range entries {
		if n.Role == fleet.RoleRelay && (entry.Record.Moves == 0 || slices.ContainsFunc(entries, func(earlier *Node) bool {
			return slices.Contains(earlier.Spares, entry.Addr)
		})) {
			add(entry.Addr.Addr())
		}
	}
	for _, addr := range n.Former {
		if n.Role == fleet.RoleRelay {
			add(addr.Addr())
		}
	}
	for _, addr := range append([]netip.AddrPort{n.Addr, n.Settings.Listen}, n.Spares...) {
		add(addr.Addr())
	}
	for _, ip := range n.Machine {
		add(ip)
	}
	for _, ip := range n.MachineAddrs() {
		s.Known |= fleet.FamilyOf(ip)
	}
	for _, spare := range n.Spares {
		if len(n.Machine) == 0 { // from a spare of another family, it sends from an address that nobody has given
			s.Known &= fleet.FamilyOf(spare.Addr())
		}
	}
	return s
}

// MachineAddrs returns the addresses that are known to be those of the node's own machine.
// Behind a proxy, its public address may be a CDN's.
func (n *Node) MachineAddrs() []netip.Addr {
	own := n.Addr.Addr()
	if n.Settings.BehindProxy {
		if own = n.Settings.Listen.Addr(); !dest.IsGlobal(own) {
			return n.Machine
		}
	}
	return slices.Concat(n.Machine, []netip.Addr{own})
}
