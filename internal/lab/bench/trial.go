package bench

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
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

	// Link describes the subscriber's, as it was when the load began.
	Link string `json:"link"`
	// Limit is missing if the link has no rate, or changes during the load.
	Limit *Limit `json:"limit,omitempty"`
	// NeighboursMbit is the payload of the link's own neighbours. Share is the part
	// of what arrived over the link, in IP bytes, that was not theirs.
	NeighboursMbit float64 `json:"neighbours_mbit_per_s,omitempty"`
	Share          float64 `json:"share,omitempty"`

	// FirstByte is a newcomer's wait for one.
	FirstByte load.Wait `json:"first_byte_ms,omitempty"`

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
	// Client is what the client took during the load, or the rival's if there is one.
	Client testbed.Cost `json:"client"`

	scenario Scenario
	tunnel   Tunnel
	policy   middlebox.Policy
	first    netip.Addr       // the subscriber
	link     middlebox.Link   // its own, at the start
	born     <-chan time.Time // has the time of the first packet, once there was one
	stats    *load.Stats      // nil unless the load ran to its end
}

// warmUp is the longest that a tunnel gets to connect before its load starts.
const warmUp = 20 * time.Second

func (t *Trial) String() string { return fmt.Sprintf("%s-%s-%d", t.Scenario, t.Tunnel, t.Seed) }

func (t *Trial) run(ctx context.Context, dir string) (err error) {
	s := t.scenario
	t.policy, err = middlebox.Parse(s.Network)
	if err != nil {
		return err
	}
	config := testbed.NetworkConfig{Policy: t.policy, Seed: t.Seed, Relays: s.relays, Dir: dir, Phones: t.tunnel.onPhone}
	began := make(chan time.Time, 1)
	config.OnEvent = func(e middlebox.Event) {
		if e.Event == middlebox.EventStart {
			began <- e.Time
		}
	}
	t.first, t.born = config.Subscriber(1), began
	t.link = t.policy.LinkOf(t.Seed, t.first)
	s.mix = s.mixOn(t.link)
	t.scenario = s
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

	link, began := r.Box.Link(t.first), time.Now()
	before, ends, relays := r.Box.Stats(), cpuSeconds(r.ends), cpuSeconds(r.relays)
	clientCost := r.ends[len(r.ends)-1].Meter()
	var beside sync.WaitGroup
	if rival != nil {
		beside.Go(func() {
			rival.Run(ctx, download, s.duration, t.Seed)
			t.RivalMbit = rival.Stats.Result().Download.Mbit
		})
	}
	// The last waits may end long after the load, and neighbours have the link to themselves by then.
	var atEnd middlebox.Stats
	beside.Go(func() {
		ctxtime.Sleep(ctx, s.duration)
		atEnd, t.Client = r.Box.Stats(), clientCost()
	})
	if s.newcomer {
		beside.Go(func() { t.FirstByte = firstByte(ctx, user, s.duration) })
	}
	user.Run(ctx, s.mix, s.duration, t.Seed)
	beside.Wait()

	t.EndsCPU, t.RelaysCPU = cpuSeconds(r.ends)-ends, cpuSeconds(r.relays)-relays
	t.judgeLink(link, began, before, atEnd)
	for d, after := range r.Box.Stats().Traffic {
		t.Offered[d] = after.Offered.Bytes - before.Traffic[d].Offered.Bytes
		t.Passed[d] = after.Passed().Bytes - before.Traffic[d].Passed().Bytes
	}
	return user.Stats, nil
}

// firstByte returns how long it is until a user has received anything.
func firstByte(ctx context.Context, user *load.User, limit time.Duration) load.Wait {
	for began := time.Now(); time.Since(began) < limit && ctxtime.Sleep(ctx, 20*time.Millisecond); {
		if user.Stats.Result().DownBytes > 0 {
			return load.Wait(time.Since(began))
		}
	}
	return load.Failed
}

// judgeLink works out what the link allowed the load, and what its neighbours took.
func (t *Trial) judgeLink(link middlebox.Link, began time.Time, before, after middlebox.Stats) {
	const down = middlebox.Down
	t.Link = link.String()
	if theirs := after.Neighbours[down].Bytes - before.Neighbours[down].Bytes; theirs > 0 {
		ours := after.Traffic[down].Delivered.Bytes - before.Traffic[down].Delivered.Bytes
		t.NeighboursMbit, t.Share = after.NeighboursSince(before)/1e6/t.scenario.duration.Seconds(), ratio(ours, ours+theirs)
	}
	select {
	case born := <-t.born:
		age := began.Sub(born)
		changes := slices.ContainsFunc(t.policy.Script, func(s middlebox.Step) bool { return s.After > age && s.Fault.Kind == middlebox.FaultSet })
		if link.Rate[down] > 0 && !changes {
			t.Limit = new(limitOf(link, t.scenario.mix, age, t.scenario.duration))
		}
	default: // the middlebox is not in the path
	}
}

// connect launches a client and lets it finish one fetch, which is not counted.
// A tunnel that cannot is measured all the same, and its figures show it.
func (t *Trial) connect(ctx context.Context, r *rig) (*load.User, error) {
	c, err := r.launch(ctx)
	if err != nil {
		return nil, err
	}
	c.user.OneWay = t.link.RTT / 2
	if t.scenario.newcomer {
		return c.user, nil
	}
	first, cancel := context.WithTimeout(ctx, warmUp)
	defer cancel()
	try := c.user.Fetch
	if t.scenario.idle > 0 { // a fetch would teach it the link
		try = func(ctx context.Context) error { return c.user.Echo(ctx, 100) }
	}
	for try(first) != nil && first.Err() == nil {
		time.Sleep(200 * time.Millisecond)
	}
	c.user.Run(ctx, load.Mix{Fetches: 1}, t.scenario.settle, t.Seed)
	ctxtime.Sleep(ctx, t.scenario.idle)
	c.user.Stats = new(load.Stats)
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
