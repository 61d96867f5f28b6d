package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/mirror"
)

// A mirrorProbe is for one of the mirrors that links name.
type mirrorProbe struct {
	mirror.Probe
	url string // as the operator gave it
}

var errFound = errors.New("found")

// mirrorProbes asks for the file of some account in service. It returns none if the
// operator's commands go through a proxy, since this computer must then not be seen to call.
func mirrorProbes(a *authority.Authority) (probes []mirrorProbe, err error) {
	if os.Getenv(directory.ProxyVariable) != "" || len(a.Mirrors()) == 0 && a.Pages().Host.URL == "" {
		return nil, nil
	}
	var probe mirror.Probe
	var account fleet.Account
	err = a.EachUser(func(u authority.User) error {
		if !u.InService(time.Now()) {
			return nil
		}
		account, probe.Key = u.Account, a.MirrorKey(u.Account)
		return errFound
	})
	if err != nil && !errors.Is(err, errFound) {
		return nil, err
	}
	var records []*fleet.Record
	for _, n := range a.Nodes() {
		records = append(records, n.Record)
	}
	probe.AsOf = fleet.AsOf(records)
	for _, probe.Mirror = range a.MirrorsOf(account, nil) {
		url := probe.Mirror.URL
		setIf(!slices.Contains(a.Mirrors(), probe.Mirror), &url, a.Pages().Host.URL)
		probes = append(probes, mirrorProbe{probe, url})
	}
	return probes, nil
}

// checkMirrors returns an error for each probe, which is nil if its mirror works.
func checkMirrors(ctx context.Context, probes []mirrorProbe) []error {
	faults := make([]error, len(probes))
	var checks sync.WaitGroup
	for i, p := range probes {
		checks.Go(func() {
			if err := p.Check(ctx); err != nil {
				faults[i] = fmt.Errorf("a client on this computer could not use %s at %s: %w", p.url, p.Mirror.Addr.Addr(), err)
			}
		})
	}
	checks.Wait()
	return faults
}

// warnOfMirrors tries each mirror of the folder NET, with the folder closed.
func warnOfMirrors(cmd *cobra.Command) {
	var probes []mirrorProbe
	warnOf(cmd, inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		probes, err = mirrorProbes(a)
		return err
	}))
	for _, fault := range checkMirrors(cmd.Context(), probes) {
		warnOf(cmd, fault)
	}
}

// tryingMirrors has a complete command end with warnOfMirrors, unless it fails or is offline.
func tryingMirrors(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		offline, _ := cmd.Flags().GetBool("offline") // false if there is no such flag
		if err == nil && !offline {
			warnOfMirrors(cmd)
		}
		return err
	}
	return cmd
}
