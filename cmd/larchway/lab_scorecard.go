package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/scorecard"
	"larchway.example/larchway/internal/lab/sim"
)

func init() {
	var (
		sweep                   scorecard.Sweep
		networks, save, against string
		full, trace             bool
		about                   strings.Builder
	)
	for _, r := range sim.Rows {
		fmt.Fprintf(&about, "\n  %-20s%s", r.Name, r.About)
	}
	cmd := &cobra.Command{
		Use:   "scorecard [ROW...]",
		Short: "Measure what each fault costs a simulated client, over many seeds",
		Long: "Scorecard gives the distributions of waits, stalls, dials, probes, false alarms and penalties after each fault.\n" +
			"Times are in seconds, and what never finished counts as infinitely slow. A figure's range is where other\n" +
			"seeds would put it nine times in ten. A ROW may have wildcards; with none, all of these are run:\n" + about.String(),
		Example: "  larchway lab scorecard --save before.json\n  larchway lab scorecard 'blocked*' --against before.json\n" +
			"  larchway lab scorecard move --networks drawn --seed 17 --seeds 1 --trace",
		RunE: func(cmd *cobra.Command, names []string) error {
			out := cmd.OutOrStdout()
			rows, err := scorecard.Select(names)
			kinds := map[string][]bool{"named": {false}, "drawn": {true}, "both": {false, true}}[networks]
			switch {
			case err != nil:
				return err
			case kinds == nil:
				return errors.New("--networks must be named, drawn or both")
			case sweep.Seeds < 1 || sweep.Workers < 1:
				return errors.New("--seeds and --parallel must be at least 1")
			case sweep.Options.Network != "" && networks != "named":
				return errors.New("--profile leaves no network to draw")
			case trace && sweep.Seeds*len(rows)*len(kinds) > 1:
				return errors.New("--trace needs one row, one kind of network and --seeds 1")
			case sweep.Options.Packets && !trace:
				return errors.New("--packets needs --trace")
			case trace:
				sweep.Options.Trace = out
			}
			debug.SetGCPercent(800) // a run holds little, and makes garbage with every packet
			card, old := scorecard.Card{Version: scorecard.Version}, scorecard.Card{}
			if against != "" {
				if old, err = scorecard.Load(against); err != nil {
					return err
				}
			}
			for _, row := range rows {
				for _, sweep.Drawn = range kinds {
					line, err := sweep.Run(cmd.Context(), row)
					if err != nil {
						return err
					}
					line.PrintFigures(out, old.Find(line))
					if full {
						err = line.PrintMeasures(out, old.Find(line))
					}
					card.Lines = append(card.Lines, line)
					if err == nil && save != "" {
						err = card.Save(save) // after each line, so that an interrupted run keeps them
					}
					if err != nil {
						return err
					}
				}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&sweep.First, "seed", 1, "the first run's seed")
	flags.IntVar(&sweep.Seeds, "seeds", 200, "runs of each row")
	flags.IntVar(&sweep.Workers, "parallel", runtime.GOMAXPROCS(0), "runs at once")
	flags.StringVar(&networks, "networks", "named", "named (each row's own), drawn (by each seed) or both")
	flags.StringVar(&sweep.Options.Network, "profile", "", "the network, in place of each row's")
	flags.StringVar(&save, "save", "", "write the card to this `file`")
	flags.StringVar(&against, "against", "", "compare with the card in this `file`")
	flags.BoolVar(&full, "full", false, "print every measure's distribution")
	flags.BoolVar(&trace, "trace", false, "print every fault and event")
	flags.BoolVar(&sweep.Options.Packets, "packets", false, "with --trace, print every packet too")
	lab.AddCommand(cmd)
}
