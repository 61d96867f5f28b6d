// Package mesh keeps a link between every two exits. The links carry standby
// messages, and their heartbeats tell each exit, within join.Silence, which of
// the others are alive and how loaded they are.
//
// A link is one TCP connection with mutual TLS. The exit with the higher id
// dials, because its node file has named the other from the start.
package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/upgrade/sockets"
)

const (
	heartbeat = 150 * time.Millisecond
	redial    = 200 * time.Millisecond // to twice this
	// recheck lets a dying process close its port too, before that is tried.
	recheck      = 20 * time.Millisecond
	setupTimeout = 3 * time.Second
	// greetTimeout follows once the peer's kernel has answered. An exit that starts greets all the
	// others at once, and if it is short of CPU, a short limit would have it begin them all again.
	greetTimeout = 10 * time.Second
	// maxHandshakes lets each of 255 other exits make its link and its vigil at once.
	maxHandshakes = 512
	// ReturnTime is how long a restart may take. New streams wait meanwhile.
	ReturnTime = 20 * time.Second
)

// Config describes one exit's end of its links.
type Config struct {
	Identity *fleet.Identity
	Addr     netip.AddrPort
	Self     standby.Self
	Log      *slog.Logger
	Shares   *share.Registry // may be nil
	Sockets  *sockets.Set    // may be nil
	// Retired is asked of each peer at every heartbeat.
	Retired func(exit uint16) bool
	// Received gets each link's messages in order. It must not keep m.
	Received func(from uint16, m *standby.Message)
	// Machine gets what another exit has given its SetMachine.
	Machine func(from uint16, ranges []netip.Prefix)
	// Tips gets what another exit has given its SendTips. It must not keep them.
	Tips func(from uint16, tips []byte)
	// Busy, if set, says when fewer writes are worth a few milliseconds of delay.
	Busy func() bool
}

// Status is what an exit tells the others at every heartbeat.
type Status struct {
	Draining bool
	Open     bool // it admits new sessions
	Isolated bool // it finds that no relay reaches it
	// Unreached says that no trunk has worked for seconds. Unlike Isolated, it is true of an idle exit too.
	Unreached bool
	// Returning says that it is stopping, and will store copies that may be the last.
	Returning bool
	Sessions  uint32 // of which it is the primary
	Capacity  uint32 // the most it could have
	// Ways are the relays that reach it, in order. It names them only while it finds that others do not.
	Ways []uint16 `json:"-"`
}

// Neighbour is another exit. Unless it has a live link, only Gone, Refusing, Dark or Returning is set,
// and Returning only for ReturnTime. One that was never linked counts as Returning at first,
// since it may have said so before this process began.
type Neighbour struct {
	Status
	ID   uint16
	Card []byte
	// Gone means that its port is closed, and that its kernel ended their last link or the vigil.
	// It has died, where one that is only silent may be paused or cut off. A firewall refuses connections
	// as a closed port does, but leaves a link silent or resets it.
	Gone bool
	// Refusing means only that its port refuses connections. It may have died, or be behind a firewall.
	Refusing bool
	// Dark means that its machine answers nothing: it is off, or cut off.
	Dark bool
}

// Mesh is safe for concurrent use.
type Mesh struct {
	cfg      Config
	listener net.Listener
	ctx      context.Context
	stop     context.CancelFunc
	wg       sync.WaitGroup
	changed  chan struct{}

	status atomic.Pointer[Status]
	// view is replaced under mu and never modified.
	view atomic.Pointer[view]

	handshakes    *share.Table[netip.Prefix, net.Conn]
	warnOfVersion rate.Sometimes
	absent        sync.Map // by id, a Neighbour as the last attempt to connect found it
	severed       sync.Map // by id, whether the last link ended in any other way than by the peer's FIN
	dueBack       sync.Map // by id, the time.Time until which it counts as Returning
	held          sync.Map // by id, the *link that is that exit's vigil over this one
	yielded       atomic.Bool
	doubted       atomic.Bool

	mu       sync.Mutex
	serial   uint64 // begins at random, so that an exit's processes number no link alike
	prepared []*link
	machine  machine
	zones    map[uint16]string // as the authority signed them
	dialled  map[netip.AddrPort]dialler
	vigils   map[uint16]*vigil
}

type view struct {
	links map[uint16]*link
	peers []standby.Peer
}

type dialler struct {
	exit uint16
	stop context.CancelFunc
}

// Listen binds cfg.Addr. Nothing is accepted or dialled before Start.
func Listen(cfg Config) (*Mesh, error) {
	listener, err := cfg.Sockets.Listen(cfg.Addr.String())
	if err != nil {
		return nil, fmt.Errorf("listen for other exits: %w", err)
	}
	m := &Mesh{cfg: cfg, listener: listener, changed: make(chan struct{}, 1), dialled: map[netip.AddrPort]dialler{}, vigils: map[uint16]*vigil{}}
	m.handshakes = share.NewTable[netip.Prefix, net.Conn]("handshakes with exits", maxHandshakes)
	cfg.Shares.Add(m.handshakes)
	m.warnOfVersion.Interval, m.serial = time.Minute, rand.Uint64()>>1
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.status.Store(new(Status))
	m.view.Store(&view{links: map[uint16]*link{}})
	return m, nil
}

