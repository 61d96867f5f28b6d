package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/floor"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/people"
	"larchway.example/larchway/internal/lab/testbed"
)

const (
	// groupSize is how many users share a fleet and a middlebox. It decides what a burn costs and what
	// the fleet can learn, so it is the same on every machine.
	groupSize = 10
	// arrivalGap is the time from one user's start to the next's.
	arrivalGap = 500 * time.Millisecond
	// settledAfter is the age of a client from which its fetches count as settled.
	settledAfter = 10 * time.Second
)

// A Group is some of a seed's people on a network of their own, with one tunnel.
type Group struct {
	Tunnel string `json:"tunnel"`
	Seed   uint64 `json:"seed"`
	First  int    `json:"first"` // the number of its first person, counting from 0
	// Network and NetworkSeed are the middlebox's.
	Network     string  `json:"network"`
	NetworkSeed uint64  `json:"network_seed"`
	Users       []*User `json:"users"`
	// Error, if set, says why the group did not run to its end, or that a node crashed or a byte was wrong.
	Error    string        `json:"error,omitempty"`
	Verdicts *check.Report `json:"checker,omitempty"` // for a Larchway

	tunnel   Tunnel
	policy   middlebox.Policy
	measured bool // every user's load ran to its end
}

// A User is one person's visit, and how it went.
type User struct {
	people.Visit
	Name  string      `json:"name"` // in the group's logs
	Load  load.Result `json:"load"`
	Floor load.Waits  `json:"fetch_floor"`

	began           time.Time
	fetches, floors []load.Sample // of the same fetches
	settled         []load.Sample
	pages           []load.Sample
	lives           []*life // of its carriers
}

func (g *Group) String() string { return fmt.Sprintf("%s-%s-%d-%d", People, g.Tunnel, g.Seed, g.First) }

// draw gives the group its people and their network, which are the same for every tunnel.
func (g *Group) draw(profile string, users int, length time.Duration) (err error) {
	config := testbed.NetworkConfig{}
	config.Policy, err = middlebox.Parse(profile)
	if err != nil {
		return err
	}
	var visits []people.Visit
	for i := range users {
		v := people.Visit{Person: people.Draw(g.Seed, g.First+i), Addr: config.Subscriber(i + 1), From: time.Duration(i) * arrivalGap, Length: length}
		visits = append(visits, v)
		g.Users = append(g.Users, &User{Visit: v})
	}
	g.Network = people.Network(profile, visits)
	g.NetworkSeed = uint64(rand.New(rand.NewPCG(g.Seed, uint64(g.First))).Uint32())
	g.policy, err = middlebox.Parse(g.Network)
	return err
}

// cores returns how many to set aside for the group, which leaves about a third of them idle.
func (g *Group) cores() float64 {
	const perUser, perMbit = 0.165, 0.01
	var cores float64
	for _, u := range g.Users {
		cores += perUser + perMbit*u.Rate[middlebox.Down]/1e6
	}
	return cores
}

func (g *Group) run(ctx context.Context, dir string) error {
	config := testbed.NetworkConfig{Policy: g.policy, Seed: g.NetworkSeed, Dir: dir, Phones: g.tunnel.onPhone, Crowded: true}
	r, err := g.tunnel.setUp(ctx, config, Scenario{mix: load.MainJob, duration: g.Users[0].Length, mixedUDP: true})
	if err != nil {
		return err
	}
	err = g.play(ctx, r)
	g.measured = err == nil && ctx.Err() == nil
	err = errors.Join(err, r.close())
	if !g.measured {
		return err
	}
	for _, u := range g.Users {
		u.findFloor(floor.Link{Policy: g.policy, Seed: g.NetworkSeed, Subscriber: u.Addr})
	}
	if g.tunnel.peer != nil {
		return err
	}
	for _, u := range g.Users {
		err = errors.Join(err, u.Load.Corruption())
	}
	var checker check.Checker
	if readErr := checker.AddFiles(filepath.Join(dir, testbed.HistoryFile)); readErr != nil {
		return errors.Join(err, readErr)
	}
	g.Verdicts = new(checker.Check())
	return errors.Join(err, g.readLives(filepath.Join(dir, testbed.HistoryFile)))
}

// play starts each user's client in turn. The load begins as soon as its port is open, so every user is a newcomer.
func (g *Group) play(ctx context.Context, r *rig) error {
	var visiting sync.WaitGroup
	defer visiting.Wait()
	// Making a host takes a while on a busy machine, and must not put off anyone's arrival.
	var starts []starter
	for range g.Users {
		start, err := r.prepare(ctx)
		if err != nil {
			return err
		}
		starts = append(starts, start)
	}
	began := time.Now()
	for i, u := range g.Users {
		ctxtime.SleepUntil(ctx, began.Add(u.From))
		c, err := starts[i](ctx)
		if err != nil {
			return err
		}
		visiting.Go(func() { u.visit(ctx, c.user, g.NetworkSeed+uint64(i)) })
	}
	return nil
}

// mix returns the main job, with fewer pages on a slow link. Fetches are not thinned, or the slowest users would count least.
func (u *User) mix() load.Mix {
	link := middlebox.Link{Rate: u.Rate, Loss: u.Loss}
	if u.Policed > 0 {
		link.Rate[middlebox.Down] *= u.Policed
	}
	mix := load.MainJob
	mix.Pages = Scenario{mix: mix, thin: true}.mixOn(link).Pages
	return mix
}

func (u *User) visit(ctx context.Context, apps *load.User, seed uint64) {
	apps.OneWay = u.RTT / 2
	u.began = time.Now()
	apps.Run(ctx, u.mix(), u.Length, seed)
	u.Name, u.Load = apps.Name, apps.Stats.Result()
	u.fetches, u.pages = apps.Stats.Samples(load.Fetch), apps.Stats.Samples(load.Page)
	for _, s := range u.fetches {
		if s.Start.Sub(u.began) >= settledAfter {
			u.settled = append(u.settled, s)
		}
	}
}

// findFloor works out the least wait for each of the user's fetches.
func (u *User) findFloor(link floor.Link) {
	var starts []time.Duration
	for _, s := range u.fetches {
		starts = append(starts, s.Start.Sub(u.began))
	}
	for _, wait := range link.Fetches(starts, load.DefaultTimeout) {
		u.floors = append(u.floors, load.Sample{Wait: load.Wait(wait)}) // floor.Never is load.Failed
	}
	u.Floor = load.Summarize(u.floors)
}
