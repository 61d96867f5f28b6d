package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/swarm"
)

func init() {
	cmd := swarmCommand()
	cmd.AddCommand(swarmPlanCommand(), swarmRunCommand(), swarmReportCommand(), swarmOriginCommand(), swarmWorkerCommand(), swarmAbuserCommand())
	lab.AddCommand(cmd)
}

func swarmCommand() *cobra.Command {
	var keep, figure string
	cmd := &cobra.Command{
		Use:   "swarm [SCENARIO...]",
		Short: "Run a fleet and thousands of real clients through faults",
		Long: `Run a fleet of any size on this machine, with real clients that are each a
subscriber of their own to the middlebox. After a quiet baseline it plays the
scenarios in turn, and reports the affected sessions apart from the rest:

` + swarm.Scenarios() + `
Every byte is checked, and the history is judged as by "lab check". The exit
status is 0 only if that finds nothing. It needs Linux, but no privileges.

For many machines, use "plan", then "run" on each, then "report".`,
		Example: "  larchway lab swarm storm --sessions 3000 --relays 40 --exits 3 --plot storm.svg",
		Args:    cobra.ArbitraryArgs,
	}
	options := swarmFlags(cmd)
	cmd.Flags().StringVar(&keep, "keep", "", "keep the plan, logs and histories in this new `folder`")
	cmd.Flags().StringVar(&figure, "plot", "", "draw the timeline into this .svg `file`")
	cmd.RunE = func(cmd *cobra.Command, scenarios []string) (err error) {
		dir := keep
		if dir == "" {
			if dir, err = os.MkdirTemp("", "larchway-swarm"); err != nil {
				return err
			}
			defer os.RemoveAll(dir)
		}
		options.Scenarios = scenarios
		plan, err := prepareSwarm(cmd, filepath.Join(dir, "plan"), *options)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The run takes %v once the fleet is up.\n", plan.Length)
		result, err := runSwarmMachine(cmd, filepath.Join(dir, "plan"), dir, "")
		if err != nil {
			return err
		}
		return reportSwarm(cmd.OutOrStdout(), swarm.Summarize(plan, result), figure)
	}
	return cmd
}

func prepareSwarm(cmd *cobra.Command, dir string, o swarm.Options) (*swarm.Plan, error) {
	plan, err := swarm.Prepare(dir, o)
	if err != nil {
		return nil, err
	}
	return plan, plan.AgeFleet(cmd.Context(), dir, cmd.ErrOrStderr())
}

