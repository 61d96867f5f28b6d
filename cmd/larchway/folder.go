package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/setup"
)

// netArg accepts the one argument of the operator's commands.
func netArg(cmd *cobra.Command, args []string) error {
	if len(args) != 1 || args[0] == "" {
		return fmt.Errorf("give the network's folder, and no other argument: %s", cmd.UseLine())
	}
	return nil
}

func completeNet(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveFilterDirs
}

type folderWork = func(*cobra.Command, *authority.Authority) error

// A folderKey finds in a command's context the folder as that command last closed it.
type folderKey struct{ cmd *cobra.Command }

// inFolder runs work with the folder NET open.
func inFolder(cmd *cobra.Command, work folderWork) error {
	open := func() (*authority.Authority, error) { return authority.Open(cmd.Flags().Arg(0)) }
	if closed, ok := cmd.Context().Value(folderKey{cmd}).(*authority.Authority); ok {
		open = closed.Reopen
		cmd.SetContext(context.WithValue(cmd.Context(), folderKey{cmd}, nil)) // a wait that is interrupted keeps it
	}
	a, err := unlessInterrupted(cmd.Context(), open, func(a *authority.Authority) { a.Close() })
	if err != nil {
		return err
	}
	cmd.SetContext(context.WithValue(cmd.Context(), folderKey{cmd}, a))
	out, held := cmd.OutOrStdout(), new(bytes.Buffer)
	cmd.SetOut(held)
	err = errors.Join(work(cmd, a), a.Close())
	cmd.SetOut(out)
	_, writeErr := held.WriteTo(out)
	return errors.Join(err, writeErr)
}

// readFolder returns an operator for the folder NET as it is now. Other commands can
// use the folder while that waits for exits. It may give the command a context with another way to them.
func readFolder(cmd *cobra.Command) (o *operator.Operator, err error) {
	var detour setup.Detour
	err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		detour = findDetour(cmd, a)
		o, err = operator.New(a)
		return err
	})
	if err == nil {
		takeDetour(cmd, detour)
	}
	return o, err
}

func onFolder(cmd *cobra.Command, run func(*cobra.Command) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = netArg, completeNet
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return run(cmd) }
	return allowingDetour(cmd)
}

// attempting has a complete command end its attempts as its last step.
func attempting(at *authority.Attempts, cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return at.End(run(cmd, args)) }
	return cmd
}

// withAuthority completes a command that works in the folder NET, and asks no exit.
func withAuthority(cmd *cobra.Command, work folderWork) *cobra.Command {
	return onFolder(cmd, func(cmd *cobra.Command) error { return inFolder(cmd, work) })
}

// readingAccounts is withAuthority, but first catches up if an accounts service may have changed them.
func readingAccounts(cmd *cobra.Command, work folderWork) *cobra.Command {
	return onFolder(hurried(cmd), func(cmd *cobra.Command) error {
		o, err := readFolder(cmd)
		if err != nil {
			return err
		}
		if o.HasService() {
			if c, err := catchUp(cmd); err != nil || !c.quorum {
				warnOf(cmd, fmt.Errorf("the accounts service's latest changes may be missing: %w", cmp.Or(err, errors.New("too few exits answer"))))
			}
		}
		return inFolder(cmd, work)
	})
}

// An errand is what a command has to do with the exits between catching up and its work.
type errand = func(*cobra.Command, contact) error

func askNothing(*cobra.Command, contact) error { return nil }

// hurried marks a command on accounts, which waits for no exit that is slower than the others.
func hurried(cmd *cobra.Command) *cobra.Command {
	cmd.Annotations = map[string]string{hurriedKey: "yes"}
	return cmd
}

const hurriedKey = "hurried"

// callExits is readFolder for a command that has made a contact, and may be hurried.
func callExits(cmd *cobra.Command, c contact) (*operator.Operator, error) {
	o, err := readFolder(cmd)
	if err == nil && cmd.Annotations[hurriedKey] != "" {
		o.Hurry(c.missed)
	}
	return o, err
}

// upToDate completes a command that brings the folder up to date before it works there, and tells the exits of
// what it signs. What it makes is of use even if none answers. If any does, it fails unless one stores that.
func upToDate(cmd *cobra.Command, work folderWork) *cobra.Command {
	return upToDateAfter(cmd, askNothing, work)
}

