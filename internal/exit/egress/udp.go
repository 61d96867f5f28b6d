package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/dest"
)

const (
	// UDPKernelCost is a socket's receive buffer, as the kernel counts it.
	UDPKernelCost = 128 << 10
	// UDPCost is the memory that one socket of a flow takes.
	UDPCost = UDPKernelCost + 8<<10

	maxNames       = 32       // that a flow remembers
	maxWaiting     = 16 << 10 // bytes that wait for look-ups, beyond one datagram
	queueOverhead  = 64       // so that empty datagrams count too
	nameLife       = time.Minute
	failedNameLife = 2 * time.Second
	lookupTimeout  = 5 * time.Second
	maxDatagram    = 65535
)

// FlowOwner is a flow's session.
type FlowOwner interface {
	// Reserve is asked before each socket or look-up, from Send or from the
	// flow's own goroutines, and must take no lock that a caller of Send holds.
	Reserve() bool
	// Release undoes one Reserve, under the same rule.
	Release()
	// Deliver takes a reply: the source's encoding, then the payload. It must
	// not keep p.
	Deliver(p []byte)
}

// Flow is one UDP association. It keeps one source port for all destinations
// of an address family, and takes replies from any address that it could send
// to, which is what calls between peers need. Its methods do not wait.
type Flow struct {
	egress *Egress
	owner  FlowOwner
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	sockets map[netip.Addr]*net.UDPConn // by source address, which may be unspecified
	names   []*name                     // oldest first
	waiting int                         // bytes in the names' queues
	used    time.Time
}

// A name is a destination that the client gave by name.
type name struct {
	dest    dest.Addr
	addr    netip.AddrPort // zero if the look-up is running, or failed
	expires time.Time      // zero while the look-up is running
	queue   [][]byte
}

// NewFlow returns a flow with no socket yet.
func (e *Egress) NewFlow(owner FlowOwner) *Flow {
	f := &Flow{egress: e, owner: owner, sockets: map[netip.Addr]*net.UDPConn{}, used: time.Now()}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// LastUsed returns when the client last sent on the flow. Replies do not
// count, or a stranger could keep it open.
func (f *Flow) LastUsed() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.used
}

// Close releases the flow's sockets.
func (f *Flow) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cancel()
	for _, conn := range f.sockets {
		conn.Close()
		f.owner.Release()
	}
	clear(f.sockets)
}

// Send sends one datagram, or drops it. It may keep p.
func (f *Flow) Send(to dest.Addr, p []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = time.Now()
	if to.Name == "" {
		f.sendLocked(to.AddrPort(), p)
		return
	}
	n := f.nameLocked(to)
	switch {
	case n == nil:
	case !n.expires.IsZero():
		f.sendLocked(n.addr, p)
	case f.waiting < maxWaiting:
		n.queue, f.waiting = append(n.queue, p), f.waiting+len(p)+queueOverhead
	}
}

// nameLocked finds or starts the look-up of to. It returns nil if too many run.
func (f *Flow) nameLocked(to dest.Addr) *name {
	if i := slices.IndexFunc(f.names, func(n *name) bool { return n.dest == to }); i >= 0 {
		n := f.names[i]
		if n.expires.IsZero() || f.used.Before(n.expires) {
			if n.addr.IsValid() {
				n.expires = f.used.Add(nameLife) // a conversation must not change servers midway
			}
			return n
		}
		f.names = slices.Delete(f.names, i, i+1)
	}
	if len(f.names) == maxNames {
		if f.names[0].expires.IsZero() {
			return nil
		}
		f.names = slices.Delete(f.names, 0, 1)
	}
	if !f.owner.Reserve() {
		return nil
	}
	n := &name{dest: to}
	f.names = append(f.names, n)
	go f.resolve(n)
	return n
}

func (f *Flow) resolve(n *name) {
	ctx, cancel := context.WithTimeout(f.ctx, lookupTimeout)
	defer cancel()
	ips, _ := f.egress.resolver.LookupNetIP(ctx, "ip", n.dest.Name) // UDP has no way to report an error
	f.owner.Release()

	f.mu.Lock()
	defer f.mu.Unlock()
	n.expires = time.Now().Add(failedNameLife)
	for _, ip := range ips {
		if addr := netip.AddrPortFrom(ip.Unmap(), n.dest.Port); f.egress.Permits(addr) {
			n.addr, n.expires = addr, time.Now().Add(nameLife)
			break
		}
	}
	for _, p := range n.queue {
		f.waiting -= len(p) + queueOverhead
		f.sendLocked(n.addr, p)
	}
	n.queue = nil
}

func (f *Flow) sendLocked(to netip.AddrPort, p []byte) {
	if f.ctx.Err() != nil || !f.egress.Permits(to) {
		return
	}
	if conn := f.socketLocked(to.Addr()); conn != nil {
		// A full buffer drops the datagram, as a full queue anywhere else would.
		_ = conn.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		_, _ = conn.WriteToUDPAddrPort(p, to)
	}
}

func (f *Flow) socketLocked(to netip.Addr) *net.UDPConn {
	network, from := "udp6", netip.IPv6Unspecified()
	if to.Is4() {
		network, from = "udp4", netip.IPv4Unspecified()
	}
	if own := sourceFor(f.egress.cfg.Source, to); own.IsValid() {
		from = own
	}
	if conn := f.sockets[from]; conn != nil {
		return conn
	}
	if !f.owner.Reserve() {
		return nil
	}
	conn, err := net.ListenUDP(network, &net.UDPAddr{IP: from.AsSlice()})
	if err != nil {
		f.owner.Release()
		return nil
	}
	_ = conn.SetReadBuffer(UDPKernelCost / 2) // the default is of the same order
	f.sockets[from] = conn
	go f.receive(conn)
	return conn
}

func (f *Flow) receive(conn *net.UDPConn) {
	raw, err := conn.SyscallConn()
	for !errors.Is(err, net.ErrClosed) && f.ctx.Err() == nil {
		if err = waitDatagram(raw); err != nil {
			continue
		}
		withBuffer(dest.MaxLen+maxDatagram, func(buf []byte) {
			var (
				n    int
				from netip.AddrPort
			)
			if n, from, err = conn.ReadFromUDPAddrPort(buf[dest.MaxLen:]); err != nil || !f.egress.Permits(from) {
				return
			}
			var scratch [dest.MaxLen]byte
			source := f.sourceOf(dest.FromAddrPort(from)).Append(scratch[:0])
			p := buf[dest.MaxLen-len(source) : dest.MaxLen+n]
			copy(p, source)
			f.owner.Deliver(p)
		})
	}
}

// sourceOf labels a reply with the name by which the client knows its sender.
func (f *Flow) sourceOf(from dest.Addr) dest.Addr {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range slices.Backward(f.names) {
		if n.addr == from.AddrPort() {
			return n.dest
		}
	}
	return from
}
