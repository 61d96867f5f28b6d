package authority

import (
	"errors"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// IsNameServer reports whether the node is a relay that answers for the DNS zone.
func (n *NodeSpec) IsNameServer() bool { return n.Pool == fleet.NameServerPool }

// NameServers returns those that are in service.
func (a *Authority) NameServers() []*Node {
	return slices.DeleteFunc(slices.Clone(a.InService()), func(n *Node) bool { return !n.IsNameServer() })
}

// checkNameServerRole finds what does not suit a name server, whose address the parent zone holds.
func (n *Node) checkNameServerRole() error {
	if n.IsNameServer() && (n.MayMove() || n.IsInner() || n.Settings.BehindProxy || n.Settings.CellAddresses > 0) {
		return errors.New("a name server has one public address, so it takes no spares, cells, proxy or hop")
	}
	return nil
}

// checkNameServerApart keeps the zone from giving away another node. Either node may be the one that is being changed.
func checkNameServerApart(n, other *Node) error {
	if n.IsNameServer() == other.IsNameServer() {
		return nil
	}
	for _, ip := range n.knownAddrs() {
		if slices.Contains(other.knownAddrs(), ip) {
			return fmt.Errorf("anybody can look up a name server's address, so %q and %q cannot share %s", n.Name, other.Name, ip)
		}
	}
	return nil
}

func (a *Authority) dnsZone(tx *logdb.Tx) (fleet.DNSZone, error) {
	c, ok := tx.Row(entry.DNSZone, 0).Get(entry.SignedZone)
	if !ok {
		return fleet.DNSZone{}, nil
	}
	return a.signer.Public().VerifyDNSZone(c.Value)
}

// DNSZone returns the zone in which clients ask for advice. Its name is empty if there is none.
func (a *Authority) DNSZone() (zone fleet.DNSZone, err error) {
	err = a.view(func(tx *logdb.Tx) (err error) {
		zone, err = a.dnsZone(tx)
		return err
	})
	return zone, err
}

// SetDNSZone replaces that zone, and an empty name withdraws it. The same zone again signs nothing.
func (a *Authority) SetDNSZone(name string, port uint16) error {
	if name != "" {
		if err := fleet.CheckDNSZone(name); err != nil {
			return err
		}
		if len(a.NameServers()) == 0 {
			return fmt.Errorf("no relay would answer for the zone: first add one, on a machine of its own, with --pool %s", fleet.NameServerPool)
		}
	}
	return a.update(func(tx *logdb.Tx) error {
		if old, err := a.dnsZone(tx); err == nil && old.Name == name && (old.Port == port || name == "") {
			return nil
		}
		stamp := stampAfter(tx.Row(entry.DNSZone, 0), entry.SignedZone)
		signed := a.signer.SignDNSZone(fleet.DNSZone{Serial: stamp, Name: name, Port: port})
		a.write(tx, entry.DNSZone, []entry.Row{{Cells: entry.NewCells(entry.Cell{Field: entry.SignedZone, Stamp: stamp, Value: signed})}})
		return nil
	})
}
