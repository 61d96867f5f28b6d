// Package age makes a new fleet old, so that a test need not prove only a fleet that is five minutes old.
// It issues accounts with quotas, renews them month after month, and gives the exits a month of their use.
// All of that goes through the code that the commands and the exits run, with no network and no waiting.
package age

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// QuotaMB is every account's quota. Few of them reach it.
const QuotaMB = 200_000

// changesPerMonth take a few seconds to sign.
const changesPerMonth = 10_000

// Options say how old and how large the fleet is to be.
type Options struct {
	Accounts int
	// Months is the fleet's age. Each account is renewed once in each month after its first.
	Months int
	// RenewAtOnce is how many accounts one change renews. Zero is as few as keep a month to changesPerMonth.
	RenewAtOnce int
	// Sessions is an account's mean number of them in a month.
	Sessions float64
	Seed     uint64
}

// Defaults returns a year of renewals. Its sessions are those of a fleet where
// a tenth of the accounts are online at any time, for half an hour each. Accounts is left at zero.
func Defaults() Options { return Options{Months: 12, Sessions: 144, Seed: 1} }

// Validate reports why a fleet cannot be aged so.
func (o Options) Validate() error {
	switch {
	case o.Accounts < 1 || o.Accounts > 100_000_000:
		return errors.New("an aged fleet has from 1 to 100,000,000 accounts")
	case o.Months < 1 || o.Months > 240:
		return errors.New("a fleet's age is from 1 to 240 months")
	case o.RenewAtOnce < 0:
		return errors.New("a change cannot renew a negative number of accounts")
	case !(o.Sessions >= 0 && o.Sessions <= 100_000):
		return errors.New("an account has from 0 to 100,000 sessions a month")
	}
	return nil
}

// An Exit is one whose state folder is to be filled. It must not be running.
type Exit struct {
	File, StateDir string
	// RelayState, if set, is a folder for the state of a relay that has caught up with this exit.
	RelayState string

	node *nodefile.Node
}

// A Result is the bytes that all accounts together were given.
type Result struct{ Month, Total uint64 }

// Fleet ages a network, all of whose exits in service must be given. It writes a line to progress after each stage.
func Fleet(ctx context.Context, a *authority.Authority, exits []Exit, o Options, progress io.Writer) (r Result, err error) {
	if err := o.Validate(); err != nil {
		return r, err
	}
	if len(exits) == 0 {
		return r, errors.New("the network has no exit")
	}
	for i, e := range exits {
		exits[i].node, err = nodefile.Load(e.File, fleet.RoleExit)
		if err != nil {
			return r, err
		}
	}
	began := time.Now()
	say := func(format string, args ...any) {
		fmt.Fprintf(progress, "%6.1f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	users, err := issue(ctx, a, o)
	if err != nil {
		return r, err
	}
	say("Issued %d accounts.", len(users))
	for month := 1; month < o.Months; month++ {
		if err := renew(ctx, a, users, o, month); err != nil {
			return r, err
		}
		say("Renewed them for month %d.", month+1)
	}
	if err := tell(a, exits); err != nil {
		return r, err
	}
	say("Gave %d exits the records.", len(exits))
	ids := make([]fleet.AccountID, len(users))
	for i, u := range users {
		ids[i] = u.ID
	}
	month, earlier, err := use(ctx, o, exits, ids)
	if err == nil {
		say("Counted %s this month, and %s before.", humanize.Bytes(month), humanize.Bytes(earlier))
	}
	return Result{month, month + earlier}, err
}

// expiry returns when the nth account runs out, as of one of the fleet's months. In the last, all have some weeks left.
func expiry(o Options, month, n int) time.Time {
	return time.Now().AddDate(0, month-o.Months+2, 0).Truncate(time.Hour).Add(time.Duration(n%(28*24*60)) * time.Minute)
}

func issue(ctx context.Context, a *authority.Authority, o Options) (users []authority.User, err error) {
	names := make([]string, o.Accounts)
	for i := range names {
		names[i] = fmt.Sprint("aged", i+1)
	}
	err = a.AddUsers(names, fleet.Account{QuotaMB: QuotaMB, Expires: expiry(o, 0, 0)}, func(name string, invite *fleet.Invite) error {
		users = append(users, authority.User{Name: name, Account: invite.Account})
		return ctx.Err()
	})
	return users, err
}

// renew signs each change by itself, as a command would, but does not wait for the disk after each.
func renew(ctx context.Context, a *authority.Authority, users []authority.User, o Options, month int) error {
	return a.Batch(func() error {
		n := 0
		for some := range slices.Chunk(users, cmp.Or(o.RenewAtOnce, (len(users)-1)/changesPerMonth+1)) {
			n++
			until := expiry(o, month, n)
			if err := errors.Join(ctx.Err(), a.Amend(some, func(terms *fleet.Account) { terms.Expires = until })); err != nil {
				return err
			}
		}
		return nil
	})
}

// tell stores the log at each exit, as a visit would.
func tell(a *authority.Authority, exits []Exit) error {
	entries, err := a.Entries()
	if err != nil {
		return err
	}
	var all errgroup.Group
	all.SetLimit(min(runtime.GOMAXPROCS(0), 8)) // each holds the whole log in memory
	for _, e := range exits {
		all.Go(func() error { return store(e, entries) })
	}
	return all.Wait()
}

func store(e Exit, entries [][]byte) error {
	l, err := ledger.Open(e.StateDir, e.node.Identity, e.node.Records(), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer l.Close()
	if _, err := l.Add(entries...); err != nil {
		return err
	}
	if e.RelayState != "" {
		if err := directory.FillParcelStore(e.RelayState, e.node.RosterKey, l); err != nil {
			return err
		}
	}
	for err = l.Saved(); errors.Is(err, ledger.ErrStalled); err = l.Saved() { // it is a long write
		time.Sleep(100 * time.Millisecond)
	}
	return err
}
