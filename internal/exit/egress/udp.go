package egress

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	// UDPKernelCost is a socket's receive buffer, as the kernel counts it.
	UDPKernelCost = 128 << 10
	// UDPCost is the memory that one socket of a flow takes.
	UDPCost = UDPKernelCost + 4<<10
	// WatchCost is what the socket of a closed flow takes while it is watched.
	WatchCost = 4 << 10
	// Datagrams of largeDatagram or more come in bursts. While a socket carries
	// them it borrows burstRoom, which makes the most that Linux allows by default.
	largeDatagram = 1000
	burstRoom     = 288 << 10

	// portRetry is how long a flow that found no port does without one.
	portRetry = 100 * time.Millisecond
	// While ports are being reserved, maxHeld bytes wait for one. No datagram waits
	// longer than holdFor, for its look-up and its port together.
	maxHeld, holdFor = 8 << 10, 3 * time.Second
	queueOverhead    = 64 // so that empty datagrams count too
	maxDatagram      = 65535
	// readsInTurn is the most datagrams that one Serve takes from a socket.
	readsInTurn = 64
)

// FlowOwner is a flow's session. Wake and Release may be called at any time, from
// any goroutine. The rest are called only from the flow's methods.
type FlowOwner interface {
	// Wake asks for a call to Serve.
	Wake()
	User() User
	// Away returns how long the client's outages have lasted in all.
	Away() time.Duration
	// Reserve is asked before each socket, look-up or long list of peers, and Release undoes it.
	Reserve() bool
	Release()
	Lender
	// Deliver takes a reply: the source's encoding, then the payload. It must
	// not keep p.
	Deliver(p []byte)
}

// Flow is one UDP association. It keeps one source port for all destinations
// of an address family, and takes replies from any address that it could send
// to, which is what calls between peers need. On a port that has forgotten some
// former peers, it takes them only from where it has sent. A destination gets
// another port only if its replies could not be told from somebody else's. It is
// for one goroutine at a time, and never waits.
type Flow struct {
	egress *Egress
	owner  FlowOwner
	ctx    context.Context // of its look-ups
	cancel context.CancelFunc

	mappings []*mapping // oldest first
	unpaid   bool       // its last look-up was refused
	lack4    lack
	lack6    lack
	names    []*name
	away     time.Duration // the owner's Away, as far as the names allow for it
	waiting  int           // bytes in the names' queues
	held     []datagram    // for want of a port
	heldSize int
}

// A lack is how a flow last fared when it asked for a port of one address family.
type lack struct {
	grant   grant
	retryAt session.Time
}

func (f *Flow) lackFor(to netip.AddrPort) *lack {
	if to.Addr().Is4() {
		return &f.lack4
	}
	return &f.lack6
}

// A datagram is on its way to the address to, which the client calls as.
type datagram struct {
	since session.Time // when it came
	to    netip.AddrPort
	as    dest.Addr
	p     []byte
}

