package authority

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// maxDelegations keeps a relay's file small. A hook has no such limit.
const maxDelegations = 1024

// MayMove reports whether the relay has anywhere to go by itself.
func (s *NodeSpec) MayMove() bool { return len(s.Spares)+len(s.MoveWithin) > 0 }

func (a *Authority) checkSpares(n *Node) error {
	switch {
	case len(n.Spares)+len(n.MoveWithin) > maxDelegations:
		return fmt.Errorf("a relay has at most %d spares and ranges", maxDelegations)
	case slices.ContainsFunc(n.MoveWithin, netip.Prefix.IsSingleIP):
		return errors.New("a range of one address is a spare: give it with --spare")
	case len(n.MoveWithin) > 0 && n.Settings.MoveHook == "":
		return errors.New("--move-within is for the addresses that a --move-hook gives")
	}
	own := map[netip.AddrPort]bool{n.Addr: true}
	for _, spare := range n.Spares {
		if own[spare] {
			return fmt.Errorf("address %s is given twice", spare)
		}
		own[spare] = true
	}
	for _, other := range a.nodes {
		if other.ID == n.ID || other.State == fleet.Retired {
			continue
		}
		if i := slices.IndexFunc(other.Spares, func(spare netip.AddrPort) bool { return own[spare] }); i >= 0 {
			return fmt.Errorf("address %s is a spare of relay %q", other.Spares[i], other.Name)
		}
		if other.Record.Moves == 0 && slices.Contains(n.Spares, other.Addr) {
			return fmt.Errorf("spare %s is the address of %s %q", other.Addr, other.Role, other.Name)
		}
	}
	return nil
}

// delegate signs where a relay may move, for as long as n.Record is the authority's last word on it.
func (a *Authority) delegate(n *Node) (signed [][]byte, err error) {
	if !n.MayMove() {
		return nil, nil
	}
	d := fleet.Delegation{Relay: n.ID, Revision: n.Record.Granted(), Key: fleet.MoveSigner([32]byte(n.Seed)).Public(), Pool: n.Pool}
	allow := func(within netip.Prefix, port uint16) {
		d.Range, d.Port = within, port
		one, failed := a.signer.SignDelegation(d)
		signed, err = append(signed, one), errors.Join(err, failed)
	}
	spares := n.Spares
	if n.Record.Moves > 0 && len(spares) > 0 { // a relay that has moved looks for those after its own
		spares = slices.Concat([]netip.AddrPort{n.Addr}, spares)
	}
	for _, spare := range spares {
		allow(netip.PrefixFrom(spare.Addr(), spare.Addr().BitLen()), spare.Port())
	}
	for _, within := range n.MoveWithin {
		allow(within, n.Addr.Port())
	}
	return signed, err
}
