package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/control"
)

func init() {
	var addrs string
	cmd := &cobra.Command{
		Use:   "fault KIND [KEY=VALUE...]",
		Short: "Make a running middlebox do something, or show its counters",
		Long: `Make a running middlebox do something now. The kinds, and their keys:

  freeze    SELECTORS dir for        drop the packets of these flows
  hold      SELECTORS dir for        keep them, and release them late
  throttle  SELECTORS dir for rate   slow each down, behind a long queue
  reset     SELECTORS                reset TCP at its next packet; drop UDP
  burn      relay for                block a relay for everyone
  blackout  subscriber share dir for
  clear     SELECTORS                lift freezes, throttles, burns and blackouts
  rebind    subscriber to            a NAT gives the subscriber a new address
  move      subscriber to            the subscriber has itself taken a new address
  set       any settings of --profile

SELECTORS are subscriber=IP, share=60%, relay=NUMBER|IP:PORT|busiest,
flow=NUMBER|busiest and proto=tcp|udp; with none, every flow is meant.

"stats" and "flows" change nothing, and print JSON.`,
		Example: `  larchway lab fault freeze flow=busiest dir=down
  larchway lab fault blackout for=295s
  larchway lab fault set loss=45% block-udp=true`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if addrs == "" {
				return errors.New("name the middlebox with --control or LARCHWAY_CONTROL")
			}
			box, ctx := control.NewClient(strings.Split(addrs, ",")...), cmd.Context()
			show := func(v any, err error) error {
				if err != nil {
					return err
				}
				return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
			}
			text := strings.Join(args, " ")
			switch text {
			case "stats":
				return show(box.Stats(ctx))
			case "flows":
				return show(box.Flows(ctx))
			}
			fault, err := middlebox.ParseFault(text)
			if err != nil {
				return err
			}
			touched, err := box.Apply(ctx, fault)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%v: touched %d\n", fault, touched)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&addrs, "control", os.Getenv("LARCHWAY_CONTROL"), "the control API's address or socket; for shards, all of them with commas (default $LARCHWAY_CONTROL)")
	lab.AddCommand(cmd)
}
