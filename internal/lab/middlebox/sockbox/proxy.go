// Package sockbox attaches a middlebox to ordinary sockets, so it needs no
// privileges. It listens on each relay's public address and forwards to where
// the relay really listens. Subscribers are told apart by source address, of
// which Linux lends any program all of 127.0.0.0/8.
//
// UDP is treated exactly as on TUN devices. TCP is not: see [Caveat].
package sockbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/sys/udpio"
)

// Caveat is for every user interface that offers this attachment.
const Caveat = "A socket proxy cannot lose TCP segments: TCP is delayed, rate-limited, frozen and reset, but sees no loss, and its handshake always succeeds.\n" +
	"Nor does it see segments: it cuts the stream into pieces of 1,448 bytes, and estimates the bare ACKs."

// A Route leads from a relay's public address to its real one, for TCP and UDP.
type Route struct {
	Public, Real netip.AddrPort
	// From, if valid, is the source address towards the relay. With none, a relay
	// on loopback sees the subscriber's own, and any other the system's choice.
	From netip.Addr
	// Pool, if set, chooses the source for each subscriber instead, as a provider's
	// NAT does. Flows from one source share sockets.
	Pool func(subscriber netip.Addr) netip.Addr
}

// ParseRoutes reads routes written as PUBLIC=REAL.
func ParseRoutes(texts []string) ([]Route, error) {
	var routes []Route
	for _, text := range texts {
		from, to, _ := strings.Cut(text, "=")
		var r Route
		r.Public, _ = netip.ParseAddrPort(from)
		r.Real, _ = netip.ParseAddrPort(to)
		if r.Public.Port() == 0 || r.Real.Port() == 0 || r.Public == r.Real || r.Public.Addr().IsUnspecified() {
			return nil, fmt.Errorf("route %q: want two different addresses, as in 127.0.0.1:4431=127.0.0.1:5431", text)
		}
		routes = append(routes, r)
	}
	return routes, nil
}

// A Shard is one of several proxies that listen on the same addresses, each
// serving all the flows of its share of IPv4 subscribers. They must add every
// route in the order of their indexes, and all stay up. The zero value is a
// proxy on its own; any other needs Linux.
type Shard struct{ Index, Count int }

// Check returns an error if the shard cannot exist, or cannot follow a policy.
func (s Shard) Check(p middlebox.Policy) error {
	if s.Index < 0 || s.Index >= max(s.Count, 1) {
		return fmt.Errorf("there is no shard %d of %d", s.Index, s.Count)
	}
	if p.HasTCPBoxes() {
		return middlebox.ErrNeedsPackets
	}
	if s.Count > 1 && p.BurnEvery > 0 {
		return errors.New("no shard knows the busiest relay of all: set burn-every=0, and burn through the control API")
	}
	return nil
}

// A Proxy forwards any number of routes. It holds two descriptors for each TCP
// flow. UDP flows from one address to different relays share one.
type Proxy struct {
	box      *middlebox.Box
	diverted map[netip.Addr]*middlebox.Box
	shard    Shard
	ctx      context.Context // every socket is closed when it ends
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	epoch    time.Time
	nat      nat

	// These are set by Coarsen.
	tick     time.Duration
	couriers []*courier // one for each core; routes take them in turn
	routes   atomic.Uint64
	shed     atomic.Int64

	late atomic.Int64 // see Late

	mu  sync.Mutex
	err error
}

// New returns a proxy with no routes.
func New(box *middlebox.Box, shard Shard) *Proxy {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{box: box, shard: shard, ctx: ctx, cancel: cancel, epoch: time.Now()}
	p.nat.flows, p.nat.ports = map[middlebox.FlowKey]*udpFlow{}, map[netip.Addr][]*port{}
	p.tasks.Go(p.reap)
	return p
}

// Divert has some subscribers pass other middleboxes. It must be called before Add.
func (p *Proxy) Divert(boxes map[netip.Addr]*middlebox.Box) { p.diverted = boxes }

func (p *Proxy) boxOf(client netip.AddrPort) *middlebox.Box {
	return cmp.Or(p.diverted[client.Addr()], p.box)
}

// Add starts forwarding a route.
func (p *Proxy) Add(r Route) error {
	r.Real = answersFrom(r.Real)
	config := net.ListenConfig{Control: p.shard.share}
	config.SetMultipathTCP(false) // such a socket cannot be steered
	tcp, err := config.Listen(p.ctx, "tcp", r.Public.String())
	if err != nil {
		return err
	}
	conn, err := config.ListenPacket(p.ctx, "udp", r.Public.String())
	if err != nil {
		tcp.Close()
		return err
	}
	udp := conn.(*net.UDPConn)
	err = errors.Join(p.shard.steer(tcp.(*net.TCPListener)), p.shard.steer(udp))
	if err == nil {
		err = p.serveUDP(udp, r)
	}
	if err != nil {
		tcp.Close()
		udp.Close()
		return fmt.Errorf("proxy on %s: %w", r.Public, err)
	}
	p.closeAtEnd(tcp)
	p.tasks.Go(func() { p.serveTCP(tcp.(*net.TCPListener), r) })
	return nil
}

// closeAtEnd has Close close a socket, and wait until its port is free.
func (p *Proxy) closeAtEnd(socket io.Closer) {
	p.tasks.Go(func() {
		<-p.ctx.Done()
		socket.Close()
	})
}

// Close ends every flow. It returns the first failure that made the proxy drop
// traffic against the policy, such as running out of descriptors.
func (p *Proxy) Close() error {
	p.cancel()
	p.tasks.Wait()
	return p.err
}

func (p *Proxy) failed(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil && p.ctx.Err() == nil {
		p.err = fmt.Errorf("the socket proxy dropped traffic: %w", err)
	}
}

// onward returns the address to forward from. On loopback that can be the
// subscriber's own, which also gives each subscriber its own range of ports.
func onward(subscriber netip.Addr, r Route) netip.AddrPort {
	if r.Pool != nil {
		return netip.AddrPortFrom(r.Pool(subscriber), 0)
	}
	if !r.From.IsValid() && subscriber.IsLoopback() && r.Real.Addr().IsLoopback() && subscriber.Is4() == r.Real.Addr().Is4() {
		return netip.AddrPortFrom(subscriber, 0)
	}
	return netip.AddrPortFrom(r.From, 0)
}

// answersFrom returns the source of the answers to what is sent to an address.
func answersFrom(to netip.AddrPort) netip.AddrPort {
	switch to = udpio.Unmap(to); to.Addr() {
	case netip.IPv4Unspecified():
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), to.Port())
	case netip.IPv6Unspecified():
		return netip.AddrPortFrom(netip.IPv6Loopback(), to.Port())
	}
	return to
}
