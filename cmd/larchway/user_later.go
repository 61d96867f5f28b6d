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

// seek completes a command that takes names. If it fails over some that the folder
// lacks, it runs again with what the exits know of those.
func (l *laterAccounts) seek(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		lacking, ok := errors.AsType[*authority.LackingError](err)
		if offline, _ := cmd.Flags().GetBool("offline"); !ok || offline {
			return err
		}
		if failed := l.ask(cmd, lacking.Names); failed != nil || len(*l) == 0 {
			return errors.Join(err, failed)
		}
		return run(cmd, args)
	}
	return cmd
}

func (l *laterAccounts) ask(cmd *cobra.Command, names []string) error {
	var samples []fleet.AccountID
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		samples = a.SampleIDs(names)
		return nil
	})
	if err != nil {
		return err
	}
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	seen := o.UsedBeside(cmd.Context(), samples)
	return inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		*l, err = a.LaterAccounts(names, seen)
		return err
	})
}

// find returns the ids of the accounts with these names, in the folder or later.
func (l laterAccounts) find(a *authority.Authority, names []string) ([]fleet.AccountID, error) {
	users, err := a.FindUsers(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return l[name] != nil })...)
	ids := idsOf(users)
	for _, name := range names {
		ids = append(ids, l[name]...)
	}
	return ids, err
}
