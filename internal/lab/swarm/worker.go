package swarm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/lab/bundle"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/sockbox"
	"larchway.example/larchway/internal/lab/traffic"
	"larchway.example/larchway/internal/metrics"
)

// Subscribers have the addresses from 127.1.0.0 up to the relays'.
const firstSubscriber, subscriberAddresses = 127<<24 | 1<<16, 62 << 16

// deliveryTick adds about as much to each round trip.
const deliveryTick = 2 * time.Millisecond

// A worker collects garbage seldom while it is small. Every dial leaves some,
// and each collection visits thousands of clients that have not changed.
const workerGCPercent, workerMemory = 200, 2 << 30

// A worker is one process full of clients, and the middlebox that they are behind.
type worker struct {
	plan     *Plan
	number   int // among the workers of all machines
	clock    clock
	policy   middlebox.Policy
	box      *middlebox.Box
	wire     *sockbox.Proxy
	history  *history.Writer
	result   *Result  // only watchLag and endure touch it until the clients have left
	suspects suspects // filled once they have

	referee     *referee
	controlAddr netip.Addr
	controlBox  *middlebox.Box // nil if the plan has no control

	latecomers atomic.Int64
	liars      []*liar
	lies       atomic.Int64 // that reached an exit

	mu     sync.Mutex
	visits []*visit // every one so far
}

func workerName(number int) string { return fmt.Sprint("w", number+1) }

// Work is the whole life of a worker process, which a Machine starts.
func Work(ctx context.Context, planDir, dir string, number int) (err error) {
	debug.SetGCPercent(workerGCPercent)
	debug.SetMemoryLimit(workerMemory)
	w := &worker{number: number, result: newResult(), suspects: suspects{}}
	w.plan, err = LoadPlan(planDir)
	if err != nil {
		return err
	}
	if number < 0 || number >= w.plan.allWorkers() {
		return fmt.Errorf("the plan has no worker %d", number)
	}
	traffic.TakeShare(number, w.plan.allWorkers())
	invites, err := w.issueInvites(filepath.Join(dir, netDir))
	if err != nil {
		return err
	}
	w.liars, err = w.enlistLiars(filepath.Join(dir, netDir))
	if err != nil {
		return err
	}
	path := filepath.Join(dir, workerName(number))
	w.history, err = history.Create(path + historySuffix)
	if err != nil {
		return err
	}
	if err := w.startMiddlebox(); err != nil {
		return err
	}
	server, err := announceStart(dir, workerName(number))
	if err != nil {
		return err
	}
	defer server.Close()
	w.clock, err = w.plan.awaitStart(ctx)
	if err != nil {
		return err
	}

	if err := w.enrol(ctx, filepath.Join(dir, netDir)); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	w.referee = &referee{plan: w.plan, name: workerName(number), abort: abort}
	playErr := w.play(ctx, invites)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w.box.Close()
	if w.controlBox != nil {
		w.controlBox.Close()
	}
	if err := w.history.Close(); err != nil {
		return err
	}
	// Until their clients have left, the other workers need the CPU, and this shard of the proxy.
	w.clock.sleepUntil(ctx, w.plan.end())
	r, err := w.measure(ctx, path)
	if err != nil {
		return err
	}
	if err := errors.Join(playErr, w.wire.Close()); err != nil {
		r.Failures = append(r.Failures, fmt.Sprintf("%s: %v", workerName(number), err))
	}
	return r.Save(path + resultSuffix)
}

// announceStart serves a process's metrics. Their address file tells the machine that the process is ready.
func announceStart(dir, name string) (*metrics.Server, error) {
	if err := os.MkdirAll(stateDir(dir, name), 0o700); err != nil {
		return nil, err
	}
	return metrics.Serve(metrics.Config{StateDir: stateDir(dir, name)})
}

func (p *Plan) allWorkers() int { return p.Workers * len(p.ClientHosts) }

func (p *Plan) hostOf(worker int) netip.Addr { return p.ClientHosts[worker/p.Workers] }

