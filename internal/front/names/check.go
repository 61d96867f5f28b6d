package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/sys/dnsstub"
)

const (
	// checkWait is how long a query waits for checks. It is shorter than a stub resolver waits for
	// a reply, since one that meets silence goes on to its next search domain, and so to another host.
	checkWait = 1500 * time.Millisecond
	// A check goes on for checkLasts, so that a slow link's answer is there for the next query.
	checkLasts = 15 * time.Second
	// Its result serves for checkLife, which covers the queries of one look-up.
	checkLife = 2 * time.Second

	// maxRunning is for each side of the tunnel. Further checks wait their turn, for up to checkWait.
	maxRunning = 128
	keptChecks = 1024
)

// A checkKey is a name, and the side of the tunnel on which it is looked up.
type checkKey struct {
	name   string
	direct bool
	// forGuest says that a guest has asked, and so does not know the name itself.
	forGuest bool
}

// A check is one real look-up, which all who want it share.
type check struct {
	done   chan struct{}
	queued bool // it had to wait its turn
	found  finding
	ended  time.Time
	// earlier is what the exit last said of the name, which stands in an outage.
	earlier finding
}

// A finding is what a check has shown. The zero value is that it has shown nothing.
type finding struct {
	exists, missing bool
	addrs           []netip.Addr
	// bare says that a missing name lacks only addresses. To deny it would deny its other records too.
	bare bool
	// served says that there were addresses. It stands in an outage, when they are too old to give out.
	served bool
	// crowded says that so many checks were running that this one's silence is no sign of an outage.
	crowded bool
}

func (f finding) isConclusive() bool { return f.exists || f.missing }

// wait returns what is known once the check or ctx has ended.
func (c *check) wait(ctx context.Context) finding {
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	return c.soFar()
}

func (c *check) hasEnded() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (c *check) soFar() finding {
	if c.hasEnded() && c.found.isConclusive() {
		return c.found
	}
	found := c.earlier
	found.crowded = !found.isConclusive() && c.queued
	return found
}

func (r *Resolver) atExit(name string) *check { return r.startCheck(checkKey{name: name}) }

func (r *Resolver) startCheck(key checkKey) *check {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, ok := r.checks.Get(key)
	if ok && (last.ended.IsZero() || time.Since(last.ended) < checkLife) {
		return last
	}
	c := &check{done: make(chan struct{})}
	if ok && !key.direct {
		c.earlier = last.soFar()
		c.earlier.addrs = nil
	}
	r.checks.Put(key, c, keptChecks)
	if r.running == nil {
		r.running = map[bool]chan struct{}{false: make(chan struct{}, maxRunning), true: make(chan struct{}, maxRunning)}
	}
	running := r.running[key.direct]
	select {
	case running <- struct{}{}:
	default:
		c.queued = true
	}
	go func() {
		defer close(c.done)
		if !c.queued || awaitTurn(running) {
			c.found = r.find(key)
			<-running
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		c.ended = time.Now()
	}()
	return c
}

func awaitTurn(running chan<- struct{}) bool {
	select {
	case running <- struct{}{}:
		return true
	case <-time.After(checkWait):
		return false
	}
}

func (r *Resolver) find(key checkKey) finding {
	ctx, cancel := context.WithTimeout(context.Background(), checkLasts)
	defer cancel()
	var addrs []netip.Addr
	var err error
	switch {
	case !key.direct && r.Exit == nil:
		return finding{}
	case !key.direct:
		addrs, err = r.Exit.LookUp(ctx, key.name)
	default:
		addrs, err = r.lookUpAsked(ctx, key.name, key.forGuest)
	}
	return finding{exists: err == nil, missing: isNotFound(err), bare: errors.Is(err, dnsstub.ErrNoAddress), addrs: addrs, served: len(addrs) > 0}
}

func isNotFound(err error) bool {
	failure, ok := errors.AsType[*net.DNSError](err)
	return ok && failure.IsNotFound
}
