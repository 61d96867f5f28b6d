// Package exit is the far end of every session. It drives one session core for
// each client, connects its streams and flows to their destinations, and keeps
// copies for other exits.
//
// It has no goroutine for a session, a carrier or a stream. A [loop.Loop] reads
// the trunks and gives each session that has work a turn, in which it serves its
// sockets and sends (turn.go). Whoever brings a session input, be it the loop or a
// link to another exit, takes the session's one mutex and asks for such a turn.
//
// Locks are taken in this order: a binding's, an entry's, then any other.
package exit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet/gossip"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/visits"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/metrics"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/trunk"
	"larchway.example/larchway/internal/upgrade"
)

// Config is what an exit needs to start.
type Config struct {
	Node     *nodefile.Node
	StateDir string       // created if missing
	Log      *slog.Logger // nil discards
	// OwnsProcess lets the exit set Go's memory limit from its budget.
	OwnsProcess bool
	// Process, if set, lets the exit be upgraded in place.
	Process *upgrade.Process
}

// Exit is a running exit.
type Exit struct {
	cfg    Config
	node   *nodefile.Node
	log    *slog.Logger
	self   standby.Self
	key    join.StaticKey
	env    Environment
	random *rand.Rand

	gate     admission.Gate
	loop     *loop.Loop
	memory   *memory
	sessions sessionTable
	bindings *bindingTable
	accounts *accounts.Table[*live]
	hellos   *helloQueue
	advisor  advisor
	machines machines
	settings settings
	family   family
	stats    stats
	visits   visits.Book
	shares   share.Registry
	senders  []sender    // by worker
	spares   chan Outbox // for packets outside a turn

	// Packets may come before all of these are set, and wait for started.
	egress  *egress.Egress
	mesh    *mesh.Mesh
	fleet   *gossip.Member
	trunks  *trunk.Listener
	metrics *metrics.Server
	started chan struct{}

	peerWatches sync.Map // of *peerWatch, by exit
	overload    overload
	wakefulness wakefulness
	passing     atomic.Int64              // sessions that it has taken over with no room for them
	pulsed      atomic.Int64              // the session.Time of the last pulse; it never goes back, so a test can move it on
	departure   atomic.Pointer[departure] // nil unless the exit is draining
	lingering   atomic.Bool               // it began to drain with no other exit to send sessions to
	returning   atomic.Bool               // it is stopping, and holds copies that may be the last
	retired     chan struct{}
	replaced    chan error             // says where the operator has put the exit
	zone        atomic.Pointer[string] // if it is no longer self's
	succeeded   bool                   // this process took over from another

	ctx       context.Context
	stop      context.CancelFunc
	wg        sync.WaitGroup
	closeOnce sync.Once
}

// Start binds the exit's ports and begins to serve.
func Start(cfg Config) (*Exit, error) {
	node, err := withStoredSettings(cfg)
	if err != nil {
		return nil, err
	}
	cfg.Node = node
	if node.Memory < nodefile.MinMemory {
		return nil, fmt.Errorf("an exit needs a memory budget of at least %d MiB", nodefile.MinMemory>>20)
	}
	if err := checkKernel(node.Addr()); err != nil {
		return nil, err
	}
	x := newExit(cfg, systemEnvironment(), runtime.GOMAXPROCS(0))
	growDescriptors(x.memory.socketLimit())
	x.loop, err = loop.Start(x.loopConfig())
	if err != nil {
		return nil, err
	}
	if err = x.listen(); err == nil && !x.succeeded {
		err = x.loadCopies()
	}
	if err != nil {
		x.stop()
		close(x.started)
		x.Close()
		return nil, err
	}
	close(x.started)
	if cfg.Process.Succeeds() {
		x.mesh.Prepare(x.otherExits())
	} else {
		x.serve()
	}
	if err := cfg.Process.Serve(upgradable{x}); err != nil {
		x.Close()
		return nil, err
	}
	x.log.Info("exit started", "name", node.Name, "id", node.ID, "addr", node.BindAddr(), "metrics", x.metrics)
	return x, nil
}

