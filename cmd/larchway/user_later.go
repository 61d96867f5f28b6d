package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// laterAccounts are those that another copy of the folder issued, by name.
type laterAccounts map[string][]fleet.AccountID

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
			*l, err = a.LaterAccounts(names, seen)
			return err
		})
		return errors.Join(err, cmd.Context().Err())
	}
}

// find returns the ids of the accounts with these names, in the folder and later.
func (l laterAccounts) find(a *authority.Authority, names []string) ([]fleet.AccountID, error) {
	users, err := a.FindUsers(names...)
	if lacking, ok := errors.AsType[*authority.LackingError](err); ok && len(l) > 0 {
		onlyLater := map[string]bool{}
		for _, name := range lacking.Names {
			onlyLater[name] = l[name] != nil
		}
		users, err = a.FindUsers(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return onlyLater[name] })...)
	}
	ids := idsOf(users)
	for _, name := range names {
		ids = append(ids, l[name]...)
	}
	return ids, err
}
