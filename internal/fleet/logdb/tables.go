package logdb

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/entry"
)

// Tables are those that Schema makes.
var Tables = []string{"entries", "bodies", "states", "names", "dropped", "notes"}

// A Shape is what a Pool knows of the tables of a Remote database in one life.
type Shape struct {
	Absent, Whole bool
	// Hold makes the table of bodies if it is missing, and waits for whoever is loading it. Clear leaves all tables whole and empty.
	Hold, Clear string
}

// MendTables is the Mend of a Pool whose database others share. That is rebuilt in place, from the entries that it has.
func (db *DB) MendTables(shapeIn func(life string) Shape) (life string, err error) {
	check := func(tx *Tx) error {
		life = tx.life
		if shapeIn(life).Whole && tx.look() && tx.consistent() {
			return nil
		}
		return errChanged
	}
	err = db.View(check)
	if errors.Is(err, statefile.ErrDamaged) && !shapeIn(life).Absent {
		time.Sleep(copyPause) // a dump may be under way
		err = db.View(check)
	}
	if !errors.Is(err, statefile.ErrDamaged) {
		return life, err
	}
	err = db.transact(false, func(tx *Tx) error {
		if tx.life != life { // the tables have just been made, or another process has rebuilt them
			return nil
		}
		return tx.refill(shapeIn(life))
	})
	if err == nil {
		err = db.View(check)
	}
	return life, err
}

func (tx *Tx) refill(shape Shape) error {
	if owner := tx.Note(networkNote); owner != nil && !bytes.Equal(owner, tx.db.Authority[:]) {
		return tx.Claim() // which says so
	}
	tx.db.noteRebuilt("database", tx.db.Path)
	tx.exec(shape.Hold)
	var entries []*entry.Entry
	for signed := range tx.bodiesAfter(0) {
		if e, err := entry.Verify(tx.db.Authority, signed); err == nil {
			entries = append(entries, e)
		}
	}
	tx.exec(shape.Clear)
	for _, e := range newestFirst(entries) {
		tx.Add(e)
	}
	tx.saveSummary()
	return nil
}

func (db *DB) noteRebuilt(details ...any) {
	if db.Log != nil {
		db.Log.Warn("the database was damaged, and will be filled again from the exits", details...)
	}
}

const networkNote = "network"

// Claim keeps two networks from sharing a database.
func (tx *Tx) Claim() error {
	if owner := tx.Note(networkNote); owner == nil {
		tx.SetNote(networkNote, tx.db.Authority[:])
	} else if !bytes.Equal(owner, tx.db.Authority[:]) {
		return fmt.Errorf("%s holds another network's accounts", tx.db.Path)
	}
	return nil
}
