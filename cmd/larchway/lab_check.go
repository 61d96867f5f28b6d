package main

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/check"
)

func init() {
	var required []string
	var asJSON, all bool
	var timeline string
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Judge a recorded run against every promise",
		Long: `Judge a recorded run against every promise, and show the smallest
counter-example to each that was broken.

A FILE is a history (from lab load, lab origin and others), a middlebox's log, or
a client's event log. When there are several clients, write an event log as
NAME=FILE, where NAME is the address by which the middlebox knows that client,
and give lab load the same name with --client.

The exit status is 0 only if no promise was broken and some were exercised.`,
		Example: `  larchway lab check load.jsonl origin.jsonl middlebox.jsonl events.jsonl --require P4,P5
  larchway lab check out/history.jsonl --timeline u17`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) (err error) {
			var checker check.Checker
			out := json.NewEncoder(cmd.OutOrStdout())
			if all {
				checker.OnViolation = func(clause string, v check.Example) {
					_ = out.Encode(map[string]any{"clause": clause, "client": v.Client, "what": v.What, "records": v.Records}) // the verdicts' write reports a failure
				}
			}
			if err := checker.AddFiles(files...); err != nil {
				return err
			}
			if cmd.Flags().Changed("timeline") {
				return checker.Timeline(cmd.OutOrStdout(), timeline)
			}
			report := checker.Check()
			if asJSON {
				err = out.Encode(report)
			} else {
				err = report.Table(cmd.OutOrStdout())
			}
			return errors.Join(err, report.Err(required...))
		},
	}
	cmd.Flags().StringSliceVar(&required, "require", nil, "also fail unless the run exercised these `promises` or clauses")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the verdicts as JSON")
	cmd.Flags().BoolVar(&all, "all", false, "first print every violation, as a line of JSON")
	cmd.Flags().StringVar(&timeline, "timeline", "", "in place of the verdicts, print what happened to this `client`, in order")
	for _, other := range []string{"require", "json", "all"} {
		cmd.MarkFlagsMutuallyExclusive("timeline", other)
	}
	lab.AddCommand(cmd)
}
