package egress

import (
	"bytes"
	"context"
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

	// WatchCost is what the socket of a closed flow takes while it is watched.
	WatchCost = 4 << 10

	maxNames = 32 // that a flow remembers
	// maxWaiting bytes wait for look-ups, beyond one datagram. A look-up is
	// charged as a socket, which pays for them.
	maxWaiting = UDPKernelCost - 16<<10
	// portRetry is how long a flow that found no port does without one.
	portRetry      = 100 * time.Millisecond
	queueOverhead  = 64 // so that empty datagrams count too
	nameLife       = time.Minute
	failedNameLife = 2 * time.Second
	lookupTimeout  = 5 * time.Second
	maxDatagram    = 65535
)

// FlowOwner is a flow's session.
type FlowOwner interface {
	User() User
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
// to, which is what calls between peers need. A destination gets another port
// only if its replies could not be told from somebody else's. Its methods do not wait.
type Flow struct {
	egress *Egress
	owner  FlowOwner
	ctx    context.Context
	cancel context.CancelFunc

	mu       sync.Mutex
	mappings []*mapping // oldest first
	retryAt  time.Time
	names    []*name // oldest first
	waiting  int     // bytes in the names' queues
	used     time.Time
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
	f := &Flow{egress: e, owner: owner, used: time.Now()}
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
	for _, m := range f.mappings {
		f.egress.ports.retire(time.Now(), m.port, m.peers)
		f.owner.Release()
	}
	f.mappings = nil
}

// Send sends one datagram, or drops it. It does not keep p.
func (f *Flow) Send(to dest.Addr, p []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = time.Now()
	if to.Name == "" {
		f.sendLocked(to.AddrPort(), to, p)
		return
	}
	n := f.nameLocked(to)
	switch {
	case n == nil:
	case !n.expires.IsZero():
		f.sendLocked(n.addr, to, p)
	case f.waiting < maxWaiting:
		n.queue, f.waiting = append(n.queue, bytes.Clone(p)), f.waiting+len(p)+queueOverhead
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
	addr, err := f.egress.chooseUDP(ctx, n.dest) // UDP has no way to report an error
	f.owner.Release()

	f.mu.Lock()
	defer f.mu.Unlock()
	n.expires = time.Now().Add(failedNameLife)
	if err == nil {
		n.addr, n.expires = addr, time.Now().Add(nameLife)
	}
	for _, p := range n.queue {
		f.waiting -= len(p) + queueOverhead
		f.sendLocked(n.addr, n.dest, p)
	}
	n.queue = nil
}

func (f *Flow) sendLocked(to netip.AddrPort, as dest.Addr, p []byte) {
	if f.ctx.Err() != nil || !f.egress.Permits(to) {
		return
	}
	if m := f.mappingLocked(to, as); m != nil {
		m.sending(to, as)
		m.send(p, to)
	}
}

func (f *Flow) mappingLocked(to netip.AddrPort, as dest.Addr) *mapping {
	from := sourceFor(f.egress.cfg.Source, to.Addr())
	if !from.IsValid() {
		if from = netip.IPv6Unspecified(); to.Addr().Is4() {
			from = netip.IPv4Unspecified()
		}
	}
	for _, m := range f.mappings {
		if m.local.Addr() == from && m.suits(to, as) {
			return m
		}
	}
	if f.used.Before(f.retryAt) || !f.owner.Reserve() {
		return nil
	}
	p := f.egress.ports.open(time.Now(), f.owner.User(), from, setOf(to))
	if p == nil {
		f.owner.Release()
		f.retryAt = f.used.Add(portRetry)
		return nil
	}
	m := &mapping{port: p}
	p.widen()
	f.mappings = append(f.mappings, m)
	go f.receive(m)
	return m
}

func (f *Flow) receive(m *mapping) {
	for f.ctx.Err() == nil && m.wait() == nil {
		withBuffer(dest.MaxLen+maxDatagram, func(buf []byte) {
			if reply := f.read(m, buf); reply != nil {
				f.owner.Deliver(reply)
			}
		})
	}
}

// read returns a reply as Deliver takes it, or nil. It holds the lock, since the
// port may be another flow's from the moment that this one closes.
func (f *Flow) read(m *mapping, buf []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil {
		return nil
	}
	n, from, ok := m.receive(buf[dest.MaxLen:])
	if !ok || !f.egress.Permits(from) {
		return nil
	}
	name, ok := m.source(from)
	if !ok {
		f.egress.strays.Add(1)
		return nil
	}
	var scratch [dest.MaxLen]byte
	source := name.Append(scratch[:0])
	reply := buf[dest.MaxLen-len(source) : dest.MaxLen+n]
	copy(reply, source)
	return reply
}
