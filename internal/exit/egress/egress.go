// Package egress connects an exit's streams and flows to their destinations.
//
// It resolves names, refuses addresses that a stranger must not reach from
// inside the exit's network, and moves bytes between sockets and the tunnel.
// Nothing is read from a destination without a grant from the tunnel, and an
// idle connection holds no buffer. Only dials and look-ups have goroutines.
package egress

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/reach"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/deny"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/poll"
	"larchway.example/larchway/internal/sys/sockerr"
	"larchway.example/larchway/internal/sys/tcpsock"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	dialTimeout = 20 * time.Second
)

// keepAlive finds a destination that has vanished. Its probes go on for longer than the six minutes
// for which a session can wait, since it may be this exit that is cut off.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 15 * time.Second, Count: 26}

// usualPorts is the range of RFC 6335, for a system that does not tell its own.
var usualPorts = portRange{49152, 65535}

// Config is an exit's policy on destinations.
type Config struct {
	Allow     []netip.Prefix // reachable although private, special or the exit's own
	AllowSMTP bool
	Machine   []netip.Addr   // as a Policy's
	Resolver  netip.AddrPort // zero means the system's
	Source    netip.Addr     // to send from, where it can reach the destination
	Public    netip.Addr     // the exit's address outside a NAT, which is refused too

	// Identity is the exit's, by which it knows the operator's passes.
	Identity *fleet.Identity

	// Sockets is polled by whoever calls the Serve methods.
	Sockets *poll.Set
	// Descriptors is how many the exit may spend on destinations.
	Descriptors int
	// PortFile is where KeepPorts records the UDP ports for the next run. Secret,
	// which must be the same in each, keeps their order from everybody else.
	PortFile string
	Secret   seal.Secret
	// Watching, if set, is told when n more sockets are open than streams and flows pay
	// for: those of closed flows, and of a dial's further addresses.
	Watching func(n int)
	Shares   *share.Registry
	Log      *slog.Logger
}

// Egress is safe for concurrent use.
type Egress struct {
	cfg      Config
	names    *reach.Names
	dials    *rate.Limiter // beyond each session's own
	policy   atomic.Pointer[Policy]
	denied   atomic.Pointer[deny.List]
	pages    atomic.Pointer[[]netip.AddrPort]
	domestic atomic.Pointer[domesticList]
	own      atomic.Pointer[ownAddrs]
	exits    atomic.Pointer[[]netip.Addr]
	others   atomic.Pointer[blocks] // the rest of their machines' addresses
	maxSend  int                    // the kernel grants no larger send buffer
	// reusesTimeWait reports whether a port in TIME-WAIT is as good as free for an address that uses timestamps.
	reusesTimeWait func(netip.Addr) bool
	ports          *ports
	tcpPorts       *tcpPorts
	lookups        *lookups
	controls       controls
	announced      announcements
	strays         atomic.Uint64
}

// New returns an Egress with the given policy. Its flows get no port until KeepPorts runs.
func New(cfg Config) *Egress {
	e := &Egress{cfg: cfg, names: reach.New(cfg.Resolver, cfg.Source), dials: newSharedDials()}
	e.maxSend, e.reusesTimeWait = sendLimit(), timeWaitReuse()
	e.SetPolicy(Policy{cfg.Allow, cfg.AllowSMTP, cfg.Machine})
	e.announced.watch = watchRanges()
	e.own.Store(e.readOwnAddrs(new(ownAddrs)))
	if cfg.Watching == nil {
		cfg.Watching = func(int) {}
	}
	// The rest is for connections, look-ups and the machine's other programs.
	ephemeral := ephemeralPorts()
	e.ports = newPorts(min(cfg.Descriptors/3, ephemeral.size()*3/4), ephemeral, cfg.Secret, e.bindUDP, cfg.Watching)
	e.tcpPorts = newTCPPorts(ephemeral.size())
	e.lookups = newLookups(ephemeral, &e.ports.withheld, cfg.Descriptors, cfg.Watching)
	e.lookups.source = e.querySource
	e.ports.withheld.add(e.lookups.ports...)
	cfg.Shares.Add(e.ports.quota, e.tcpPorts.extra, e.lookups.queries, e.lookups.spares)
	return e
}

// Tidy must be called every few seconds.
func (e *Egress) Tidy() {
	now := e.ports.now()
	e.ports.settle(now)
	e.tcpPorts.expire(now)
}

// SparesPorts reports whether an account is far below its share of UDP ports. Nearer to
// it would be too late to close flows, since their ports count for as long as they are watched.
func (e *Egress) SparesPorts(account fleet.AccountID) bool {
	return 4*e.ports.quota.Held(account) < e.ports.quota.Left()
}

// Strays counts the datagrams that were dropped as meant for an earlier flow.
func (e *Egress) Strays() uint64 { return e.strays.Load() }

// Close comes after that of every flow.
func (e *Egress) Close() { e.ports.close() }

