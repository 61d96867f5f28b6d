package main

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/sim"
)

func init() {
	const maxUsers = 100_000
	var (
		profile string
		seed    uint64
		users   int
		trace   bool
	)
	cmd := &cobra.Command{
		Use:   "field",
		Short: "Time simulated users' fetches beside the least that their own links allow",
		Long: `Each user draws a link by a seed, starts a new client, and browses for 96 s on a virtual
clock. A tenth of the relays are burned after 56 s, and again after 76 s.

The exit status is 0 only if no promise was broken for any user.`,
		Example: `  larchway lab field
  larchway lab field --profile field,burn-every=0,penalty=2m --users 500
  larchway lab field --seed 17 --trace`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := middlebox.Parse(profile); err != nil {
				return fmt.Errorf("--profile: %w", err)
			}
			if users < 1 || users > maxUsers {
				return fmt.Errorf("--users must be from 1 to %d", maxUsers)
			}
			if trace && users > 1 && cmd.Flags().Changed("users") {
				return errors.New("--trace follows one user, so leave out --users")
			}
			if trace {
				visit, err := sim.Browse(profile, seed, cmd.OutOrStdout())
				return errors.Join(append(visit.Broken, err)...)
			}
			field, err := sim.BrowseField(cmd.Context(), profile, seed, users, runtime.GOMAXPROCS(0))
			if err != nil {
				return err
			}
			return errors.Join(field.Print(cmd.OutOrStdout()), field.Err())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&profile, "profile", sim.FieldNetwork, "the network")
	flags.IntVar(&users, "users", 3000, "how many to run")
	flags.Uint64Var(&seed, "seed", 1, "the first user's seed; the others take the next ones")
	flags.BoolVar(&trace, "trace", false, "run the first user alone, and print every event")
	lab.AddCommand(cmd)
}
