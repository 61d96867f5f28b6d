package authority

import (
	"time"

	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// DB returns the folder's copy of the log. It may be used after Close, and beside other commands.
func (a *Registrar) DB() *logdb.DB { return a.db }

// During returns a copy of a that uses the log in one life only.
func (a *Registrar) During(life string) *Registrar {
	bound := *a
	bound.db = a.db.During(life)
	return &bound
}

// Reading runs f with a copy of a whose reads all share one transaction.
func (a *Registrar) Reading(f func(*Registrar) error) error {
	return a.view(func(tx *logdb.Tx) error {
		within := *a
		within.batch = tx
		return f(&within)
	})
}

// Entries returns the whole log, in an entry.Order.
func (a *Authority) Entries() (signed [][]byte, err error) {
	if err := a.LogNodes(); err != nil {
		return nil, err
	}
	err = a.view(func(tx *logdb.Tx) error {
		for _, id := range tx.IDs(entry.AllBuckets()) {
			signed = append(signed, tx.Signed(id))
		}
		return nil
	})
	return signed, err
}

// Batch runs work in one transaction. Each change that work makes to accounts is signed by itself, as
// a command's would be, but none is on the disk before Batch returns. After an error none is made.
func (a *Registrar) Batch(work func() error) error {
	return a.update(func(tx *logdb.Tx) error {
		defer func(outer *logdb.Tx) { a.batch = outer }(a.batch)
		a.batch = tx
		return work()
	})
}

func (a *Registrar) update(f func(*logdb.Tx) error) error { return a.transact(a.db.Update, f) }

func (a *Registrar) view(f func(*logdb.Tx) error) error { return a.transact(a.db.View, f) }

func (a *Registrar) transact(run func(func(*logdb.Tx) error) error, f func(*logdb.Tx) error) error {
	if a.batch == nil {
		hadSigned := a.hasSigned
		err := run(f)
		if err != nil && a.hasSigned != hadSigned { // a reader must set nothing, since the service has many at once
			a.hasSigned = hadSigned
		}
		return err
	}
	if err := f(a.batch); a.batch.Err() == nil {
		return err
	}
	return a.batch.Err()
}

// write signs changes to rows, and returns how many rows have changed.
func (a *Registrar) write(tx *logdb.Tx, table entry.Table, changes []entry.Row) int {
	n := tx.Write(table, changes)
	a.hasSigned = a.hasSigned || n > 0
	return n
}

// stampAfter returns the stamp of a change that is made now to a row. Stamps follow the clock, so that a folder
// which is behind outranks what it has not heard of. If the clock is wrong, it still outranks what it has.
func stampAfter(row entry.Cells, f entry.Field) uint64 {
	old, _ := row.Get(f)
	return max(entry.StampAt(uint64(time.Now().UnixNano())), old.Stamp+1, entry.Issued+1)
}
