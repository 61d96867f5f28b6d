package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// An accountCommand changes the accounts that its flags name, and tells the exits.
type accountCommand struct {
	*cobra.Command
	chosen func(*authority.Authority) ([]authority.User, error)
}

func onAccounts(cmd *cobra.Command) accountCommand {
	chosen := accountFlags(withJSON(cmd))
	cmd.MarkFlagsOneRequired("name", "names-file")
	return accountCommand{hurried(cmd), chosen}
}

// changing completes the command. If change fails, no account is changed.
func (c accountCommand) changing(ask errand, change func(*authority.Authority, []authority.User) error) *cobra.Command {
	return publishingAfter(c.Command, ask, func(cmd *cobra.Command, a *authority.Authority) error {
		var users []authority.User
		err := a.Batch(func() (err error) {
			if users, err = c.chosen(a); err != nil {
				return err
			}
			return change(a, users)
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Accounts changed: %d.\n", len(users))
		return printAccounts(cmd, a, idsOf(users)...)
	})
}

// An extension is what "user set --extend" was given.
type extension struct {
	period, key string
	attempts    authority.Attempts
	isRepeat    bool // it has no key, and has found that an earlier command made it
}

// explaining has a repeat that fails say that it has stored no extension of its own, so that a second payment is not taken to be safe.
func (e *extension) explaining(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if err != nil && e.isRepeat {
			return fmt.Errorf("this run was taken for a repeat, and has stored no second extension; another payment needs a --key of its own. As for the first: %w", err)
		}
		return err
	}
	return cmd
}

// reportRepeats names the extensions that failed more than once, and that "fleet sync" has finished.
func reportRepeats(cmd *cobra.Command, repeats []authority.Repeat) {
	for _, r := range repeats {
		whose := fmt.Sprintf("%q", r.Name)
		if r.Accounts > 1 {
			whose += fmt.Sprintf(" and %d more", r.Accounts-1)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the extension of %s by %s was run %d times with no key, and counts once. "+
			"If those runs were different payments, make each of the others now.\n", whose, r.Period, r.Runs)
	}
}

// apply adds the period to each account's expiry, unless that has been done under the same key.
func (e *extension) apply(cmd *cobra.Command, a *authority.Authority, users []authority.User) error {
	if err := e.check(users); err != nil {
		return err
	}
	if e.key == "" {
		return e.applyWithNoKey(cmd, a, users)
	}
	repeats := 0
	for _, u := range users {
		change, err := u.Extension(e.period)
		if err != nil {
			return err
		}
		made, err := a.Apply(u, change, e.key)
		if err != nil {
			return err
		}
		if !made {
			repeats++
		}
	}
	if repeats > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%d account(s) have an extension with this key already, and get no more time.\n", repeats)
	}
	return nil
}

func (e *extension) applyWithNoKey(cmd *cobra.Command, a *authority.Authority, users []authority.User) error {
	extended, err := a.ExtendOnce(&e.attempts, e.period, users)
	e.isRepeat = err == nil && extended < len(users)
	const finishes = "An earlier command made this extension and did not finish. This one finishes it, and"
	switch {
	case !e.isRepeat:
	case extended == 0:
		fmt.Fprintln(cmd.ErrOrStderr(), finishes, "adds no more time. If this is another payment, run it again with a --key of its own.")
	default:
		fmt.Fprintf(cmd.ErrOrStderr(), "%s adds time only to the %d account(s) whose expiry has been set since.\n", finishes, extended)
	}
	return err
}

func (e *extension) check(users []authority.User) error {
	if _, err := time.Parse(time.DateOnly, e.period[:min(len(e.period), len(time.DateOnly))]); err == nil || e.period == "" {
		return errors.New("--extend takes a period, such as 30d or 3mo")
	}
	seen := map[fleet.AccountID]bool{}
	for _, u := range users {
		if seen[u.ID] {
			return fmt.Errorf("the account %q is named twice: name it once, and give a second extension a command of its own", u.Name)
		}
		seen[u.ID] = true
	}
	return nil
}

func userSuspendCommand() *cobra.Command {
	return suspending(true, &cobra.Command{Use: "suspend NET --name NAME", Short: `Stop serving accounts until "user resume"`})
}

func userResumeCommand() *cobra.Command {
	return suspending(false, &cobra.Command{Use: "resume NET --name NAME", Short: "Serve suspended accounts again, under the links that they have"})
}

func suspending(suspended bool, cmd *cobra.Command) *cobra.Command {
	return onAccounts(cmd).changing(askNothing, func(a *authority.Authority, users []authority.User) error {
		return a.Amend(users, func(terms *fleet.Account) { terms.Suspended = suspended })
	})
}

func userReplaceLinkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace-link NET --name NAME",
		Short: "Print a new link to an account, and end all its earlier ones",
		Long: `Print a new link for an account whose link has leaked. Its terms and use stay, and the
sessions of earlier links end. The new link works once the exits have been told.`,
	}
	name := cmd.Flags().String("name", "", "the account")
	requireFlags(cmd, "name")
	show := inviteFlags(cmd)
	return publishing(hurried(cmd), func(_ *cobra.Command, a *authority.Authority) error {
		var invite *fleet.Invite
		users, err := a.FindUsers(*name)
		if err != nil {
			return err
		}
		err = a.Batch(func() error {
			if err := errors.Join(a.ReplaceLink(users[0]), a.CheckServed(users[0])); err != nil {
				return err
			}
			u, err := a.User(users[0].ID)
			invite = a.InviteTo(u)
			return err
		})
		if err != nil {
			return err
		}
		return show(a, invite)
	})
}
