package exit

import (
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/trunk"
)

// warnings are the gaps between repeats of a notice, which nothing answers.
var warnings = []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 130 * time.Millisecond, 600 * time.Millisecond}

const (
	// takeoverCost is about what one takes of a standby's core, with the joins that follow it.
	takeoverCost = 3 * time.Millisecond
	// Orphans are a crowd if they would take this long.
	leastSpread = 2 * time.Second
)

// spreadFor returns the time over which so many orphans should take over, or zero if all may come at once.
func spreadFor(orphans int) time.Duration {
	if spread := time.Duration(orphans) * takeoverCost; spread >= leastSpread {
		return spread
	}
	return 0
}

// depositAfter lets the clients that are in use take over first, which makes a deposit needless.
const depositAfter = 1500 * time.Millisecond

// warnOrphans tells the clients whose primaries this exit has just lost. They
// would otherwise find out by silence, and idle ones only at their next request.
func (x *Exit) warnOrphans() {
	var orphans []*entry
	x.sessions.each(func(e *entry) {
		if was := e.orphaned; x.reviewCopy(e) && !was {
			orphans, e.depositAt = append(orphans, e), x.now()+depositAfter
		}
	})
	x.warn(orphans, 0)
	if len(orphans) > 0 {
		x.env.Clock.AfterFunc(depositAfter, func() { x.sessions.each(x.deposit) })
	}
}

// deposit gives another exit a copy that may be the last of its session.
func (x *Exit) deposit(e *entry) {
	if now := x.now(); e.last && now >= e.depositAt {
		if to, m, ok := e.ledger.Deposit(now, x.placed(), x.env.Mesh.Peers()); ok {
			x.sendToPeer(to, m)
		}
	}
}

// reviewCopy reports whether e is a copy whose primary has no link.
func (x *Exit) reviewCopy(e *entry) bool {
	source, ok := e.ledger.Source(x.now())
	_, linked := x.env.Mesh.Neighbour(source)
	e.orphaned = ok && !linked && !e.removed
	e.last = e.last || e.orphaned
	return e.orphaned
}

// warn sends one round of notices. A crowd's repeats take each route in turn, since
// nearly all have heard the first round, and every packet makes a client test its carrier.
func (x *Exit) warn(orphans []*entry, round int) {
	if len(orphans) == 0 || x.ctx.Err() != nil {
		return
	}
	type notice struct {
		to trunk.Route
		join.Notice
	}
	var notices []notice
	spread := spreadFor(len(orphans))
	for _, e := range orphans {
		e.mu.Lock()
		if x.reviewCopy(e) {
			n, routes := e.ledger.Notice()
			n.Spread = spread
			for i, r := range routes {
				if round == 0 || spread == 0 || i == round%len(routes) {
					notices = append(notices, notice{trunk.Route{Relay: r.Relay, Carrier: r.Carrier}, n})
				}
			}
		}
		e.mu.Unlock()
	}
	out := <-x.spares
	out.Begin()
	for _, n := range notices {
		out.Add(n.to, n.Seal())
	}
	out.Send()
	x.spares <- out
	if round < len(warnings) {
		x.env.Clock.AfterFunc(warnings[round], func() { x.warn(orphans, round+1) })
	}
}
