package distributor

import (
	"iter"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/entry"
)

// filesAtOnce take a fraction of a second, which is then the most that an awaited one waits for the others.
const filesAtOnce = 8192

// The order in which files are written.
const (
	awaited  = iota // it lacks an address, and its account has lately had a session
	lacking         // it lacks an address
	outdated        // it has one too many, which would cost a client a dial
	urgencies
)

func (c *core) file(a cells.Account, urgency int) {
	if c.config.MirrorDir == "" {
		return
	}
	if len(c.unfiled[urgency]) == 0 { // a map that has been large stays slow to walk
		c.unfiled[urgency] = map[cells.Account]bool{}
	}
	c.unfiled[urgency][a] = true
}

// Filed returns the list that an account's file at any mirror has.
func (d *Distributor) Filed(id fleet.AccountID) (list fleet.CellList) {
	d.with(func(c *core, now Time) {
		if _, known := c.numbers[id]; known && d.version != (entry.ID{}) {
			list = c.filedList(now, id)
		}
	})
	return list
}

// files is a Distributor as the writer of the mirrors' files sees it.
type files struct{ *Distributor }

func (f files) Nodes() []*fleet.Record { return f.config.Source.Nodes() }

func (f files) Version() (version entry.ID) {
	f.with(func(*core, Time) { version = f.version })
	if version != (entry.ID{}) {
		version = entry.IDOf(fleet.AppendRecords(version[:], f.Nodes()))
	}
	return version
}

func (f files) Accounts() iter.Seq2[fleet.Account, bool] {
	return func(yield func(fleet.Account, bool) bool) {
		for a, more := 0, true; ; a++ {
			var account fleet.Account
			var out bool
			f.with(func(c *core, _ Time) {
				if more = a < len(c.accounts); more {
					account, out = c.accounts[a], c.table.State().Accounts[a].Out
				}
			})
			if !more || !yield(account, out) {
				return
			}
		}
	}
}

func (f files) Changed() (changed []fleet.Account, more bool) {
	f.with(func(c *core, _ Time) {
		for _, set := range c.unfiled {
			for a := range set {
				if more = len(changed) == filesAtOnce; more {
					return
				}
				for _, other := range c.unfiled {
					delete(other, a)
				}
				if !c.table.State().Accounts[a].Out {
					changed = append(changed, c.accounts[a])
				}
			}
		}
	})
	return changed, more
}

func (f files) List(account fleet.Account) (list fleet.CellList, _ *fleet.AccountKey) {
	f.with(func(c *core, now Time) { list = c.filedList(now, account.ID) })
	return list, f.config.Source.AccountKey(account)
}