func swarmFlags(cmd *cobra.Command) *swarm.Options {
	o, f := new(swarm.Defaults()), cmd.Flags()
	f.SortFlags = false
	f.IntVar(&o.Sessions, "sessions", o.Sessions, "sessions at any moment")
	f.IntVar(&o.Relays, "relays", o.Relays, "relays")
	f.IntVar(&o.Exits, "exits", o.Exits, "exits")
	f.IntVar(&o.Spares, "spares", o.Spares, "how many of the exits only stand by")
	f.StringVar(&o.Profile, "profile", o.Profile, "each subscriber's network, as for \"lab middlebox\"")
	f.StringVar(&o.Change, "change", "", "the `settings` that the scenario change applies, such as allow-names=b.example")
	f.Float64Var(&o.Traffic.Scale, "traffic", o.Traffic.Scale, "how often pages, videos, calls and transfers begin; at 1, 5,000 sessions move about 1 Gbit/s")
	f.IntVar(&o.HotExits, "hot-exits", 0, "how many exits' sessions have --hot-traffic instead")
	f.Float64Var(&o.HotScale, "hot-traffic", o.HotScale, "the scale of traffic at those exits")
	f.BoolVar(&o.Control, "control", false, "also time fetches that meet no loss and no censor, and compare the users' with them")
	f.BoolVar(&o.Strict, "strict", cmd.Name() == "plan", "fail if the lab itself does not keep up, and stop if that shows before the baseline")
	f.DurationVar(&o.Traffic.FetchGap, "fetch-gap", o.Traffic.FetchGap, "mean time between the fetches of one who browses; 0 for none")
	f.DurationVar(&o.Traffic.ChatGap, "chat-gap", o.Traffic.ChatGap, "mean time between messages on the stream that each session holds; 0 for no stream")
	f.DurationVar(&o.Traffic.Visit, "visit", o.Traffic.Visit, "mean time until a session leaves and another comes; 0 for never")
	f.BoolVar(&o.Traffic.FirstFetch, "first-fetch", false, "time a first fetch by every session that stays for --watch or longer")
	f.Float64Var(&o.Liars, "liars", 0, "`share` of all accounts, added to the sessions, that report the opposite of the truth about relays and names")
	f.IntVar(&o.Names, "names", 0, "list this many candidate server names: n1.example, n2.example and so on")
	f.BoolVar(&o.SparedLiars, "spared-liars", false, "the censor spares the liars' connections, so they can show successes on relays that freeze")
	f.DurationVar(&o.Ramp, "ramp", o.Ramp, "time over which the sessions arrive")
	f.DurationVar(&o.Settle, "settle", o.Settle, "time from the ramp's end to the baseline")
	f.DurationVar(&o.Quiet, "quiet", o.Quiet, "length of the baseline")
	f.DurationVar(&o.Watch, "watch", o.Watch, "how long each fault's effects are followed")
	f.DurationVar(&o.Stagger, "stagger", o.Stagger, "time over which a blackout begins, and ends")
	f.DurationVar(&o.Siege.For, "siege-for", o.Siege.For, "length of the siege")
	f.DurationVar(&o.Siege.Every, "siege-every", o.Siege.Every, "time between the siege's rounds")
	f.IntVar(&o.Siege.Addresses, "addresses", o.Siege.Addresses, "spare addresses of each relay in a siege")
	f.IntVar(&o.Siege.Informers, "informers", o.Siege.Informers, "accounts that tell the censor every address that they learn, in a siege")
	f.BoolVar(&o.Siege.Mirror, "mirror", o.Siege.Mirror, "give the besieged network a mirror")
	f.IntVar(&o.Siege.CellAddresses, "cell-addresses", o.Siege.CellAddresses, "addresses that each relay holds for cells; with any, the accounts service runs too")
	f.IntVar(&o.Siege.CellSpares, "cell-spares", o.Siege.CellSpares, "addresses that each relay can draw on for cells")
	f.IntVar(&o.Siege.PerDay, "addresses-per-day", o.Siege.PerDay, "most addresses that the service opens, those of the first cells included")
	f.DurationVar(&o.Siege.Probation, "probation", o.Siege.Probation, "how long an address must last for its accounts to count as cleared")
	f.Float64Var(&o.Together, "together", o.Together, "`share` of the exits or relays that a rolling restart takes at once")
	f.Float64Var(&o.CPUShare, "cpu-share", o.CPUShare, "`share` of the time for which a starved exit runs")
	f.Uint32Var(&o.DownloadKbit, "download-kbit", o.DownloadKbit, "rate limit of the downloads that vanish; 0 for none")
	f.DurationVar(&o.DrainTime, "drain-time", o.DrainTime, "every node's drain time")
	f.Int64Var(&o.ExitMemory, "exit-memory", o.ExitMemory, "each exit's budget in `bytes`")
	f.IntVar(&o.ExitCores, "exit-cores", o.ExitCores, "cores that each exit may use; 0 for all")
	f.IntVar(&o.RelayCores, "relay-cores", o.RelayCores, "cores that each relay may use; 0 for all")
	f.IntVar(&o.WorkerCores, "worker-cores", o.WorkerCores, "cores that each process of clients may use; 0 for all")
	f.IntVar(&o.Workers, "workers", o.Workers, "least number of processes of clients for each mention of a host")
	f.IntVar(&o.Age.Accounts, "aged-accounts", 0, "start from a fleet that has this many other accounts, as \"lab age\" leaves it")
	ageFlags(f, &o.Age, "aged-")
	f.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the traffic and the faults")
	return o
}

func swarmPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan DIR [SCENARIO...]",
		Short: "Prepare a run for many machines",
		Long: `Write a plan and a fleet's keys into DIR, which is then copied to every machine.
A host may be in several lists, and a faster one may be named more than once in
each. The machines' clocks must agree within 0.1 s.`,
		Example: "  larchway lab swarm plan big storm blackout --sessions 30000 --relays 40 --exits 6 \\\n" +
			"    --exit-hosts 10.0.0.1,10.0.0.2 --relay-hosts 10.0.0.3 --client-hosts 10.0.0.4,10.0.0.5",
		Args: cobra.MinimumNArgs(1),
	}
	options := swarmFlags(cmd)
	hosts := map[*[]netip.Addr]*[]string{
		&options.ExitHosts:   cmd.Flags().StringSlice("exit-hosts", nil, "IPv4 `addresses` of the machines for exits and origins"),
		&options.RelayHosts:  cmd.Flags().StringSlice("relay-hosts", nil, "IPv4 `addresses` of the machines for relays"),
		&options.ClientHosts: cmd.Flags().StringSlice("client-hosts", nil, "IPv4 `addresses` of the machines for clients"),
	}
	cmd.Flags().TextVar(&options.OriginHost, "origin-host", netip.Addr{}, "IPv4 `address` of one machine for all origins, in place of each exit's")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		for list, texts := range hosts {
			*list, err = parseHosts(*texts)
			if err != nil {
				return err
			}
		}
		options.Scenarios = args[1:]
		plan, err := prepareSwarm(cmd, args[0], *options)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "The run takes %v on %d machines once the fleet is up.\n", plan.Length, len(plan.Hosts()))
			fmt.Fprint(cmd.OutOrStdout(), plan.OutsideFaults())
		}
		return err
	}
	return cmd
}

func parseHosts(texts []string) (hosts []netip.Addr, err error) {
	for _, text := range texts {
		addr, err := netip.ParseAddr(text)
		if err != nil {
			return nil, fmt.Errorf("host %q is not an IP address", text)
		}
		hosts = append(hosts, addr)
	}
	return hosts, nil
}

func swarmRunCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "run PLAN DIR",
		Short: "Play this machine's part of a plan",
		Long: `Play this machine's part of the plan in the folder PLAN, keeping logs and
histories in the new folder DIR. Start it on all machines within two minutes.`,
		Example: "  larchway lab swarm run big run1 --result $(hostname).gz",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, err := runSwarmMachine(cmd, args[0], args[1], out)
			return err
		},
	}
	cmd.Flags().StringVar(&out, "result", "", "`file` for this machine's result (default DIR/result.gz)")
	return cmd
}

func runSwarmMachine(cmd *cobra.Command, planDir, dir, out string) (*swarm.Result, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	result, err := (&swarm.Machine{PlanDir: planDir, Dir: dir, Binary: binary}).Run(cmd.Context())
	if err != nil {
		return nil, err
	}
	return result, result.Save(cmp.Or(out, filepath.Join(dir, "result.gz")))
}

func swarmReportCommand() *cobra.Command {
	var figure string
	cmd := &cobra.Command{
		Use:     "report PLAN RESULT...",
		Short:   "Merge the machines' results",
		Example: "  larchway lab swarm report big results/*.gz --plot storm.svg",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := swarm.LoadPlan(args[0])
			if err != nil {
				return err
			}
			results := make([]*swarm.Result, len(args)-1)
			for i, path := range args[1:] {
				results[i], err = swarm.ReadResult(path)
				if err != nil {
					return err
				}
			}
			return reportSwarm(cmd.OutOrStdout(), swarm.Summarize(plan, results...), figure)
		},
	}
	cmd.Flags().StringVar(&figure, "plot", "", "draw the timeline into this .svg `file`")
	return cmd
}

func reportSwarm(out io.Writer, s swarm.Summary, figure string) error {
	err := s.Table(out)
	if figure != "" {
		err = errors.Join(err, s.Plot(figure))
	}
	return errors.Join(err, s.Err())
}

func swarmAbuserCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "abuser PLAN DIR",
		Short:  "Misbehave towards the plan's own fleet; \"run\" starts this",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE:   func(cmd *cobra.Command, args []string) error { return swarm.Misbehave(cmd.Context(), args[0], args[1]) },
	}
}

func swarmOriginCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "origin PLAN DIR NAME",
		Short:  "Serve a share of a machine's destinations; \"run\" starts these",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return swarm.ServeOrigins(cmd.Context(), args[0], args[1], args[2])
		},
	}
}

func swarmWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "worker PLAN DIR NUMBER",
		Short:  "Hold some of a machine's clients; \"run\" starts these",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			number, err := strconv.Atoi(args[2])
			if err != nil {
				return err
			}
			return swarm.Work(cmd.Context(), args[0], args[1], number)
		},
	}
}
