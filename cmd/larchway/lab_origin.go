package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/origin"
)

func init() {
	var listen, historyFile string
	cmd := &cobra.Command{
		Use:   "origin",
		Short: "Run the destination that lab load talks to",
		Long: `Run the destination that lab load talks to, on one TCP and UDP port, until
interrupted. It checks every byte that it reads. Its exit status is 0 only if
nothing wrong arrived, and nothing twice.

It sends any amount of data to whoever asks, so keep it off public addresses.`,
		Example: "  larchway lab origin --listen 127.0.0.1:8000 --history origin.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := history.Create(historyFile)
			if err != nil {
				return err
			}
			s, err := origin.Listen(listen, h)
			if err != nil {
				return errors.Join(err, h.Close())
			}
			fmt.Fprintln(cmd.OutOrStdout(), "origin listening on", s.Addr())
			<-cmd.Context().Done()
			err = errors.Join(s.Close(), h.Close())
			fmt.Fprintf(cmd.OutOrStdout(), "served %d streams and %d calls\n", s.Counts().Streams, s.Counts().Calls)
			return errors.Join(err, s.Counts().Err())
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:8000", "`address` to serve, for TCP and UDP")
	cmd.Flags().StringVar(&historyFile, "history", "", "record every stream and call in this `file`, for lab check")
	lab.AddCommand(cmd)
}