// Start begins to accept links.
func (m *Mesh) Start() {
	m.startPrepared()
	m.wg.Go(m.accept)
	m.wg.Go(m.beat)
}

// Close cuts every link, and returns after the last callback.
func (m *Mesh) Close() {
	m.stop()
	m.listener.Close()
	m.wg.Wait()
}

// Changed receives a value after Peers has changed.
func (m *Mesh) Changed() <-chan struct{} { return m.changed }

// Peers returns the exits that have a live link. The caller must not modify it.
func (m *Mesh) Peers() []standby.Peer { return m.view.Load().peers }

// Neighbour returns an exit's latest word, and whether it has a live link.
func (m *Mesh) Neighbour(exit uint16) (Neighbour, bool) {
	l := m.view.Load().links[exit]
	if l == nil {
		found, _ := m.absent.Load(exit)
		n, _ := found.(Neighbour)
		return n, false
	}
	return Neighbour{Status: *l.status.Load(), ID: exit, Card: l.card}, true
}

// SetStatus sets what the next heartbeats say.
func (m *Mesh) SetStatus(s Status) { m.status.Store(&s) }

// Send queues a message without waiting. If it is lost, Peers changes.
func (m *Mesh) Send(to uint16, msg *standby.Message) {
	kind := frameMessage
	if msg.Kind == standby.Deposit {
		kind = frameDeposit
	}
	if l := m.view.Load().links[to]; l != nil {
		l.send(kind, msg.Append)
	}
}

// SendTips passes them to every exit that is linked.
func (m *Mesh) SendTips(tips []byte) {
	for _, l := range m.view.Load().links {
		l.send(frameTips, func(dst []byte) []byte { return append(dst, tips...) })
	}
}

// Doubt tells an exit that a client of its own does not hear it.
func (m *Mesh) Doubt(exit uint16) {
	if l := m.view.Load().links[exit]; l != nil {
		l.send(frameDoubt, func(dst []byte) []byte { return dst })
	}
}

// Doubted reports whether another exit has said that of this one since the last call.
func (m *Mesh) Doubted() bool { return m.doubted.Swap(false) }

// publish puts a link in the place of any other to the same exit.
func (m *Mesh) publish(l *link) {
	m.update(func(links map[uint16]*link) {
		if old := links[l.peer.ID]; old != nil {
			old.close()
		}
		m.serial++
		l.peer.Link, links[l.peer.ID] = m.serial, l
		l.send(frameMachine, m.machine.append)
		m.watchLocked(l.peer)
	})
	m.disownIfYielded(l)
	m.absent.Delete(l.peer.ID)
	m.cfg.Log.Info("linked to exit", "exit", l.peer.ID)
}

// serve reads a published link until it ends.
func (m *Mesh) serve(ctx context.Context, l *link) {
	defer context.AfterFunc(ctx, l.close)()
	m.wg.Go(func() { l.write(m.cfg.Busy) })
	err := m.read(l)
	l.abort()
	m.update(func(links map[uint16]*link) {
		if links[l.peer.ID] == l {
			m.severed.Store(l.peer.ID, !errors.Is(err, errClosedByPeer))
			m.dueBack.Delete(l.peer.ID)
			if l.status.Load().Returning {
				m.dueBack.Store(l.peer.ID, time.Now().Add(ReturnTime))
			}
			delete(links, l.peer.ID)
		}
	})
	if l.silent.Load() >= silentBeats {
		err = fmt.Errorf("silent for %v", join.Silence)
	}
	if _, replaced := m.Neighbour(l.peer.ID); ctx.Err() == nil && !replaced && !m.yielded.Load() {
		m.cfg.Log.Warn("lost the link to exit", "exit", l.peer.ID, "cause", err)
	}
}

func (m *Mesh) update(change func(map[uint16]*link)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.updateLocked(change)
}

func (m *Mesh) updateLocked(change func(map[uint16]*link)) {
	v := &view{links: maps.Clone(m.view.Load().links)}
	change(v.links)
	for _, l := range v.links {
		p := l.peer
		if zone, ok := m.zones[p.ID]; ok {
			p.Zone = zone // or a made-up one would draw every copy
		}
		status := l.status.Load()
		p.Draining, p.Unreached = status.Draining, status.Unreached
		v.peers = append(v.peers, p)
	}
	slices.SortFunc(v.peers, func(a, b standby.Peer) int { return cmp.Compare(a.ID, b.ID) })
	m.view.Store(v)
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// Silence is counted in our own heartbeats and not by the clock, so that an
// exit which was itself paused does not wake to find all the others dead. A beat
// counts only if all that the peer has sent has been read.
const silentBeats = int32(join.Silence / heartbeat)

func (m *Mesh) beat() {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	var own pulse
	for {
		var due time.Time
		select {
		case <-m.ctx.Done():
			return
		case due = <-ticker.C:
		}
		links := m.view.Load().links
		counts := own.beat(time.Since(due), len(links))
		for exit, l := range links {
			if counts && l.waitsForPeer() && l.silent.Add(1) >= silentBeats || m.cfg.Retired(exit) {
				l.abort()
			} else {
				l.send(frameStatus, m.status.Load().append)
			}
		}
	}
}
