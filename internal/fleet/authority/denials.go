package authority

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet/deny"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Denials returns the rules that are in force, in no useful order.
func (a *Authority) Denials() (rules []deny.Rule, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		rules = deny.Read(tx.Rows(entry.Denials))
		return nil
	})
	return rules, err
}

// SetDenials puts in force the rules that map to true, and lifts the others.
func (a *Authority) SetDenials(rules map[deny.Rule]bool) error {
	return a.update(func(tx *logdb.Tx) error {
		var changes []entry.Row
		for r, inForce := range rules {
			cell := entry.Cell{Field: deny.Text, Stamp: stampAfter(tx.Row(entry.Denials, r.Key()), deny.Text)}
			if inForce {
				cell.Value = []byte(r.String())
			}
			changes = append(changes, entry.Row{Key: r.Key(), Cells: entry.NewCells(cell)})
		}
		a.write(tx, entry.Denials, changes)
		return nil
	})
}

// openPages lets users reach the pages through the tunnel, if those are on a node's machine.
func (a *Authority) openPages(tx *logdb.Tx, at netip.AddrPort) {
	isThere := func(n *Node) bool { return slices.Contains(n.MachineAddrs(), at.Addr()) }
	key := deny.PagesKey(at.Addr())
	if old, _ := tx.Row(entry.Denials, key).Get(deny.Pages); string(old.Value) != at.String() && slices.ContainsFunc(a.InService(), isThere) {
		a.setCell(tx, entry.Denials, key, deny.Pages, []byte(at.String()))
	}
}
