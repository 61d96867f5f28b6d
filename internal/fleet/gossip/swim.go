package gossip

import (
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/memberlist"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const broadcastWait = 500 * time.Millisecond

// swim is the failure detector. A member's name is its node id.
type swim struct {
	list     *memberlist.Memberlist
	log      *slog.Logger
	onChange func() // runs under memberlist's lock, and must not call list

	mu    sync.Mutex
	alive map[fleet.NodeID]bool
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
	c.Transport = newTransport(sockets, bind.Addr())
	c.SecretKey = node.GossipKey[:]
	c.Events, c.Logger = s, logger
	// Exits may be continents apart: a probe is failed only at ProbeInterval.
	c.ProbeInterval, c.ProbeTimeout = 600*time.Millisecond, 300*time.Millisecond
	c.SuspicionMult, c.SuspicionMaxTimeoutMult = 3, 3
	c.GossipInterval = 100 * time.Millisecond
	c.TCPTimeout = 2 * time.Second
	c.DeadNodeReclaimTime = time.Millisecond // an exit may come back at a new address
	c.UDPBufferSize = 1200
	c.EnableCompression = false // its LZW tables cost more than these packets do
	if s.list, err = memberlist.Create(c); err != nil {
		_ = c.Transport.Shutdown()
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

func (s *swim) sees(id fleet.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.alive[id]
}

func (s *swim) note(n *memberlist.Node, alive bool) {
	id, err := strconv.ParseUint(n.Name, 10, 16)
	if err != nil {
		return
	}
	s.mu.Lock()
	s.alive[fleet.NodeID(id)] = alive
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

func (*swim) NotifyUpdate(*memberlist.Node) {}
