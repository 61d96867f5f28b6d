package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
)

// A command never waits for a pipe while it has the folder open, since the other end
// may be a command that waits for the folder. So it reads its input before, and writes
// its output afterwards.

// An input is a file that a flag names, and what it holds.
type input[T any] struct {
	path    string
	content T
}

func shortText(r io.Reader) (string, error) { return textfile.ReadAll(r, 16) }

// inputFlag adds a flag for a file, or "-" for standard input, which is read before the command runs.
func inputFlag[T any](cmd *cobra.Command, name, usage string, read func(io.Reader) (T, error)) *input[T] {
	in, earlier := new(input[T]), cmd.PreRunE
	cmd.Flags().StringVar(&in.path, name, "", usage)
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if in.path != "" {
			file, err := openInput(in.path)
			if err != nil {
				return err
			}
			defer file.Close()
			if in.content, err = read(file); err != nil {
				return fmt.Errorf("%s: %w", in.path, err)
			}
		}
		if earlier == nil {
			return nil
		}
		return earlier(cmd, args)
	}
	return in
}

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

// inFolder runs work with the folder NET open.
func inFolder(cmd *cobra.Command, work folderWork) error {
	a, err := authority.Open(cmd.Flags().Arg(0))
	if err != nil {
		return err
	}
	out, held := cmd.OutOrStdout(), new(bytes.Buffer)
	cmd.SetOut(held)
	err = errors.Join(work(cmd, a), a.Close())
	cmd.SetOut(out)
	_, writeErr := held.WriteTo(out)
	return errors.Join(err, writeErr)
}

// readFolder returns an operator for the folder NET as it is now. Other commands can
// use the folder while that waits for exits.
func readFolder(cmd *cobra.Command) (o *operator.Operator, err error) {
	err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		o, err = operator.New(a)
		return err
	})
	return o, err
}

func onFolder(cmd *cobra.Command, run func(*cobra.Command) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = netArg, completeNet
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return run(cmd) }
	return cmd
}

// withAuthority completes a command that works in the folder NET, and asks no exit.
func withAuthority(cmd *cobra.Command, work folderWork) *cobra.Command {
	return onFolder(cmd, func(cmd *cobra.Command) error { return inFolder(cmd, work) })
}

// An errand is what a command has to do with the exits between catching up and its work.
type errand = func(*cobra.Command, contact) error

func askNothing(*cobra.Command, contact) error { return nil }

// upToDate completes a command that brings the folder up to date before it works there,
// and tells the exits of what it signs. What it makes is of use even if none answers.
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
		if err := ask(cmd, contact); err != nil {
			return err
		}
		err = inFolder(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
			err := work(cmd, a)
			contact.signed = contact.signed || a.HasSigned()
			return err
		})
		if contact.answered && contact.signed {
			if err := publish(cmd); err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", err)
			}
		}
		return err
	})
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
	if err == nil {
		err = inFolder(cmd, change)
	}
	switch {
	case err != nil:
		return err
	case !contact.answered: // one that comes up now must not be told before it is asked
		return reportDelivery(cmd, operator.Delivery{Missed: contact.missed})
	}
	return publish(cmd)
}

// A contact is the outcome of catchUp.
type contact struct {
	answered bool             // some exit did
	missed   map[string]error // by the exit's name
	signed   bool             // the folder has new records for the exits
}

// catchUp gives the folder what the exits know and it lacks. News from another copy of
// the folder may name other exits, so it asks until there is none.
func catchUp(cmd *cobra.Command) (c contact, err error) {
	for w, foreign := cmd.ErrOrStderr(), 0; ; {
		o, err := readFolder(cmd)
		if err != nil {
			return c, err
		}
		records, missed := o.Pull(cmd.Context())
		c.missed, c.answered = missed, c.answered || len(missed) < o.NumExits()
		var news authority.News
		err = inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			news, err = a.CatchUp(records)
			c.signed = c.signed || a.HasSigned()
			return err
		})
		if err := errors.Join(err, cmd.Context().Err()); err != nil {
			return c, err
		}
		if n := len(news.Merged); n > 0 {
			fmt.Fprintf(w, "Changed here while the fleet had a change that the folder lacked, so the two were merged: %s (%d in all). "+
				"A node among them needs a new file from \"larchway node set\".\n", strings.Join(news.Merged[:min(n, 10)], ", "), n)
		}
		if len(news.Ousted) > 0 {
			return c, errors.Join(publish(cmd), fmt.Errorf("these nodes were added with ids that the fleet had already given out, and have been removed: %s. "+
				"Stop them, remove their files from their servers, add them again, and run this again", strings.Join(news.Ousted, ", ")))
		}
		if foreign += news.Foreign; news.Foreign > 0 {
			continue
		}
		if foreign > 0 {
			fmt.Fprintf(w, "This folder was not the latest copy, and has taken %d record(s) from the exits. They do not know what only the other copy held: "+
				"later accounts, monitors and mirrors, and nodes' names, keys and settings.\n", foreign)
		}
		return c, nil
	}
}

// publish gives the exits every record in the folder.
func publish(cmd *cobra.Command) error {
	for {
		o, err := readFolder(cmd)
		if err != nil {
			return err
		}
		d, late := o.Publish(cmd.Context()), contact{}
		if d.Foreign > 0 {
			if late, err = catchUp(cmd); err != nil {
				return err
			}
		}
		if !late.signed {
			return reportDelivery(cmd, d)
		}
	}
}

func reportDelivery(cmd *cobra.Command, d operator.Delivery) error {
	w := cmd.ErrOrStderr()
	for _, name := range slices.Sorted(maps.Keys(d.Missed)) {
		fmt.Fprintf(w, "Could not reach %s: %v\n", name, d.Missed[name])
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
	return nil
}
