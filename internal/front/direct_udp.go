package front

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
)

const (
	directQueue   = 512  // datagrams that may wait for a look-up, and as many for a verdict and for the link
	directPeers   = 1024 // addresses from which one socket takes answers
	directSockets = 32   // of one association
)

// DatagramBuffer is the receive buffer to ask for on a UDP socket, so that it holds
// a burst of several hundred full datagrams. Only what waits there takes memory.
const DatagramBuffer = 1 << 20

// Associate implements Network.
func (d Direct) Associate(ctx context.Context, receive Receiver) (Association, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	a := &directAssociation{
		network: d, receive: receive, cancel: cancel,
		named: make(chan *directDatagram, directQueue), ready: make(chan *directDatagram, directQueue),
	}
	if err := a.open(ctx); err != nil {
		cancel()
		return nil, err
	}
	go a.resolve(ctx)
	go a.write(ctx)
	return a, nil
}

// A directAssociation looks up and writes away from Send, since either can block.
// It has one socket, and another only for a peer that the application knows by a
// second name, whose answers could not otherwise be told apart. So it is at an exit.
type directAssociation struct {
	network      Direct
	receive      Receiver
	cancel       context.CancelFunc
	named, ready chan *directDatagram
	clearing     sync.WaitGroup

	mu      sync.Mutex
	sockets []*directSocket
	detour  Association
	held    int // datagrams, in all verdicts
}

// A verdict says whether a route may be taken.
type verdict struct {
	err  error
	held []*directDatagram // not nil while Direct.Clear is at work
}

// A route is a destination, and the address at which it is.
type route struct {
	to   dest.Addr
	addr netip.AddrPort
}

type directDatagram struct {
	route
	payload []byte
}

func (a *directAssociation) Send(to dest.Addr, p []byte) {
	queue := a.ready
	if !to.IP.IsValid() {
		queue = a.named
	}
	select {
	case queue <- &directDatagram{route{to, to.AddrPort()}, slices.Clone(p)}:
	default:
	}
}

// Close lets the queues empty first. A nil datagram follows the last through both.
func (a *directAssociation) Close() error {
	time.AfterFunc(directTimeout, a.cancel)
	select {
	case a.named <- nil:
	default:
	}
	return nil
}

// drain calls f for each datagram of a queue, until ctx ends or a nil one comes.
func drain(ctx context.Context, queue chan *directDatagram, f func(*directDatagram)) {
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-queue:
			if d == nil {
				return
			}
			f(d)
		}
	}
}

func (a *directAssociation) write(ctx context.Context) {
	defer a.cancel()
	defer a.clearing.Wait()
	var verdicts recent.Map[route, *verdict]
	drain(ctx, a.ready, func(d *directDatagram) {
		a.mu.Lock()
		defer a.mu.Unlock()
		v, known := verdicts.Get(d.route)
		if (!known || v.held != nil) && a.held >= directQueue {
			return
		}
		if !known {
			v = a.judgeLocked(ctx, d.route)
		}
		verdicts.Put(d.route, v, directPeers) // so that a call in progress never changes its way
		if v.held != nil {
			v.held = append(v.held, d)
			a.held++
		} else {
			a.sendLocked(ctx, d, v.err)
		}
	})
}

// judgeLocked does not wait for Direct.Clear, so that one peer holds up no other.
func (a *directAssociation) judgeLocked(ctx context.Context, r route) *verdict {
	v := &verdict{err: a.network.permit(ctx, r.to, r.addr.Addr())}
	if v.err != nil || a.network.Clear == nil {
		return v
	}
	v.held = []*directDatagram{}
	a.clearing.Go(func() {
		err := a.network.Clear(ctx, r.addr)
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, d := range v.held {
			a.sendLocked(ctx, d, err)
		}
		a.held -= len(v.held)
		*v = verdict{err: err}
	})
	return v
}

func (a *directAssociation) sendLocked(ctx context.Context, d *directDatagram, refusal error) {
	if other, ok := errors.AsType[Detour](refusal); ok {
		a.sendBy(ctx, other, d)
	}
	for i := 0; refusal == nil && i < directSockets && (i < len(a.sockets) || a.open(ctx) == nil); i++ {
		if s := a.sockets[i]; s.claim(d.addr, d.to.Name) {
			_, _ = s.conn.WriteToUDPAddrPort(d.payload, d.addr)
			return
		}
	}
}

func (a *directAssociation) sendBy(ctx context.Context, other Network, d *directDatagram) {
	if a.detour == nil {
		detour, err := other.Associate(ctx, a.receive)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { detour.Close() })
		a.detour = detour
	}
	a.detour.Send(d.to, d.payload)
}

// open adds a socket, which lasts until ctx ends.
func (a *directAssociation) open(ctx context.Context) error {
	pc, err := (&net.ListenConfig{Control: a.network.Control}).ListenPacket(ctx, "udp", ":0")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { pc.Close() })
	s := &directSocket{conn: pc.(*net.UDPConn)}
	_ = s.conn.SetReadBuffer(DatagramBuffer) // the system may allow less
	a.sockets = append(a.sockets, s)
	go func() {
		_ = receiveAll(pc, func(from dest.Addr, p []byte) {
			if source, ok := s.sourceOf(from); ok {
				a.receive(source, p)
			}
		})
	}()
	return nil
}

// A directSocket hears only the addresses that it has sent to. The application's
// socket may use the tunnel too, and anyone on the path could pose as its peers there.
type directSocket struct {
	conn *net.UDPConn

	mu    sync.Mutex
	peers recent.Map[netip.AddrPort, string] // the name, if any, by which each is sent to
	hosts recent.Map[netip.Addr, string]     // the latest of those, for an answer from another port
}

// claim reports whether this socket is the one for a peer by that name.
func (s *directSocket) claim(peer netip.AddrPort, name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if holder, taken := s.peers.Get(peer); taken && holder != name {
		return false
	}
	s.peers.Put(peer, name, directPeers)
	s.hosts.Put(peer.Addr(), name, directPeers)
	return true
}

// sourceOf returns a sender as the application knows it, if it does.
func (s *directSocket) sourceOf(from dest.Addr) (dest.Addr, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, ok := s.peers.Get(from.AddrPort())
	if !ok {
		name, ok = s.hosts.Get(from.IP)
	}
	if name != "" {
		from = dest.Addr{Name: name, Port: from.Port}
	}
	return from, ok
}
