package main

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/distributor"
	"larchway.example/larchway/internal/fleet/service/pages"
)

// cellFlags defines those of "accounts serve" for cells. Once they are parsed, the function that it returns prepares the work, and gives the addresses their cells.
func cellFlags(f *pflag.FlagSet) func(*pages.Server, fleet.PublicKey, *slog.Logger) (run func(context.Context), err error) {
	c := distributor.Config{Cells: cells.Defaults}
	f.StringVar(&c.StateDir, "cells", "", "give out the relays' cell-addresses, and keep who has which in this `folder`; for one instance only")
	f.IntVar(&c.PerDay, "addresses-per-day", 0, "with --cells, the most addresses that relays open in any 24 hours")
	f.StringVar(&c.MirrorDir, "mirror-dir", "", "with --cells, the `folder` in which to keep each account's file, for you to copy to the mirrors")
	f.DurationVar(&c.Cells.Probation, "probation", c.Cells.Probation, "with --cells, how long an address must last for its accounts to count as cleared")
	f.IntVar(&c.Cells.Lanes, "addresses-per-account", c.Cells.Lanes, "with --cells, how many addresses a cleared account gets")
	return func(addresses *pages.Server, authority fleet.PublicKey, log *slog.Logger) (func(context.Context), error) {
		s := addresses.Service
		switch {
		case c.StateDir == "" && slices.ContainsFunc([]string{"cells", "addresses-per-day", "mirror-dir", "probation", "addresses-per-account"}, f.Changed):
			return nil, errors.New("the flags for cells need --cells with a folder")
		case c.StateDir == "":
			return func(context.Context) {}, nil
		case c.PerDay < 1:
			return nil, errors.New("--cells needs a budget: give --addresses-per-day")
		}
		c.Source, c.HasPages, c.Authority, c.Log = distributor.FromService(s), s.HasPages, authority, log
		d, err := distributor.New(c)
		if err != nil {
			return nil, err
		}
		s.Registrar().HasCells = true
		addresses.Cells, addresses.Filed = d.Complete, d.Filed
		return d.Run, nil
	}
}
