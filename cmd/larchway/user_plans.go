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

	// With no key, these say what the command has done.
	isMade  bool
	repeats []authority.Repeat // has one if an earlier command had made it
}

// explaining has an extension with no key say what to type next, since nothing else tells a repeat from another payment.
func (e *extension) explaining(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		switch {
		case err == nil:
			reportRepeats(cmd, e.repeats)
			return nil
		case !e.isMade:
			return err
		case len(e.repeats) > 0:
			return fmt.Errorf("this run was taken for a repeat, and has stored no second extension. If it is another payment, run it again with --key %s. As for the first: %w",
				e.repeats[0].KeyFor(e.repeats[0].Runs), err)
		default:
			return fmt.Errorf("%w\nThe same command will be taken for a repeat of this extension. For another payment, add --key and a name for that payment", err)
		}
	}
	return cmd
}

// reportRepeats names the extensions that were run more than once and are now finished, and what to type if the runs were different payments.
func reportRepeats(cmd *cobra.Command, repeats []authority.Repeat) {
	const mostRuns = 10 // a script may have tried for hours
	w := cmd.ErrOrStderr()
	for _, r := range repeats {
		whose, accounts := fmt.Sprintf("%q", r.Name), "--name "+shellWord(r.Name)
		if r.Accounts > 1 {
			whose += fmt.Sprintf(" and %d more", r.Accounts-1)
			accounts = "--names-file FILE"
		}
		fmt.Fprintf(w, "Warning: the extension of %s by %s was run %d times with no key, and counts once. If that was one payment, do nothing. "+
			"For each later run that was another, and that you have not since made with a key of your own, type its line:\n", whose, r.Period, r.Runs)
		for run := 2; run <= min(r.Runs, mostRuns); run++ {
			fmt.Fprintf(w, "    larchway user set %s %s --extend %s --key %s\n", shellWord(cmd.Flags().Arg(0)), accounts, shellWord(r.Period), r.KeyFor(run))
		}
		if r.Runs > mostRuns {
			fmt.Fprintf(w, "    and so on, up to --key %s\n", r.KeyFor(r.Runs))
		}
	}
}

// unpaid leaves out the accounts for which the command is a repeat under its key. Their other terms may have been changed since.
func (e *extension) unpaid(a *authority.Authority, users []authority.User) (unpaid []authority.User, _ error) {
	if e.key == "" {
		return users, nil
	}
	for _, u := range users {
		has, err := a.HasApplied(u, authority.Change{Text: e.period}, e.key)
		if err != nil {
			return nil, err
		}
		if !has {
			unpaid = append(unpaid, u)
		}
	}
	return unpaid, nil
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
		fmt.Fprintf(cmd.ErrOrStderr(), "%d account(s) have an extension with this key already, or had it before the name was given again. They get no more time, and no other change.\n", repeats)
	}
	return nil
}

func (e *extension) applyWithNoKey(cmd *cobra.Command, a *authority.Authority, users []authority.User) error {
	extended, err := a.ExtendOnce(&e.attempts, e.period, users)
	e.isMade = err == nil
	if err != nil || extended == len(users) {
		return err
	}
	const finishes = "An earlier command made this extension and did not finish. This one finishes it, and"
	if extended == 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), finishes, "adds no more time.")
	} else {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s adds time only to the %d account(s) whose expiry has been set since.\n", finishes, extended)
	}
	e.repeats, err = a.Repeats(&e.attempts)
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
