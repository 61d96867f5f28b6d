package reach

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/recent"
)

const (
	// attemptDelay is how long an attempt, or a look-up, runs before the next starts beside it.
	attemptDelay = 250 * time.Millisecond
	// An address that lost a race which it had led goes last for brokenLife.
	brokenLife = 10 * time.Minute
	keptBroken = 4 << 10
)

// Names finds the way to names. It is safe for concurrent use.
type Names struct {
	resolver
	families [2]family // in order of preference

	brokenMu sync.Mutex
	broken   recent.Map[netip.AddrPort, time.Time] // until when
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
func Dial[C io.Closer](ctx context.Context, n *Names, name string, port uint16, dial func(context.Context, netip.AddrPort) (C, error)) (C, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race[C]{names: n, name: name, port: port, dial: dial, steps: make(chan step[C]), over: make(chan struct{})}
	defer close(r.over)
	return r.run(ctx)
}

// Choose returns the address that Dial would try first, among those that usable accepts.
func (n *Names) Choose(ctx context.Context, name string, port uint16, usable func(netip.AddrPort) error) (netip.AddrPort, error) {
	c, err := Dial(ctx, n, name, port, func(_ context.Context, to netip.AddrPort) (choice, error) { return choice{to}, usable(to) })
	return c.AddrPort, err
}

type choice struct{ netip.AddrPort }

func (choice) Close() error { return nil }

// A race is one Dial. Only its run changes it.
type race[C io.Closer] struct {
	names *Names
	name  string
	port  uint16
	dial  func(context.Context, netip.AddrPort) (C, error)
	steps chan step[C]
	over  chan struct{}

	asked    int              // families
	untried  []netip.AddrPort // next first
	doubtful []netip.AddrPort // untried, and lately broken
	running  int              // look-ups and attempts
	pending  []netip.AddrPort // attempts that are running, oldest first
}

// A step is the end of an attempt, if to is valid, or else of a look-up.
type step[C any] struct {
	to    netip.AddrPort
	conn  C
	found []netip.Addr
	err   error
}

func (r *race[C]) run(ctx context.Context) (none C, _ error) {
	var dialErr, lookUpErr error
	timer := time.NewTimer(attemptDelay)
	defer timer.Stop()
	for {
		if r.startNext(ctx); r.running == 0 {
			return none, cmp.Or(dialErr, lookUpErr, error(&net.DNSError{Err: "no such host", Name: r.name, IsNotFound: true}))
		}
		timer.Reset(attemptDelay)
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-timer.C:
		case s := <-r.steps:
			r.running--
			switch {
			case !s.to.IsValid():
				lookUpErr = cmp.Or(lookUpErr, s.err)
				r.add(s.found)
			case s.err != nil:
				dialErr = cmp.Or(dialErr, s.err)
				r.pending = slices.DeleteFunc(r.pending, func(to netip.AddrPort) bool { return to == s.to })
			default:
				r.names.settle(s.to, r.pending[:slices.Index(r.pending, s.to)])
				return s.conn, nil
			}
		}
	}
}

func (r *race[C]) add(found []netip.Addr) {
	for _, addr := range found {
		if to := netip.AddrPortFrom(addr, r.port); r.names.isBroken(to) {
			r.doubtful = append(r.doubtful, to)
		} else {
			r.untried = append(r.untried, to)
		}
	}
}

// startNext asks for the second family only when the first has disappointed, so
// most names cost one query and none waits for an answer that it does not need.
func (r *race[C]) startNext(ctx context.Context) {
	if r.asked < len(r.names.families) && (len(r.untried) == 0 || len(r.pending) > 0) {
		f := r.names.families[r.asked]
		r.asked++
		r.start(func() (s step[C]) {
			s.found, s.err = r.names.lookUp(ctx, r.name, f)
			return s
		})
		if len(r.untried) == 0 {
			return
		}
	}
	if len(r.untried) == 0 {
		r.untried, r.doubtful = r.doubtful, nil
	}
	if len(r.untried) == 0 {
		return
	}
	to := r.untried[0]
	r.untried, r.pending = r.untried[1:], append(r.pending, to)
	r.start(func() (s step[C]) {
		s.to = to
		s.conn, s.err = r.dial(ctx, to)
		return s
	})
}

func (r *race[C]) start(do func() step[C]) {
	r.running++
	go func() {
		s := do()
		select {
		case r.steps <- s:
		case <-r.over:
			if s.to.IsValid() && s.err == nil {
				s.conn.Close()
			}
		}
	}()
}

func (n *Names) isBroken(to netip.AddrPort) bool {
	n.brokenMu.Lock()
	defer n.brokenMu.Unlock()
	until, _ := n.broken.Get(to)
	return time.Now().Before(until)
}

// settle records that winner answered before others that had started sooner.
func (n *Names) settle(winner netip.AddrPort, overtaken []netip.AddrPort) {
	n.brokenMu.Lock()
	defer n.brokenMu.Unlock()
	for _, to := range overtaken {
		n.broken.Put(to, time.Now().Add(brokenLife), keptBroken)
	}
	if _, known := n.broken.Get(winner); known {
		n.broken.Put(winner, time.Time{}, keptBroken)
	}
}
