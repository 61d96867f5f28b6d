package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/upgrade"
)

func init() {
	cmd := &cobra.Command{
		Use:   "upgrade --state DIR",
		Short: "Change a running exit or relay to this program, and break no connection",
		Long: `Change the exit or relay that runs on this machine to this program. Run it as
root or as the node's user; "systemctl reload" does the same. It needs Linux.

A new process starts with the node's arguments and takes over. If it cannot
start, the node runs on as it was, and the status is 1. The old process stays
behind the new one until its streams, UDP flows and tls carriers have ended,
which "larchway fleet status" shows. The node keeps its process id.

A new address, or a change to a file that systemd has copied, needs a restart.`,
		Example: `  larchway upgrade --state /var/lib/larchway-exit-e1
  larchway upgrade --state /var/lib/larchway-exit-e1 --finish`,
		Args: cobra.NoArgs,
	}
	var request upgrade.Request
	stateDir := cmd.Flags().String("state", "", "the node's state `folder`")
	cmd.Flags().StringVar(&request.Binary, "binary", "", "the `program` to change to, if not this one")
	cmd.Flags().BoolVar(&request.Finish, "finish", false, "start nothing, but drain the older processes; what outlasts the drain time is reset")
	cmd.MarkFlagsMutuallyExclusive("binary", "finish")
	requireFlags(cmd, "state")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if request.Binary != "" {
			request.Binary, err = filepath.Abs(request.Binary)
		} else if !request.Finish {
			request.Binary, err = os.Executable()
		}
		if err != nil {
			return err
		}
		result, err := upgrade.Ask(cmd.Context(), *stateDir, request)
		switch {
		case err != nil:
		case request.Finish:
			fmt.Fprintf(cmd.ErrOrStderr(), "%d older process(es) are draining.\n", result.Older)
		default:
			fmt.Fprintf(cmd.ErrOrStderr(), "%s has taken over from release %s.\n", request.Binary, result.From)
		}
		return err
	}
	root.AddCommand(cmd)
}
