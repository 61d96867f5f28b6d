package main

import (
	"errors"
	"fmt"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/sim"
)

func init() {
	var (
		o              sim.Options
		first          uint64
		seeds, workers int
		trace          bool
		historyFile    string
		about          strings.Builder
	)
	for _, s := range sim.Scenarios {
		fmt.Fprintf(&about, "\n  %-16s%s", s.Name, s.About)
	}
	cmd := &cobra.Command{
		Use:   "sim SCENARIO...",
		Short: "Run whole networks under faults, on a virtual clock",
		Long: "Sim runs the real clients' and exits' logic through the middlebox's engine, and checks every promise.\n" +
			"A scenario and a seed decide a run, so a failure repeats exactly. The scenarios are:\n" + about.String(),
		Example: "  larchway lab sim failover chaos --seeds 1000\n  larchway lab sim chaos --seed 417 --trace",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) (err error) {
			out := cmd.OutOrStdout()
			switch {
			case seeds < 1 || workers < 1 || o.Length < 0:
				return errors.New("--seeds and --parallel must be at least 1, and --for not negative")
			case (trace || historyFile != "") && seeds*len(names) > 1:
				return errors.New("--trace and --history need one scenario and one seed")
			case o.Packets && !trace:
				return errors.New("--packets needs --trace")
			case trace:
				o.Trace = out
			}
			scenarios := make([]sim.Scenario, len(names))
			for i, name := range names {
				scenarios[i], err = sim.Find(name)
				if err != nil {
					return err
				}
			}
			o.History, err = history.Create(historyFile)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, o.History.Close()) }()

			failed := 0
			for _, s := range scenarios {
				sum, err := sim.Sweep(cmd.Context(), s, first, seeds, workers, o)
				for _, f := range sum.Failures {
					for _, broken := range f.Broken[:min(len(f.Broken), 3)] {
						fmt.Fprintf(out, "%s --seed %d: %v\n", s.Name, f.Seed, broken)
					}
				}
				if err != nil {
					return err
				}
				fmt.Fprintf(out, "%s: ", s.Name)
				sum.Print(out)
				failed += len(sum.Failures)
			}
			if failed > 0 {
				return fmt.Errorf("%d runs broke a promise; repeat one with its --seed and --trace", failed)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&first, "seed", 1, "the first run's seed")
	flags.IntVar(&seeds, "seeds", 1, "runs of each scenario")
	flags.IntVar(&workers, "parallel", runtime.GOMAXPROCS(0), "runs at once")
	flags.StringVar(&o.Network, "profile", "", "the network, in place of the scenario's choice")
	flags.DurationVar(&o.Length, "for", 0, "how long faults go on, in place of the scenario's length")
	flags.BoolVar(&trace, "trace", false, "print every fault and event")
	flags.BoolVar(&o.Packets, "packets", false, "with --trace, print every packet too")
	flags.StringVar(&historyFile, "history", "", "write the run's history to this `file`, for lab check")
	lab.AddCommand(cmd)
}