// NewFlow returns a flow with no socket yet.
func (e *Egress) NewFlow(owner FlowOwner) *Flow {
	f := &Flow{egress: e, owner: owner}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// Close releases the flow's sockets. No other call may follow.
func (f *Flow) Close() {
	f.cancel()
	for _, m := range f.mappings {
		f.egress.ports.retire(f.egress.ports.now(), m.port, m.peers)
		f.owner.Release()
		if m.sentTo.paid {
			f.owner.Release()
		}
	}
	f.mappings = nil
}

// Sending reports whether datagrams wait for a look-up or a port, which they do for seconds at most.
func (f *Flow) Sending() bool { return f.waiting > 0 || len(f.held) > 0 }

// Send sends one datagram, or drops it. It does not keep p.
func (f *Flow) Send(now session.Time, to dest.Addr, p []byte) {
	if to.Name == "" {
		f.send(now, datagram{now, to.AddrPort(), to, p})
	} else if !f.egress.denies(to) {
		f.sendByName(now, to, p)
	}
}

// Refused reports whether the exit has had no room for the flow, which has no port, nor any on its way.
func (f *Flow) Refused() bool {
	coming := f.got(delayed) || f.got(throttled) || f.waiting > 0
	return (f.got(refused) || f.unpaid) && len(f.mappings) == 0 && !coming
}

// got reports whether that was the last answer in either address family.
func (f *Flow) got(g grant) bool { return f.lack4.grant == g || f.lack6.grant == g }

// Portless reports whether the flow has been refused a port, or lacks one because its account asks too fast.
func (f *Flow) Portless() bool {
	return f.Refused() || len(f.mappings) == 0 && f.got(throttled)
}

// Serve sends what waited for a look-up, and delivers replies. It returns when it
// must be called again if there has been no Wake by then.
func (f *Flow) Serve(now session.Time) (next session.Time) {
	for _, n := range f.names {
		f.takeAnswer(now, n)
	}
	f.trimNames()
	next = f.sendHeld(now)
	for _, m := range f.mappings {
		if m.Readable() {
			withBuffer(dest.MaxLen+maxDatagram, func(buf []byte) { f.receive(now, m, buf) })
		}
		if m.roomyTo > now {
			next = min(next, m.roomyTo)
		} else if m.roomyTo != 0 {
			m.roomyTo = 0
			m.resize(UDPKernelCost)
			f.owner.Repay(burstRoom)
		}
	}
	return next
}

func (f *Flow) send(now session.Time, d datagram) {
	if !f.egress.Permits(d.to) {
		return
	}
	if f.holds(d.to) && now >= f.lackFor(d.to).retryAt {
		f.sendHeld(now)
	}
	if waits := f.holds(d.to) || !f.write(now, d) && f.lackFor(d.to).grant.isWait(); waits && f.heldSize < maxHeld {
		d.p = bytes.Clone(d.p)
		f.held, f.heldSize = append(f.held, d), f.heldSize+len(d.p)+queueOverhead
		f.owner.Wake() // for the timer
	}
}

// holds reports whether a datagram to an address waits for a port. No later one may pass it.
func (f *Flow) holds(to netip.AddrPort) bool {
	return slices.ContainsFunc(f.held, func(d datagram) bool { return d.to == to })
}

// write reports whether the flow has a port for the datagram.
func (f *Flow) write(now session.Time, d datagram) bool {
	m := f.mappingFor(now, d.to, d.as)
	if m == nil {
		return false
	}
	m.sending(d.to, d.as)
	if m.forgetful {
		f.noteAddressee(m, addressee{peer: d.to})
	}
	if query, _, ok := questionIn(d.to, d.p); ok {
		f.noteAddressee(m, query)
	}
	m.count(d.to, 1)
	f.carried(now, m, len(d.p))
	m.WriteTo(d.p, d.to)
	return true
}

func (f *Flow) noteAddressee(m *mapping, to addressee) {
	if a := &m.sentTo; !a.paid && a.full() {
		a.paid = f.owner.Reserve()
	}
	m.sentTo.add(to)
}

// sendHeld returns when it must be called again.
func (f *Flow) sendHeld(now session.Time) session.Time {
	held := f.held
	f.held = nil
	for _, d := range held {
		if now < d.since+holdFor && (f.holds(d.to) || !f.write(now, d)) {
			f.held = append(f.held, d)
		} else {
			f.heldSize -= len(d.p) + queueOverhead
		}
	}
	if len(f.held) > 0 {
		return now + portRetry
	}
	return session.Never
}

// carried makes room for a burst, after a datagram of n bytes either way.
func (f *Flow) carried(now session.Time, m *mapping, n int) {
	if n < largeDatagram || m.roomyTo == 0 && !f.owner.Borrow(burstRoom) {
		return
	}
	if m.roomyTo == 0 {
		m.resize(UDPKernelCost + burstRoom)
		f.owner.Wake() // for the timer
	}
	m.roomyTo = now + shrinkAfter
}

func (f *Flow) mappingFor(now session.Time, to netip.AddrPort, as dest.Addr) *mapping {
	from := sourceFor(f.egress.source(), to.Addr())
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
	lack := f.lackFor(to)
	if now < lack.retryAt {
		return nil
	} else if !f.owner.Reserve() {
		lack.grant = refused
		return nil
	}
	p, grant := f.egress.ports.open(f.egress.ports.now(), f.owner.User(), from, to)
	lack.grant = grant
	if p == nil {
		f.owner.Release()
		lack.retryAt = now + portRetry
		return nil
	}
	p.resize(UDPKernelCost)
	p.Notify(f.owner.Wake)
	f.owner.Wake() // for what came before that
	m := &mapping{port: p}
	f.mappings = append(f.mappings, m)
	return m
}

func (f *Flow) receive(now session.Time, m *mapping, buf []byte) {
	for range readsInTurn {
		n, from, err := m.ReadFrom(buf[dest.MaxLen:])
		if err != nil && !m.Readable() {
			m.emptyAt = now
			return
		} else if err != nil || !f.egress.permitsAsKnown(from) {
			continue
		}
		m.count(from, -1)
		name, ok := m.source(from)
		if !ok || m.answersAnother(from, buf[dest.MaxLen:][:n]) {
			f.egress.strays.Add(1)
			continue
		}
		f.heard(now, m, name, from)
		if now-m.emptyAt > udpio.StaleAfter && m.Age() > udpio.StaleAfter {
			continue // it has waited out a pause
		}
		f.carried(now, m, n)
		var scratch [dest.MaxLen]byte
		source := name.Append(scratch[:0])
		reply := buf[dest.MaxLen-len(source) : dest.MaxLen+n]
		copy(reply, source)
		f.owner.Deliver(reply)
	}
	f.owner.Wake()
}
