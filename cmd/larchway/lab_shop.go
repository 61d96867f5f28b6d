package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/shop"
)

func init() { lab.AddCommand(shopCommand()) }

func shopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shop --url URL --token-file FILE --accounts N",
		Short: "Load the accounts service, and check that every change is made once",
		Long: `Issue new accounts through the accounts service, and change those of "lab age". Then
read them all back. The changes are made up, so never run this on a network that has real users.`,
		Args: cobra.NoArgs,
	}
	load, f := &shop.Load{Client: new(shop.Client), Prefix: "aged"}, cmd.Flags()
	f.StringSliceVar(&load.URLs, "url", nil, "an instance of the service; may be repeated")
	token := inputFlag(cmd, "token-file", "a `file` with an admin's token", shortText)
	f.Uint64Var(&load.Customers, "accounts", 0, `how many "lab age" has issued`)
	f.Float64Var(&load.Rate, "rate", 500, "changes a second")
	f.Uint64Var(&load.Seed, "seed", 1, "seed of the changes; each run on one network needs another")
	length := f.Duration("for", 30*time.Second, "how long to go on")
	requireFlags(cmd, "url", "token-file", "accounts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		load.Token = strings.TrimSpace(token.content)
		if load.Customers == 0 || load.Rate <= 0 || len(load.URLs) == 0 {
			return errors.New("give a --url, and --accounts and --rate above zero")
		}
		running, stop := context.WithTimeout(cmd.Context(), *length)
		defer stop()
		r, err := load.Run(cmd.Context(), running.Done())
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%d changes with %d repeats: median %d ms, p99 %d ms, longest %d ms\n",
			r.Changes, r.Repeats, r.Median.Milliseconds(), r.P99.Milliseconds(), r.Longest.Milliseconds())
		if err = load.Check(cmd.Context()); err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Every name has one owner, and every top-up was added once.")
		}
		return err
	}
	return cmd
}
