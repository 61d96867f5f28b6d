package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// laterAccounts are those that another copy of the folder issued.
type laterAccounts struct {
	names     []string
	samples   []fleet.AccountID
	skip      map[string]error // the exits that are not asked
	postponed bool
	byName    map[string][]fleet.AccountID
	// Namesakes have the name of one in the folder. They may be other people's, so they end only on request.
	namesakes bool
	spared    []string // the names of those that still work
}

// seek returns an errand that asks the exits about the accounts that a command names. It does so even
// for a name that the folder has, since that may have been given out again after a restore. The answers
// can be long, so if the folder has every name, the search is left until the exits have been told.
func (l *laterAccounts) seek(named func(*authority.Authority) ([]string, error)) errand {
	return func(cmd *cobra.Command, c contact) error {
		if !cmd.Flags().Changed("name") && !cmd.Flags().Changed("names-file") {
			return nil
		}
		err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			if l.names, err = named(a); err != nil {
				return err
			}
			l.samples = a.SampleIDs(l.names)
			// Without a name the command would fail, so then even a slow exit is worth the wait.
			if _, err := a.FindUsers(l.names...); err == nil {
				l.skip, l.postponed = c.missed, c.answered
			}
			return nil
		})
		if err != nil || l.postponed {
			return err
		}
		return l.search(cmd)
	}
}

func (l *laterAccounts) search(cmd *cobra.Command) error {
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	seen := o.UsedBeside(cmd.Context(), l.samples, l.skip)
	err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		l.byName, err = a.LaterAccounts(l.names, seen)
		return err
	})
	return errors.Join(err, cmd.Context().Err())
}

// find returns the ids of the accounts with these names, in the folder or else later.
func (l *laterAccounts) find(a *authority.Authority, names []string) ([]fleet.AccountID, error) {
	users, err := a.FindUsers(names...)
	if len(l.byName) == 0 {
		return idsOf(users), err
	}
	onlyLater := map[string]bool{}
	if lacking, ok := errors.AsType[*authority.LackingError](err); ok {
		for _, name := range lacking.Names {
			onlyLater[name] = l.byName[name] != nil
		}
		users, err = a.FindUsers(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return onlyLater[name] })...)
	}
	if err != nil {
		return nil, err
	}
	ids, err := l.choose(a, names, onlyLater)
	return append(idsOf(users), ids...), err
}

// choose returns the later accounts that are to end, and notes the names of the others.
func (l *laterAccounts) choose(a *authority.Authority, names []string, onlyLater map[string]bool) (ids []fleet.AccountID, err error) {
	revoked, err := a.Revoked()
	for _, name := range names {
		if later := l.byName[name]; onlyLater[name] || l.namesakes {
			ids = append(ids, later...)
		} else if slices.ContainsFunc(later, func(id fleet.AccountID) bool { return !revoked[id] }) {
			l.spared = append(l.spared, name)
		}
	}
	return ids, err
}

// settleNamesakes does the search that was postponed, and ends what it finds if that was asked for.
func (l *laterAccounts) settleNamesakes(cmd *cobra.Command) error {
	if err := l.search(cmd); err != nil {
		return fmt.Errorf("looking for other accounts with these names: %w", err)
	}
	if len(l.byName) == 0 {
		return nil
	}
	var n int
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		ids, err := l.choose(a, l.names, nil)
		if err == nil {
			n, err = a.Revoke(ids...)
		}
		return err
	})
	if err != nil || n == 0 {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Namesakes revoked: %d.\n", n)
	return publish(cmd)
}

// thenNamesakes has a command see to the namesakes once its work is done, and fail if a name that it was given still has an account.
func (l *laterAccounts) thenNamesakes(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if l.postponed {
			err = errors.Join(err, l.settleNamesakes(cmd))
		}
		if n := len(l.spared); n > 0 {
			return errors.Join(err, fmt.Errorf("another copy of this folder gave out these names too, and its accounts still work: %q (%d in all). "+
				"They may be other people's; to end them as well, add --namesakes", l.spared[:min(n, 10)], n))
		}
		return err
	}
	return cmd
}
