package sockbox

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	socketBuffer = 8 << 20
	reapEvery    = 10 * time.Second
)

type udpRoute struct {
	*Proxy
	Route
	public  *udpio.Conn
	courier *courier
}

// A nat gives each flow a source towards its relay.
type nat struct {
	mu    sync.RWMutex
	flows map[middlebox.FlowKey]*udpFlow
	ports map[netip.Addr][]*port // the open ones, by their address
}

type udpFlow struct {
	route  *udpRoute
	client netip.AddrPort
	source netip.Addr // the subscriber's public address, when the flow got its port
	port   *port
}

// A port is a socket towards the relays. Like a carrier-grade NAT's, it serves
// one flow for each of them, so that a large fleet needs few descriptors.
type port struct {
	conn *udpio.Conn
	addr netip.Addr
	// flows is by relay. One that has ended leaves a nil, so that no other gets
	// what the relay still sends to it.
	flows map[netip.AddrPort]*udpFlow
	live  int // the port is closed when this returns to zero
}

func openUDP(conn *net.UDPConn) (*udpio.Conn, error) {
	wrapped, err := udpio.Wrap(conn)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(socketBuffer) // the system may allow less
	// It carries the packets of many clients, and would otherwise get no more of a busy process than one of them.
	wrapped.ReadFirst()
	return wrapped, nil
}

func (p *Proxy) serveUDP(conn *net.UDPConn, r Route) (err error) {
	u := &udpRoute{Proxy: p, Route: r}
	u.courier, err = p.nextCourier()
	if err != nil {
		return err
	}
	u.public, err = openUDP(conn)
	if err != nil {
		return err
	}
	p.closeAtEnd(u.public)
	if err := u.public.StampArrivals(); err != nil {
		return err
	}
	p.serve(u.public, u.fromClient)
	return nil
}

func (p *Proxy) serve(conn *udpio.Conn, handle func(udpio.Packet)) {
	p.tasks.Go(func() {
		if err := conn.Serve(func(packets []udpio.Packet) {
			for _, packet := range packets {
				handle(packet)
			}
		}); err != nil {
			p.failed(err)
		}
	})
}

func (u *udpRoute) key(client netip.AddrPort) middlebox.FlowKey {
	return middlebox.FlowKey{Proto: middlebox.UDP, Client: client, Relay: u.Public}
}

func (u *udpRoute) judge(client netip.AddrPort, dir middlebox.Dir, packet udpio.Packet) middlebox.Verdict {
	p := middlebox.Packet{Flow: u.key(client), Dir: dir, Size: len(packet.Data) + middlebox.UDPOverhead, Payload: len(packet.Data), Data: packet.Data}
	if packet.Arrived != 0 {
		p.Arrived = time.Unix(0, packet.Arrived)
		defer u.noteLate(p.Arrived)
	}
	return u.boxOf(client).Handle(p)
}

func (u *udpRoute) fromClient(packet udpio.Packet) {
	v := u.judge(packet.From, middlebox.Up, packet)
	if v.Action != middlebox.Deliver {
		return
	}
	if f, err := u.flow(packet.From, v.Source); err != nil {
		u.failed(err)
	} else {
		u.courier.add(v.At, packet.Data, f.port.conn, u.Real)
	}
}

func (p *Proxy) fromRelay(to *port, packet udpio.Packet) {
	p.nat.mu.RLock()
	f := to.flows[packet.From]
	p.nat.mu.RUnlock()
	if f == nil {
		return
	}
	if v := f.route.judge(f.client, middlebox.Down, packet); v.Action == middlebox.Deliver {
		f.route.courier.add(v.At, packet.Data, f.route.public, f.client)
	}
}

// flow returns the client's flow, a new one if its public address has changed.
func (u *udpRoute) flow(client netip.AddrPort, source netip.Addr) (*udpFlow, error) {
	n, key := &u.nat, u.key(client)
	n.mu.RLock()
	f := n.flows[key]
	n.mu.RUnlock()
	if f != nil && f.source == source {
		return f, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if f = n.flows[key]; f != nil {
		n.endLocked(f)
	}
	port, err := u.freePortLocked(onward(source, u.Route))
	if err != nil {
		return nil, err
	}
	f = &udpFlow{u, client, source, port}
	n.flows[key], port.flows[u.Real] = f, f
	port.live++
	return f, nil
}

// freePortLocked returns a port on an address that the route's relay has not seen.
func (u *udpRoute) freePortLocked(from netip.AddrPort) (*port, error) {
	for _, p := range u.nat.ports[from.Addr()] {
		if _, used := p.flows[u.Real]; !used {
			return p, nil
		}
	}
	if err := u.ctx.Err(); err != nil {
		return nil, err // nothing would close it
	}
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(from))
	if err != nil {
		return nil, err
	}
	p := &port{addr: from.Addr(), flows: map[netip.AddrPort]*udpFlow{}}
	p.conn, err = openUDP(udp)
	if err != nil {
		return nil, err
	}
	u.nat.ports[p.addr] = append(u.nat.ports[p.addr], p)
	u.serve(p.conn, func(packet udpio.Packet) { u.fromRelay(p, packet) })
	return p, nil
}

func (n *nat) endLocked(f *udpFlow) {
	p := f.port
	delete(n.flows, f.route.key(f.client))
	p.flows[f.route.Real] = nil
	p.live--
	if p.live > 0 {
		return
	}
	p.conn.Close()
	n.ports[p.addr] = slices.DeleteFunc(n.ports[p.addr], func(o *port) bool { return o == p })
	if len(n.ports[p.addr]) == 0 {
		delete(n.ports, p.addr)
	}
}

// reap ends the flows that the middlebox has forgotten, and at last all of them.
func (p *Proxy) reap() {
	for alive := true; alive; {
		alive = ctxtime.Sleep(p.ctx, reapEvery)
		p.nat.mu.Lock()
		for key, f := range p.nat.flows {
			if !alive || !p.boxOf(key.Client).Tracks(key) {
				p.nat.endLocked(f)
			}
		}
		p.nat.mu.Unlock()
	}
}
