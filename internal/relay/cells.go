package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/endpoint"
	"larchway.example/larchway/internal/cover"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const (
	cellsFile, cellsVersion = "cells.json", 1
	// stayFor is how long an order not to move outlives the service's last word.
	stayFor = time.Minute
)

// A place is where an entrance is.
type place struct {
	nodefile.CellSpare
	Hooked bool `json:",omitempty"` // the move-hook gave it
}

// holdings are what a relay's state folder has of its cells' addresses.
type holdings struct {
	Open   []place          `json:"open"`
	Closed []netip.AddrPort `json:"closed"` // spares that are used up
	// Unwanted came from the hook, which is given one back at each call.
	Unwanted []netip.Addr `json:"unwanted"`
}

// A cellHost opens and closes a relay's entrances as the accounts service orders.
// It goes on serving those that it has while the service is away.
type cellHost struct {
	relay *Relay
	dir   string
	stop  context.CancelFunc
	tasks sync.WaitGroup
	// changing is held while an entrance is opened or closed, and from the start of an upgrade.
	changing sync.Mutex

	mu        sync.Mutex
	held      holdings
	entrances []*entrance
	status    directory.CellStatus
	orders    directory.CellOrders
	ordered   time.Time
	unsaved   bool
	retry     time.Duration // doubles with each failure in a row
	retryAt   time.Time
}

func (r *Relay) hostCells(dir string, kept *keptCells) (*cellHost, error) {
	h := &cellHost{relay: r, dir: dir, status: directory.CellStatus{Run: rand.Uint64()}}
	// Without its file a relay offers spares again that were burned, and the service has it close them.
	if err := statefile.Load(filepath.Join(dir, cellsFile), cellsVersion, &h.held); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) {
		return nil, err
	}
	if len(kept.entrances) > 0 {
		h.adopt(kept)
	}
	h.reopen(r.node)
	var ctx context.Context
	ctx, h.stop = context.WithCancel(context.Background())
	r.process.AsHead(func() {
		for _, e := range h.entrances {
			e.witness((*advice.Witnesses).Adopt)
		}
		h.tasks.Go(func() { h.watch(ctx) })
		h.tasks.Go(func() {
			for ctxtime.Sleep(ctx, h.tick()) {
				h.obey(ctx)
			}
		})
	})
	return h, nil
}

// tick is long for a relay that serves no cell, so that it seldom wakes.
func (h *cellHost) tick() time.Duration {
	if h.relay.serving().CellAddresses == 0 {
		return directory.AnnounceInterval
	}
	return advice.ReviewEvery
}

func (h *cellHost) with(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *cellHost) watch(ctx context.Context) {
	for began := time.Now(); ctxtime.Sleep(ctx, h.tick()); {
		h.with(func() {
			for _, e := range h.entrances {
				e.witness(func(w *advice.Witnesses) { w.Review(time.Since(began)) })
			}
		})
	}
}

// Close ends the entrances' carriers. The state folder keeps the addresses for the next run.
func (h *cellHost) Close() error {
	h.stop()
	h.tasks.Wait()
	var open []*entrance
	h.with(func() { open, h.entrances = h.entrances, nil })
	for _, e := range open {
		e.server.Load().Close()
	}
	return nil
}

// Status implements directory.CellHost.
func (h *cellHost) Status() []byte {
	node := h.relay.serving()
	if node.CellAddresses == 0 {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.status.Serial++
	s := h.status
	s.Healthy = !h.relay.draining.Load() && h.relay.forwarder.trunks.Stats().Trunks > 0
	s.Burned = h.relay.mover != nil && *h.relay.mover.stuck.Load() != ""
	s.Echo, s.Spares, s.Hook, s.Room = h.orders.Stamp, len(h.sparesLocked(node)), node.MoveHook != "", h.roomLocked(node)
	for _, e := range h.entrances {
		e.witness(func(w *advice.Witnesses) {
			s.Open = append(s.Open, directory.OpenAddress{Entry: e.entry, Leave: e.leave, Witnessed: w.Seen()})
		})
	}
	return directory.SealCells(node.CellKey(), s)
}

// Order implements directory.CellHost.
func (h *cellHost) Order(sealed []byte) {
	orders, ok := directory.OpenCells[directory.CellOrders](h.relay.serving().CellKey(), sealed)
	h.mu.Lock()
	defer h.mu.Unlock()
	if ok && orders.Run == h.status.Run && orders.Serial > h.orders.Serial {
		h.orders, h.ordered = orders, time.Now()
	}
}

// stays reports whether the service has asked the relay not to move its own address.
func (h *cellHost) stays() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.orders.Stay && time.Since(h.ordered) < stayFor
}

