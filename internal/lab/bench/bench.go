// Package bench measures tunnels side by side: Larchway, other builds of it, and
// any other SOCKS5 tunnel, under the same load on the same networks.
//
// Each trial has a testbed of its own, with the packet-level middlebox, so the
// package needs root on Linux. README.md gives the method.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/lab/load"
)

// Config says what to measure.
type Config struct {
	Scenarios []Scenario
	// Tunnels are words for FindTunnel. With none, each scenario is run with
	// Self and the peers that suit it.
	Tunnels []string
	// RootClients runs every client as root on a kernel that has BBR. Otherwise they are phones.
	RootClients bool
	// Seeds is the number of trials of each tunnel in each scenario, with seeds
	// that count up from FirstSeed.
	Seeds     int
	FirstSeed uint64
	Duration  time.Duration // replaces each scenario's own, unless zero
	Parallel  int           // trials at once; if zero, one for every two cores
	// GroupsOf, if it is not empty, limits a run on People to the groups that have these users, counting from 0.
	GroupsOf []int
	// Dir gets the results, and a folder of logs for each trial. It must be
	// empty or missing. Without one, the logs are thrown away.
	Dir      string
	Progress io.Writer
}

// Run runs every trial. If ctx ends first, the report has those that finished.
func Run(ctx context.Context, c Config) (*Report, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	r, err := plan(c)
	if err != nil {
		return nil, err
	}
	for _, skipped := range r.Skipped {
		fmt.Fprintln(c.Progress, "skipping", skipped)
	}
	dir, release, err := c.workspace()
	if err != nil {
		return nil, err
	}
	defer release()

	parallel := cmp.Or(c.Parallel, max(runtime.GOMAXPROCS(0)/2, 1))
	fmt.Fprintf(c.Progress, "%d trials, up to %d at once\n", len(r.Trials), parallel)
	lag := watchLag()
	runTrials(ctx, r.Trials, parallel, dir, c.Progress)
	r.Lag = lag()
	if c.Dir != "" {
		err = r.save(dir)
	}
	return r, err
}

func (c Config) validate() error {
	sound := 1 <= c.Seeds && c.Seeds <= 1000 && c.Parallel >= 0
	if !sound || c.Duration < 0 || c.Duration > 24*time.Hour {
		return errors.New("the seeds must number 1 to 1000, the duration be at most 24h, and nothing be negative")
	}
	return nil
}

// workspace returns the folder for a run's files, and a function to call when the run is over.
func (c Config) workspace() (dir string, release func(), err error) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		return "", nil, errors.New("the bench needs root on Linux, to make network namespaces")
	}
	if c.Dir == "" {
		dir, err = os.MkdirTemp("", "larchway-bench-")
		return dir, func() { os.RemoveAll(dir) }, err
	}
	if old, _ := os.ReadDir(c.Dir); len(old) > 0 {
		return "", nil, fmt.Errorf("%s is not empty", c.Dir)
	}
	return c.Dir, func() {}, os.MkdirAll(c.Dir, 0o755)
}

// tunnels finds those that the user chose, or else Self and these peers. It says which are not installed.
func (c Config) tunnels(peers []string) (found []Tunnel, skipped []string, err error) {
	words := c.Tunnels
	if len(words) == 0 {
		words = append([]string{Self}, peers...)
	}
	for _, word := range words {
		switch t, err := FindTunnel(word); {
		case errors.Is(err, ErrMissing):
			skipped = append(skipped, fmt.Sprint(t.Name, ": ", err))
		case err != nil:
			return nil, nil, err
		case slices.ContainsFunc(found, func(o Tunnel) bool { return o.Name == t.Name }):
			return nil, nil, fmt.Errorf("two tunnels are named %s", t.Name)
		default:
			t.onPhone = t.onPhone && !c.RootClients
			found = append(found, t)
		}
	}
	return found, skipped, nil
}

// plan lists the trials. Tunnels alternate within each seed, so that whatever
// else the machine does falls on them alike.
func plan(c Config) (*Report, error) {
	r := &Report{Version: 1, Started: time.Now(), Cores: runtime.NumCPU(), Scenarios: slices.Clone(c.Scenarios)}
	for i := range r.Scenarios {
		s := &r.Scenarios[i]
		s.duration = cmp.Or(c.Duration, s.duration)
		tunnels, skipped, err := c.tunnels(s.peers)
		if err != nil {
			return nil, err
		}
		for _, note := range skipped {
			if !slices.Contains(r.Skipped, note) {
				r.Skipped = append(r.Skipped, note)
			}
		}
		for seed := range uint64(c.Seeds) {
			for _, t := range tunnels {
				r.Trials = append(r.Trials, &Trial{Scenario: s.Name, Tunnel: t.Name, Seed: c.FirstSeed + seed, scenario: *s, tunnel: t})
			}
		}
	}
	if len(r.Trials) == 0 {
		return nil, fmt.Errorf("there is nothing to run; skipped: %q", r.Skipped)
	}
	return r, nil
}

// watchLag measures how late this process's timers fire, until the function that
// it returns is called for the 99th percentile. The middleboxes run on such
// timers, so on a busy machine every wait grows by several times that much.
func watchLag() (stop func() load.Wait) {
	const period = 20 * time.Millisecond
	result := make(chan load.Wait)
	var stopped atomic.Bool
	go func() {
		var lags []load.Sample
		for !stopped.Load() {
			start := time.Now()
			time.Sleep(period)
			lags = append(lags, load.Sample{Wait: load.Wait(time.Since(start) - period)})
		}
		result <- load.Summarize(lags).P99
	}()
	return func() load.Wait {
		stopped.Store(true)
		return <-result
	}
}

func runTrials(ctx context.Context, trials []*Trial, parallel int, dir string, progress io.Writer) {
	var mu sync.Mutex
	finished := 0
	run := func(t *Trial) {
		err := ctx.Err()
		if err == nil {
			err = t.run(ctx, filepath.Join(dir, t.String()))
		}
		mu.Lock()
		defer mu.Unlock()
		outcome := "done"
		finished++
		if err != nil {
			t.Error, outcome = err.Error(), "FAILED"
		}
		if ctx.Err() == nil {
			fmt.Fprintf(progress, "%d/%d %v %s\n", finished, len(trials), t, outcome)
		} else if t.stats == nil {
			t.Error = interrupted
		}
	}

	// Longest first, so that the last to start are the soonest over.
	trials = slices.Clone(trials)
	slices.SortStableFunc(trials, func(a, b *Trial) int { return cmp.Compare(b.scenario.duration, a.scenario.duration) })
	var g errgroup.Group
	g.SetLimit(parallel)
	for _, t := range trials {
		if !t.scenario.direct {
			g.Go(func() error { run(t); return nil })
		}
	}
	_ = g.Wait() // each trial keeps its own error
	for _, t := range trials {
		if t.scenario.direct {
			run(t)
		}
	}
}

const interrupted = "interrupted"
