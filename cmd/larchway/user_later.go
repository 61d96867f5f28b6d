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
	byName map[string][]fleet.AccountID
	// Namesakes have the name of one in the folder. They may be other people's, so they end only on request.
	namesakes bool
	spared    []string // the names of those that still work
}

// seek returns an errand that asks the exits about the accounts that a command names. It does so even
// for a name that the folder has, since that may have been given out again after a restore.
func (l *laterAccounts) seek(named func(*authority.Authority) ([]string, error)) errand {
	return func(cmd *cobra.Command, c contact) error {
		if !cmd.Flags().Changed("name") && !cmd.Flags().Changed("names-file") {
			return nil
		}
		var names []string
		var samples []fleet.AccountID
		err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			if names, err = named(a); err != nil {
				return err
			}
			if samples = a.SampleIDs(names); len(c.missed) > 0 {
				if _, err := a.FindUsers(names...); err != nil {
					c.missed = nil // the command would fail otherwise, so even a slow exit is worth the wait
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		o, err := readFolder(cmd)
		if err != nil {
			return err
		}
		seen := o.UsedBeside(cmd.Context(), samples, c.missed)
		err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			l.byName, err = a.LaterAccounts(names, seen)
			return err
		})
		return errors.Join(err, cmd.Context().Err())
	}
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
	ids := idsOf(users)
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

// failIfSpared has a command fail, once its work is done, if a name that it was given still has an account.
func (l *laterAccounts) failIfSpared(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if n := len(l.spared); n > 0 {
			return errors.Join(err, fmt.Errorf("another copy of this folder gave out these names too, and its accounts still work: %q (%d in all). "+
				"They may be other people's; to end them as well, add --namesakes", l.spared[:min(n, 10)], n))
		}
		return err
	}
	return cmd
}
