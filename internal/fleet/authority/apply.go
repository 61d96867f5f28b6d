package authority

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// A Change adds time, data or both to an account. Unlike a setting of its terms, it must not be made twice.
type Change struct {
	Seconds, Bytes uint64
	// Text is the change as its caller put it, such as "3mo". A repeat has the same.
	Text string
	// Quota is the present one in bytes, if that was set more finely than in megabytes.
	Quota uint64

	remade bool // it has no key of its caller's, and so counts again after a setting
}

// Apply makes a change, unless the account has it under the key already. It is stored under that key, so it
// counts once even if writers that do not know of each other make it. The service's keys are remembered for a day at least, and commands' for good.
func (a *Registrar) Apply(u User, change Change, key string) (made bool, err error) {
	err = a.update(func(tx *logdb.Tx) error {
		if has, err := a.has(tx, u, change, key); has || err != nil {
			return err
		}
		made = true
		return a.add(tx, u, change, key)
	})
	return made && err == nil, err
}

// HasApplied reports whether Apply would take a change for a repeat.
func (a *Registrar) HasApplied(u User, change Change, key string) (has bool, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		has, err = a.has(tx, u, change, key)
		return err
	})
	return has, err
}

// has also looks at the revoked accounts that had the name before, since a command's first run may have meant one of those.
// The service keeps notes of its own for that.
func (a *Registrar) has(tx *logdb.Tx, u User, change Change, key string) (bool, error) {
	meant := []User{u}
	if !a.inService {
		meant = append(meant, slices.DeleteFunc(a.holders(tx, u.Name), func(h User) bool { return !h.Revoked || h.isWithdrawn() || byAge(h, u) >= 0 })...)
	}
	for _, h := range meant {
		row := tx.Row(entry.Accounts, uint64(h.ID))
		for _, term := range []entry.Field{entry.Expires, entry.Quota} {
			next := a.addition(term, change, key)
			past, found := row.Addition(next)
			isOther := found && past.Check != next.Check
			if isOther && h.ID == u.ID {
				return false, fmt.Errorf("the account %q has had another change with this key", u.Name)
			}
			if found && !isOther || row.HasStub(next) {
				return true, nil
			}
		}
	}
	return false, nil
}

// add makes a change, in place of any with its key.
func (a *Registrar) add(tx *logdb.Tx, u User, change Change, key string) error {
	row := tx.Row(entry.Accounts, uint64(u.ID))
	u = a.user(u.ID, row)
	if err := change.check(u); err != nil {
		return err
	}
	if change.Seconds > 0 {
		a.writeAddition(tx, u, a.addition(entry.Expires, change, key), uint64(u.Expires.Unix()))
	}
	if change.Bytes > 0 {
		a.writeAddition(tx, u, a.addition(entry.Quota, change, key), change.quotaOf(u))
	}
	return nil
}

func (a *Registrar) writeAddition(tx *logdb.Tx, u User, addition entry.Addition, present uint64) {
	row := tx.Row(entry.Accounts, uint64(u.ID))
	a.noteUntold(tx, stampAfter(nil, 0))
	addition.Stamp = stampAfter(row, addition.Term)
	a.write(tx, entry.Accounts, []entry.Row{{Key: uint64(u.ID), Cells: row.Add(addition, present, a.Level)}})
}

func (a *Registrar) addition(term entry.Field, change Change, key string) entry.Addition {
	addition := entry.Addition{
		Term: term, By: entry.Commands, Key: a.hash(key), Amount: change.Seconds,
		At: uint64(time.Now().Unix()), Check: a.hash(change.Text) >> 43, // three bytes as a uvarint
	}
	if term == entry.Quota {
		addition.Amount = change.Bytes
	}
	if change.remade {
		addition.Check = entry.Remade
	}
	if a.inService {
		addition.By = entry.Service
	}
	return addition
}

// hash keeps a caller's key, which may be a payment's id, from the nodes.
func (a *Registrar) hash(text string) uint64 {
	sum := fleet.DeriveKey(a.Secret("links"), "change "+text)
	return binary.BigEndian.Uint64(sum[:])
}

// quotaOf returns an account's quota in bytes.
func (c Change) quotaOf(u User) uint64 {
	if u.ToppedUp > 0 {
		return u.ToppedUp
	}
	if c.Quota > 0 {
		return c.Quota
	}
	return u.Quota()
}

func (c Change) check(u User) error {
	if u.Revoked {
		return errRevoked(u.Name)
	}
	if c.Bytes > 0 && u.QuotaMB == 0 {
		return fmt.Errorf("the account %q has no quota to add to", u.Name)
	}
	if c.Seconds == 0 {
		return nil
	}
	from, err := u.ExtendsFrom(time.Now())
	if err != nil {
		return err
	}
	u.Expires = time.Unix(from.Unix()+int64(c.Seconds), 0)
	return u.Validate()
}

// ExtendsFrom returns the time to which an extension is added: the expiry, or now if that has passed.
func (u User) ExtendsFrom(now time.Time) (time.Time, error) {
	if u.Expires.IsZero() {
		return now, fmt.Errorf("the account %q has no expiry to extend", u.Name)
	} else if u.Expired(now) {
		return now, nil
	}
	return u.Expires, nil
}

// Extension returns the change that adds a period, such as "30d" or "3mo", to an account's expiry.
func (u User) Extension(period string) (Change, error) {
	from, _ := u.ExtendsFrom(time.Now()) // Apply refuses an account with no expiry, unless this is a repeat
	to, err := ParseExpiry(period, from)
	if err == nil && to.Unix() == from.Unix() {
		err = fmt.Errorf("period %q: it is less than a second", period)
	}
	return Change{Seconds: uint64(to.Unix() - from.Unix()), Text: period}, err
}
