package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
)

var errNamesTaken = errors.New("the accounts service or another command gave out the same names at the same moment")

var errNoQuorum = errors.New("no more than half of the exits answer, so the accounts service may have given out the same name")

var errOnlyInFolder = errors.New(`the account(s) are issued and their links work, but no exit has been told, so they would be lost with this folder: ` +
	`run "larchway fleet sync" once one is reachable`)

// issuing is upToDateAfter for a command that gives out names. Once a network has run, that fails if no exit can be told.
func issuing(cmd *cobra.Command, ask errand, work folderWork) *cobra.Command {
	heardService, unheard := false, false
	return upToDateAfter(cmd, func(cmd *cobra.Command, c contact) error {
		if c.service && !c.quorum {
			return fmt.Errorf("%w; if you know that it has not, add --offline", errNoQuorum)
		}
		heardService, unheard = c.service, !c.answered
		return ask(cmd, c)
	}, func(cmd *cobra.Command, a *authority.Authority) error {
		a.HeardService = heardService
		err := work(cmd, a)
		if err == nil && unheard && a.HasMetExits() {
			return errOnlyInFolder
		}
		return err
	})
}

// yieldNames follows the delivery of new accounts in a network that has a service. That looks again
// after its own delivery too, so of two that give out one name at least one sees the other, and gives way.
func yieldNames(cmd *cobra.Command, c contact, issued []authority.NewAccount) error {
	o, err := callExits(cmd, c)
	if err != nil {
		return err
	} else if _, missed, err := o.Pull(cmd.Context()); err != nil || !o.HeardQuorum(missed) {
		return cmp.Or(err, errNoQuorum)
	}
	var lost []string
	err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		lost, err = a.YieldNames(issued)
		return err
	})
	if len(lost) == 0 {
		return err
	} else if err == nil {
		err = publish(cmd)
	}
	return errors.Join(fmt.Errorf("%w, so %d of the %d new account(s) are withdrawn: %q", errNamesTaken, len(lost), len(issued), lost), err)
}

// seekNamesakes is the errand of "user revoke --namesakes", which must not miss an account that only a slow exit knows.
func seekNamesakes(cmd *cobra.Command, c contact) error {
	if wanted, _ := cmd.Flags().GetBool("namesakes"); !wanted || !c.answered || len(c.missed) == 0 {
		return nil
	}
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	pulled, missed, err := o.PullFromAll(cmd.Context())
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(missed)) {
		warnOf(cmd, fmt.Errorf("any account that only %s knows of is left out: %w", name, missed[name]))
	}
	_, _, err = takeIn(cmd, pulled)
	return err
}
