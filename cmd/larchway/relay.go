package main

import (
	"context"
	"sync"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/relay"
	"larchway.example/larchway/internal/sys/hugepage"
	"larchway.example/larchway/internal/sys/usertcp"
	"larchway.example/larchway/internal/upgrade"
)

// relayHeap is how much of a busy relay's heap gets huge pages.
const relayHeap = 128 << 20

func init() {
	cmd := &cobra.Command{
		Use:   "relay --config FILE --state DIR",
		Short: "Run a relay: a web site that also forwards clients' packets to exits",
		Long: `Run a relay. It serves an ordinary web site on one TCP and UDP port, and
forwards the packets of clients who know its secret to the network's exits.
It may start before the exits do. When it is burned, it moves by itself to a
spare address from its file, or to one that its move-hook provides.

On SIGTERM or Ctrl-C it refuses new carriers, asks clients to move to other
relays, and stops when they have or when the drain time is over. A second
signal stops it at once. To change the program, see "larchway upgrade".

The flags after --state override the settings in the file.`,
		Example: "  larchway relay --config r1.toml --state /var/lib/larchway-relay-r1",
	}
	settings := []string{"listen", "metrics", "drain-time", "max-carriers"}
	root.AddCommand(nodeCommand(cmd, fleet.RoleRelay, settings, func(ctx context.Context, node *nodefile.Node, c upgrade.Config, p *upgrade.Process) error {
		usertcp.HelpSelf()
		heap := hugepage.Reserve(relayHeap)
		crowded := sync.OnceFunc(func() { heap.Use(true) })
		return relay.Serve(ctx, relay.Config{Node: node, StateDir: c.StateDir, Log: c.Log, Process: p, Crowded: crowded, OwnsProcess: true})
	}))
}
