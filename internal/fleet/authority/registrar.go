package authority

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// A Registrar is the part of an Authority that issues and changes accounts. The accounts service has
// one by itself, with the root key or a delegated one. Only one goroutine may change anything through it.
type Registrar struct {
	// HasCells says that the caller adds cells' addresses to invites, so that the default pool needs no relay.
	HasCells bool
	// HeardService says that the log has just been given all that an accounts service has confirmed.
	HeardService bool
	// Level says that the log has just been given all that other writers have confirmed, and the exits all of its own changes.
	Level bool

	secrets
	signer fleet.Signer // the root key, or nil
	sealer sealer
	db     *logdb.DB
	batch  *logdb.Tx // nil outside Batch

	rosterOf func() *fleet.Roster
	mirrors  []fleet.Mirror
	pages    Pages

	untold    uint64 // as untoldNote has it, or zero
	hasSigned bool
	inService bool // it is from Within
	issued    []NewAccount
}

// secrets are what the holder of a delegated key shares with the root.
type secrets struct {
	Derived     map[string][]byte // by use
	AccountKeys fleet.AccountKeys
}

// sharedUses leaves out the keys that seal the nodes' rows, since those have the nodes' own seeds.
var sharedUses = []string{"roster", "mirror", "cells", "links", "sealed names", "sealed details"}

func (a *Authority) deriveSecrets() secrets {
	s := secrets{map[string][]byte{}, a.signer.AccountKeys()}
	for _, use := range sharedUses {
		s.Derived[use] = new(fleet.DeriveKey(a.seed, use))[:]
	}
	return s
}

// Secret returns the key for one of the sharedUses.
func (s secrets) Secret(use string) [32]byte { return [32]byte(s.Derived[use]) }

func (a *Registrar) useLog(db *logdb.DB) {
	sealer := a.sealer
	a.db, db.NameOf = db, func(id fleet.AccountID, sealed []byte) string {
		return cleanName(strings.ToValidUTF8(strings.ReplaceAll(sealer.openName(id, sealed), "\x00", ""), "")) // a stolen key could sign what SQL refuses
	}
}

// AccountKey returns the key in an account's present link.
func (a *Registrar) AccountKey(account fleet.Account) *fleet.AccountKey {
	if account.Link == (fleet.Link{}) {
		return a.AccountKeys.Of(account.ID)
	}
	return account.Link.Key(a.Secret("links"), account.ID)
}

// Within returns a copy of a that works in a transaction, and gives invites the nodes of a roster.
func (a *Registrar) Within(tx *logdb.Tx, roster *fleet.Roster) (*Registrar, error) {
	in := *a
	in.inService = true
	in.untold = math.MaxUint64 // the service gives out no link before the exits have the change
	in.batch, in.rosterOf = tx, func() *fleet.Roster { return roster }
	if a.signer != nil {
		return &in, in.loadMirrors(tx)
	}
	if c, ok := tx.Row(entry.Keys, 0).Get(sharedMirrors); ok {
		if err := json.Unmarshal(a.sealer.openDetails(c.Value), &in.mirrors); err != nil {
			return nil, fmt.Errorf("the mirrors in the log: %w", err)
		}
	}
	return &in, in.loadPages(tx)
}

// sharedMirrors, in the row of Keys with the number 0, lists the mirrors where a delegated key can read them.
const sharedMirrors = entry.FirstSealed

func (a *Registrar) mirrorsText() []byte {
	text, _ := json.Marshal(a.mirrors) // it has no field that could fail
	return text
}

func (a *Registrar) sharedMirrorsDiffer(tx *logdb.Tx) bool {
	shared, ok := tx.Row(entry.Keys, 0).Get(sharedMirrors)
	return ok && !bytes.Equal(a.sealer.openDetails(shared.Value), a.mirrorsText())
}

func (a *Registrar) shareMirrors(tx *logdb.Tx) {
	a.setCell(tx, entry.Keys, 0, sharedMirrors, a.sealer.sealDetails(a.mirrorsText()))
}

func (a *Registrar) setCell(tx *logdb.Tx, table entry.Table, key uint64, f entry.Field, value []byte) {
	a.write(tx, table, []entry.Row{{Key: key, Cells: entry.NewCells(entry.Cell{Field: f, Stamp: stampAfter(tx.Row(table, key), f), Value: value})}})
}

// Holders returns the accounts that have had a name, oldest first.
func (a *Registrar) Holders(name string) (users []User, err error) {
	if checkUserName(cleanName(name)) != nil { // a database may refuse even to look for it
		return nil, nil
	}
	err = a.view(func(tx *logdb.Tx) error {
		users = a.holders(tx, name)
		return nil
	})
	return users, err
}

// Attachment returns what Attach has stored with an account, or nil.
func (a *Registrar) Attachment(u User, f entry.Field) []byte {
	c, _ := entry.Cells(u.attached).Get(f)
	return a.sealer.openDetails(c.Value)
}

// Attach stores a value in one of an account's sealed fields.
func (a *Registrar) Attach(id fleet.AccountID, f entry.Field, value []byte) error {
	return a.update(func(tx *logdb.Tx) error {
		a.setCell(tx, entry.Accounts, uint64(id), f, a.sealer.sealDetails(value))
		return nil
	})
}

// EachUser calls f for every account ever issued. It takes many short transactions, so that it holds up no writer.
func (a *Registrar) EachUser(f func(User) error) error {
	return a.db.EachRow(entry.Accounts, func(r entry.Row) error {
		if u := a.user(fleet.AccountID(r.Key), r.Cells); u.Name != "" {
			return f(u)
		}
		return nil
	})
}
