package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/bench"
)

const rootClientsUsage = "run clients as root on a kernel with BBR (default: as on a phone, by an ordinary user with CUBIC)"

func init() {
	var config bench.Config
	var list bool
	var users int
	cmd := &cobra.Command{
		Use:   "bench [SCENARIO|GROUP|NETWORK]...",
		Short: "Measure tunnels side by side through the packet-level middlebox",
		Long: `Measure Larchway and other tunnels under the same load on the same networks, with
every byte checked. It needs root on Linux. With no argument it runs "lossy".

The groups are headline, neighbour, udp-blocked, links, censor, sweep, device and all. Any
other network that the middlebox knows is run with the main job. Peers are looked
for on PATH, and skipped by name if they are missing.

On "people", each of many users draws a link by the seed, and all run the main job.
The last lines give fetch p50 and p99 over all their fetches, and the physical limit.

The exit status is 0 only if every trial ran and Larchway broke no promise.`,
		Example: `  larchway lab bench headline --out results
  larchway lab bench people --users 200
  larchway lab bench people,freeze=0,burn-every=0 --tunnel vless
  larchway lab bench "lossy,rtt=300ms,burst=20ms" --tunnel larchway,hysteria
  larchway lab bench radio,trace-down=walk.down beside-cubic slow
  larchway lab bench sweep --seeds 1 --tunnel larchway,old=/usr/local/bin/larchway`,
		RunE: func(cmd *cobra.Command, words []string) (err error) {
			if list {
				_, err := fmt.Fprint(cmd.OutOrStdout(), bench.List())
				return err
			}
			if len(words) == 0 {
				words = []string{"lossy"}
			}
			config.Progress = cmd.ErrOrStderr()
			if slices.ContainsFunc(words, bench.IsPeople) {
				return benchPeople(cmd, config, words, users)
			}
			for _, flag := range []string{"users", "group-of"} {
				if cmd.Flags().Changed(flag) {
					return fmt.Errorf(`--%s is only for "people"`, flag)
				}
			}
			config.Scenarios, err = bench.Select(words...)
			if err != nil {
				return err
			}
			report, err := bench.Run(cmd.Context(), config)
			if report == nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), "\n", report.Markdown())
			return errors.Join(err, report.Err())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.BoolVar(&list, "list", false, "list the scenarios")
	f.StringSliceVar(&config.Tunnels, "tunnel", nil, fmt.Sprintf(
		"`tunnels` to run: %s, %s, FILE.toml for another, or NAME=PATH for another build of Larchway (default: each scenario's own)",
		bench.Self, strings.Join(bench.PeerNames(), ", ")))
	f.BoolVar(&config.RootClients, "root-clients", false, rootClientsUsage)
	f.IntVar(&users, "users", 200, "how many to run on people")
	f.IntSliceVar(&config.GroupsOf, "group-of", nil, "on people, run only the groups of these `users`, who are counted from 0")
	f.IntVar(&config.Seeds, "seeds", 3, "trials of each tunnel in each scenario; on people, populations to pool, and 1 unless given")
	f.Uint64Var(&config.FirstSeed, "seed", 1, "the first trial's seed")
	f.DurationVar(&config.Duration, "for", 0, "length of each trial (default: the scenario's own)")
	f.IntVar(&config.Parallel, "parallel", 0, "trials at once (default: one for every two cores); on people, groups of ten users (default: as many as the cores can serve)")
	f.StringVar(&config.Dir, "out", "", "keep the tables, numbers, plots, logs and histories in this new `folder`")
	lab.AddCommand(cmd)
}

func benchPeople(cmd *cobra.Command, config bench.Config, words []string, users int) error {
	if len(words) > 1 {
		return errors.New(`"people" cannot run together with other scenarios`)
	}
	if !cmd.Flags().Changed("seeds") {
		config.Seeds = 1
	}
	report, err := bench.RunPeople(cmd.Context(), config, words[0], users)
	if report == nil {
		return err
	}
	fmt.Fprint(cmd.OutOrStdout(), "\n", report.Markdown())
	return errors.Join(err, report.Err())
}