// workersOn returns the numbers of a machine's workers, among those of all.
func (p *Plan) workersOn(host netip.Addr) (numbers []int) {
	for number := range p.allWorkers() {
		if p.hostOf(number) == host {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// shard returns a worker's place among those of its machine.
func (p *Plan) shard(worker int) sockbox.Shard {
	here := p.workersOn(p.hostOf(worker))
	return sockbox.Shard{Index: slices.Index(here, worker), Count: len(here)}
}

// seats returns the numbers of a worker's sessions. A seat always has one
// session, though who sits in it changes.
func (w *worker) seats() (seats []int) {
	for seat := w.number; seat < w.plan.Sessions; seat += w.plan.allWorkers() {
		seats = append(seats, seat)
	}
	return seats
}

// address returns that of a worker's nth subscriber. No other worker has it, and
// the proxy's shards steer it to this one.
func (p *Plan) address(worker, nth int) netip.Addr {
	// Each machine has a range in proportion to its workers, who take turns in it.
	shard, first := p.shard(worker), firstSubscriber
	for other := range p.allWorkers() {
		if p.hostOf(other).Less(p.hostOf(worker)) {
			first += (subscriberAddresses - (p.Providers-1)<<16) / p.allWorkers()
		}
	}
	// Each provider has a /16, and subscribers go to each in turn.
	first, nth = first+nth%p.Providers<<16, nth/p.Providers
	var addr [4]byte
	binary.BigEndian.PutUint32(addr[:], uint32((ceilDiv(first, shard.Count)+nth)*shard.Count+shard.Index))
	return netip.AddrFrom4(addr)
}

// issueInvites returns an invite for each of the worker's seats, by account name.
func (w *worker) issueInvites(dir string) (map[string]string, error) {
	a, err := authority.Open(dir)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	byRate, invites := map[uint32][]string{}, map[string]string{}
	for _, seat := range w.seats() {
		var rate uint32
		if s, ok := w.plan.find(Vanish); ok && w.plan.cutsOff(s, w.firstAddress(seat)) {
			rate = w.plan.DownloadKbit
		}
		byRate[rate] = append(byRate[rate], accountName(seat))
	}
	if w.plan.Control {
		byRate[0] = append(byRate[0], accountName(w.controlSeat()))
	}
	for rate, names := range byRate {
		err = errors.Join(err, a.AddUsers(names, fleet.Account{RateKbit: rate, QuotaMB: w.plan.quotaMB()}, func(name string, invite *fleet.Invite) error {
			invites[name] = invite.String()
			return nil
		}))
	}
	return invites, err
}

func accountName(seat int) string { return fmt.Sprint("u", seat) }

// firstAddress is that of a seat's first visitor.
func (w *worker) firstAddress(seat int) netip.Addr {
	return w.plan.address(w.number, seat/w.plan.allWorkers())
}

// freshAddress is for a later one.
func (w *worker) freshAddress() netip.Addr {
	return w.plan.address(w.number, w.plan.Sessions/w.plan.allWorkers()+int(w.latecomers.Add(1)))
}

func (w *worker) startMiddlebox() (err error) {
	w.policy, err = middlebox.Parse(w.plan.Profile)
	if err != nil {
		return err
	}
	config := middlebox.Config{Policy: w.policy, Seed: w.plan.Seed, Log: func(e middlebox.Event) { w.history.Add(e.Record()) }}
	config.StandsFor443 = func(to netip.AddrPort) bool { return to.Port() == w.plan.relays()[0].Public.Port() }
	config.Spares = map[netip.AddrPort]netip.AddrPort{}
	for _, n := range w.plan.relays() {
		config.Relays = append(config.Relays, n.Public)
		for _, spare := range w.plan.spareAddresses(n) {
			config.Spares[spare] = n.Public
		}
		for _, spare := range w.plan.cellSpares(n) {
			config.Spares[spare.Addr] = n.Public
		}
	}
	w.box = middlebox.Start(config)
	w.wire = sockbox.New(w.box, w.plan.shard(w.number))
	if w.plan.Control {
		if err := w.startControlBox(config); err != nil {
			return err
		}
	}
	if err := w.wire.Coarsen(deliveryTick); err != nil {
		return err
	}
	for _, n := range w.plan.relays() {
		if err := w.wire.Add(w.route(n)); err != nil {
			return err
		}
	}
	return w.routeSpares()
}

// route leads to a relay from the worker's host, or if there are several providers
// from an address of the subscriber's provider.
func (w *worker) route(n Node) sockbox.Route {
	if w.plan.Providers > 1 {
		return sockbox.Route{Public: n.Public, Real: n.Listen, Pool: w.pool}
	}
	return sockbox.Route{Public: n.Public, Real: n.Listen, From: w.host()}
}

func (w *worker) host() netip.Addr { return w.plan.hostOf(w.number) }

// pool returns the address at which relays see a subscriber, in a /16 that is its provider's alone.
func (w *worker) pool(subscriber netip.Addr) netip.Addr {
	if alias, ok := bundle.Alias(w.host(), w.policy.ProviderOf(subscriber)); ok {
		return alias
	}
	return netip.PrefixFrom(subscriber, 16).Masked().Addr().Next()
}

func (w *worker) play(ctx context.Context, invites map[string]string) error {
	var tasks errgroup.Group
	for _, seat := range w.seats() {
		tasks.Go(func() error { return w.fillSeat(ctx, seat, invites[accountName(seat)]) })
	}
	for i := range w.plan.Steps {
		tasks.Go(func() error { return w.playStep(ctx, i) })
	}
	for _, l := range w.liars {
		tasks.Go(func() error { l.live(ctx); return nil })
	}
	control := newResult()
	if w.plan.Control {
		tasks.Go(func() error { return w.playControl(ctx, invites[accountName(w.controlSeat())], control) })
	}
	w.watchLag(ctx)
	if ctx.Err() != nil {
		return ctx.Err() // without waiting for thousands of clients to close
	}
	err := tasks.Wait()
	w.result.add(control)
	w.result.Breaches = w.referee.found()
	return err
}

// fillSeat has one visit follow another from the seat's time in the ramp on.
func (w *worker) fillSeat(ctx context.Context, seat int, invite string) error {
	p := w.plan
	rng := rand.New(rand.NewPCG(p.Seed, uint64(seat)))
	from := time.Duration(float64(p.Ramp) * float64(seat) / float64(p.Sessions))
	for addr := w.firstAddress(seat); from < p.Length && w.clock.sleepUntil(ctx, from); addr = w.freshAddress() {
		v := &visit{worker: w, seat: seat, addr: addr, stay: window{from, p.Length}, seed: rng.Uint64()}
		if p.Traffic.Visit > 0 {
			v.stay.to = min(p.Length, from+minVisit+time.Duration(rng.ExpFloat64()*float64(p.Traffic.Visit)))
		}
		if err := v.connect(invite); err != nil {
			return err
		}
		w.mu.Lock()
		w.visits = append(w.visits, v)
		w.mu.Unlock()
		v.live(ctx)
		from = v.stay.to
	}
	return nil
}

// present returns the visits that last through a window.
func (w *worker) present(through window) (visits []*visit) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.visits {
		if v.stays(through) {
			visits = append(visits, v)
		}
	}
	return visits
}
