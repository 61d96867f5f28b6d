package main

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/bundle"
)

func init() {
	var config bundle.Config
	var machines []string
	cmd := &cobra.Command{
		Use:   "bundle ADDRESS:PORT",
		Short: "Carry many small packets between a swarm's machines in few large ones",
		Long: `Lay a network over machines whose own is short of packets a second. Run it as
root on each, with that machine's IPv4 address and the same port. The addresses
must be in one /16. The machine at a.b.c.d is then also 198.19.c.d, and a plan
names it so. It takes 240.0.c.d to 240.15.c.d too, one for each provider of a
swarm. Nothing is authenticated, so the network must be your own.

With --machines, the first that is listed is 198.19.0.1, the second 198.19.0.2,
and so on, so that a plan can be made before its machines exist.`,
		Example: "  larchway lab bundle 10.0.0.1:6002 --size 8900",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			config.Addr, err = netip.ParseAddrPort(args[0])
			if err != nil {
				return fmt.Errorf("%q is not an address and port", args[0])
			}
			config.Machines, err = parseHosts(machines)
			if err != nil {
				return err
			}
			return bundle.Run(cmd.Context(), config)
		},
	}
	cmd.Flags().DurationVar(&config.Tick, "tick", 5*time.Millisecond, "how long a packet may wait for its bundle to leave")
	cmd.Flags().DurationVar(&config.Rest, "rest", time.Millisecond, "how long a bundle may wait to be unpacked")
	cmd.Flags().IntVar(&config.Size, "size", 8900, "most `bytes` in a bundle; keep it within the network's MTU")
	cmd.Flags().StringSliceVar(&machines, "machines", nil, "IPv4 `addresses` of all machines, in the same order on each")
	lab.AddCommand(cmd)
}
