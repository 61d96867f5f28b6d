package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const (
	watchEvery = 250 * time.Millisecond
	// farewell is how long the users who can still reach the old address are told to leave it.
	farewell = time.Second
)

// A mover keeps a Relay running wherever its record says, and signs a new record
// when it is burned. Each change is a restart within the process, so a move and
// a restart after one take the same path.
type mover struct {
	cfg    Config // cfg.Node has the latest record that could be served
	relay  *Relay
	pace   pace
	stored history // what the state folder has of pace
	burned func(*Relay) bool
	// wasBurned is the address, if the relay was burned there when it last stopped and nobody has reached it since.
	wasBurned  netip.AddrPort
	filed      netip.Addr // the address in the relay's file
	recordWait time.Duration

	heard   atomic.Pointer[news]          // the latest from the exits
	serving atomic.Pointer[nodefile.Node] // cfg.Node, for other goroutines
	failed  atomic.Pointer[failure]       // nil if the relay serves the latest record that it knows
	refused atomic.Pointer[failure]       // the same for its settings

	stuck atomic.Pointer[string]

	// changing is held while the relay may be replaced, be it by a move or an upgrade.
	changing     sync.Mutex
	current      atomic.Pointer[Relay] // relay, for other goroutines
	yielded      chan struct{}         // closed when this process has become an older one
	yieldedTally *advice.TallySnapshot // from Yield until the Follow after it
}

// Serve runs a relay as Run does. It also follows the operator's changes to its
// record, and moves to a new address when it is burned.
func Serve(ctx context.Context, cfg Config) error { return newMover(cfg).serve(ctx) }

func newMover(cfg Config) *mover {
	m := &mover{cfg: cfg, burned: (*Relay).Burned, pace: newPace(cmp.Or(cfg.Node.MovesPerDay, nodefile.DefaultMovesPerDay))}
	m.cfg.Log, m.cfg.mover = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), m
	m.stuck.Store(new(string))
	m.heard.Store(new(news))
	m.serving.Store(cfg.Node)
	m.yielded, m.filed, m.recordWait = make(chan struct{}), cfg.Node.Addr().Addr(), recordWait
	return m
}

func (m *mover) serve(ctx context.Context) error {
	if err := m.pace.load(time.Now(), m.cfg.StateDir); err != nil {
		return err
	}
	if _, err := findHook(m.cfg.Node.MoveHook); err != nil && m.cfg.Node.MoveHook != "" {
		m.cfg.Log.Warn("this relay cannot run its move-hook, and so could not move by it", "error", err)
	}
	m.stored, m.cfg.withdrawn = m.pace.history, !m.cfg.Process.Succeeds()
	if !m.cfg.Process.Succeeds() { // which is handed the evidence
		m.wasBurned = m.pace.Burned
	}
	own, settings := ledger.Own(m.cfg.StateDir, m.cfg.Node.Identity)
	if served, err := m.cfg.Node.Authority.VerifyRecord(m.cfg.Process.Left()); err == nil && served.Key() == m.cfg.Node.Record.Key() && served.Supersedes(own) {
		own = served
	}
	m.follow(news{own, settings})
	if err := m.startSomewhere(ctx); err != nil {
		return err
	}
	if m.cfg.Process.Succeeds() {
		m.cfg.Process.AsHead(m.relay.forwarder.adopt)
	}
	if err := m.cfg.Process.Serve(upgradable{m}); err != nil {
		m.relay.Close()
		return err
	}
	m.awaitExits(ctx)
	if err := m.review(ctx); err != nil {
		return err
	}
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-tick:
			if err := m.review(ctx); err != nil {
				return err
			}
			continue
		case <-m.yielded:
			m.relay.finish(ctx)
			return nil
		case <-ctx.Done():
		case <-m.relay.retired:
		}
		m.relay.Run(ctx)
		return nil
	}
}

func (m *mover) review(ctx context.Context) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	select {
	case <-m.yielded:
		return nil
	default:
	}
	m.follow(*m.heard.Load())
	m.retry()
	m.moveIfBurned(ctx)
	if m.relay != nil && !m.pace.Moved.IsZero() && m.relay.served() {
		m.pace.Served = true
	}
	m.noteBurn()
	m.store(m.pace.history)
	return m.ensureRunning()
}

// store leaves to the next review what a full disk does not take.
func (m *mover) store(h history) {
	if h != m.stored && h.save(m.cfg.StateDir) == nil {
		m.stored = h
	}
}

// ensureRunning starts a relay if there is none: at first, or if a change failed
// after the old one had closed.
func (m *mover) ensureRunning() error {
	if m.relay != nil {
		return nil
	}
	return m.start(m.cfg.Node)
}

