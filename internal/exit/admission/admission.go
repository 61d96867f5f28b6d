// Package admission decides what an exit takes on: which sessions it starts, delays or sends
// elsewhere (this file and peers.go), and which streams and buffers its memory pays for (pressure.go).
// What the exit has already promised always comes before what is newly asked of it.
//
// It does no I/O and reads no clock. The exit describes its load, and acts on the answer.
package admission

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/join"
)

// A session's traffic begins some time after it arrives, so an exit whose cores are full would take a
// waiting crowd before it felt any of it. It therefore grows by a fiftieth of its sessions a second, or by five.
const growthShare, leastGrowth = 50, 5

// A refusal takes about half a millisecond, so one in each returnGap is a twentieth of a core.
const returnGap = 10 * time.Millisecond

// longestDelay is the longest wait that a client observes for a session that exists.
const longestDelay = 10 * time.Second

// MostPassing returns how many sessions an exit of that capacity takes over at once beyond its room. Only it can tell
// their clients the offsets of their streams, after which they are free to go to another exit.
func MostPassing(capacity int64) int64 { return max(capacity/64, 8) }

// Load is how an exit stands at one moment.
type Load struct {
	Draining   bool
	CatchingUp bool // it may not yet know of a revocation
	Pressure   Pressure
	// Capacity is the most sessions that it would start if all were idle.
	Sessions, Capacity int64
	// Passing are those of its sessions that it has taken over beyond its room.
	Passing int64
	// A Strained exit rations bulk transfers for want of CPU. At a Saturated one that is no longer enough.
	Strained, Saturated bool
	// Faltered says that its cores have been busy and behind of late, if only for a moment.
	Faltered bool
}

var errNoMemory = errors.New("the exit is short of memory or descriptors")

// Err returns nil if the exit has room for a new session, its CPU aside, and else the reason.
func (l Load) Err() error {
	switch {
	case l.Draining:
		return errors.New("the exit is draining")
	case l.CatchingUp:
		return errors.New("the exit is still catching up from the others")
	case l.Pressure >= NewSessions:
		return errNoMemory
	case l.Sessions >= l.Capacity:
		return errors.New("the exit has all the sessions it may")
	}
	return nil
}

// A Request is a Hello that would open an epoch, from an account that is in order.
type Request struct {
	Intent join.Intent
	// New says that the exit has no duty to the session, as it has to one whose copy it holds.
	New bool
	// Greedy says that the account has its share of the exit.
	Greedy bool
}

// A Gate answers one exit's requests. It is safe for concurrent use if Random is.
type Gate struct {
	Random *rand.Rand
	Cores  int

	growth share.Rates[struct{}]
	mu     sync.Mutex
	// When the last of those who were told that the exit is full is to return, for a new session and for a takeover.
	lastStart, lastTakeover time.Duration
}

// Refuse returns the answer to a request that is not to be accepted.
// A session that exists is only ever delayed, and a new one is sent away.
func (g *Gate) Refuse(now time.Duration, l Load, peers Peers, r Request) (_ join.Welcome, refused bool) {
	switch {
	case l.CatchingUp:
		return g.NotYet(peers, r.Intent, "the exit is starting"), true
	case !r.New:
		return g.delayTakeover(now, l)
	case r.Intent != join.Start:
		return join.Welcome{Verdict: join.NotHere}, l.Pressure >= SomeSockets
	}
	other, ok := g.Other(peers)
	w := join.Welcome{Verdict: join.Elsewhere, Card: other.Card}
	switch err := l.Err(); {
	case err != nil:
		w.Reason, w.Overloaded = err.Error(), !l.Draining
	case r.Greedy:
		w.Reason = "the account has its share of this exit"
	case l.nearFull() && !MostAreOpen(peers) && !g.mayGrow(now, l):
		w.Reason, w.Overloaded = "the exit is short of CPU", true
	case ok && g.defersTo(other, l, peers):
		w.Reason = "another exit is less busy"
	}
	if w.Overloaded && !ok {
		w.Wait = g.nextReturn(now, &g.lastStart, join.LongestWait)
	}
	return w, w.Reason != ""
}

func (g *Gate) delayTakeover(now time.Duration, l Load) (_ join.Welcome, delayed bool) {
	w := g.RetryAfter(time.Second)
	if l.Pressure < Takeovers || l.Passing < MostPassing(l.Capacity) {
		return w, false
	}
	w.Wait = max(w.Wait, g.nextReturn(now, &g.lastTakeover, longestDelay))
	w.Reason, w.Overloaded = errNoMemory.Error(), true
	return w, true
}

// nextReturn tells a client when to ask again, so that a crowd of any size asks at a rate that the exit can afford.
func (g *Gate) nextReturn(now time.Duration, last *time.Duration, longest time.Duration) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	*last = min(max(*last, now)+returnGap/time.Duration(max(g.Cores, 1)), now+longest)
	return *last - now
}

// nearFull reports whether the cores may be about to fill. Strain shows only once they have, which is too late,
// since young sessions have yet to add carriers and traffic. With few sessions, a moment's delay is more likely the machine's.
func (l Load) nearFull() bool {
	return l.Strained || l.Faltered && l.Sessions > 2*growthShare*leastGrowth
}

func (g *Gate) mayGrow(now time.Duration, l Load) bool {
	perSecond := max(l.Sessions/growthShare, leastGrowth)
	return !l.Saturated && g.growth.Allow(now, struct{}{}, time.Second/time.Duration(perSecond), int(perSecond))
}

// NotYet answers a Hello while the exit lacks some of the log. This takes moments as a
// rule, so it is not worth sending the client away unless another exit is ready.
func (g *Gate) NotYet(peers Peers, intent join.Intent, reason string) join.Welcome {
	if other, ok := g.Other(peers); ok && intent == join.Start {
		return join.Welcome{Verdict: join.Elsewhere, Card: other.Card, Reason: reason}
	}
	return g.RetryAfter(200 * time.Millisecond)
}

// RetryAfter spreads the return of those who are turned away together.
func (g *Gate) RetryAfter(wait time.Duration) join.Welcome {
	return join.Welcome{Verdict: join.RetryAfter, Wait: wait + time.Duration(g.Random.Int64N(int64(wait)))}
}
