package authority

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// maxHopAddrs is as many as fit in a relay's record.
const maxHopAddrs = 4

// IsGate reports whether a hop's own carriers go to the node.
func (n *NodeSpec) IsGate() bool { return fleet.IsGatePool(n.Pool) }

// IsInner reports whether users reach the node through a hop.
func (n *NodeSpec) IsInner() bool { return n.Hop != "" }

func (n *Node) endpoints() fleet.Endpoints {
	if n.IsInner() && len(n.HopAddrs) > 0 {
		return fleet.EndpointsAtHop(n.Hop, n.HopAddrs, n.HopUDP)
	}
	return fleet.UsualEndpoints(n.Settings.BehindProxy)
}

// checkHopRole finds what does not suit a gate or an inner relay by itself.
func (n *Node) checkHopRole() error {
	switch {
	case (n.IsGate() || n.IsInner()) && n.Settings.CellAddresses > 0:
		return errors.New("a hop's gate or inner relay cannot serve cells")
	case n.IsInner() != (len(n.HopAddrs) > 0):
		return errors.New("behind-hop and hop-addr go together")
	case n.HopUDP && !n.IsInner():
		return errors.New("hop-udp is for a relay with behind-hop")
	case !n.IsInner():
		return nil
	case n.Role != fleet.RoleRelay:
		return errors.New("behind-hop is for relays")
	case n.Pool == "" || n.IsGate():
		return errors.New("a relay behind a hop needs a pool for the accounts that you trust with the hop's address, such as --pool friends")
	case n.Settings.BehindProxy || n.MayMove():
		return errors.New("a relay behind a hop takes neither behind-proxy nor addresses to move to")
	case len(n.HopAddrs) > maxHopAddrs:
		return fmt.Errorf("a relay can have %d of a hop's addresses at most", maxHopAddrs)
	}
	return fleet.CheckHopName(n.Hop)
}

// checkHopNeighbours keeps a hop from learning any node's address but its gates'. Either node may be the one that is being changed.
func checkHopNeighbours(n, other *Node) error {
	return cmp.Or(n.checkApartFrom(other), other.checkApartFrom(n))
}

// checkApartFrom reports why other cannot be where it is, if n is a gate or an inner relay.
func (n *Node) checkApartFrom(other *Node) error {
	mustBeApart := n.IsGate() && other.Pool != n.Pool || n.IsInner() && other.Role == fleet.RoleExit
	for _, ip := range n.knownAddrs() {
		if mustBeApart && slices.Contains(other.knownAddrs(), ip) {
			return fmt.Errorf("%q serves a hop, and so cannot share the address %s with %s %q", n.Name, ip, other.Role, other.Name)
		}
	}
	for _, addr := range n.HopAddrs {
		if slices.Contains(slices.Concat(n.knownAddrs(), other.knownAddrs()), addr.Addr()) {
			return fmt.Errorf("the hop %q needs a server of its own, and a node has its address %s", n.Hop, addr.Addr())
		}
		samePort := func(theirs netip.AddrPort) bool { return theirs.Port() == addr.Port() }
		if other.Hop == n.Hop && slices.ContainsFunc(other.HopAddrs, samePort) {
			return fmt.Errorf("port %d of the hop %q cannot lead to both %q and %q", addr.Port(), n.Hop, n.Name, other.Name)
		}
	}
	return nil
}

// checkNoMirrorAt reports why a mirror cannot have an address, if n is a gate or an inner relay.
// Every link names the mirrors, and a hop must learn of none.
func (n *Node) checkNoMirrorAt(ip netip.Addr) error {
	if n.IsGate() && slices.Contains(n.knownAddrs(), ip) {
		return fmt.Errorf("%q serves a hop, and so cannot share the address %s with a mirror or the accounts service", n.Name, ip)
	}
	if slices.ContainsFunc(n.HopAddrs, func(addr netip.AddrPort) bool { return addr.Addr() == ip }) {
		return fmt.Errorf("the hop %q cannot share the address %s with a mirror or the accounts service, which every link names", n.Hop, ip)
	}
	return nil
}

// CheckMirrorAddr reports why a mirror, or the pages, cannot be at an address.
func (a *Authority) CheckMirrorAddr(ip netip.Addr) error {
	for _, n := range a.InService() {
		if err := n.checkNoMirrorAt(ip); err != nil {
			return err
		}
	}
	return nil
}

// checkApartFromMirrors is CheckMirrorAddr for a node that comes after them.
func (a *Authority) checkApartFromMirrors(n *Node) error {
	err := n.checkNoMirrorAt(a.pages.Host.Addr.Addr())
	for _, m := range a.mirrors {
		err = cmp.Or(err, n.checkNoMirrorAt(m.Addr.Addr()))
	}
	return err
}

// SetMirrors is the Registrar's, and also refuses a new mirror at the address of a hop or a gate.
func (a *Authority) SetMirrors(mirrors []fleet.Mirror) error {
	for _, m := range mirrors {
		if err := a.CheckMirrorAddr(m.Addr.Addr()); err != nil && !slices.Contains(a.mirrors, m) {
			return err
		}
	}
	return a.Registrar.SetMirrors(mirrors)
}

// knownAddrs returns all that the node's machine is known to have, be they spare.
func (n *Node) knownAddrs() []netip.Addr {
	addrs := slices.Clone(n.MachineAddrs())
	for _, spare := range n.Spares {
		addrs = append(addrs, spare.Addr())
	}
	return addrs
}

// checkNodesPoolChange keeps gates and other relays apart. Clients keep using a relay that they know, whichever pool it moves to.
func checkNodesPoolChange(before, after *Node) error {
	if before.Pool != after.Pool && (before.IsGate() || after.IsGate()) {
		return errors.New("a relay cannot move into or out of a hop's pool, since those who know it would go on using it; retire it, and add another")
	}
	return nil
}

// checkPoolChange keeps a hop's account confined, and a person's usable. A hop would keep all that it had learned in another pool.
func checkPoolChange(before, after fleet.Account) error {
	if before.Pool != after.Pool && (before.IsHop() || after.IsHop()) {
		return errors.New("an account cannot move into or out of a hop's pool; issue a new one")
	}
	return nil
}
