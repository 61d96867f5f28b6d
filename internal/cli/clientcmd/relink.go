package clientcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/front/daemon"
)

func relinkCommand() *cobra.Command {
	var f clientFlags
	cmd := &cobra.Command{
		Use:   "relink [LINK]",
		Short: "Give the running client a new link, and keep its streams",
		Long: `Give the running client a new link to the same network, such as one that names
relays that are not blocked. Open streams go on, and the link is remembered.

An account's short address will do too, and the client then fetches the link.
Either comes from LINK ("-" for standard input), from --invite-file or from
` + daemon.InviteVariable + `.`,
		Example: "  larchway relink larchway://...\n  larchway relink --invite-file invite --state DIR",
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := f.readInvite(args); err != nil {
				return err
			}
			if f.Invite == "" {
				return errors.New("give the new link as an argument, or with --invite-file")
			}
			dir, err := daemon.StateDir(f.StateDir)
			if err != nil {
				return err
			}
			address, err := daemon.Find(dir)
			if err == nil {
				err = address.SendInvite(cmd.Context(), f.Invite)
			}
			if err == nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "The client has the new link.")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&f.inviteFile, "invite-file", "", "read the link from `FILE` (- for standard input)")
	cmd.Flags().StringVar(&f.StateDir, "state", "", stateUsage)
	return cmd
}
