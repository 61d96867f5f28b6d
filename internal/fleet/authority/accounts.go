package authority

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

const (
	// Accounts share transactions, which grow from the first size to the last. Ids are
	// random, so only a large one changes each page of the index many times for one write.
	firstBatch, lastBatch = 1 << 10, 1 << 18
	// signBatch is how many invites are signed at a time.
	signBatch = 8192
)

// AddUser issues one account on the given terms, whose ID is ignored.
func (a *Registrar) AddUser(name string, terms fleet.Account) (*fleet.Invite, error) {
	return a.AddUserOn(func(fleet.Relay) bool { return true }, name, terms)
}

// maxDraws is enough to find the one relay that works among a few thousand.
const maxDraws = 10_000

// AddUserOn is AddUser, but draws the account's id until one of its relays works, if it can.
// To do so for many accounts would crowd them for good on the few relays that work today.
func (a *Registrar) AddUserOn(works func(fleet.Relay) bool, name string, terms fleet.Account) (invite *fleet.Invite, err error) {
	roster, drawn := a.rosterOf(), terms
	for range maxDraws {
		drawn.ID = randomID()
		if relays, _ := roster.Relays(drawn); slices.ContainsFunc(relays, func(r *fleet.Record) bool { return works(*r.Relay) }) {
			break
		}
	}
	err = a.issue([]string{name}, terms, func() fleet.AccountID { return drawn.ID }, func(_ string, inv *fleet.Invite) error {
		invite = inv
		return nil
	})
	return invite, err
}

// AddUsers issues an account to each name, and calls each with the invites in
// order. If a name is bad or taken, none is issued. An account is on the disk
// before its invite is seen, so every invite in the world can be revoked.
func (a *Registrar) AddUsers(names []string, terms fleet.Account, each func(name string, invite *fleet.Invite) error) error {
	return a.issue(names, terms, randomID, each)
}

func (a *Registrar) issue(names []string, terms fleet.Account, newID func() fleet.AccountID, each func(name string, invite *fleet.Invite) error) error {
	names = cleanNames(names)
	roster := a.rosterOf()
	if err := errors.Join(terms.Validate(), a.checkServed(roster, terms), a.checkNewNames(names)); err != nil {
		return err
	}
	if !terms.Expires.IsZero() {
		terms.Expires = terms.Expires.Truncate(time.Second).UTC()
	}
	a.issued = slices.Grow(a.issued, len(names))
	for size := firstBatch; len(names) > 0; size = min(4*size, lastBatch) {
		batch := names[:min(size, len(names))]
		names = names[len(batch):]
		users := make([]User, len(batch))
		for i, name := range batch {
			users[i] = User{Name: name, Account: terms}
			users[i].ID = newID()
		}
		if err := a.store(users); err != nil {
			return err
		}
		for _, u := range users {
			a.issued = append(a.issued, NewAccount{u.Name, u.ID})
		}
		for batch, invites := range signAhead(users, func(u User) *fleet.Invite { return a.invite(roster, u.Account) }) {
			if err := deliver(batch, invites, each); err != nil {
				return err
			}
		}
	}
	return nil
}

// randomID leaves out the ids of monitors, which are revoked as accounts are.
func randomID() fleet.AccountID {
	return fleet.AccountID(max(binary.BigEndian.Uint64(new(randomSeed())[:]), math.MaxUint16+1))
}

// issuedNote has the stamp of the last account, which a large batch takes ahead of the clock.
const issuedNote = "last issued"

func (a *Registrar) store(users []User) error {
	return a.update(func(tx *logdb.Tx) error {
		last, _ := binary.Uvarint(tx.Note(issuedNote))
		last = max(last, stampAfter(nil, entry.Name))
		rows := make([]entry.Row, len(users))
		inParallel(len(users), func(i int) {
			users[i].issued = last + uint64(i) + 1
			if users[i].Link != (fleet.Link{}) {
				users[i].AsOf = users[i].issued
			}
			rows[i] = a.row(users[i])
			if a.needsToken(users[i]) {
				rows[i].Cells = rows[i].Cells.Merge(entry.NewCells(a.tokenCell(users[i])))
			}
		})
		tx.SetNote(issuedNote, binary.AppendUvarint(nil, last+uint64(len(users))))
		a.write(tx, entry.Accounts, rows)
		return nil
	})
}

// Issued returns the accounts that have been stored since Open, delivered or not.
func (a *Registrar) Issued() []NewAccount { return a.issued }

// signAhead yields batches of users with their invites. All cores sign the next
// batch while the caller delivers this one.
func signAhead(users []User, invite func(User) *fleet.Invite) iter.Seq2[[]User, []*fleet.Invite] {
	start := func(first int) (wait func() []*fleet.Invite) {
		batch := users[min(first, len(users)):min(first+signBatch, len(users))]
		invites := make([]*fleet.Invite, len(batch))
		var signing sync.WaitGroup
		signing.Go(func() { inParallel(len(batch), func(i int) { invites[i] = invite(batch[i]) }) })
		return func() []*fleet.Invite { signing.Wait(); return invites }
	}
	return func(yield func([]User, []*fleet.Invite) bool) {
		next := start(0)
		defer func() { next() }()
		for first := 0; first < len(users); first += signBatch {
			invites := next()
			if next = start(first + signBatch); !yield(users[first:first+len(invites)], invites) {
				return
			}
		}
	}
}