// upToDateAfter is upToDate for a command that has more to ask the exits, which it does with the folder closed.
func upToDateAfter(cmd *cobra.Command, ask errand, work folderWork) *cobra.Command {
	offline := cmd.Flags().Bool("offline", false, "take the folder to be up to date: neither ask the exits nor tell them anything")
	return onFolder(cmd, func(cmd *cobra.Command) error {
		if *offline {
			return inFolder(cmd, work)
		}
		contact, err := catchUp(cmd)
		if err != nil {
			return err
		}
		if !contact.answered && len(contact.missed) > 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), `No exit answers, so the folder is taken to be up to date. Once one does, run "larchway fleet sync".`)
		}
		if contact.answered && contact.untold {
			_, _ = deliver(cmd, contact) // a change made offline takes effect now, and no link need carry it; a failure shows later
		}
		if err := ask(cmd, contact); err != nil {
			return err
		}
		if !contact.service || !contact.answered {
			_, err := workAndDeliver(cmd, contact, work)
			return err
		}
		out, held := cmd.OutOrStdout(), new(bytes.Buffer) // until the link is known to be good
		cmd.SetOut(held)
		issued, err := workAndDeliver(cmd, contact, work)
		cmd.SetOut(out)
		if len(issued) > 0 {
			err = errors.Join(err, yieldNames(cmd, contact, issued))
		}
		if errors.Is(err, errNamesTaken) {
			return err
		}
		_, writeErr := held.WriteTo(out)
		return errors.Join(err, writeErr)
	})
}

func workAndDeliver(cmd *cobra.Command, c contact, work folderWork) (issued []authority.NewAccount, _ error) {
	var signed bool
	err := inFolder(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		err := work(cmd, a)
		signed, issued = a.HasSigned(), a.Issued()
		return err
	})
	if !c.answered || !signed && !c.ahead {
		return issued, err
	}
	d, failed := deliver(cmd, c)
	if failed == nil && (d.Reached == 0 || cmd.Annotations[hurriedKey] == "") { // a link should not be lost among notes
		failed = reportDelivery(cmd, d)
	}
	if failed != nil && !signed {
		warnOf(cmd, failed)
		return issued, err
	}
	return issued, errors.Join(err, failed)
}

func warnOf(cmd *cobra.Command, err error) {
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", err)
	}
}

// publishing completes a command that brings the folder up to date, changes it, and
// succeeds only once an exit has stored the change.
func publishing(cmd *cobra.Command, change folderWork) *cobra.Command {
	return publishingAfter(cmd, askNothing, change)
}

// publishingAfter is to publishing what upToDateAfter is to upToDate.
func publishingAfter(cmd *cobra.Command, ask errand, change folderWork) *cobra.Command {
	offline := cmd.Flags().Bool("offline", false, `change only the folder; "larchway fleet sync" tells the exits later`)
	return onFolder(cmd, func(cmd *cobra.Command) error {
		if *offline {
			return inFolder(cmd, change)
		}
		return changeAndPublish(cmd, ask, change)
	})
}

func changeAndPublish(cmd *cobra.Command, ask errand, change folderWork) error {
	contact, err := catchUp(cmd)
	if err == nil {
		err = ask(cmd, contact)
	}
	signed := false
	if err == nil {
		err = inFolder(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
			defer func() { signed = a.HasSigned() }()
			return change(cmd, a)
		})
	}
	if err != nil && !signed {
		if contact.ahead { // the change may be refused because a run that was killed has made it, and told nobody
			warnOf(cmd, publish(cmd))
		}
		return err
	}
	d := operator.Delivery{Missed: contact.missed}
	if contact.answered { // one that comes up now must not be told before it is asked
		var failed error
		if d, failed = deliver(cmd, contact); failed != nil {
			return errors.Join(err, failed)
		}
	}
	return errors.Join(err, reportDelivery(cmd, d))
}

// A contact is the outcome of catchUp.
type contact struct {
	answered bool             // some exit did
	missed   map[string]error // by the exit's name
	ahead    bool             // the folder has something that some exit lacks
	untold   bool             // some change of terms may have reached no exit
	service  bool             // the network has an accounts service, so the folder is seldom the latest copy
	quorum   bool             // enough exits answered to know all that a service has confirmed
}

