package main

import (
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/setup"
)

// kitDirOf returns where setup keeps the servers' files in a network's folder.
func kitDirOf(net string) string { return filepath.Join(net, "servers") }

// A way is how one command, with any that it calls, reaches the exits. It is chosen once.
type way struct {
	owner  *cobra.Command
	chosen bool
	end    func()
}

type wayKey struct{}

func wayOf(cmd *cobra.Command) *way {
	w, _ := cmd.Context().Value(wayKey{}).(*way)
	return w
}

// allowingDetour lets a complete command use ssh if the exits shut it out, and ends that with the command.
// It may wrap a command again, for steps that have been added around it.
func allowingDetour(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if callers := wayOf(cmd); callers == nil || !callers.chosen && callers.owner != cmd {
			w := &way{owner: cmd, end: func() {}}
			defer func() { w.end() }()
			cmd.SetContext(context.WithValue(cmd.Context(), wayKey{}, w))
		}
		return run(cmd, args)
	}
	return cmd
}

// findDetour returns none for a command that has chosen its way, or must make no direct call.
func findDetour(cmd *cobra.Command, a *authority.Authority) setup.Detour {
	offline, _ := cmd.Flags().GetBool("offline") // false if there is no such flag
	if w := wayOf(cmd); w == nil || w.chosen || offline || os.Getenv(directory.ProxyVariable) != "" {
		return setup.Detour{}
	}
	detour, err := setup.FindDetour(a, kitDirOf(cmd.Flags().Arg(0)), nodeBeingSeized(cmd))
	warnOf(cmd, err)
	return detour
}

func takeDetour(cmd *cobra.Command, detour setup.Detour) {
	if w := wayOf(cmd); w != nil && !w.chosen {
		ctx, end := detour.TakeIfNeeded(cmd.Context(), cmd.ErrOrStderr())
		w.chosen, w.end = true, end
		cmd.SetContext(ctx)
	}
}

// then has a complete command go on with a step, which gets its result. The way to the exits lasts until that has ended, as it would not in PostRunE.
func then(cmd *cobra.Command, step func(_ *cobra.Command, result error) error) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return step(cmd, run(cmd, args)) }
	return allowingDetour(cmd)
}
