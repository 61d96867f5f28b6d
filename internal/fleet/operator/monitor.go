package operator

import (
	"cmp"
	"context"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
)

// Watch returns an Operator that can only Survey. It has no folder, so it takes the
// list of relays on which most exits agree.
func Watch(ctx context.Context, m authority.Monitor) (*Operator, error) {
	identity, err := m.Credentials.Identity(fleet.RoleMonitor)
	if err != nil {
		return nil, err
	}
	o := &Operator{identity: identity, ledger: ledger.New(identity.Authority, nil)}
	if err := o.follow(m, directory.Listing{Exits: m.Exits}); err != nil {
		return nil, err
	}
	listings, votes := make([]directory.Listing, len(o.exits)), map[entry.ID]int{}
	o.askExits(func(i int, c *directory.Client) (err error) {
		listings[i], err = c.List(ctx)
		return err
	})
	listings = slices.DeleteFunc(listings, func(l directory.Listing) bool { return l.Exits == nil })
	if len(listings) == 0 {
		return o, nil // the survey will say why
	}
	for _, l := range listings {
		votes[l.Digest]++
		_, _ = o.ledger.AddFromExit(l.Exits...) // a forged one is left out
	}
	return o, o.follow(m, slices.MaxFunc(listings, func(a, b directory.Listing) int { return cmp.Compare(votes[a.Digest], votes[b.Digest]) }))
}

// Exits returns the signed records of the exits in service, for a Monitor to keep.
func (o *Operator) Exits() (signed [][]byte) {
	for _, n := range o.exits {
		signed = append(signed, n.Record.Signed)
	}
	return signed
}

// follow makes a listing the operator's view of the fleet.
func (o *Operator) follow(m authority.Monitor, l directory.Listing) error {
	if _, err := o.ledger.Add(l.Exits...); err != nil {
		return err
	}
	records := o.ledger.ExitRecords()
	for _, r := range l.Relays {
		records = append(records, &fleet.Record{Moves: r.Moves, Pool: r.Pool, Relay: &fleet.Relay{ID: r.ID, Addr: r.Addr}})
	}
	o.setNodes(nodesOf(records, m.Names))
	return nil
}

// Over returns an Operator that can only Survey, for a caller that has the nodes' verified records.
func Over(identity *fleet.Identity, records []*fleet.Record, names map[fleet.NodeID]string) *Operator {
	o := &Operator{identity: identity, ledger: ledger.New(identity.Authority, records)}
	o.setNodes(nodesOf(records, names))
	return o
}

func nodesOf(records []*fleet.Record, names map[fleet.NodeID]string) (nodes []*authority.Node) {
	for _, r := range records {
		n := &authority.Node{State: r.State, Record: r}
		if r.Exit != nil {
			n.ID, n.NodeSpec = r.Exit.ID, authority.NodeSpec{Role: fleet.RoleExit, Addr: r.Exit.Addr, Zone: r.Exit.Zone}
		} else {
			n.ID, n.NodeSpec = r.Relay.ID, authority.NodeSpec{Role: fleet.RoleRelay, Addr: r.Relay.Addr, Pool: r.Pool}
		}
		n.Name = cmp.Or(names[n.ID], authority.NameOf(n.Role, n.ID))
		nodes = append(nodes, n)
	}
	return nodes
}
