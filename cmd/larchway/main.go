// Larchway is a tunnel whose session outlives the connections that carry it.
// This one binary is the client, the relay, the exit and the operator's tool.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Each command's file adds itself to root or lab.
var (
	root = &cobra.Command{
		Use:           "larchway",
		Short:         "A tunnel whose session outlives every connection that carries it",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	lab = newGroup("lab", "Tools for testing and measuring")
)

func main() {
	// The first signal asks a command to finish; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	root.AddCommand(lab)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "larchway:", err)
		os.Exit(1)
	}
}