// start replaces the running relay, if there is one.
func (m *mover) start(node *nodefile.Node) (err error) {
	cfg := m.cfg
	if old := m.relay; old != nil {
		if err := checkLocal(node.BindAddr().Addr()); err != nil {
			return err
		}
		if err := old.public.CheckMove(old.publicConfig(node, m.cfg.StateDir)); err != nil {
			return explainBind(err)
		}
		if err := old.checkSite(node, m.cfg.StateDir); err != nil {
			return err
		}
		if err := m.cfg.Process.Sockets().Keep(); err != nil {
			m.cfg.Process.Sockets().Drop()
			return err
		}
		cfg.kept = old.giveWay(node)
		m.wasBurned = m.pace.Burned // its evidence is gone
	}
	cfg.Node, cfg.lastAt = node, m.pace.At
	m.relay, err = Start(cfg)
	if err == nil {
		m.use(node)
		m.pace.At = node.Addr()
		m.current.Store(m.relay)
		m.cfg.Process.AsHead(m.cfg.Process.Sockets().Drop)
	}
	return err
}

func checkLocal(ip netip.Addr) error {
	probe, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err != nil {
		return explainBind(err)
	}
	return probe.Close()
}

func (m *mover) isBurned() bool {
	return m.relay != nil && (m.burned(m.relay) || m.wasBurned == m.cfg.Node.Addr())
}

// noteBurn keeps the verdict for a restart, after which no client that has given the relay up would say so again.
func (m *mover) noteBurn() {
	if m.relay != nil && m.relay.served() {
		m.wasBurned = netip.AddrPort{}
	}
	m.pace.Burned = netip.AddrPort{}
	if m.isBurned() {
		m.pace.Burned = m.cfg.Node.Addr()
	}
}

func (m *mover) moveIfBurned(ctx context.Context) {
	why := ""
	if m.isBurned() {
		m.pace.Burned = m.cfg.Node.Addr() // an attempt that fails may restart the relay
		if err := m.move(ctx); err != nil {
			why = err.Error()
		}
	}
	if old := m.stuck.Swap(&why); why != "" && why != *old {
		m.cfg.Log.Warn("this relay is burned, and stays where it is", "reason", why)
	}
}

func (m *mover) move(ctx context.Context) error {
	from := m.cfg.Node
	switch heard := m.heard.Load().record; {
	case from.MayMove() != nil:
		return from.MayMove()
	case heard != nil && heard.Moves == 0 && heard.Supersedes(from.Record):
		return nodefile.ErrDelegationVoid
	case len(from.Spares()) == 0 && from.MoveHook == "":
		return errors.New("it has used all of its spare addresses")
	case m.relay.cells.stays():
		return errors.New("the accounts service holds it back, since informers may be at work")
	}
	if err := m.pace.allow(time.Now(), m.relay.served()); err != nil {
		return err
	}
	cutShort := m.pace
	cutShort.tried(time.Now(), errors.New("it was stopped in the middle of a move"))
	m.store(cutShort.history)
	// A hook that is stopped may have swapped the address already, so an order to drain waits for it.
	err := m.tryAddresses(context.WithoutCancel(ctx), from)
	m.pace.tried(time.Now(), err)
	return err
}

func (m *mover) tryAddresses(ctx context.Context, from *nodefile.Node) (err error) {
	for _, spare := range from.Spares() {
		if err = m.moveTo(from, spare); err == nil {
			return nil
		}
		m.cfg.Log.Warn("a spare address cannot be used", "addr", spare, "error", err)
	}
	if from.MoveHook == "" {
		return fmt.Errorf("no spare address can be used: %w", err)
	}
	if m.relay != nil { // a hook may give up the address at which it runs
		if err := m.relay.checkSite(from, m.cfg.StateDir); err != nil {
			return err
		}
	}
	to, err := runHook(ctx, from, "relay", from.Addr().Addr())
	if err != nil {
		return err
	}
	return m.moveTo(from, to.Addr)
}

func (m *mover) moveTo(from *nodefile.Node, addr netip.AddrPort) error {
	node, err := from.Move(addr)
	if err == nil {
		err = m.start(node)
	}
	if err == nil {
		m.cfg.Log.Warn("this relay was burned, and has moved", "from", from.Addr(), "to", addr, "spares", len(node.Spares()))
	}
	return err
}

// served reports whether any client has reached the relay at its present address.
func (r *Relay) served() bool { return r.forwarder.reached.Load() }

// describe adds to the relay's load what the operator should know of its moves.
func (m *mover) describe(load directory.Load) directory.Load {
	if m != nil {
		load.Spares, load.Stuck = len(m.serving.Load().Spares()), *m.stuck.Load()
		if f := m.failed.Load(); f != nil {
			load.Behind = f.err.Error()
		} else if f := m.refused.Load(); f != nil {
			load.Pending = f.err.Error()
		}
	}
	return load
}
