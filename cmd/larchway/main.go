// Larchway is a tunnel whose session outlives the connections that carry it.
// This one binary is the client, the relay, the exit and the operator's tool.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/upgrade"
)

// Each command's file adds itself to root.
var root = &cobra.Command{
	Use:           "larchway",
	Short:         "A tunnel whose session outlives every connection that carries it",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	// The first signal asks a command to finish; a second one kills it. One that
	// follows at once is the same Ctrl-C, which a wrapper such as timeout has passed on.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })

	if !upgrade.Inherits() { // a node that an earlier release let start must still upgrade
		refuseRepeats(root)
	}
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "larchway:", err)
		os.Exit(1)
	}
}

// newGroup returns a command that only holds others. Cobra would answer a
// mistyped subcommand with help and a status of 0.
func newGroup(name, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(commands...)
	return group
}

// requireFlags marks flags that the command has just defined.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
