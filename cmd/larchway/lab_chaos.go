package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/chaos"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/schedule"
	"larchway.example/larchway/internal/lab/sim"
	"larchway.example/larchway/internal/lab/testbed"
)

func init() {
	var (
		config                    chaos.Config
		required                  []string
		onlyPlan, simulate, trace bool
		rootClients               bool
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Run a fleet under load and a seeded schedule of faults, and check every promise",
		Long: `Start exits, relays and clients, each a process in a network namespace of its own.
Load them unevenly, inject the faults that the seed draws, and judge what the
applications and the destination saw, as "lab check" does. It fails if a promise
is broken, a node crashes, or a client does not work again afterwards.

  flows       one client's: freezes, holds, throttles, resets, blackouts, new addresses
  weather     everyone's: loss, bursts, delay, reordering, MTU, policing, no UDP
  relays      kills, pauses, drains and burns; restarts with an empty or old state folder
  exits       the same, less the burns
  partitions  between exits, and between relays and an exit; one way or both
  clients     kills, pauses and restarts
  clocks      steps of a client's wall clock; the machine's is never touched
  nat         a NAT changes the address of working flows

It needs root on Linux, and about 20 MB a client. For clocks it builds the clients
anew, so it needs Go and must be run within the source. Sessions expire only in a
run of more than six minutes.

With --simulate, the same faults and load run on the simulator's virtual clock.
That needs no root, and repeats exactly.`,
		Example: `  sudo larchway lab chaos --clients 500 --for 15m --seed 7 --keep out
  larchway lab chaos --seed 7 --faults exits,partitions --plan`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	parse := networkFlags(f, &config.NetworkConfig, "clean,loss=10%,freeze=25%")
	f.Lookup("seed").Usage = "seed of the faults, the load and the middlebox"
	f.DurationVar(&config.For, "for", 2*time.Minute, "how long the faults go on")
	f.IntVar(&config.Clients, "clients", 50, "number of clients")
	f.IntVar(&config.HopUsers, "hop-users", 0, "make the last client a hop, with this many users who can reach nothing else")
	f.BoolVar(&rootClients, "root-clients", false, rootClientsUsage)
	f.IntVar(&config.Exits, "exits", 6, "number of exits")
	f.IntVar(&config.Relays, "relays", 16, "number of relays")
	f.StringSliceVar(&config.Faults, "faults", schedule.Classes, "the `classes` of fault")
	f.Float64Var(&config.Pace, "pace", 1, "multiplies the rate of every fault")
	f.StringVar(&config.Dir, "keep", "", "keep the logs, the events and the history in this new `folder`")
	f.StringSliceVar(&required, "require", nil, "also fail unless the run exercised these `promises` or clauses")
	f.BoolVar(&onlyPlan, "plan", false, "print the faults, and run nothing")
	f.BoolVar(&simulate, "simulate", false, "run in the simulator, and not with real processes")
	f.BoolVar(&trace, "trace", false, "with --simulate, print every fault and event")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := errors.Join(parse(), config.Schedule().Validate()); err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if onlyPlan {
			for _, step := range config.Schedule().Plan() {
				fmt.Fprintln(out, step)
			}
			return nil
		}
		if simulate && config.HopUsers != 0 {
			return errors.New("the simulator has no hop, so --hop-users needs real processes")
		} else if simulate {
			return replay(out, config, trace, required)
		} else if trace {
			return errors.New("--trace needs --simulate")
		}
		config.Phones = !rootClients
		config.Log = cmd.ErrOrStderr()
		result, err := chaos.Run(cmd.Context(), config)
		if result == nil {
			return err
		}
		fmt.Fprintf(out, "faults: %d; longest round trip through the lab: %v; ", result.Faults, result.Lag.Round(time.Millisecond))
		return errors.Join(err, result.Table(out), result.Err(required...))
	}
	lab.AddCommand(cmd)
}

func replay(out io.Writer, c chaos.Config, trace bool, required []string) (err error) {
	var o sim.Options
	if c.Dir != "" {
		if err := os.Mkdir(c.Dir, 0o700); err != nil {
			return err
		}
		o.History, err = history.Create(filepath.Join(c.Dir, testbed.HistoryFile))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, o.History.Close()) }()
	}
	if trace {
		o.Trace = out
	}
	result, err := sim.Replay(c.Schedule(), c.Policy.Name, o)
	if err != nil {
		return err
	}
	if err := errors.Join(result.Report.Table(out), result.Err()); err != nil {
		return err
	}
	return result.Report.Err(required...)
}