// control runs for each address that is really dialled, so a name that
// resolves differently a second time gains nothing.
func (e *Egress) control(address string, raw syscall.RawConn, permits func(netip.AddrPort) bool) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil || !permits(to) {
		return errForbidden
	}
	if err := tcpsock.Prepare(raw); err != nil {
		return err
	}
	if from := sourceFor(e.source(), to.Addr()); from.IsValid() {
		return bindSource(raw, from)
	}
	return nil
}

// dialTCP blocks until one of the destination's addresses has answered.
func (e *Egress) dialTCP(ctx context.Context, who member, to dest.Addr, wide bool) (*net.TCPConn, error) {
	if e.denies(to) {
		return nil, errForbidden
	}
	return e.dialChecked(ctx, who, to, wide, e.Permits)
}

func (e *Egress) dialChecked(ctx context.Context, who member, to dest.Addr, wide bool, permits func(netip.AddrPort) bool) (*net.TCPConn, error) {
	dialer := net.Dialer{KeepAliveConfig: keepAlive, Control: func(_, address string, raw syscall.RawConn) error {
		limitWindow(raw)
		if !wide {
			unpinReceive(raw, narrowReceive) // so that the first window promises no more
		}
		return e.control(address, raw, permits)
	}}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dial := func(ctx context.Context, addr netip.AddrPort) (*net.TCPConn, error) {
		claim := portClaim{who, udpio.Unmap(addr)}
		if !e.tcpPorts.take(claim) {
			return nil, errNoPort
		}
		defer e.tcpPorts.release(claim) // the one that is kept is counted again
		// DialTCP would bind again, to any address, after control has chosen one.
		conn, err := dialer.DialContext(ctx, "tcp", addr.String())
		if err != nil {
			return nil, err
		}
		return conn.(*net.TCPConn), nil
	}
	if to.Name == "" {
		return dial(ctx, to.AddrPort())
	}
	return reach.Dial(ctx, e.names, accountLookups{e.lookups, who}, to.Name, to.Port, dial)
}

// chooseUDP blocks until it has an address of to's name that can be sent to, and that wanted accepts.
func (e *Egress) chooseUDP(ctx context.Context, who member, to dest.Addr, wanted func(netip.AddrPort) bool) (netip.AddrPort, error) {
	return e.names.Choose(ctx, accountLookups{e.lookups, who}, to.Name, to.Port, func(addr netip.AddrPort) error {
		if !e.Permits(addr) {
			return errForbidden
		}
		if err := checkRoute(sourceFor(e.source(), addr.Addr()), addr); err != nil || wanted(addr) {
			return err
		}
		return errForbidden
	})
}

// checkRoute sends nothing: to connect a UDP socket only looks its route up.
func checkRoute(from netip.Addr, to netip.AddrPort) error {
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: from.AsSlice()}, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return err
	}
	return conn.Close()
}

// sourceFor returns own if a socket bound to it can reach to, and otherwise the
// zero address, which leaves the choice to the system.
func sourceFor(own, to netip.Addr) netip.Addr {
	own, to = own.Unmap(), to.Unmap()
	if !own.IsValid() || own.IsUnspecified() || own.Is4() != to.Is4() || own.IsLoopback() != to.IsLoopback() {
		return netip.Addr{}
	}
	return own
}

// reasonFor names the cause of a failed dial.
func reasonFor(err error) session.Reason {
	var (
		dns     *net.DNSError
		timeout net.Error
	)
	switch {
	case errors.Is(err, errForbidden):
		return session.ReasonForbidden
	case errors.As(err, &dns) && dns.IsNotFound:
		return session.ReasonNoSuchHost
	case errors.As(err, &timeout) && timeout.Timeout():
		return session.ReasonTimeout
	case errors.Is(err, errNoPort), errors.Is(err, sockerr.TooManySockets), errors.Is(err, syscall.ENFILE), errors.Is(err, sockerr.AddrNotAvailable):
		return session.ReasonBusy
	case dns != nil: // what became of the resolver's socket says nothing of the destination
		return session.ReasonUnreachable
	case errors.Is(err, sockerr.ConnRefused):
		return session.ReasonRefused
	case errors.Is(err, sockerr.ConnReset):
		return session.ReasonDestinationReset
	}
	return session.ReasonUnreachable
}

// A bufferPool lends buffers of one size.
type bufferPool struct {
	size int
	free sync.Pool
}

var bufferPools = [...]bufferPool{{size: 2 << 10}, {size: 16 << 10}, {size: 68 << 10}, {size: 256 << 10}}

// withBuffer lends use a buffer of n bytes, or the largest there is.
func withBuffer(n int, use func([]byte)) {
	i := 0
	for i < len(bufferPools)-1 && bufferPools[i].size < n {
		i++
	}
	pool := &bufferPools[i]
	buf, ok := pool.free.Get().(*[]byte)
	if !ok {
		buf = new(make([]byte, pool.size))
	}
	use((*buf)[:min(n, pool.size)])
	pool.free.Put(buf)
}
