package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
)

// A Trial is one tunnel in one scenario with one seed, on a network of its own.
type Trial struct {
	Scenario string `json:"scenario"`
	Tunnel   string `json:"tunnel"`
	Seed     uint64 `json:"seed"`
	// Error, if set, says why the trial did not run to its end, or what a
	// Larchway did wrong in it.
	Error string `json:"error,omitempty"`

	Load      load.Result `json:"load"`
	RivalMbit float64     `json:"rival_mbit_per_s,omitempty"`
	// Offered and Passed are the IP bytes sent to the bottleneck during the
	// load, and let through by it: up, then down.
	Offered   [2]int64 `json:"offered_bytes"`
	Passed    [2]int64 `json:"passed_bytes"`
	MostDials int      `json:"most_dials"`
	// EndsCPU is the seconds that the client and the exits or servers took.
	EndsCPU   float64 `json:"ends_cpu_s"`
	RelaysCPU float64 `json:"relays_cpu_s"`

	scenario Scenario
	tunnel   Tunnel
	policy   middlebox.Policy
	stats    *load.Stats // nil unless the load ran to its end
}

// warmUp is the longest that a tunnel gets to connect before its load starts.
const warmUp = 20 * time.Second

func (t *Trial) String() string { return fmt.Sprintf("%s-%s-%d", t.Scenario, t.Tunnel, t.Seed) }

func (t *Trial) run(ctx context.Context, dir string) (err error) {
	s := t.scenario
	if t.policy, err = middlebox.Parse(s.Network); err != nil {
		return err
	}
	config := testbed.NetworkConfig{Policy: t.policy, Seed: t.Seed, Relays: s.relays, Dir: dir}
	if s.direct {
		config.Attachment = testbed.Direct
	}
	r, err := t.tunnel.setUp(ctx, config, s)
	if err != nil {
		return err
	}
	play := t.playMix
	if s.cold {
		play = t.playColdStarts
	}
	stats, err := play(ctx, r)
	if err == nil && ctx.Err() == nil {
		t.stats, t.Load, t.MostDials = stats, stats.Result(), r.Box.Stats().MostDials
	}
	if err = errors.Join(err, r.close()); t.stats == nil || t.tunnel.peer != nil {
		return errors.Join(err, ctx.Err())
	}

	// A fast run that breaks a promise must not pass for a good one.
	var checker check.Checker
	if err := checker.AddFiles(filepath.Join(dir, testbed.HistoryFile)); err != nil {
		return err
	}
	return errors.Join(err, t.Load.Corruption(), checker.Check().Err())
}

func (t *Trial) playMix(ctx context.Context, r *rig) (*load.Stats, error) {
	s := t.scenario
	user, err := t.connect(ctx, r)
	if err != nil {
		return nil, err
	}
	var rival *load.User
	switch s.rival {
	case sameTunnel:
		if rival, err = t.connect(ctx, r); err != nil {
			return nil, err
		}
	case plainTCP:
		h, err := r.AddSubscriber()
		if err != nil {
			return nil, err
		}
		rival = &load.User{Dial: h.Dial, Origin: user.Origin, Stats: new(load.Stats)}
	}

	before, ends, relays := r.Box.Stats(), cpuSeconds(r.ends), cpuSeconds(r.relays)
	var rivalry sync.WaitGroup
	if rival != nil {
		rivalry.Go(func() {
			rival.Run(ctx, download, s.duration, t.Seed)
			t.RivalMbit = rival.Stats.Result().Download.Mbit
		})
	}
	user.Run(ctx, s.mix, s.duration, t.Seed)
	rivalry.Wait()

	t.EndsCPU, t.RelaysCPU = cpuSeconds(r.ends)-ends, cpuSeconds(r.relays)-relays
	for d, after := range r.Box.Stats().Traffic {
		t.Offered[d] = after.Offered.Bytes - before.Traffic[d].Offered.Bytes
		t.Passed[d] = after.Passed().Bytes - before.Traffic[d].Passed().Bytes
	}
	return user.Stats, nil
}

// connect launches a client and lets it finish one fetch, which is not counted.
// A tunnel that cannot is measured all the same, and its figures show it.
func (t *Trial) connect(ctx context.Context, r *rig) (*load.User, error) {
	c, err := r.launch(ctx)
	if err != nil {
		return nil, err
	}
	first, cancel := context.WithTimeout(ctx, warmUp)
	defer cancel()
	for c.user.Fetch(first) != nil && first.Err() == nil {
		time.Sleep(200 * time.Millisecond)
	}
	c.user.Run(ctx, load.Mix{Fetches: 1}, t.scenario.settle, t.Seed)
	c.user.Stats, c.user.OneWay = new(load.Stats), t.policy.RTT/2
	return c.user, nil
}

func (t *Trial) playColdStarts(ctx context.Context, r *rig) (*load.Stats, error) {
	stats := new(load.Stats)
	for end := time.Now().Add(t.scenario.duration); time.Now().Before(end) && ctx.Err() == nil; {
		c, err := r.launch(ctx)
		if err != nil {
			return nil, err
		}
		c.user.Stats = stats
		_ = c.user.FetchSince(ctx, c.launched) // the stats have the result
		c.kill()
	}
	return stats, nil
}
