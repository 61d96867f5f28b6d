package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/kit"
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
restart it. --spare and --move-within replace the lists that it had.

An exit that is given another address stops at once, and its sessions fail over.
To spare their open streams, run "larchway node drain --wait" first.`,
		Example: `  larchway node set mynet --name r1 --addr 192.0.2.77:443
  larchway node set mynet --name r1 --server-name cdn.example.org --fingerprint firefox
  larchway node set mynet --name r1 --new-secret
  larchway node set mynet --name e1 --zone fra`,
	}
	cmd.Flags().StringVar(&name, "name", "", "the node to change")
	cmd.Flags().StringVar(&out, "out", "", "where to write the node's `file` (default NAME.toml)")
	cmd.Flags().Bool("new-secret", false, "relay: change its secret, and its generated name and certificate; only accounts in service learn them")
	keep := cmd.Flags().Bool("keep-settings", false, "after a restore from a backup: use the settings in the folder or at --out, though the node's own may be later")
	addNodeFlags(cmd.Flags())
	requireFlags(cmd, "name")
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		out = cmp.Or(out, name+".toml")
		if err := a.Recover(out); err != nil {
			return err
		}
		node, err := a.Node(name)
		if err != nil {
			return err
		}
		if node.Unsure && node.Seed != nil && !*keep {
			return fmt.Errorf("another copy of this folder has signed %s since, and may have changed its settings: "+
				"copy its file from its server to %s, or add --keep-settings to use the latest that the folder and that file have", name, out)
		}
		settings, err := a.EditedSettings(node, out, cmd.Flags().Changed)
		if err != nil {
			return err
		}
		listen := settings.Listen
		file, err := a.ChangeNode(name, out, func(spec *authority.NodeSpec, _ *fleet.State) error {
			spec.Settings = settings
			cmd.Flags().Visit(func(f *pflag.Flag) { spec.Given = append(spec.Given, f.Name) })
			if err := applyNodeFlags(cmd.Flags(), spec); err != nil {
				return err
			}
			if was, now := node.Settings, spec.Settings; spec.Pin != (carrier.Pin{}) && !cmd.Flags().Changed("pin-cert") &&
				(now.CertFile != was.CertFile || now.ACME != was.ACME || now.BehindProxy != was.BehindProxy) {
				return fmt.Errorf("clients pin the certificate of %s, and would refuse another: give --pin-cert with the new one, or --pin-cert '' for none", name)
			}
			return nil
		})
		if err != nil {
			return err
		}
		w := cmd.ErrOrStderr()
		fmt.Fprintf(w, "Wrote %s.\n", out)
		if file.Listen != listen && !cmd.Flags().Changed("listen") {
			fmt.Fprintf(w, "%s now listens on %s. If a forwarded port leads to %s, give that as --listen.\n", name, file.Listen, listen)
		}
		if len(file.Delegations) > 0 {
			fmt.Fprintf(w, "%s cannot move by itself until it is restarted with that file.\n", name)
		} else if node.Role == fleet.RoleExit && file.Addr() != node.Addr {
			fmt.Fprintf(w, "%s stops at its old address as soon as it hears of this. Start it with that file.\n", name)
		} else if setsFileOnly(cmd.Flags(), node.Role) {
			fmt.Fprintf(w, "Copy it to %s and restart the node, which reads its settings from there.\n", name)
		}
		if slices.ContainsFunc([]string{"addr", "machine", "listen", "spare", "move-within", "behind-proxy"}, cmd.Flags().Changed) {
			fmt.Fprintf(w, "Exits with firewall rules from \"larchway node bulk\" drop what comes from a new address, until you run that and %s again.\n", kit.Script)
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
	cmd.PostRunE = func(cmd *cobra.Command, _ []string) error {
		if !wait {
			return nil
		}
		return awaitDrained(cmd)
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

func awaitDrained(cmd *cobra.Command) error {
	o, err := readFolder(cmd)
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
		written := writesMirror(a)
		if err := a.SetState(*name, wanted()); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is now %s.\n", *name, wanted())
		if written && !writesMirror(a) {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning: no exit in service has a --mirror-dir now, so the mirrors will go stale. Give another one with \"larchway node set\".")
		}
		return nil
	})
}

func writesMirror(a *authority.Authority) bool {
	return slices.ContainsFunc(a.InService(), func(n *authority.Node) bool { return n.Settings.MirrorDir != "" })
}
