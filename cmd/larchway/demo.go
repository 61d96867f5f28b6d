package main

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/demo"
	"larchway.example/larchway/internal/lab/middlebox/sockbox"
)

func init() {
	var (
		config demo.Config
		listen string
	)
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a session survive a censor, on this machine, with no privileges",
		Long: `Start three exits, twelve relays and a client on loopback, each its own process,
with a hostile middlebox in front of the relays. Run a download, pages and a call
through them, check every byte, and show what the censor and the session do. The
client's proxy is open to your own programs. Ctrl-C removes everything.

With --for, the exit status is 0 only if every byte checked out.
` + sockbox.Caveat,
		Example: `  larchway demo
  larchway demo --for 30s
  larchway demo --profile 'hostile; 20s: blackout for=15s'`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	f.DurationVar(&config.For, "for", 0, "end after this long (default: at Ctrl-C)")
	f.StringVar(&listen, "listen", "", "the proxy's loopback `address` (default 127.0.0.1:1080, or a free port)")
	f.StringVar(&config.Network.Dir, "keep", "", "keep the logs, the events and the history in this new `folder`")
	parse := networkFlags(f, &config.Network, "hostile")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if config.For < 0 || config.For > 24*time.Hour {
			return errors.New("--for must be between 0 and 24h")
		}
		config.Listen, _ = netip.ParseAddrPort(listen)
		if listen != "" && !config.Listen.Addr().IsLoopback() {
			return fmt.Errorf("--listen: %q is not a loopback address and port", listen)
		}
		if err := parse(); err != nil {
			return err
		}
		config.Out = cmd.OutOrStdout()
		return demo.Run(cmd.Context(), config)
	}
	root.AddCommand(cmd)
}
