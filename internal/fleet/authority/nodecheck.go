package authority

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

func (a *Authority) checkNode(n *Node) error {
	if err := checkNodeName(n.Name); err != nil && (n.Record == nil || n.Name != NameOf(n.Role, n.ID)) {
		return err
	}
	switch {
	case n.Role != fleet.RoleExit && n.Role != fleet.RoleRelay:
		return errors.New("a node's role is exit or relay")
	case n.Role == fleet.RoleExit && (n.Pool != "" || n.ServerName != "" || n.Fingerprint != 0 || n.Padding != nil || n.Pin != carrier.Pin{} ||
		n.MayMove() || n.NewSecret):
		return errors.New("pool, server name, fingerprint, padding, pin, secret and spares are for relays")
	case n.Role == fleet.RoleRelay && n.Zone != "":
		return errors.New("zones are for exits; relays go in pools")
	case n.CDNHost != "" && !n.Settings.BehindProxy:
		return errors.New("cdn-host is for a relay with behind-proxy")
	case n.Settings.OwnCertificate() && n.ServerName == "":
		return errors.New("a relay with a certificate of its own needs the server name or IP address that it is for")
	case !n.Settings.OwnCertificate() && n.Pin != carrier.Pin{}:
		return errors.New("a pin is for a relay with a certificate of its own; a generated one is always pinned")
	}
	if n.State == fleet.Retired {
		return nil // wherever a seized relay has moved, it can be retired
	}
	if err := cmp.Or(n.checkAddressAsName(), n.checkHopRole(), n.checkNameServerRole(), a.checkApartFromMirrors(n), a.checkSpares(n)); err != nil {
		return err
	}
	first, last := n.ports()
	for _, other := range a.nodes {
		if other.ID == n.ID || other.State == fleet.Retired {
			continue
		}
		if other.Name == n.Name {
			return fmt.Errorf("there is already a node named %q; \"larchway node set\" writes its file again", n.Name)
		}
		if err := cmp.Or(checkHopNeighbours(n, other), checkNameServerApart(n, other)); err != nil {
			return err
		}
		// One CDN address can front many relays, told apart by their names.
		shared := n.Settings.BehindProxy && other.Settings.BehindProxy && cmp.Or(n.CDNHost, n.ServerName) != cmp.Or(other.CDNHost, other.ServerName)
		// Where a relay has moved by itself is only its own word.
		if from, to := other.ports(); other.Record.Moves == 0 && other.Addr.Addr() == n.Addr.Addr() && first <= to && from <= last && !shared {
			return fmt.Errorf("address %s clashes with %s %q at %s (an exit also uses the two ports after its own)",
				n.Addr, other.Role, other.Name, other.Addr)
		}
	}
	return nil
}

// checkAddressAsName applies to a relay whose server name is an IP address.
func (n *Node) checkAddressAsName() error {
	ip, _ := netip.ParseAddr(n.ServerName)
	switch {
	case !ip.IsValid():
		return nil
	case !n.Settings.OwnCertificate():
		return errors.New("a server name may be an IP address only with a certificate for it: add --acme or --cert-file")
	case ip != n.Addr.Addr():
		return fmt.Errorf("the server name %s is not the relay's IP address, %s", ip, n.Addr.Addr())
	case n.MayMove():
		return errors.New("a relay whose certificate is for its IP address cannot move: use a domain, or no spares and no --move-within")
	}
	return nil
}

func (n *Node) ports() (first, last uint16) {
	if n.Role == fleet.RoleExit {
		return n.Addr.Port(), fleet.DirectoryAddr(n.Addr).Port()
	}
	return n.Addr.Port(), n.Addr.Port()
}
