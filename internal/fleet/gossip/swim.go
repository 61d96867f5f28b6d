package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/memberlist"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const (
	pollInterval = 250 * time.Millisecond
	// loadInterval is the least time between two broadcasts that tell only of load.
	loadInterval  = time.Second
	broadcastWait = 500 * time.Millisecond
)

// vitals are what an exit says of itself in gossip, as
//
//	format (1) | flags (1) | percent full (1)
type vitals struct {
	caughtUp    bool
	draining    bool
	percentFull uint8
}

const (
	vitalsFormat = 1
	flagCaughtUp = 1 << 0
	flagDraining = 1 << 1
)

func (v vitals) marshal() []byte {
	p := []byte{vitalsFormat, 0, v.percentFull}
	if v.caughtUp {
		p[1] |= flagCaughtUp
	}
	if v.draining {
		p[1] |= flagDraining
	}
	return p
}

// parseVitals takes an exit that it cannot understand for one that is not ready.
func parseVitals(p []byte) vitals {
	if len(p) < 3 || p[0] != vitalsFormat {
		return vitals{}
	}
	return vitals{caughtUp: p[1]&flagCaughtUp != 0, draining: p[1]&flagDraining != 0, percentFull: min(p[2], 100)}
}

// swim is the failure detector. A member's name is its node id.
type swim struct {
	list     *memberlist.Memberlist
	log      *slog.Logger
	onChange func() // runs under memberlist's lock, and must not call list

	mu      sync.Mutex
	own     vitals
	members map[fleet.NodeID]vitals // the live ones
}

func (s *swim) start(node *nodefile.Node) error {
	logger := slog.NewLogLogger(s.log.Handler(), slog.LevelDebug)
	bind, public := fleet.GossipAddr(node.BindAddr()), fleet.GossipAddr(node.Addr())
	sockets, err := memberlist.NewNetTransport(&memberlist.NetTransportConfig{
		BindAddrs: []string{bind.Addr().String()}, BindPort: int(bind.Port()), Logger: logger,
	})
	if err != nil {
		return fmt.Errorf("gossip: %w", err)
	}
	c := memberlist.DefaultLANConfig()
	c.Name = strconv.Itoa(int(node.ID))
	c.AdvertiseAddr, c.AdvertisePort = public.Addr().String(), int(public.Port())
	c.Transport = boundTransport{sockets, bind.Addr()}
	c.SecretKey = node.GossipKey[:]
	c.Delegate, c.Events, c.Logger = s, s, logger
	// Exits may be continents apart: a probe is failed only at ProbeInterval.
	c.ProbeInterval, c.ProbeTimeout = 600*time.Millisecond, 300*time.Millisecond
	c.SuspicionMult, c.SuspicionMaxTimeoutMult = 3, 3
	c.GossipInterval = 100 * time.Millisecond
	c.TCPTimeout = 2 * time.Second
	c.DeadNodeReclaimTime = time.Millisecond // an exit may come back at a new address
	c.UDPBufferSize = 1200
	c.EnableCompression = false // its LZW tables cost more than these packets do
	if s.list, err = memberlist.Create(c); err != nil {
		_ = sockets.Shutdown()
		return fmt.Errorf("gossip: %w", err)
	}
	return nil
}

func (s *swim) close() error {
	_ = s.list.Leave(broadcastWait) // unheard, it is noticed as a death
	return s.list.Shutdown()
}

func (s *swim) join(peer fleet.Exit) error {
	_, err := s.list.Join([]string{fleet.GossipAddr(peer.Addr).String()})
	return err
}

func (s *swim) vitalsOf(id fleet.NodeID) (v vitals, alive bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, alive = s.members[id]
	return v, alive
}

// publishVitals broadcasts the exit's vitals when they change, until ctx ends.
func (m *Member) publishVitals(ctx context.Context) {
	var told vitals
	var toldAt time.Time
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for firstReady := m.CaughtUp(); ; {
		select {
		case <-ctx.Done():
			return
		case <-firstReady:
			firstReady = nil
		case <-ticker.C:
		}
		load := m.config.Load().Sane()
		v := vitals{caughtUp: m.Ready(), draining: load.Draining, percentFull: uint8(math.Round(load.Fullness * 100))}
		if v == told || v.caughtUp == told.caughtUp && v.draining == told.draining && time.Since(toldAt) < loadInterval {
			continue
		}
		told, toldAt = v, time.Now()
		m.swim.mu.Lock()
		m.swim.own = v
		m.swim.mu.Unlock()
		_ = m.swim.list.UpdateNode(time.Millisecond) // the broadcast goes on after the wait ends
	}
}

func (s *swim) note(n *memberlist.Node, alive bool) {
	id, err := strconv.ParseUint(n.Name, 10, 16)
	if err != nil {
		return
	}
	s.mu.Lock()
	if alive {
		s.members[fleet.NodeID(id)] = parseVitals(n.Meta)
	} else {
		delete(s.members, fleet.NodeID(id))
	}
	s.mu.Unlock()
	s.onChange()
}

// These make swim a memberlist.EventDelegate.

func (s *swim) NotifyJoin(n *memberlist.Node) {
	s.log.Info("an exit is up", "exit", n.Name)
	s.note(n, true)
}

func (s *swim) NotifyLeave(n *memberlist.Node) {
	s.log.Info("an exit is down", "exit", n.Name)
	s.note(n, false)
}

func (s *swim) NotifyUpdate(n *memberlist.Node) { s.note(n, true) }

// These make swim a memberlist.Delegate that has only metadata to spread.

func (s *swim) NodeMeta(int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.own.marshal()
}

func (*swim) NotifyMsg([]byte)                {}
func (*swim) GetBroadcasts(int, int) [][]byte { return nil }
func (*swim) LocalState(bool) []byte          { return nil }
func (*swim) MergeRemoteState([]byte, bool)   {}

// boundTransport makes TCP connections leave from the exit's own address too.
type boundTransport struct {
	*memberlist.NetTransport
	source netip.Addr
}

func (t boundTransport) DialTimeout(addr string, timeout time.Duration) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	return directory.Dialer(t.source, to.Addr(), timeout).Dial("tcp", addr)
}

func (t boundTransport) DialAddressTimeout(a memberlist.Address, timeout time.Duration) (net.Conn, error) {
	return t.DialTimeout(a.Addr, timeout)
}