func (h *cellHost) sparesLocked(node *nodefile.Node) []nodefile.CellSpare {
	return slices.DeleteFunc(slices.Clone(node.CellSpares), func(s nodefile.CellSpare) bool {
		return slices.Contains(h.held.Closed, s.Addr) || slices.ContainsFunc(h.held.Open, func(p place) bool { return p.Addr == s.Addr })
	})
}

func (h *cellHost) roomLocked(node *nodefile.Node) int {
	room := max(node.CellAddresses-len(h.held.Open), 0)
	switch {
	case time.Now().Before(h.retryAt) && len(h.entrances) == len(h.held.Open):
		return 0
	case node.MoveHook == "":
		return min(room, len(h.sparesLocked(node)))
	}
	return room
}

// obey closes what is ordered or no longer allowed, and opens one address if that is ordered.
func (h *cellHost) obey(ctx context.Context) {
	if !h.changing.TryLock() {
		return
	}
	defer h.changing.Unlock()
	if ctx.Err() != nil {
		return // the relay has been upgraded meanwhile
	}
	var (
		node           = h.relay.serving()
		open           []place
		closing        []netip.AddrPort
		opens, reopens bool
	)
	h.with(func() {
		open, closing, h.orders.Close = slices.Clone(h.held.Open), h.orders.Close, nil
		opens = h.orders.Tries > h.status.Tries && h.roomLocked(node) > 0
		reopens = len(h.entrances) < len(h.held.Open) && time.Now().After(h.retryAt)
	})
	for i, p := range open {
		if slices.Contains(closing, p.Addr) || i >= node.CellAddresses || leaveFor(node, p.Addr) == nil {
			h.close(p)
		}
	}
	if reopens {
		h.reopen(node)
	} else if opens {
		// A hook that is stopped may have bought an address already, so it is waited for.
		err := h.openNext(context.WithoutCancel(ctx), node)
		h.with(func() { h.status.Tries++ })
		h.note(err)
	}
	h.save()
}

// save leaves to the next call what a full disk does not take. Only the holder of changing alters h.held.
func (h *cellHost) save() {
	if h.unsaved && statefile.Save(filepath.Join(h.dir, cellsFile), cellsVersion, h.held) == nil {
		h.unsaved = false
	}
}

// note takes the outcome of an attempt to open.
func (h *cellHost) note(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.status.Fault = ""
	if err == nil {
		h.retry = 0
		return
	}
	h.retry = min(max(2*h.retry, firstRetry), maxRetry)
	h.status.Fault, h.retryAt = err.Error(), time.Now().Add(h.retry)
	h.relay.log.Warn("cannot open an address for a cell", "error", err)
}

// reopen serves the addresses that the relay had when it last ran. A machine may get some of them only after its start.
func (h *cellHost) reopen(node *nodefile.Node) {
	var err error
	for _, p := range h.held.Open {
		if !slices.ContainsFunc(h.entrances, func(e *entrance) bool { return e.place == p }) {
			err = cmp.Or(err, h.open(node, p))
		}
	}
	h.note(err)
}

