package reach

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A race is one Dial. Only its run changes it.
type race[C io.Closer] struct {
	names   *Names
	sockets Sockets
	name    string
	port    uint16
	dial    func(context.Context, netip.AddrPort) (C, error)
	steps   chan step[C]
	over    chan struct{}

	asked    int              // families
	known    []netip.AddrPort // all that the look-ups have given, each once
	untried  []netip.AddrPort // next first
	doubtful []netip.AddrPort // untried, and lately broken
	// Each look-up and attempt that is running has a socket. All but one are spares.
	running, spares int
	pending         []*attempt // those that have not failed, oldest first
}

type attempt struct {
	to     netip.AddrPort
	began  time.Time
	cancel context.CancelFunc // nil once it has made way for another
}

// A step is the end of an attempt, or else of a look-up.
type step[C any] struct {
	attempt *attempt
	conn    C
	found   []netip.Addr
	err     error
}

func (r *race[C]) run(ctx context.Context) (none C, _ error) {
	var dialErr, lookUpErr error
	timer := time.NewTimer(attemptDelay)
	defer timer.Stop()
	for {
		r.startNext(ctx)
		if r.running == 0 {
			return none, cmp.Or(dialErr, lookUpErr, error(&net.DNSError{Err: "no such host", Name: r.name, IsNotFound: true}))
		}
		timer.Reset(attemptDelay)
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-timer.C:
		case s := <-r.steps:
			r.running--
			r.keepSpares(max(r.running-1, 0))
			switch a := s.attempt; {
			case a == nil:
				lookUpErr = cmp.Or(lookUpErr, s.err)
				r.add(s.found)
			case s.err == nil:
				r.names.settle(r.name, a.to, r.before(a))
				return s.conn, nil
			case a.cancel == nil:
				r.doubtful = append(r.doubtful, a.to)
			default:
				dialErr = cmp.Or(dialErr, s.err)
				r.pending = slices.DeleteFunc(r.pending, func(other *attempt) bool { return other == a })
			}
		}
	}
}

// before returns the addresses that were tried before a, and have not answered.
func (r *race[C]) before(a *attempt) (addrs []netip.AddrPort) {
	for _, other := range r.pending[:slices.Index(r.pending, a)] {
		addrs = append(addrs, other.to)
	}
	return addrs
}

// add lets a family's addresses take turns with the other's.
func (r *race[C]) add(found []netip.Addr) {
	place := 0
	for _, addr := range found {
		to := netip.AddrPortFrom(addr, r.port)
		if slices.Contains(r.known, to) {
			continue
		}
		r.known = append(r.known, to)
		if r.names.isBroken(candidateOf(r.name, to)) {
			r.doubtful = append(r.doubtful, to)
		} else {
			r.untried = slices.Insert(r.untried, min(place, len(r.untried)), to)
			place += 2
		}
	}
}

// startNext asks for the second family only when the first has disappointed, so
// most names cost one query and none waits for an answer that it does not need.
func (r *race[C]) startNext(ctx context.Context) {
	if r.asked < len(r.names.families) && (len(r.untried) == 0 || len(r.pending) > 0) && r.findSocket() {
		f := r.names.families[r.asked]
		r.asked++
		r.start(func() (s step[C]) {
			s.found, s.err = r.names.lookUp(ctx, r.sockets, r.name, f)
			return s
		})
		if len(r.untried) == 0 {
			return
		}
	}
	queue := &r.untried
	if len(r.untried) == 0 {
		queue = &r.doubtful
	}
	if len(*queue) == 0 || !r.findSocket() {
		return
	}
	attemptCtx, cancel := context.WithCancel(ctx)
	a := &attempt{to: (*queue)[0], began: time.Now(), cancel: cancel}
	*queue, r.pending = (*queue)[1:], append(r.pending, a)
	r.start(func() (s step[C]) {
		defer cancel()
		s.attempt = a
		s.conn, s.err = r.dial(attemptCtx, a.to)
		return s
	})
}

// findSocket reports whether one more look-up or attempt may run. If not, the
// oldest attempt makes way once it has had its time, and is tried again last.
func (r *race[C]) findSocket() bool {
	if r.running == 0 {
		return true
	} else if r.sockets.TakeSpare() {
		r.spares++
		return true
	}
	if i := slices.IndexFunc(r.pending, func(a *attempt) bool { return a.cancel != nil }); i >= 0 && time.Since(r.pending[i].began) >= soleAttempt {
		r.pending[i].cancel()
		r.pending[i].cancel = nil
	}
	return false
}

func (r *race[C]) keepSpares(n int) {
	for ; r.spares > n; r.spares-- {
		r.sockets.ReturnSpare()
	}
}

func (r *race[C]) start(do func() step[C]) {
	r.running++
	go func() {
		s := do()
		select {
		case r.steps <- s:
		case <-r.over:
			if s.attempt != nil && s.err == nil {
				s.conn.Close()
			}
		}
	}()
}
