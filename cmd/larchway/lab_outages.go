package main

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/people"
	"larchway.example/larchway/internal/lab/sim"
)

func init() {
	const maxGroups = 10_000
	var (
		censor string
		seed   uint64
		groups int
		trace  bool
	)
	cmd := &cobra.Command{
		Use:   "outages",
		Short: "Count the fetches that simulated people lose while they have no carrier",
		Long: `Each seed draws a group of ten users, as "lab bench people" does. They start new clients
in a new fleet, and fetch for 150 s on a virtual clock. The report gives each slow fetch its cause.

The exit status is 0 only if no promise was broken in any group.`,
		Example: `  larchway lab outages
  larchway lab outages --censor open,freeze=75%,burn-every=20s --groups 50
  larchway lab outages --seed 17 --trace`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := middlebox.Parse(censor); err != nil {
				return fmt.Errorf("--censor: %w", err)
			}
			if groups < 1 || groups > maxGroups {
				return fmt.Errorf("--groups must be from 1 to %d", maxGroups)
			}
			if trace && groups > 1 && cmd.Flags().Changed("groups") {
				return errors.New("--trace follows one group, so leave out --groups")
			}
			if trace {
				group, err := sim.PlayGroup(censor, seed, cmd.OutOrStdout())
				return errors.Join(append(group.Broken, err)...)
			}
			all, err := sim.PlayGroups(cmd.Context(), censor, seed, groups, runtime.GOMAXPROCS(0))
			if err != nil {
				return err
			}
			return errors.Join(all.Print(cmd.OutOrStdout()), all.Err())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&censor, "censor", people.Censor, "the network, to which each user's link is added")
	flags.IntVar(&groups, "groups", 100, "how many to run")
	flags.Uint64Var(&seed, "seed", 1, "the first group's seed; the others take the next ones")
	flags.BoolVar(&trace, "trace", false, "run the first group alone, and print every event")
	lab.AddCommand(cmd)
}