func (h *cellHost) openNext(ctx context.Context, node *nodefile.Node) (err error) {
	var spares []nodefile.CellSpare
	h.with(func() { spares = h.sparesLocked(node) })
	for _, spare := range spares {
		if err = h.open(node, place{CellSpare: spare}); err == nil {
			return nil
		}
	}
	if node.MoveHook == "" {
		return err
	}
	var old netip.Addr
	if len(h.held.Unwanted) > 0 {
		old = h.held.Unwanted[0]
	}
	spare, err := runHook(ctx, node, "cell", old)
	if err != nil {
		return err
	}
	h.held.Unwanted, h.unsaved = h.held.Unwanted[min(len(h.held.Unwanted), 1):], true
	inUse := spare.Addr.Addr() == node.Addr().Addr() || slices.ContainsFunc(h.held.Open, func(p place) bool { return p.Addr.Addr() == spare.Addr.Addr() })
	if inUse {
		return fmt.Errorf("move-hook: it printed %s, which the relay has already", spare.Addr.Addr())
	}
	if err = h.open(node, place{spare, true}); err != nil {
		h.held.Unwanted = append(h.held.Unwanted, spare.Addr.Addr())
	}
	return err
}

// leaveFor returns the authority's leave to serve a cell at addr, or nil.
func leaveFor(node *nodefile.Node, addr netip.AddrPort) []byte {
	for _, signed := range node.CellLeave() {
		if d, err := fleet.ParseDelegation(signed); err == nil && d.Covers(addr) {
			return signed
		}
	}
	return nil
}

// open serves at p. The secret follows from the address, and the name, site and certificate from
// the secret. So a relay that has lost its disk is the same there as before, and no two addresses look alike.
func (h *cellHost) open(node *nodefile.Node, p place) error {
	e := &entrance{place: p, leave: leaveFor(node, p.Addr)}
	e.forwarder.Store(&h.relay.forwarder)
	e.names.Store(h.relay.names)
	if e.leave == nil {
		return fmt.Errorf(`the authority has not signed %s: give --cell-spares or --move-within to "larchway node set"`, p.Addr)
	}
	key, own := fleet.DeriveKey(node.Seed(), "cell secret "+p.Addr.String()), node.Record.Relay
	secret := carrier.Secret(key[:])
	seed := nodefile.CoverSeed(node.Seed(), secret)
	e.entry = fleet.Relay{ID: node.ID, Addr: p.Addr, Secret: secret, Pin: seed.Pin(), ServerName: seed.Name(), Fingerprint: own.Fingerprint, Padding: own.Padding}

	config := h.relay.publicConfig(node, h.dir)
	config.Addr, config.Public, config.Secret = p.Listen, p.Addr, secret
	config.Site = cover.Config{Seed: seed, Name: seed.Name(), StateDir: h.dirOf(p), Log: h.relay.log}
	if node.HideFromScans {
		config.Site.OtherNames = e.answersTo
	}
	if statefile.MakeDir(config.Site.StateDir) != nil {
		config.Site.StateDir = "" // on a full disk, its logins are remembered only until a restart
	}
	server, err := endpoint.Listen(config, e)
	if err != nil {
		return err
	}
	e.server.Store(server)
	h.with(func() {
		h.entrances = append(h.entrances, e)
		if !slices.Contains(h.held.Open, p) {
			h.held.Open, h.unsaved = append(h.held.Open, p), true
		}
	})
	return nil
}

func (h *cellHost) dirOf(p place) string {
	return filepath.Join(h.dir, "cells", fmt.Sprintf("%x-%d", p.Addr.Addr().AsSlice(), p.Addr.Port()))
}

func (h *cellHost) close(p place) {
	at := func(e *entrance) bool { return e.place == p }
	if i := slices.IndexFunc(h.entrances, at); i >= 0 {
		h.entrances[i].close()
	}
	_ = os.RemoveAll(h.dirOf(p)) // only logins, which nothing can replay now
	h.with(func() {
		h.entrances = slices.DeleteFunc(h.entrances, at)
		h.held.Open, h.unsaved = slices.DeleteFunc(h.held.Open, func(o place) bool { return o == p }), true
		if p.Hooked {
			h.held.Unwanted = append(h.held.Unwanted, p.Addr.Addr())
		} else {
			h.held.Closed = append(h.held.Closed, p.Addr)
		}
	})
}
