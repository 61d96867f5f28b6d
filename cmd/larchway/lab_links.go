package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/sim"
)

func init() {
	const maxLinks, shown = 100_000, 12
	var (
		seed  uint64
		links int
	)
	cmd := &cobra.Command{
		Use:   "links",
		Short: "Find the steady links on which the main job is furthest from their limits",
		Long: `Each seed draws a link's rate, round trip, queue, jitter, reordering, bursts and loss each way.
One session runs the main job on it for 30 s, on a virtual clock and with no censor.

A link's shortfall is the fetches' p95 over their floor, or the download's limit over its rate,
whichever is more. The links with the largest are listed.`,
		Example: `  larchway lab links
  larchway lab links --seed 17 --links 1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if links < 1 || links > maxLinks {
				return fmt.Errorf("--links must be from 1 to %d", maxLinks)
			}
			trials, err := sim.TryLinks(cmd.Context(), seed, links, runtime.GOMAXPROCS(0))
			if err != nil {
				return err
			}
			return trials.Print(cmd.OutOrStdout(), shown)
		},
	}
	cmd.Flags().IntVar(&links, "links", 200, "how many to draw")
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the first link's seed; the others take the next ones")
	lab.AddCommand(cmd)
}
