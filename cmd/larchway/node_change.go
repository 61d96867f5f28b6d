package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func nodeSetCommand() *cobra.Command {
	var name, out string
	cmd := &cobra.Command{
		Use:   "set NET --name NAME",
		Short: "Change a node's address, zone, pool or disguise, and write its file again",
		Long: `Change a node, write its file again, and tell the running exits, which tell the
clients. The node keeps its id and keys. Edits in the file at --out are kept.

A running relay takes up a new secret, name or address of its own machine at once,
and a change of zone, pool or fingerprint needs nothing of the node. For anything
else, and whenever a relay has spares or a hook, copy the new file to the node and
restart it. --spare and --move-within replace the lists that it had.`,
		Example: `  larchway node set mynet --name r1 --addr 192.0.2.77:443
  larchway node set mynet --name r1 --server-name cdn.example.org --fingerprint firefox
  larchway node set mynet --name r1 --new-secret
  larchway node set mynet --name e1 --zone fra`,
	}
	cmd.Flags().StringVar(&name, "name", "", "the node to change")
	cmd.Flags().StringVar(&out, "out", "", "where to write the node's `file` (default NAME.toml)")
	cmd.Flags().Bool("new-secret", false, "relay: change its secret, and its generated name and certificate; only accounts in service learn them")
	addNodeFlags(cmd.Flags())
	requireFlags(cmd, "name")
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		// Signing the folder's address again would call a relay that has moved back to it.
		if node, err := a.Node(name); err == nil && node.MayMove() {
			if err := followMoves(cmd, a); err != nil {
				return err
			}
		}
		node, err := a.Node(name)
		if err != nil {
			return err
		}
		out = cmp.Or(out, name+".toml")
		// Any other file there is left to ChangeNode, which knows what it may replace.
		edited, _ := nodefile.Load(out, node.Role)
		file, err := a.ChangeNode(name, out, func(spec *authority.NodeSpec, _ *fleet.State) error {
			if edited != nil && edited.Authority == a.PublicKey() && edited.ID == node.ID {
				spec.Settings = &edited.Settings
			}
			return applyNodeFlags(cmd.Flags(), spec)
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s.\n", out)
		if len(file.Delegations) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s cannot move by itself until it is restarted with that file.\n", name)
		} else if setsFileOnly(cmd.Flags(), node.Role) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Copy it to %s and restart the node, which reads its settings from there.\n", name)
		}
		return nil
	})
}

// setsFileOnly reports whether a flag changes a setting that no record carries to the node.
func setsFileOnly(flags *pflag.FlagSet, role fleet.Role) (found bool) {
	settingFlags(role).VisitAll(func(f *pflag.Flag) { found = found || flags.Changed(f.Name) })
	return found
}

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
	cmd.PostRunE = func(cmd *cobra.Command, args []string) error {
		if !wait {
			return nil
		}
		return awaitDrained(cmd, args[0])
	}
	stateCommand(cmd, func() fleet.State {
		if cancel {
			return fleet.Active
		}
		return fleet.Draining
	})
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	cmd.MarkFlagsMutuallyExclusive("wait", "offline")
	return cmd
}

func awaitDrained(cmd *cobra.Command, dir string) error {
	a, err := authority.Open(dir)
	if err != nil {
		return err
	}
	o, err := leaveFolder(a)
	if err != nil {
		return err
	}
	name, w := cmd.Flag("name").Value.String(), cmd.ErrOrStderr()
	err = o.AwaitDrained(cmd.Context(), name, func(sessions int) { fmt.Fprintf(w, "%s still has %d session(s).\n", name, sessions) })
	if err == nil {
		fmt.Fprintf(w, "%s has no session left.\n", name)
	}
	return err
}

func nodeRetireCommand() *cobra.Command {
	return stateCommand(&cobra.Command{
		Use:   "retire NET --name NAME",
		Short: "Withdraw a node for good",
		Long: `Withdraw a node for good: the others stop talking to it, and a relay's accounts
learn a replacement. Use it for a server that is given up, lost or seized. Drain a
healthy exit first. The name and the address can be given to a new node.`,
		Example: "  larchway node retire mynet --name r1",
	}, func() fleet.State { return fleet.Retired })
}

// stateCommand completes a command that puts the node --name in a state.
func stateCommand(cmd *cobra.Command, wanted func() fleet.State) *cobra.Command {
	name := cmd.Flags().String("name", "", "the node")
	requireFlags(cmd, "name")
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		_, err := a.ChangeNode(*name, "", func(_ *authority.NodeSpec, state *fleet.State) error {
			*state = wanted()
			return nil
		})
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s is now %s.\n", *name, wanted())
		}
		return err
	})
}
