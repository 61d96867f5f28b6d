package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
)

func init() {
	root.AddCommand(newGroup("fleet", "Look at a running network, and bring it up to date", fleetStatusCommand(), fleetSyncCommand(), fleetMonitorCommand()))
}

func fleetStatusCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status NET",
		Short: "Show each node's health and load, and which relays look blocked",
		Long: `Ask every exit how it is, which relays it has heard from, and what clients have
said of those relays in the last 5 to 10 minutes. A relay looks "burned" if most
of them cannot reach it, and "frozen" if their connections come up and then stop.

NET may also be a file from "larchway fleet monitor". The exit status is 1 if no exit answers.`,
		Example: `  larchway fleet status mynet
  larchway fleet status mynet --json | jq -r '.relays[] | select(.looks == "burned") | .name'`,
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	cmd.Args = netArg
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o, err := openObserver(cmd, args[0])
		if err != nil {
			return err
		}
		survey := o.Survey(cmd.Context())
		if asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(survey)
		} else {
			_, err = fmt.Fprint(cmd.OutOrStdout(), survey)
		}
		if err == nil && survey.Answered == 0 {
			return errors.New("no exit answers")
		}
		return err
	}
	return cmd
}

func fleetSyncCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:   "sync NET",
		Short: "Give the running exits every record in the folder",
		Long: `Give the running exits every node record and revocation that they lack. Commands
that change something do this themselves. Run it after --offline, after they could
reach no exit, or after every exit has lost its disk. It also notes in the folder
where relays have moved by themselves.`,
		Example: "  larchway fleet sync mynet",
	}, publish)
}

// leaveFolder lets other commands use the folder while this one waits for exits.
func leaveFolder(a *authority.Authority) (*operator.Operator, error) {
	o, err := operator.New(a)
	return o, errors.Join(err, a.Close())
}

// followMoves asks the exits where the relays are now, if any can move by
// itself and the command was not given --offline.
func followMoves(cmd *cobra.Command, a *authority.Authority) error {
	if offline, _ := cmd.Flags().GetBool("offline"); offline || !a.RelaysMayMove() {
		return nil
	}
	o, err := operator.New(a)
	if err != nil {
		return err
	}
	if o.Survey(cmd.Context()).Answered == 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: no exit answers, so a relay that has moved by itself keeps its old address here.")
	}
	return a.FollowMoves(o.Moves())
}

// publishing completes a command that changes the folder and then tells the exits.
func publishing(cmd *cobra.Command, change func(*cobra.Command, *authority.Authority) error) *cobra.Command {
	offline := cmd.Flags().Bool("offline", false, `change only the folder; "larchway fleet sync" tells the exits later`)
	return withAuthority(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		if err := change(cmd, a); err != nil || *offline {
			return err
		}
		return publish(cmd, a)
	})
}

func publish(cmd *cobra.Command, a *authority.Authority) error {
	o, err := leaveFolder(a)
	if err != nil {
		return err
	}
	d, w := o.Publish(cmd.Context()), cmd.ErrOrStderr()
	for _, name := range slices.Sorted(maps.Keys(d.Missed)) {
		fmt.Fprintf(w, "Could not reach %s: %v\n", name, d.Missed[name])
	}
	for _, name := range slices.Sorted(maps.Keys(d.Unsaved)) {
		fmt.Fprintf(w, "%s obeys, but cannot write to its disk: %q\n", name, d.Unsaved[name])
	}
	if d.Foreign > 0 {
		fmt.Fprintf(w, "Warning: the exits hold %d record(s) that this folder lacks, so it is not the latest copy.\n"+
			"It cannot change the nodes that it lacks, and will not give out their ids.\n", d.Foreign)
	}
	if d.Foreign > 0 || len(o.Moves()) > 0 {
		if a, err = authority.Open(cmd.Flags().Arg(0)); err != nil {
			return err
		}
		if err := errors.Join(a.Reserve(d.LastID), a.FollowMoves(o.Moves()), a.Close()); err != nil {
			return err
		}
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
