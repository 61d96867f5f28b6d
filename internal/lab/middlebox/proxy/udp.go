package proxy

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/delay"
)

const (
	// A longer datagram is cut to this, and is still too large to pass.
	datagramBuffer = middlebox.MaxMTU
	socketBuffer   = 8 << 20
	reapEvery      = 10 * time.Second
	// maxLate bounds the queue of a coarse proxy that cannot keep up. Without it
	// the queue grows to gigabytes, and outlives the overload by minutes.
	maxLate = 250 * time.Millisecond
)

// A target is a socket, and an address unless the socket is connected.
type target struct {
	conn *net.UDPConn
	addr netip.AddrPort
	due  time.Time
}

type udpRoute struct {
	*Proxy
	Route
	public *net.UDPConn
	line   *delay.Line[target]

	mu    sync.Mutex
	flows map[netip.AddrPort]*udpFlow // by client
}

type udpFlow struct {
	conn   *net.UDPConn // to the relay
	source netip.Addr
}

// Coarsen trades exact delays for far fewer wake-ups, which are most of the cost
// of thousands of slow flows: datagrams of all routes leave together, up to a
// tick late. Those that it cannot send in time are dropped, and counted by Shed.
// It must be called before Add.
func (p *Proxy) Coarsen(tick time.Duration) error {
	p.tick, p.epoch = tick, time.Now()
	p.lines = make([]*delay.Line[target], runtime.GOMAXPROCS(0))
	for i := range p.lines {
		var err error
		if p.lines[i], err = p.newLine(); err != nil {
			return err
		}
	}
	return nil
}

// Shed returns how many datagrams were dropped for want of CPU.
func (p *Proxy) Shed() int64 { return p.shed.Load() }

// forward sends a datagram on when its verdict says.
func (u *udpRoute) forward(v middlebox.Verdict, packet []byte, to target) {
	if to.due = v.At; u.tick > 0 {
		to.due = u.epoch.Add(v.At.Sub(u.epoch).Truncate(u.tick) + u.tick)
	}
	u.line.Add(to.due, packet, to)
}

// newLine returns a line that lasts as long as the proxy.
func (p *Proxy) newLine() (*delay.Line[target], error) {
	// A write fails when nobody listens at the other end, which is their affair.
	line, err := delay.NewLine(func(packet []byte, to target) {
		switch {
		case p.tick > 0 && time.Since(to.due) > maxLate:
			p.shed.Add(1)
		case to.addr.IsValid():
			_, _ = to.conn.WriteToUDPAddrPort(packet, to.addr)
		default:
			_, _ = to.conn.Write(packet)
		}
	})
	if err == nil {
		p.tasks.Go(func() {
			<-p.ctx.Done()
			line.Close()
		})
	}
	return line, err
}

func (p *Proxy) serveUDP(public *net.UDPConn, r Route) (err error) {
	var line *delay.Line[target]
	if p.lines != nil {
		line = p.lines[p.routes.Add(1)%uint64(len(p.lines))]
	} else if line, err = p.newLine(); err != nil {
		return err
	}
	_ = public.SetReadBuffer(socketBuffer) // the system may allow less
	u := &udpRoute{Proxy: p, Route: r, public: public, line: line, flows: make(map[netip.AddrPort]*udpFlow)}
	context.AfterFunc(p.ctx, func() { public.Close() })
	p.tasks.Go(func() {
		u.readClients()
		u.mu.Lock()
		defer u.mu.Unlock()
		for _, f := range u.flows {
			f.conn.Close()
		}
	})
	return nil
}

func (u *udpRoute) key(client netip.AddrPort) middlebox.FlowKey {
	return middlebox.FlowKey{Proto: middlebox.UDP, Client: client, Relay: u.Public}
}

func (u *udpRoute) judge(client netip.AddrPort, dir middlebox.Dir, payload int) middlebox.Verdict {
	return u.box.Handle(middlebox.Packet{Flow: u.key(client), Dir: dir, Size: payload + middlebox.UDPOverhead, Payload: payload})
}

func (u *udpRoute) readClients() {
	buf := make([]byte, datagramBuffer)
	for {
		n, client, err := u.public.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		v := u.judge(client, middlebox.Up, n)
		if v.Action != middlebox.Deliver {
			continue
		}
		if f, err := u.flow(client, v.Source); err != nil {
			u.failed(err)
		} else {
			u.forward(v, buf[:n], target{conn: f.conn})
		}
	}
}

// flow returns the client's socket to the relay, a new one if its address has changed.
func (u *udpRoute) flow(client netip.AddrPort, source netip.Addr) (*udpFlow, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if f := u.flows[client]; f != nil {
		if f.source == source {
			return f, nil
		}
		f.conn.Close()
	}
	conn, err := new(net.Dialer).DialUDP(u.ctx, "udp", onward(source, u.Route), u.Real)
	if err != nil {
		delete(u.flows, client)
		return nil, err
	}
	_ = conn.SetReadBuffer(socketBuffer)
	f := &udpFlow{conn, source}
	u.flows[client] = f
	u.tasks.Go(func() { u.readRelay(client, f) })
	return f, nil
}

func (u *udpRoute) readRelay(client netip.AddrPort, f *udpFlow) {
	buf := make([]byte, datagramBuffer)
	for f.conn.SetReadDeadline(time.Now().Add(reapEvery)) == nil {
		for {
			n, err := f.conn.Read(buf)
			if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
				break
			} else if err != nil {
				continue // the relay is down, and may come back
			}
			if v := u.judge(client, middlebox.Down, n); v.Action == middlebox.Deliver {
				u.forward(v, buf[:n], target{conn: u.public, addr: client})
			}
		}
		u.mu.Lock()
		if u.flows[client] == f && !u.box.Tracks(u.key(client)) {
			delete(u.flows, client)
			f.conn.Close()
		}
		u.mu.Unlock()
	}
}
