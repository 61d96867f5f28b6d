package authority

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// An Access is a row of entry.Keys or entry.Admins: something that the operator has given out by name, and can revoke.
type Access struct {
	ID      uint64 `json:"-"`
	Revoked bool   `json:"-"`
	Name    string
	Expires time.Time `json:",omitzero"`  // a key's
	Hash    []byte    `json:",omitempty"` // of an admin's token
}

// HashOfToken returns an admin's Hash. Tokens are random and long, so it need not be slow.
func HashOfToken(token string) []byte { return new(sha256.Sum256([]byte(token)))[:] }

// Accesses returns the rows of one of those tables, by name.
func (a *Registrar) Accesses(table entry.Table) (all []Access, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		all = a.accesses(tx, table)
		return nil
	})
	return all, err
}

func (a *Registrar) accesses(tx *logdb.Tx, table entry.Table) (all []Access) {
	for id, row := range tx.Rows(table) {
		one := Access{ID: id, Revoked: row.Has(entry.Revoked)}
		if c, _ := row.Get(entry.Details); json.Unmarshal(a.sealer.openDetails(c.Value), &one) == nil {
			all = append(all, one)
		}
	}
	slices.SortFunc(all, func(a, b Access) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return all
}

func (a *Authority) addAccess(tx *logdb.Tx, table entry.Table, one Access) error {
	if err := checkNodeName(one.Name); err != nil {
		return err
	} else if slices.ContainsFunc(a.accesses(tx, table), func(o Access) bool { return o.Name == one.Name && !o.Revoked }) {
		return fmt.Errorf("the name %q is in use: choose another, or revoke that one first", one.Name)
	}
	text, _ := json.Marshal(one) // it has no field that could fail
	a.setCell(tx, table, one.ID, entry.Details, a.sealer.sealDetails(text))
	return nil
}

// NewAdmin returns the token with which a person or a bot calls the accounts service. Only its hash is kept.
func (a *Authority) NewAdmin(name string) (token string, err error) {
	token = rand.Text()
	hash := HashOfToken(token)
	return token, a.update(func(tx *logdb.Tx) error {
		return a.addAccess(tx, entry.Admins, Access{ID: binary.BigEndian.Uint64(hash), Name: name, Hash: hash})
	})
}

// TokenRevoked reports whether the admin who was given a token has been revoked.
func TokenRevoked(tx *logdb.Tx, token string) bool {
	return tx.Row(entry.Admins, binary.BigEndian.Uint64(HashOfToken(token))).Has(entry.Revoked)
}

// RevokeAccess ends a key or an admin for good.
func (a *Authority) RevokeAccess(table entry.Table, one Access) error {
	if one.Revoked {
		return nil
	}
	return a.update(func(tx *logdb.Tx) error {
		a.setCell(tx, table, one.ID, entry.Revoked, nil)
		if table == entry.Keys {
			tx.Adopt(uint16(one.ID))
		}
		return nil
	})
}