// catchUp gives the folder what the exits know and it lacks. News from another copy of
// the folder may name other exits, or a service, so it asks until there is none.
func catchUp(cmd *cobra.Command) (c contact, err error) {
	for behind := false; ; {
		o, err := callExits(cmd, contact{})
		if err != nil {
			return c, err
		}
		pulled, missed, err := o.Pull(cmd.Context())
		c.missed, c.answered = missed, c.answered || len(missed) < o.NumExits()
		if err := errors.Join(err, cmd.Context().Err()); err != nil {
			return c, err
		}
		news, signed, err := takeIn(cmd, pulled)
		if err != nil {
			return c, err
		}
		c.ahead, behind = c.ahead || pulled.Ahead || signed, behind || pulled.Entries+news.Foreign > 0
		c.untold = o.Untold()
		if c.answered && !o.HasMetExits() {
			_ = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error { return a.MetExits() }) // if not, the next command notes it
		}
		if news.Foreign > 0 || news.Service != o.HasService() {
			continue
		}
		c.service, c.quorum = o.HasService(), o.HeardQuorum(missed)
		if behind && !c.service {
			fmt.Fprintln(cmd.ErrOrStderr(), "This folder was not the latest copy, and has taken what it lacked from the exits.")
		}
		return c, nil
	}
}

// takeIn has the folder act on what was pulled, and says what the operator should know of that.
func takeIn(cmd *cobra.Command, pulled operator.Pulled) (news authority.News, signed bool, err error) {
	err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		news, err = a.CatchUp(pulled.Claims)
		signed, news.Forked = a.HasSigned(), news.Forked && !news.Service
		return err
	})
	w := cmd.ErrOrStderr()
	if news.Forked {
		fmt.Fprintln(w, "The folder and the exits each had changes that the other lacked, so the two were merged. Where both set the same thing, the later holds.")
	}
	if len(news.Namesakes) > 0 {
		fmt.Fprintf(w, "Warning: two copies of this folder gave out these names, so each has two accounts: %q. "+
			"Until one is revoked, give an account's id from \"larchway user list\" in place of its name.\n", news.Namesakes)
	}
	if n := len(news.Merged); n > 0 {
		fmt.Fprintf(w, "These nodes were changed here while the fleet had a change that the folder lacked, and have both now: %s (%d in all).\n",
			strings.Join(news.Merged[:min(n, 10)], ", "), n)
	}
	if err == nil && len(news.IDConflicts) > 0 {
		err = errors.Join(publish(cmd), fmt.Errorf("these nodes were added with ids that the fleet had already given out, and have been removed: %s. "+
			"Stop them, remove their files from their servers, add them again, and run this again", strings.Join(news.IDConflicts, ", ")))
	}
	return news, signed, err
}

// publish gives the exits the folder's log.
func publish(cmd *cobra.Command) error {
	d, err := deliver(cmd, contact{})
	if err != nil {
		return err
	}
	return reportDelivery(cmd, d)
}

// deliver goes on for as long as the exits have news that makes the folder sign more.
func deliver(cmd *cobra.Command, c contact) (operator.Delivery, error) {
	for {
		o, err := callExits(cmd, c)
		if err != nil {
			return operator.Delivery{}, fmt.Errorf(`the exits may not have been told, so run "larchway fleet sync": %w`, err)
		}
		d := o.Publish(cmd.Context())
		if d.Reached > 0 && o.Untold() {
			_ = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error { return a.Told() }) // if not, links only say more than they need
		}
		if d.Entries+len(d.Claims) == 0 {
			return d, nil
		}
		if _, signed, err := takeIn(cmd, d.Pulled); err != nil || !signed {
			return d, err
		}
	}
}

func reportDelivery(cmd *cobra.Command, d operator.Delivery) error {
	w := cmd.ErrOrStderr()
	for _, name := range slices.Sorted(maps.Keys(d.Missed)) {
		if !errors.Is(d.Missed[name], operator.ErrNotAwaited) {
			fmt.Fprintf(w, "Could not reach %s: %v\n", name, d.Missed[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.Unsaved)) {
		fmt.Fprintf(w, "%s obeys, but cannot write to its disk: %q\n", name, d.Unsaved[name])
	}
	switch others := len(d.Missed) + len(d.Unsaved); {
	case d.Reached == 0 && len(d.Unsaved) > 0:
		return errors.New(`the folder is up to date, but no exit has stored the change, so a restart would undo it: free their disks and run "larchway fleet sync"`)
	case d.Reached == 0:
		return errors.New(`the folder is up to date, but no exit has been told: run "larchway fleet sync" once one is reachable`)
	case others > 0:
		fmt.Fprintf(w, "Told %d of %d exits. The others learn it from them.\n", d.Reached, d.Reached+others)
	default:
		fmt.Fprintf(w, "Told %d of %[1]d exits.\n", d.Reached)
	}
	if d.Alone {
		fmt.Fprintln(w, `Warning: no relay or other exit has the change yet. If that exit stops first, the others will serve without it until "larchway fleet sync".`)
	}
	return nil
}
