package authority

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// issueBatch is how many accounts share one write to the disk.
const issueBatch = 8192

// A User is an account and the operator's name for it.
type User struct {
	Name string
	fleet.Account
}

// AddUser issues one account on the given terms, whose ID is ignored. It
// reads the whole log of accounts, so use AddUsers for many.
func (a *Authority) AddUser(name string, terms fleet.Account) (*fleet.Invite, error) {
	return a.AddUserOn(func(fleet.Relay) bool { return true }, name, terms)
}

// maxDraws is enough to find the one relay that works among a few thousand.
const maxDraws = 10_000

// AddUserOn is AddUser, but draws the account's id until one of its relays works, if it can.
// To do so for many accounts would crowd them for good on the few relays that work today.
func (a *Authority) AddUserOn(works func(fleet.Relay) bool, name string, terms fleet.Account) (invite *fleet.Invite, err error) {
	roster, drawn, key := a.Roster(), terms, a.idKey()
	for range maxDraws {
		drawn.ID = key.draw(name)
		if relays, _ := roster.Relays(drawn); slices.ContainsFunc(relays, func(r *fleet.Record) bool { return works(*r.Relay) }) {
			break
		}
	}
	err = a.issue([]string{name}, terms, func(string) fleet.AccountID { return drawn.ID }, func(_ string, inv *fleet.Invite) error {
		invite = inv
		return nil
	})
	return invite, err
}

// AddUsers issues an account to each name, and calls each with the invites in
// order. If a name is bad or taken, none is issued. An account is on the disk
// before its invite is seen, so every invite in the world can be revoked.
func (a *Authority) AddUsers(names []string, terms fleet.Account, each func(name string, invite *fleet.Invite) error) error {
	return a.issue(names, terms, a.idKey().draw, each)
}

func (a *Authority) issue(names []string, terms fleet.Account, newID func(name string) fleet.AccountID, each func(name string, invite *fleet.Invite) error) error {
	names = cleanNames(names)
	roster := a.Roster()
	earlier, err := a.checkNewNames(names)
	if err := errors.Join(terms.Validate(), checkServed(roster, terms), err); err != nil {
		return err
	}
	// Exits never hear of an account. By this second revocation, a backup that is
	// restored learns that the name may have passed to one that it lacks.
	if err := a.signRevocations(earlier); err != nil {
		return err
	}
	if !terms.Expires.IsZero() {
		terms.Expires = terms.Expires.Truncate(time.Second).UTC()
	}
	users := make([]User, len(names))
	for i, name := range names {
		users[i] = User{name, terms}
		users[i].ID = newID(name)
	}
	for batch, invites := range signAhead(users, func(u User) *fleet.Invite { return a.invite(roster, u.Account) }) {
		entries := make([][]byte, len(batch))
		for i, u := range batch {
			entries[i] = u.entry()
		}
		if err := a.enrolInvited(invites); err != nil {
			return err
		}
		if err := a.log(accountsFile).Append(entries...); err != nil {
			return err
		}
		a.issued += len(batch)
		if err := deliver(batch, invites, each); err != nil {
			return err
		}
	}
	return nil
}

// Issued returns how many accounts have been stored since Open, delivered or not.
func (a *Authority) Issued() int { return a.issued }

