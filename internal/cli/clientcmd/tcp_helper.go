package clientcmd

import (
	"fmt"
	"log/slog"
	"os/user"
	"strconv"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/sys/usertcp"
)

func tcpHelperCommand() *cobra.Command {
	var config usertcp.Config
	var users []string
	cmd := &cobra.Command{
		Use:   "tcp-helper",
		Short: "Speed up this machine's tls carriers on lossy links (Linux, as root)",
		Long: `Lend privilege to the relays and clients on this machine, which find it by
themselves and work without it. When a tls carrier's link loses packets, the
helper takes that connection from the kernel and passes its segments to the
carrier, which then does not wait for what was lost or slow down for it.

It opens no port, reads nothing that it passes, and gives a program only the
segments of connections that are its own. It serves root and systemd's dynamic
users, as which the packaged units run. Stopping it ends the carriers that it took.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range users {
				u, err := user.Lookup(name)
				if err != nil {
					return fmt.Errorf("--user: %w", err)
				}
				id, _ := strconv.ParseUint(u.Uid, 10, 32) // it is a number wherever the helper runs
				config.Users = append(config.Users, uint32(id))
			}
			config.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return usertcp.Serve(cmd.Context(), config)
		},
	}
	cmd.Flags().StringArrayVar(&users, "user", nil, "also serve this `user`'s programs; may be repeated")
	return cmd
}
