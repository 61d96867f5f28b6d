package reach

import (
	"context"
	"hash/maphash"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/recent"
)

const (
	// attemptDelay is how long an attempt, or a look-up, runs before the next starts beside it.
	attemptDelay = 250 * time.Millisecond
	// soleAttempt is how long one runs before it makes way for the next, if there is
	// no socket for both. It covers a lost SYN.
	soleAttempt = 2 * time.Second
	// An address that lost a name's race which it had led goes last for brokenLife.
	brokenLife = 10 * time.Minute
	keptBroken = 4 << 10
)

// Names finds the way to names. It is safe for concurrent use.
type Names struct {
	resolver
	families [2]family // in order of preference

	brokenMu sync.Mutex
	broken   recent.Map[candidate, time.Time] // until when
}

// A candidate is an address of a name. Whoever has a domain can list any address in it,
// so what one name's race has shown must not count for another.
type candidate struct {
	name uint64 // its hash
	to   netip.AddrPort
}

var nameSeed = maphash.MakeSeed()

// Sockets are those of one account. They are compared, to tell accounts apart.
type Sockets interface {
	// TakeSpare reports whether a Dial may have one more beside its first, until ReturnSpare.
	TakeSpare() bool
	ReturnSpare()
	// BeginQuestion waits until the account may have one about a name open at the resolver, until EndQuestion.
	BeginQuestion(ctx context.Context, name string) error
	EndQuestion(name string)
	// Source returns the address from which to ask a resolver, or zero for any.
	Source(server netip.Addr) netip.Addr
	// DialResolver opens one for a query over UDP. It may wait for a port.
	DialResolver(ctx context.Context, from netip.Addr, server string) (net.Conn, error)
}

// New returns Names that ask server, or the system's servers if that is zero. They
// prefer the family of own, the machine's address, since that one is known to work.
func New(server netip.AddrPort, own netip.Addr) *Names {
	n := &Names{resolver: resolver{server: server}, families: [2]family{ipv4, ipv6}}
	if own.Unmap().Is6() && !own.IsUnspecified() {
		n.families = [2]family{ipv6, ipv4}
	}
	return n
}

// Dial returns the first connection that dial makes to one of name's addresses,
// and closes any others. If none succeeds, the error is the first attempt's.
func Dial[C io.Closer](ctx context.Context, n *Names, sockets Sockets, name string, port uint16, dial func(context.Context, netip.AddrPort) (C, error)) (C, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race[C]{names: n, sockets: sockets, name: name, port: port, dial: dial, steps: make(chan step[C]), over: make(chan struct{})}
	defer close(r.over)
	defer r.keepSpares(0)
	return r.run(ctx)
}

// Choose returns the address that Dial would try first, among those that usable accepts.
func (n *Names) Choose(ctx context.Context, sockets Sockets, name string, port uint16, usable func(netip.AddrPort) error) (netip.AddrPort, error) {
	c, err := Dial(ctx, n, sockets, name, port, func(_ context.Context, to netip.AddrPort) (choice, error) { return choice{to}, usable(to) })
	return c.AddrPort, err
}

type choice struct{ netip.AddrPort }

func (choice) Close() error { return nil }

func candidateOf(name string, to netip.AddrPort) candidate {
	return candidate{maphash.String(nameSeed, canonical(name)), to}
}

func (n *Names) isBroken(c candidate) bool {
	n.brokenMu.Lock()
	defer n.brokenMu.Unlock()
	until, _ := n.broken.Get(c)
	return time.Now().Before(until)
}

// settle records that one address of a name answered before others that had started sooner.
func (n *Names) settle(name string, winner netip.AddrPort, overtaken []netip.AddrPort) {
	n.brokenMu.Lock()
	defer n.brokenMu.Unlock()
	for _, to := range overtaken {
		n.broken.Put(candidateOf(name, to), time.Now().Add(brokenLife), keptBroken)
	}
	c := candidateOf(name, winner)
	if _, known := n.broken.Get(c); known {
		n.broken.Put(c, time.Time{}, keptBroken)
	}
}