// signAhead yields batches of users with their invites. All cores sign the next
// batch while the caller stores this one.
func signAhead(users []User, invite func(User) *fleet.Invite) iter.Seq2[[]User, []*fleet.Invite] {
	start := func(first int) (wait func() []*fleet.Invite) {
		batch := users[min(first, len(users)):min(first+issueBatch, len(users))]
		invites := make([]*fleet.Invite, len(batch))
		var signing sync.WaitGroup
		signing.Go(func() { inParallel(len(batch), func(i int) { invites[i] = invite(batch[i]) }) })
		return func() []*fleet.Invite { signing.Wait(); return invites }
	}
	return func(yield func([]User, []*fleet.Invite) bool) {
		next := start(0)
		defer func() { next() }()
		for first := 0; first < len(users); first += issueBatch {
			invites := next()
			if next = start(first + issueBatch); !yield(users[first:first+len(invites)], invites) {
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
func (a *Authority) Invite(name string) (invite *fleet.Invite, err error) {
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
func (a *Authority) Reinvite(users []User, works func(fleet.Relay) bool, each func(name string, invite *fleet.Invite) error) error {
	revoked, err := a.Revoked()
	if err != nil {
		return err
	}
	roster, served := a.Roster(), map[string]bool{}
	for _, u := range users {
		switch {
		case revoked[u.ID]:
			return fmt.Errorf("the account %q is revoked; \"larchway user add\" issues a new one", u.Name)
		case u.Expired(time.Now()):
			return fmt.Errorf("the account %q has expired; \"larchway user set --expires\" renews it", u.Name)
		case !served[u.Pool]:
			if err := checkServed(roster, u.Account); err != nil {
				return err
			}
			served[u.Pool] = true
		}
	}
	withSubstitutes := func(u User) *fleet.Invite {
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

func (a *Authority) invite(roster *fleet.Roster, account fleet.Account) *fleet.Invite {
	relays, _ := roster.Relays(account)
	inv := &fleet.Invite{
		Authority: a.PublicKey(), Token: a.signer.SignToken(account), Key: a.signer.AccountKey(account.ID), Account: account,
		Relays: make([]fleet.Relay, len(relays)),
	}
	if len(a.mirrors) > 0 {
		inv.Mirrors, inv.MirrorKey = a.mirrors, fleet.MirrorKeyOf(a.mirrorKey(), account.ID)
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
func checkServed(roster *fleet.Roster, account fleet.Account) error {
	relays, _ := roster.Relays(account)
	switch {
	case len(roster.Exits(account)) == 0:
		return errors.New(`the network has no active exit: add exits and relays first, with "larchway node add"`)
	case len(relays) == 0 && account.Pool != "":
		return fmt.Errorf("pool %q has no relay", account.Pool)
	case len(relays) == 0:
		return errors.New(`the default pool has no relay: add one first, with "larchway node add"`)
	}
	return nil
}

// checkNewNames lets only the name of a revoked account be used again, since one that
// has expired may be renewed. It returns the accounts that have had the names.
func (a *Authority) checkNewNames(names []string) (earlier []fleet.AccountID, err error) {
	wanted := make(map[string]bool, len(names))
	for _, name := range names {
		if err := checkUserName(name); err != nil {
			return nil, err
		}
		if wanted[name] {
			return nil, fmt.Errorf("the name %q is given twice", name)
		}
		wanted[name] = true
	}
	revoked, err := a.Revoked()
	if err != nil {
		return nil, err
	}
	expired := map[string]bool{} // of a name's last holder; earlier releases let expiry free a name
	for u, err := range a.Users() {
		switch name := cleanName(u.Name); {
		case err != nil:
			return nil, err
		case !wanted[name]:
		case revoked[u.ID]:
			earlier, expired[name] = append(earlier, u.ID), false
		case u.Expired(time.Now()):
			expired[name] = true
		default:
			return nil, fmt.Errorf("there is already an account named %q; \"larchway user invite\" prints its link again", u.Name)
		}
	}
	if i := slices.IndexFunc(names, func(name string) bool { return expired[name] }); i >= 0 {
		return nil, fmt.Errorf("there is already an account named %q, which has expired; \"larchway user set --expires\" renews it, "+
			"and \"larchway user revoke\" frees the name", names[i])
	}
	return earlier, nil
}

// Users yields every account ever issued, oldest first and on its present terms, or an error and no more.
func (a *Authority) Users() iter.Seq2[User, error] {
	return func(yield func(User, error) bool) {
		records, err := a.readRecords(amendmentsFile, learnedFile)
		if err != nil {
			yield(User{}, err)
			return
		}
		a.usersUnder(latestAmendments(records))(yield)
	}
}

// usersUnder is Users with only these amendments.
func (a *Authority) usersUnder(amended map[fleet.AccountID]*fleet.Record) iter.Seq2[User, error] {
	return func(yield func(User, error) bool) {
		stop := errors.New("stop")
		err := a.log(accountsFile).Read(func(entry []byte) error {
			u, err := parseUser(entry)
			if r := amended[u.ID]; r != nil {
				u.Account = r.Amended.For(u.ID)
			}
			if err == nil && !yield(u, nil) {
				return stop
			}
			return err
		})
		if err != nil && !errors.Is(err, stop) {
			yield(User{}, err)
		}
	}
}

// entry returns u's line in the log: id, expiry, rate, sessions, name, pool and any
// quota, between tabs. JSON would take several seconds to read for a million accounts.
func (u User) entry() []byte {
	var expires int64
	if !u.Expires.IsZero() {
		expires = u.Expires.Unix()
	}
	entry := fmt.Appendf(nil, "%s\t%d\t%d\t%d\t%s\t%s", u.ID, expires, u.RateKbit, u.MaxSessions, u.Name, u.Pool)
	if u.QuotaMB != 0 {
		entry = fmt.Appendf(entry, "\t%d", u.QuotaMB)
	}
	return entry
}

func parseUser(entry []byte) (User, error) {
	fields := strings.Split(string(entry)+"\t0", "\t") // in case there is no quota
	if len(fields) != 7 && len(fields) != 8 {
		return User{}, statefile.ErrDamaged
	}
	id, idErr := strconv.ParseUint(fields[0], 16, 64)
	expires, expiresErr := strconv.ParseUint(fields[1], 10, 32)
	rate, rateErr := strconv.ParseUint(fields[2], 10, 32)
	sessions, sessionsErr := strconv.ParseUint(fields[3], 10, 16)
	quota, quotaErr := strconv.ParseUint(fields[6], 10, 32)
	u := User{fields[4], fleet.Account{ID: fleet.AccountID(id), Pool: fields[5], RateKbit: uint32(rate), MaxSessions: uint16(sessions), QuotaMB: uint32(quota)}}
	if errors.Join(idErr, expiresErr, rateErr, sessionsErr, quotaErr, u.Validate()) != nil {
		return User{}, statefile.ErrDamaged
	}
	if expires != 0 {
		u.Expires = time.Unix(int64(expires), 0).UTC()
	}
	return u, nil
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
