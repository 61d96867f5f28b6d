package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/usertcp"
)

func init() {
	var config usertcp.Config
	cmd := &cobra.Command{
		Use:   "tcp-helper",
		Short: "Speed up this machine's tls carriers on lossy links (Linux, as root)",
		Long: `Lend privilege to the relays and clients on this machine, which find it by
themselves and work without it. When a tls carrier's link loses packets, the
helper takes that connection from the kernel and passes its segments to the
carrier, which then does not wait for what was lost or slow down for it.

It opens no port, reads nothing that it passes, and gives a program only the
segments of connections that are its own. Stopping it ends those carriers.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return usertcp.Serve(cmd.Context(), config)
		},
	}
	cmd.Flags().BoolVar(&config.Double, "double-resends", false, "send resends twice: better calls under heavy loss, but easy for a censor to spot")
	root.AddCommand(cmd)
}