// serve starts the exit's own goroutines.
func (x *Exit) serve() {
	x.publish()
	x.mesh.SetMachine(x.egress.Machine())
	x.mesh.Start()
	for range helloWorkers() {
		x.wg.Go(x.answerHellos)
	}
	x.wg.Go(x.watchPeers)
	x.wg.Go(x.watchFleet)
	x.wg.Go(x.followBoard)
	x.wg.Go(func() { x.egress.KeepPorts(x.ctx, x.fleet) })
	x.keepHouse()
}

func newExit(cfg Config, env Environment, workers int) *Exit {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	node, random, budget := cfg.Node, rand.New(env.Random), cfg.Node.Memory
	if cfg.OwnsProcess {
		budget = fitToMachine(budget, cfg.Log)
	}
	x := &Exit{
		cfg: cfg, node: node, log: cfg.Log, env: env, random: random, gate: admission.Gate{Random: random, Cores: workers},
		self:   standby.Self{ID: node.ID, Zone: node.Record.Exit.Zone, Boot: random.Uint64() | 1},
		key:    join.StaticKey{Private: [32]byte(node.NoiseKey.Bytes()), Public: [32]byte(node.NoiseKey.PublicKey().Bytes())},
		memory: newMemory(budget),
		hellos: newHelloQueue(), bindings: newBindingTable(budget),
		senders: make([]sender, workers), spares: make(chan Outbox, workers),
		started: make(chan struct{}), retired: make(chan struct{}), replaced: make(chan error, 1),
		succeeded: cfg.Process.Succeeds(),
	}
	x.sessions.memory, x.sessions.copies = x.memory, newCopyQuota(x.memory)
	x.settings.pending.Store(new(string))
	x.accounts = accounts.NewTable[*live](x.capacity(), x.memory.socketLimit(), workers)
	x.shares.Add(x.accounts.Sessions, x.accounts.Sockets)
	x.bindings.changed = x.wayChanged
	x.shares.Add(x.sessions.copies, x.bindings.answers, x.hellos.unread)
	x.ctx, x.stop = context.WithCancel(context.Background())
	return x
}

func (x *Exit) loopConfig() loop.Config {
	return loop.Config{Clock: x.env.Clock, Workers: len(x.senders), Tick: tick, Naps: x.cfg.OwnsProcess, Flush: x.flushSender}
}

