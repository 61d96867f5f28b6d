// Package chaos runs a fleet and its clients, each a real process, under uneven
// load and a seeded schedule of faults, and hands what they did to the checker.
//
// A seed fixes the faults and the load, but not how they interleave with packets
// on a real clock. Only the simulator repeats a run exactly.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/schedule"
	"larchway.example/larchway/internal/lab/testbed"
)

// recovery is how long a client may take to work again once the faults are over:
// two windows of the dial limit, and a handshake.
const recovery = 130 * time.Second

// Config describes a run.
type Config struct {
	testbed.Config
	Clients int
	// HopUsers, if not zero, is how many more clients can reach only a hop.
	HopUsers int
	For      time.Duration
	Faults   []string  // some of schedule.Classes
	Pace     float64   // multiplies the rate of every fault
	Log      io.Writer // hears of progress, and of each fault that hits more than one client
}

// Schedule returns what decides the run's faults and load.
func (c Config) Schedule() schedule.Config {
	return schedule.Config{Seed: c.Seed, Clients: c.Clients, Exits: c.Exits, Relays: c.Relays, For: c.For, Faults: c.Faults, Pace: c.Pace}
}

// A Result is what a run showed.
type Result struct {
	check.Report
	Faults int `json:"faults"`
	// Lag is the longest round trip of a probe through the middlebox. Above a
	// second, the machine was too busy to forward packets on time. The promises'
	// times are applied regardless.
	Lag time.Duration `json:"lag_ns"`
}

type run struct {
	Config
	bed      *testbed.Bed
	targets  map[string]*target
	hopUsers []*load.User

	routes    sync.Mutex // held through a partition, since Heal ends them all
	addresses sync.Mutex
	lastNAT   netip.Addr
}

// Run plays the plan and judges the history. An error beside a result means that
// a node crashed or a client never worked again; broken promises are in the result.
func Run(ctx context.Context, c Config) (*Result, error) {
	if err := errors.Join(c.Schedule().Validate(), c.makeRoomForHop()); err != nil {
		return nil, err
	}
	temp, err := os.MkdirTemp("", "larchway-chaos-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temp)
	if c.Dir == "" {
		c.Dir = filepath.Join(temp, "run")
	}
	var stepping string
	if slices.Contains(c.Faults, "clocks") {
		fmt.Fprintln(c.Log, "building a client whose clock can be stepped")
		if stepping, err = BuildStepping(ctx, temp); err != nil {
			return nil, err
		}
	}
	c.Crowded = true
	c.ExitFlags = append([]string{"--drain-time", schedule.DrainTime.String()}, c.ExitFlags...)
	r := &run{Config: c, targets: map[string]*target{}, lastNAT: netip.MustParseAddr("198.19.128.0")}
	r.bed, err = testbed.Start(ctx, c.Config)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(r.startHelpers(), r.addTargets(ctx, stepping)); err != nil {
		return nil, errors.Join(err, r.bed.Close())
	}

	result := new(Result)
	err = r.play(ctx, result)
	err = errors.Join(err, corruption(r.hopUsers))
	for _, t := range r.targets {
		if t.clock != nil {
			err = errors.Join(err, t.clock.Correct())
		}
	}
	var checker check.Checker
	err = errors.Join(err, r.bed.Close(), checker.AddFiles(filepath.Join(r.bed.Dir, testbed.HistoryFile)))
	result.Report = checker.Check()
	return result, err
}

// startHelpers gives each relay its TCP helper, if only TCP passes.
func (r *run) startHelpers() error {
	if !r.Policy.BlockUDP {
		return nil
	}
	for _, n := range r.bed.Relays {
		if _, err := n.StartHelper(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) addTargets(ctx context.Context, stepping string) error {
	for _, n := range slices.Concat(r.bed.Exits, r.bed.Relays) {
		t := &target{Node: n}
		r.targets[n.Name] = t
		// If a file moves under the copy, one is made at the first restart instead.
		if restore, err := n.Snapshot(); err == nil {
			t.restore = restore
		}
	}
	fmt.Fprintf(r.Log, "starting %d clients\n", r.Clients)
	for i := range r.Clients {
		c, err := r.defineClient(ctx, i)
		if err != nil {
			return err
		}
		t := &target{Node: c.Node, subscriber: c.Host.Addr}
		r.targets[c.Name] = t
		if stepping != "" {
			t.clock, err = NewClock(c, stepping, r.bed.History)
			if err != nil {
				return err
			}
		}
		if err := c.Start(); err != nil {
			return err
		}
	}
	for _, c := range r.bed.Clients {
		if err := c.Ready(ctx); err != nil {
			return err
		}
	}
	return r.addHopUsers(ctx)
}

func (r *run) play(ctx context.Context, result *Result) error {
	loading, stop := context.WithCancel(ctx)
	var users sync.WaitGroup
	defer users.Wait()
	defer stop()
	probe, err := newProbe(r.bed.Network)
	if err != nil {
		return err
	}
	users.Go(func() { result.Lag = probe.watch(loading, r.Log) })
	for i, c := range r.bed.Clients {
		users.Go(func() { play(loading, c.User(), r.Schedule().User(i)) })
	}
	for i, u := range r.hopUsers {
		users.Go(func() { play(loading, u, r.Schedule().User(i%r.Clients)) })
	}

	start := time.Now()
	faults, going := errgroup.WithContext(ctx)
	for _, s := range r.Schedule().Plan() {
		if !ctxtime.Sleep(going, time.Until(start.Add(s.At))) {
			break
		}
		if !strings.HasPrefix(s.Node, "u") {
			fmt.Fprintln(r.Log, s)
		}
		result.Faults++
		faults.Go(func() error {
			if err := r.do(going, s); err != nil {
				return fmt.Errorf("%v: %w", s, err)
			}
			return nil
		})
	}
	ctxtime.Sleep(going, time.Until(start.Add(r.For)))
	if err := errors.Join(faults.Wait(), ctx.Err()); err != nil {
		return err
	}
	fmt.Fprintln(r.Log, "the faults are over; waiting until every client can fetch")
	return r.recover(ctx)
}

// recover fails unless every client works again, unaided.
func (r *run) recover(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	clients := slices.Concat(r.bed.Clients, r.bed.HopUsers)
	stuck := make([]string, len(clients))
	var fetches sync.WaitGroup
	for i, c := range clients {
		fetches.Go(func() {
			for u := c.User(); u.Fetch(ctx) != nil; {
				if !ctxtime.Sleep(ctx, time.Second) {
					stuck[i] = c.Name
					return
				}
			}
		})
	}
	fetches.Wait()
	if stuck = slices.DeleteFunc(stuck, func(name string) bool { return name == "" }); len(stuck) > 0 {
		return fmt.Errorf("%d clients could fetch nothing in the %v after the last fault, such as %s", len(stuck), recovery, stuck[0])
	}
	return nil
}
