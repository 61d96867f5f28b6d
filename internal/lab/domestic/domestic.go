// Package domestic measures what people get who can reach only a hop, with real processes.
package domestic

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
)

const (
	// gates leaves as many spare as the hop can use at once.
	gates = 8
	// warmUp is the longest that the hop and its users get to open their carriers.
	warmUp = 90 * time.Second
)

// Browsing is what each of many users does. It comes to 0.2 Mbit/s.
var Browsing = load.Mix{Fetches: 0.5, Pages: 1.0 / 15}

// Config describes a run. The network's policy is that of the border.
type Config struct {
	testbed.Config
	Users int // one does the main job, and several browse
	For   time.Duration
	UDP   bool // between the users and the hop
	// Greedy is what one more user does meanwhile, with UDP if GreedyUDP is set. It is not measured.
	Greedy    load.Mix
	GreedyUDP bool
	// Block has the gates that are in use blocked, halfway through.
	Block bool
}

// Run returns what the users saw, all together.
func Run(ctx context.Context, c Config) (_ load.Result, err error) {
	if c.Users < 1 || c.For <= 0 {
		return load.Result{}, errors.New("a run needs a user and some time")
	}
	c.Gates, c.Relays, c.Phones, c.Crowded = gates, gates+1, true, c.Users > 1
	c.HopUDP = c.UDP || c.GreedyUDP
	bed, err := testbed.Start(ctx, c.Config)
	if err != nil {
		return load.Result{}, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	if err := c.connect(ctx, bed); err != nil {
		return load.Result{}, err
	}
	stats := new(load.Stats)
	var users sync.WaitGroup
	for i, client := range bed.HopUsers {
		u, mix := client.User(), c.Greedy
		if i < c.Users {
			u.Stats, mix = stats, c.mix()
		}
		users.Go(func() { u.Run(ctx, mix, c.For, c.Seed<<16+uint64(i)) })
	}
	if c.Block && ctxtime.Sleep(ctx, c.For/2) {
		err = BlockGatesInUse(bed)
	}
	users.Wait()
	return stats.Result(), errors.Join(err, ctx.Err())
}

func (c Config) mix() load.Mix {
	if c.Users == 1 {
		return load.MainJob
	}
	return Browsing
}

// connect starts the hop and its users, and waits until all have their carriers. A hop runs for months, so its start is left out.
func (c Config) connect(ctx context.Context, bed *testbed.Bed) error {
	ctx, cancel := context.WithTimeout(ctx, warmUp+time.Duration(c.Users)*time.Second)
	defer cancel()
	hop, err := bed.DefineHop(ctx)
	if err != nil {
		return err
	}
	if err := hop.Start(); err != nil {
		return err
	}
	if _, err := hop.AwaitEvent(ctx, report.CarrierUp, 1); err != nil {
		return err
	}
	for range c.Users {
		if _, err := bed.AddHopUser(ctx, c.UDP); err != nil {
			return err
		}
	}
	if c.Greedy != (load.Mix{}) {
		if _, err := bed.AddHopUser(ctx, c.GreedyUDP); err != nil {
			return err
		}
	}
	var waiting sync.WaitGroup
	errs := make([]error, len(bed.HopUsers))
	for i, client := range bed.HopUsers {
		waiting.Go(func() { errs[i] = browseUntil(ctx, client, client, len(testbed.HopAddrs)) })
	}
	waiting.Wait()
	return errors.Join(append(errs, browseUntil(ctx, bed.HopUsers[0], hop, 4))...)
}

// browseUntil has a user fetch until a client has opened so many carriers, since an idle one opens no more.
func browseUntil(ctx context.Context, user, client *testbed.Client, carriers int) error {
	for u := user.User(); ; {
		_ = u.Fetch(ctx) // only the carriers matter
		up, err := client.Events(report.CarrierUp)
		if err != nil || len(up) >= carriers {
			return err
		}
		if !ctxtime.Sleep(ctx, time.Second) {
			return fmt.Errorf("%s has opened %d carriers, and not %d: %w", client.Name, len(up), carriers, ctx.Err())
		}
	}
}

// BlockGatesInUse blocks, for good, every gate to which the hop has had a carrier.
func BlockGatesInUse(bed *testbed.Bed) error {
	up, err := bed.Hop.Events(report.CarrierUp)
	for _, event := range up {
		_, blockErr := bed.Box.Fault("burn relay=" + event.Relay)
		err = errors.Join(err, blockErr)
	}
	return err
}