func (x *Exit) listen() (err error) {
	node, sockets := new(*x.node), x.cfg.Process.Sockets()
	node.Identity = node.WithFamiliar(x.isFamiliar)
	if err := statefile.MakeDir(x.cfg.StateDir); err != nil {
		return err
	}
	portFile := filepath.Join(x.cfg.StateDir, "udp-ports")
	if err := egress.CheckPortFile(portFile); err != nil {
		return err
	}
	x.egress = egress.New(egress.Config{
		Allow: node.AllowDest, AllowSMTP: node.AllowSMTP, Machine: node.Machine(), Resolver: node.Resolver,
		Source: node.BindAddr().Addr(), Public: node.Addr().Addr(), Identity: node.Identity,
		Sockets: x.loop.Sockets(), Descriptors: int(x.memory.descriptorLimit),
		PortFile: portFile, Secret: x.key.Private,
		Watching: func(n int) { x.memory.watched.Add(int64(n)) },
		Shares:   &x.shares, Log: x.log,
	})
	x.env.Egress = systemEgress{x.egress}
	x.startHidden()
	x.fleet, err = gossip.Start(gossip.Config{
		Node: node, StateDir: x.cfg.StateDir, Log: x.log, Load: x.load, Board: &x.advisor.board, Visits: x.reportVisits,
		Shares: &x.shares, Process: x.cfg.Process, Returned: x.egress.RecallPorts, UsedPorts: x.egress.UsedPorts,
	})
	if err != nil {
		return err
	}
	x.env.Fleet = settledFleet{x.fleet, x}
	x.fleet.Usage().OnNews(x.checkSpent)
	x.fleet.ServeSessions(x.passCells)
	x.fleet.ServeQuestions(x.answerQuestion)
	if err := errors.Join(x.checkAddress(), x.loadMachines()); err != nil {
		return err
	}
	x.mesh, err = mesh.Listen(mesh.Config{
		Identity: node.Identity, Addr: node.BindAddr(), Self: x.self, Log: x.log,
		Retired: x.fleet.Retired, Received: x.fromMesh, Machine: x.hearMachine, Tips: x.hearTips, Busy: x.loop.Batching, Shares: &x.shares, Sockets: sockets,
	})
	if err != nil {
		return err
	}
	x.env.Mesh = familyMesh{x.mesh, &x.family}
	x.trunks, err = trunk.Listen(trunk.ListenConfig{
		Addr: node.BindAddr().String(), Identity: node.Identity, Retired: x.fleet.Retired, Home: x.fleet.Home, Doubted: x.mesh.Doubted,
		Notice: x.bulletinFromTrunk, Relabelled: x.labelFromTrunk, Loop: x.loop, Sockets: sockets,
	}, receiver{x})
	if err != nil {
		return err
	}
	x.shares.Add(x.trunks)
	if !x.succeeded { // a successor's sockets have their filters, and it may yet fail
		x.followSettings()
	}
	x.env.Notify, x.env.Isolated, x.env.Ways = x.notify, x.trunks.Isolated, x.trunks.Ways
	for i := range x.senders {
		x.senders[i].out = x.newOutbox()
		x.spares <- x.newOutbox()
	}
	health := func() error { return errors.Join(x.Health(), x.fleet.Saved(), x.egress.PortsFault()) }
	x.metrics, err = metrics.Serve(metrics.Config{Addr: node.Metrics, StateDir: x.cfg.StateDir, Health: health, Shares: &x.shares, Process: x.cfg.Process}, x.report)
	return err
}

// Close stops the exit at once. Open streams are reset at their destinations,
// and the standbys keep their copies, so clients fail over as after a crash.
func (x *Exit) Close() { x.closeThen(func() {}) }

// closeThen is Close, with something to do while the directory alone still answers.
func (x *Exit) closeThen(linger func()) {
	x.closeOnce.Do(func() {
		x.stop()
		x.wg.Wait()
		x.family.dismiss()
		if x.metrics != nil {
			x.metrics.Close()
		}
		if x.trunks != nil {
			x.trunks.Close()
		}
		if x.mesh != nil {
			x.mesh.Close()
		}
		x.sessions.eachLive(func(s *live) { s.teardown() })
		x.reportToHead()
		x.loop.Close()
		if x.egress != nil {
			x.egress.Close()
		}
		linger()
		if x.fleet != nil {
			x.fleet.Close()
		}
		x.stopRefusing()
	})
}

// Run serves until ctx ends or the operator retires the exit, and then drains it. Close cuts that short.
// It stops serving at once, with an error, if the operator puts the exit at another address.
// However it ends, the older processes' counts and the standby copies are stored.
func (x *Exit) Run(ctx context.Context) (err error) {
	var linger time.Duration
	select {
	case <-ctx.Done():
		x.empty()
	case <-x.retired:
		stay, leave := context.WithTimeout(ctx, lastStay)
		defer leave()
		x.empty()
		<-stay.Done()
	case err = <-x.replaced:
		// A new port is on this machine, and its process needs the state folder.
		if x.fleet.Self().Addr.Addr() != x.node.Addr().Addr() {
			linger = lastStay
		}
		x.announceReturn()
	case <-x.ctx.Done(): // an older process has finished
	}
	store := sync.OnceFunc(x.storeCopies)
	x.closeThen(func() {
		store()
		ctxtime.Sleep(ctx, linger)
	})
	store() // if it was closed already
	return err
}

// capacity is the most sessions that the exit would start if all were idle.
func (x *Exit) capacity() int64 {
	n := int64(float64(admission.NewSessions) * float64(x.memory.floorLimit) / sessionCost)
	if limit := x.current().MaxSessions; limit > 0 {
		return min(n, int64(limit))
	}
	return n
}

func (x *Exit) now() session.Time { return x.env.Clock.Now() }
