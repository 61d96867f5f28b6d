package authority

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// A User is an account and the operator's name for it.
type User struct {
	Name string
	fleet.Account
	Revoked bool
	// ToppedUp is the quota to the byte, if it has been added to since it was set.
	ToppedUp uint64

	issued   uint64 // orders users by age
	amended  uint64 // the stamp of the latest change to its terms, or zero
	attached string // its row, if that has attachments
}

// Created returns when the account was issued, or for one from an earlier release a time in 1970.
func (u User) Created() time.Time { return time.Unix(0, int64(u.issued*fleet.RevisionStep)).UTC() }

// InService reports whether the account is neither revoked nor expired.
func (u User) InService(now time.Time) bool { return !u.Revoked && !u.Expired(now) }

func byAge(a, b User) int { return cmp.Or(cmp.Compare(a.issued, b.issued), cmp.Compare(a.ID, b.ID)) }

// user has no name if the log has only a revocation or terms under the id.
func (a *Registrar) user(id fleet.AccountID, row entry.Cells) User {
	name, _ := row.Get(entry.Name)
	u := User{Name: a.sealer.openName(id, name.Value), Account: row.Apply(fleet.Account{ID: id}, 0), Revoked: row.Has(entry.Revoked), issued: name.Stamp}
	u.ToppedUp = row.ToppedUp()
	if stamp := row.Amended(); stamp > entry.Issued {
		u.amended = stamp
	}
	if link, ok := row.Get(entry.Link); ok {
		u.AsOf = link.Stamp
	}
	for c := range row.All() {
		if c.Field > entry.Name {
			u.attached = string(row)
			break
		}
	}
	return u
}

// row returns the cells with which u is issued.
func (a *Registrar) row(u User) entry.Row {
	cells := []entry.Cell{{Field: entry.Name, Stamp: u.issued, Value: a.sealer.sealName(u.ID, u.Name)}}
	if a.HeardService {
		cells = append(cells, entry.Cell{Field: entry.NameWasFree, Stamp: entry.Issued})
	}
	for _, f := range entry.AllTerms {
		stamp := u.issued
		if slices.Contains(entry.TermFields, f) {
			stamp = entry.Issued
		}
		if value := entry.Term(u.Account, f); len(value) > 0 {
			cells = append(cells, entry.Cell{Field: f, Stamp: stamp, Value: value})
		}
	}
	return entry.Row{Key: uint64(u.ID), Cells: entry.NewCells(cells...)}
}

// holders returns the accounts that have had a name, or one that looks the same, oldest first.
func (a *Registrar) holders(tx *logdb.Tx, name string) (users []User) {
	for _, id := range tx.Named(cleanName(name)) {
		users = append(users, a.user(id, tx.Row(entry.Accounts, uint64(id))))
	}
	slices.SortFunc(users, byAge)
	return users
}

// User returns the account with an id. Its name is empty if the log has none for it.
func (a *Registrar) User(id fleet.AccountID) (u User, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		u = a.user(id, tx.Row(entry.Accounts, uint64(id)))
		return nil
	})
	return u, err
}

// FindUsers returns the latest account of each name, one that is in service if there is any. An account's id serves as a name too.
// It fails if a name is unknown, or if two copies of the folder have given it to accounts that are both in service.
func (a *Registrar) FindUsers(names ...string) ([]User, error) {
	now := time.Now()
	return a.findUsers(names, func(name string, holders []User) (User, error) {
		if both := namesakes(holders, name, now); len(both) > 1 {
			return User{}, fmt.Errorf("two copies of this folder gave out the name %q, to the accounts %s and %s: give the id of the one that you mean in place of the name",
				name, both[0].ID, both[1].ID)
		}
		return current(holders, name, now), nil
	})
}

func (a *Registrar) findUsers(names []string, choose func(name string, holders []User) (User, error)) (users []User, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		for _, name := range names {
			holders := a.holders(tx, name)
			if id, err := strconv.ParseUint(name, 16, 64); err == nil && len(holders) == 0 && fleet.AccountID(id).String() == name {
				holders = []User{a.user(fleet.AccountID(id), tx.Row(entry.Accounts, id))}
			}
			if len(holders) == 0 || holders[0].Name == "" {
				return fmt.Errorf("there is no account named %q", name)
			}
			u, err := choose(name, holders)
			if err != nil {
				return err
			}
			users = append(users, u)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return users, nil
}

// current returns the latest holder in service, or else the latest that has kept the name, or else the latest.
// It prefers the very spelling that is asked for, since older folders may hold two of one name.
func current(holders []User, name string, now time.Time) User {
	inService := slices.DeleteFunc(slices.Clone(holders), func(u User) bool { return !u.InService(now) })
	exact := slices.DeleteFunc(slices.Clone(inService), func(u User) bool { return u.Name != name })
	for _, candidates := range [][]User{exact, inService, keeping(holders), holders} {
		if len(candidates) > 0 {
			return candidates[len(candidates)-1]
		}
	}
	return User{}
}

// namesakes returns the holders in service that spell their name as the current one does.
func namesakes(holders []User, name string, now time.Time) []User {
	name = current(holders, name, now).Name
	return slices.DeleteFunc(slices.Clone(holders), func(u User) bool { return u.Name != name || !u.InService(now) })
}

// FindLatest returns the latest account to get each name, even if that is revoked, unless it was withdrawn. The others are
// older ones that have kept those names, which two copies of the folder have then given out.
func (a *Registrar) FindLatest(names ...string) (latest, others []User, err error) {
	now := time.Now()
	latest, err = a.findUsers(names, func(name string, holders []User) (User, error) {
		name = current(holders, name, now).Name
		holders = slices.DeleteFunc(holders, func(u User) bool { return u.Name != name })
		for len(holders) > 1 && holders[len(holders)-1].isWithdrawn() {
			holders = holders[:len(holders)-1]
		}
		last := holders[len(holders)-1]
		others = append(others, slices.DeleteFunc(keeping(holders), func(u User) bool { return u.ID == last.ID })...)
		return last, nil
	})
	return latest, others, err
}

// takeNamesakes returns the names that entries from the exits have given to a second account in service.
func (a *Registrar) takeNamesakes(tx *logdb.Tx) (names []string) {
	for name := range strings.Lines(string(tx.Note(logdb.NamesakesNote))) {
		if name = strings.TrimSuffix(name, "\n"); len(namesakes(a.holders(tx, name), name, time.Now())) > 1 && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	tx.SetNote(logdb.NamesakesNote, nil)
	return names
}

// Users yields every account ever issued, oldest first, on its present terms.
func (a *Registrar) Users() iter.Seq2[User, error] {
	return func(yield func(User, error) bool) {
		users, err := a.usersThat(func(User) bool { return true })
		if err != nil {
			yield(User{}, err)
			return
		}
		for _, u := range users {
			if !yield(u, nil) {
				return
			}
		}
	}
}

// UsersInService returns the accounts that are neither revoked nor expired, oldest first.
func (a *Registrar) UsersInService() ([]User, error) {
	now := time.Now()
	return a.usersThat(func(u User) bool { return u.InService(now) })
}

func (a *Registrar) usersThat(wanted func(User) bool) (users []User, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		for key, row := range tx.Rows(entry.Accounts) {
			if u := a.user(fleet.AccountID(key), row); u.Name != "" && wanted(u) {
				users = append(users, u)
			}
		}
		return nil
	})
	slices.SortFunc(users, byAge)
	return users, err
}
