// Package distributor is the part of the accounts service that gives out the addresses of cells.
// It has relays open and close them, judges which are burned, and tells each account its own, as
// package cells assigns them. It speaks only to exits, which pass on what it seals.
package distributor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/mirror"
)

const (
	// callEvery is the time between two calls to an exit, and the least between two runs of any other chore.
	callEvery = 500 * time.Millisecond
	// restFactor holds each chore whose cost grows with the accounts to a fifth of a core.
	restFactor = 4
)

// A Source is the network, as the accounts service knows it. It is called from several goroutines.
type Source interface {
	// Version changes with the accounts. It is zero until they are known.
	Version() entry.ID
	// Accounts returns those that are not revoked, oldest first.
	Accounts() ([]fleet.Account, error)
	AccountKey(fleet.Account) *fleet.AccountKey
	Nodes() []*fleet.Record
	Exits() []*directory.Client
	// Secret returns the network's key for "cells", "mirror" or "roster".
	Secret(use string) [32]byte
}

// Config is what a Distributor is started with.
type Config struct {
	Source    Source
	Authority fleet.PublicKey
	StateDir  string
	// MirrorDir, if set, gets the mirrors' files. Without a mirror, an account that loses all its addresses at once cannot learn the next.
	MirrorDir string
	// HasPages, if set, reports whether links name their short addresses, each of which is a mirror too.
	HasPages func() bool
	// PerDay is the most addresses that relays are ordered to open in any 24 hours.
	PerDay int
	Cells  cells.Config
	Log    *slog.Logger
}

// A Distributor is safe for concurrent use.
type Distributor struct {
	config  Config
	began   time.Time
	caller  uint64
	mirror  *mirror.Writer
	summary atomic.Pointer[directory.CellSummary]

	mu       sync.Mutex
	core     *core
	version  entry.ID  // of the accounts that core has; zero until it has any
	expiry   time.Time // the first among them, or zero
	unstored error     // why the state is not on the disk
	unbilled error     // the same for the budget

	// These are by exit.
	calling, failing map[fleet.NodeID]bool
	orders           map[fleet.NodeID]map[fleet.NodeID][]byte
}

// New loads the state of the last run, if there was one.
func New(config Config) (*Distributor, error) {
	if c := config.Cells; config.PerDay < 1 || c.Probation < time.Second || c.Lanes < 1 || c.Lanes > cells.MaxLanes {
		return nil, errors.New("cells need at least one address a day, a probation of a second or more, and from 1 to 4 addresses for each account")
	}
	if err := statefile.MakeDir(config.StateDir); err != nil {
		return nil, err
	}
	saved, err := loadState(config.StateDir)
	if err != nil {
		return nil, err
	}
	d := &Distributor{
		config: config, began: time.Now(), caller: rand.Uint64(),
		calling: map[fleet.NodeID]bool{}, failing: map[fleet.NodeID]bool{}, orders: map[fleet.NodeID]map[fleet.NodeID][]byte{},
	}
	d.core = newCore(config, saved, rand.NewChaCha8(fleet.DeriveKey(config.Source.Secret("cells"), d.began.String())))
	d.mirror = &mirror.Writer{
		Dir: config.MirrorDir, Key: config.Source.Secret("mirror"), RosterKey: config.Source.Secret("roster"),
		Source: files{d}, Cells: files{d}, Log: config.Log,
	}
	d.core.bought, err = loadBudget(config.StateDir, d.now())
	return d, err
}

// now does not jump when the clock is set.
func (d *Distributor) now() Time { return Time(d.began.UnixNano()) + time.Since(d.began) }

