package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
)

func nodeDrainCommand() *cobra.Command {
	var cancel, wait bool
	cmd := &cobra.Command{
		Use:   "drain NET --name NAME",
		Short: "Move sessions off an exit, and keep new ones away",
		Long: `Tell an exit to take no new sessions and to move its clients elsewhere. It keeps
running, and stays drained across restarts until --cancel. To restart a node,
SIGTERM is enough: it drains before it stops.

With --wait the command returns when the exit has no session left, so that its
machine can be taken away. Open streams have no deadline, and a client that is
cut off holds its session for five minutes.`,
		Example: `  larchway node drain mynet --name e1 --wait
  larchway node drain mynet --name e1 --cancel`,
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "put the exit back in service")
	cmd.Flags().BoolVar(&wait, "wait", false, "return only when the exit has no session left")
	stateCommand(cmd, func() fleet.State {
		if cancel {
			return fleet.Active
		}
		return fleet.Draining
	})
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	cmd.MarkFlagsMutuallyExclusive("wait", "offline")
	return then(cmd, func(cmd *cobra.Command, err error) error {
		if err != nil || !wait {
			return err
		}
		return awaitDrained(cmd.Context(), cmd, cmd.Flag("name").Value.String())
	})
}

func awaitDrained(ctx context.Context, cmd *cobra.Command, name string) error {
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	w := cmd.ErrOrStderr()
	err = o.AwaitDrained(ctx, name, func(sessions int) { fmt.Fprintf(w, "%s still has %d session(s).\n", name, sessions) })
	if err == nil {
		fmt.Fprintf(w, "%s has no session left.\n", name)
	}
	return err
}

func nodeRetireCommand() *cobra.Command {
	cmd := stateCommand(&cobra.Command{
		Use:   "retire NET --name NAME",
		Short: "Withdraw a node for good",
		Long: `Withdraw a node for good: the others stop talking to it, and a relay's accounts
learn a replacement. Use it for a server that is given up, lost or seized. Drain a
healthy exit first. The command waits until other exits have the use that an exit
holds, and until its relays have heard of them, unless it was seized. The name and
the address can be given to a new node.

With --seized it also revokes the delegated key that "larchway setup" gave the node's
server, and new links no longer name that server for their short addresses.`,
		Example: "  larchway node retire mynet --name r1",
	}, func() fleet.State { return fleet.Retired })
	seized := cmd.Flags().Bool("seized", false, "its keys are in the wrong hands, so the use that an exit has counted is void; it may be retired already")
	cmd.Flags().Uint16("id", 0, "with --seized, which node is meant if several have had the name")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("id") && !*seized {
			return errors.New("--id needs --seized")
		}
		return nil
	}
	return then(cmd, func(cmd *cobra.Command, err error) error {
		if !*seized {
			return err
		}
		offline, _ := cmd.Flags().GetBool("offline")
		tellExits := err == nil && !offline
		if err = errors.Join(err, shutOutServer(cmd, tellExits)); err != nil || offline {
			return err
		}
		return lowerResets(cmd)
	})
}

// stateCommand completes a command that puts the node --name in a state.
func stateCommand(cmd *cobra.Command, wanted func() fleet.State) *cobra.Command {
	name := cmd.Flags().String("name", "", "the node")
	requireFlags(cmd, "name")
	relaysListen := false
	saveUse := func(cmd *cobra.Command, c contact) error {
		if seized, _ := cmd.Flags().GetBool("seized"); seized || wanted() != fleet.Retired || !c.answered {
			return nil
		}
		relaysListen = c.missed[*name] == nil && isExitWithRelays(cmd, *name)
		return handOverUse(cmd, *name)
	}
	publishingAfter(cmd, saveUse, func(cmd *cobra.Command, a *authority.Authority) error {
		written, answered := writesMirror(a), len(a.NameServers()) > 0
		change := func() error { return a.SetState(*name, wanted()) }
		if seized, _ := cmd.Flags().GetBool("seized"); seized { // only "node retire" has the flag
			id, _ := cmd.Flags().GetUint16("id")
			change = func() error { return a.MarkSeized(*name, id) }
		}
		if err := change(); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is now %s.\n", *name, wanted())
		if wanted() == fleet.Retired && nodeBeingSeized(cmd) == "" {
			tellOfServersKey(cmd, a)
		}
		if written && !writesMirror(a) {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning: no exit in service has a --mirror-dir now, so the mirrors will go stale. Give another one with \"larchway node set\".")
		}
		if answered {
			warnOfUnservedZone(cmd, a)
		}
		return nil
	})
	return then(cmd, func(cmd *cobra.Command, err error) error {
		if err == nil && relaysListen {
			// A relay may know no other exit yet, and the operator may stop this one next.
			ctxtime.Sleep(cmd.Context(), directory.NewsTime)
		}
		return err
	})
}

// isExitWithRelays reports whether a node is an exit, in a network where some relay runs.
func isExitWithRelays(cmd *cobra.Command, name string) bool {
	o, err := readFolder(cmd)
	if err != nil {
		return false // the change itself reports that
	}
	survey := o.Survey(cmd.Context())
	health := survey.Health()
	return slices.ContainsFunc(survey.Exits, func(e operator.ExitState) bool { return e.Name == name }) &&
		slices.ContainsFunc(survey.Relays, func(r operator.RelayState) bool { return health.Runs(r.ID) })
}

func writesMirror(a *authority.Authority) bool {
	return slices.ContainsFunc(a.InService(), func(n *authority.Node) bool { return n.Settings.MirrorDir != "" })
}
