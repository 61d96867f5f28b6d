package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
)

func init() {
	root.AddCommand(newGroup("fleet", "Look at a running network, and bring it up to date", fleetStatusCommand(), fleetSyncCommand(), fleetNamesCommand(), fleetDenyCommand(), fleetDomesticCommand(), fleetDNSZoneCommand(), fleetMonitorCommand()))
}

func fleetStatusCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status NET",
		Short: "Show each node's health and load, and which relays look blocked",
		Long: `Ask every exit how it is, which relays it has heard from, and what clients have
said of those relays in the last 5 to 10 minutes. A relay looks "burned" if most
of them cannot reach it, and "frozen" if their connections come up and then stop.
One that can move does so sooner, once it is blocked for a third of its users.

It tries each mirror as a client would, and warns of any that fails.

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
		rememberHead(cmd, args[0], survey)
		if asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(survey)
		} else {
			_, err = fmt.Fprint(cmd.OutOrStdout(), survey)
		}
		if info, statErr := os.Stat(args[0]); statErr == nil && info.IsDir() {
			warnOfMirrors(cmd)
		}
		if err == nil && survey.Answered == 0 {
			return errors.New("no exit answers")
		}
		return err
	}
	return allowingDetour(cmd)
}

func fleetSyncCommand() *cobra.Command {
	return onFolder(&cobra.Command{
		Use:   "sync NET",
		Short: "Bring the folder and the running exits up to date with each other",
		Long: `Take from the running exits all of the log that the folder lacks, and then give them
all that they lack. Commands that change something do this themselves. Run
it after --offline, after they could reach no exit, after every exit has lost its
disk, and after restoring the folder from a backup. It first checks the folder's
log, and rebuilds it if it is damaged.`,
		Example: "  larchway fleet sync mynet",
	}, func(cmd *cobra.Command) error {
		mend := func() (string, error) { return authority.Mend(cmd.Flags().Arg(0)) }
		if kept, err := unlessInterrupted(cmd.Context(), mend, func(string) {}); err != nil {
			return err
		} else if kept != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "The folder's log was damaged, as by a copy made while a command ran, and has been rebuilt from what could be read. "+
				"The exits have the rest, unless they were never told. The damaged file is kept as %s.\n", kept)
		}
		var at authority.Attempts
		var unfinished int
		var repeats []authority.Repeat
		var last contact
		note := func(_ *cobra.Command, c contact) error { last = c; return nil }
		err := at.End(changeAndPublish(cmd, note, func(_ *cobra.Command, a *authority.Authority) error {
			left, err := last.cannotFinish(a)
			if err == nil {
				unfinished, err = a.TakeOverAll(&at, left)
			}
			if err == nil {
				repeats, err = a.Repeats(&at)
			}
			return err
		}))
		if err == nil && unfinished > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "This has finished %d extension(s) or revocation(s) of keys that had failed. Do not repeat them.\n", unfinished)
			reportRepeats(cmd, repeats)
		}
		return err
	})
}