func deliver(users []User, invites []*fleet.Invite, each func(name string, invite *fleet.Invite) error) error {
	for i, invite := range invites {
		if err := each(users[i].Name, invite); err != nil {
			return err
		}
	}
	return nil
}

// Invite returns a fresh invite to an existing account, with today's relays.
func (a *Registrar) Invite(name string) (invite *fleet.Invite, err error) {
	users, err := a.FindUsers(name)
	if err != nil {
		return nil, err
	}
	err = a.Reinvite(users, func(fleet.Relay) bool { return true }, func(_ string, inv *fleet.Invite) error {
		invite = inv
		return nil
	})
	return invite, err
}

// Reinvite calls each with a fresh invite for every user, in order, unless one is
// out of service. If too few of an invite's relays work it gets the account's next
// in rank, as an exit would give them. works is called from many goroutines.
func (a *Registrar) Reinvite(users []User, works func(fleet.Relay) bool, each func(name string, invite *fleet.Invite) error) error {
	roster, served := a.rosterOf(), map[string]bool{}
	for _, u := range users {
		switch {
		case u.Revoked:
			return errRevoked(u.Name)
		case u.Expired(time.Now()):
			return fmt.Errorf("the account %q has expired; \"larchway user set --expires\" renews it", u.Name)
		case !served[u.Pool]:
			if err := a.checkServed(roster, u.Account); err != nil {
				return err
			}
			served[u.Pool] = true
		}
	}
	withSubstitutes := func(u User) *fleet.Invite {
		if a.untold != 0 && u.amended >= a.untold && u.Link == (fleet.Link{}) {
			u.AsOf = u.amended
		}
		invite, ranked := a.invite(roster, u.Account), roster.Rank(u.Account).Ranked
		for _, r := range ranked[len(invite.Relays):fleet.Listed(len(ranked), func(rank int) bool { return works(*ranked[rank].Relay) })] {
			invite.Relays = append(invite.Relays, *r.Relay)
		}
		return invite
	}
	for batch, invites := range signAhead(users, withSubstitutes) {
		if err := deliver(batch, invites, each); err != nil {
			return err
		}
	}
	return nil
}

func (a *Registrar) invite(roster *fleet.Roster, account fleet.Account) *fleet.Invite {
	relays, _ := roster.Relays(account)
	inv := &fleet.Invite{
		Authority: a.PublicKey(), Key: a.AccountKey(account), Account: account,
		Relays: make([]fleet.Relay, len(relays)),
	}
	if account.Link != (fleet.Link{}) {
		inv.Token = inv.Key.LoggedToken(account)
	} else if a.signer != nil { // or else InviteTo finds it in the log
		inv.Token = a.signer.SignToken(account)
	}
	inv.Mirrors = a.MirrorsOf(account, relays)
	if len(inv.Mirrors) > 0 {
		inv.MirrorKey = a.MirrorKey(account)
	}
	for i, r := range relays {
		inv.Relays[i] = *r.Relay
	}
	for _, r := range roster.Exits(account) {
		inv.Exits = append(inv.Exits, fleet.Certificate{Role: fleet.RoleExit, ID: r.Exit.ID, Key: r.Exit.Key})
	}
	return inv
}

// checkServed refuses to make an invite that could not get anyone online.
func (a *Registrar) checkServed(roster *fleet.Roster, account fleet.Account) error {
	relays, _ := roster.Relays(account)
	switch {
	case len(roster.Exits(account)) == 0:
		return errors.New(`the network has no active exit: add exits and relays first, with "larchway node add"`)
	case len(relays) == 0 && account.Pool != "":
		return fmt.Errorf("pool %q has no relay", account.Pool)
	case len(relays) == 0 && !a.HasCells:
		return errors.New(`the default pool has no relay: add one first, with "larchway node add", or get a link that names cells from the accounts service`)
	}
	return nil
}

// checkNewNames lets only the name of a revoked account be used again, since one that has expired may be renewed.
func (a *Registrar) checkNewNames(names []string) error {
	wanted := make(map[string]bool, len(names))
	for _, name := range names {
		if err := checkUserName(name); err != nil {
			return err
		}
		if wanted[name] {
			return fmt.Errorf("the name %q is given twice", name)
		}
		wanted[name] = true
	}
	now := time.Now()
	return a.view(func(tx *logdb.Tx) error {
		for _, name := range names {
			holders := a.holders(tx, name)
			if i := slices.IndexFunc(holders, func(u User) bool { return u.InService(now) }); i >= 0 {
				return fmt.Errorf("there is already an account named %q; \"larchway user invite\" prints its link again", holders[i].Name)
			}
			if len(keeping(holders)) > 0 {
				return fmt.Errorf("there is already an account named %q, which has expired; \"larchway user set --expires\" renews it, "+
					"and \"larchway user revoke\" frees the name", name)
			}
		}
		return nil
	})
}

// inParallel calls do for 0 to n-1 on all cores.
func inParallel(n int, do func(i int)) {
	workers := min(n, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < n; i += workers {
				do(i)
			}
		})
	}
	wg.Wait()
}
