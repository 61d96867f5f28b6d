package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/domestic"
)

func init() {
	var config domestic.Config
	cmd := &cobra.Command{
		Use:   "hop",
		Short: "Measure what phones get that can reach only a domestic hop",
		Long: `Start two exits, an inner relay, eight gates, a hop behind the middlebox, and phones that
can reach only the hop. One user does the main job. Several each make a fetch a second, and
load a page every ten seconds. It needs root on Linux.`,
		Example: `  sudo larchway lab hop --users 50
  sudo larchway lab hop --block-gates`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	parse := networkFlags(f, &config.NetworkConfig, "lossy")
	f.DurationVar(&config.For, "for", time.Minute, "how long to measure")
	f.IntVar(&config.Users, "users", 1, "number of users")
	f.BoolVar(&config.UDP, "udp", false, "let UDP pass between the users and the hop")
	f.BoolVar(&config.Block, "block-gates", false, "halfway through, block the gates that the hop uses")
	f.IntVar(&config.Greedy.Downloads, "greedy-downloads", 0, "add a user, who is not measured, with this many downloads")
	f.IntVar(&config.Greedy.Uploads, "greedy-uploads", 0, "the same, for uploads")
	f.BoolVar(&config.GreedyUDP, "greedy-udp", false, "let UDP pass for that user")
	f.StringVar(&config.Dir, "keep", "", "keep the logs and the events in this new `folder`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := errors.Join(parse(), config.Greedy.Validate()); err != nil {
			return err
		}
		result, err := domestic.Run(cmd.Context(), config)
		if err != nil {
			return err
		}
		return errors.Join(result.Table(cmd.OutOrStdout()), result.Err())
	}
	lab.AddCommand(cmd)
}
