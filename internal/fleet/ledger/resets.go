package ledger

import (
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// Hold is as in fleet.Account.
func (l *Ledger) Hold(id fleet.AccountID) uint32 { return l.Terms(fleet.Account{ID: id}).Hold }

// Reset returns an account's last one.
func (l *Ledger) Reset(id fleet.AccountID) fleet.Reset {
	l.mu.RLock()
	defer l.mu.RUnlock()
	c, ok := l.tables[entry.Accounts].get(uint64(id)).Get(entry.Reset)
	if !ok {
		return fleet.Reset{}
	}
	return entry.NewCells(c).Apply(fleet.Account{}, 0).Reset
}
