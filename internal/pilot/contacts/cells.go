package contacts

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// The addresses of an account's cells come sealed from the accounts service. They are kept
// apart from its relays' own addresses, since nothing that an exit is told may name them.

// Own returns the account's relays at their own addresses. The caller must not change them.
func (d *Directory) Own() []fleet.Relay { return d.relays }

// Relays returns an entry for every address at which the account can dial a kind that
// this release knows. The caller must not change them.
func (d *Directory) Relays() []fleet.Relay {
	var first *fleet.Relay // tells one list from another, since each is only ever replaced whole
	if len(d.relays) > 0 {
		first = &d.relays[0]
	}
	if d.all == nil || d.allFrom != first {
		cells := d.cells.Relays()
		if first == nil {
			cells = d.lastCells
		}
		d.all, d.allFrom = fleet.ByAddress(slices.Concat(d.relays, cells)), first
	}
	return d.all
}

// Cells returns the account's latest list. The caller must not change it.
func (d *Directory) Cells() fleet.CellList { return d.cells }

func (d *Directory) isCell(addr netip.AddrPort) bool {
	return slices.ContainsFunc(d.cells.Addresses, func(a fleet.CellAddress) bool { return a.Addr == addr })
}

// LearnCells takes a sealed list unless it has a later one, and reports whether that changed anything.
func (d *Directory) LearnCells(sealed []byte) (changed bool) {
	if d.key == nil {
		return false
	}
	list, err := d.key.OpenList(sealed)
	if err != nil || list.Stamp <= d.cells.Stamp {
		return false
	}
	changed = list.Digest() != d.cells.Digest()
	d.setCells(list)
	return changed
}

func (d *Directory) setCells(list fleet.CellList) {
	d.cells, d.all = list, nil
	if len(list.Addresses) > 0 {
		d.lastCells = list.Relays()
	}
}

// Shun has the relays' own addresses count as blocked, or no longer, unless the fleet says that one works.
func (d *Directory) Shun(shuns bool) { d.shuns = shuns }

// SealReport returns nil for an invite of the first format, which has no key.
func (d *Directory) SealReport(r fleet.CellReport) []byte {
	if d.key == nil {
		return nil
	}
	return d.key.SealReport(r)
}

// recallCells takes the latest list of the invite's and those that any run has had for this account, whatever its link was.
func (d *Directory) recallCells(invite *fleet.Invite, runs []Saved) {
	d.setCells(invite.Cells)
	for _, run := range runs {
		if run.Account == d.account && run.Cells.Stamp > d.cells.Stamp {
			d.setCells(run.Cells)
		}
	}
}
