package main

import (
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
)

// Each lab_*.go file adds a command to lab.
var lab = newGroup("lab", "Tools for testing and measuring")

func init() { root.AddCommand(lab) }

// networkFlags defines the flags that describe a network, and returns a
// function that fills in c.Policy once they are parsed.
func networkFlags(f *pflag.FlagSet, c *testbed.NetworkConfig, profile string) (parse func() error) {
	f.SortFlags = false
	f.StringVar(&profile, "profile", profile, strings.Join(middlebox.Profiles(), ", ")+"; then any ,key=value and any ;TIME: FAULT")
	f.Uint64Var(&c.Seed, "seed", 1, "seed of the middlebox's choices")
	return func() (err error) {
		c.Policy, err = middlebox.Parse(profile)
		if err != nil {
			return fmt.Errorf("--profile: %w", err)
		}
		return nil
	}
}