func (d *Distributor) with(f func(c *core, now Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(d.core, d.now())
}

// Run works until ctx ends.
func (d *Distributor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	repeat := func(chore func()) {
		tasks.Go(func() {
			for rest := time.Duration(0); ctxtime.Sleep(ctx, rest); {
				began := time.Now()
				chore()
				rest = max(callEvery, restFactor*time.Since(began))
			}
		})
	}
	for d.readAccounts(); (files{d}).Version() == (entry.ID{}); d.readAccounts() {
		if !ctxtime.Sleep(ctx, callEvery) {
			return
		}
	}
	repeat(d.readAccounts)
	repeat(d.step)
	repeat(d.store)
	repeat(func() {
		for _, exit := range d.config.Source.Exits() {
			tasks.Go(func() { d.call(ctx, exit) })
		}
	})
	if d.config.MirrorDir != "" {
		tasks.Go(func() { d.mirror.Run(ctx) })
	}
	tasks.Wait()
	d.store()
}

func (d *Distributor) readAccounts() {
	version, began := d.config.Source.Version(), time.Now()
	if version == (entry.ID{}) || version == d.version && (d.expiry.IsZero() || began.Before(d.expiry)) {
		return
	}
	var enrolled int
	d.with(func(c *core, _ Time) { enrolled = len(c.IDs) })
	accounts, err := d.config.Source.Accounts()
	if err != nil {
		d.config.Log.Error("cannot read the accounts", "error", err)
		return
	}
	d.expiry = time.Time{}
	for _, a := range accounts {
		if !a.Expired(began) && (d.expiry.IsZero() || a.Expired(d.expiry)) {
			d.expiry = a.Expires
		}
	}
	d.with(func(c *core, now Time) {
		c.setAccounts(now, accounts, enrolled)
		d.version = version
	})
}

func (d *Distributor) step() {
	nodes := d.config.Source.Nodes()
	hasPages := d.config.HasPages != nil && d.config.HasPages()
	d.with(func(c *core, now Time) {
		c.hasPages = hasPages
		c.setRelays(nodes)
		c.step(now)
		if n := len(c.bought); n > 0 && c.bought[n-1] == now || d.unbilled != nil {
			d.unbilled = saveBudget(d.config.StateDir, c.bought)
		}
		summary := c.summary()
		if err := cmp.Or(d.unbilled, d.unstored, d.mirror.Fault()); err != nil {
			summary.Fault = err.Error()
		}
		d.summary.Store(summary)
	})
}

func (d *Distributor) store() {
	var snapshot *state
	d.with(func(c *core, _ Time) {
		if c.unsaved || d.unstored != nil {
			snapshot, c.unsaved = new(c.snapshot()), false
		}
	})
	if snapshot != nil {
		err := snapshot.save(d.config.StateDir)
		d.with(func(*core, Time) { d.unstored = err })
	}
}

// call gives an exit what waits for it and takes what it has, unless the last call to it is still under way.
func (d *Distributor) call(ctx context.Context, exit *directory.Client) {
	id, busy, in := exit.Exit.ID, false, directory.CellCall{Caller: d.caller}
	d.with(func(c *core, now Time) {
		busy, d.calling[id] = d.calling[id], true
		if !busy {
			in.Orders, in.Lists, in.Summary = d.orders[id], c.takeLists(now, id), d.Summary()
		}
	})
	if busy {
		return
	}
	out, err := exit.Cells(ctx, in)
	d.with(func(c *core, now Time) {
		if err != nil && !d.failing[id] && ctx.Err() == nil {
			c.log.Warn("an exit does not pass on cells", "exit", id, "error", err)
		}
		d.calling[id], d.failing[id], d.orders[id] = false, err != nil, map[fleet.NodeID][]byte{}
		if err != nil {
			c.loseSight(id)
			return
		}
		c.called(now, id)
		for relay, status := range out.Statuses {
			d.orders[id][relay] = c.hear(now, relay, status)
		}
		for _, s := range out.Sightings {
			c.see(now, id, s)
		}
	})
}

// Summary returns the latest, or nil if there is none yet. The caller must not change it.
func (d *Distributor) Summary() *directory.CellSummary { return d.summary.Load() }
