package names

import (
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/recent"
)

// The usual stand-ins are few enough to try them all, and each leads to a site that somebody has
// looked up. Who that was is unknown behind a forwarder, so a stand-in cannot be kept to its asker.
// But most guesses miss, and are for addresses that no program can hold. A guest that has missed is
// kept to the stand-ins that it has used and those that were just looked up. It also has a ration of
// misses, and while that is used up no stand-in works for it. See journal/real-addresses-for-guests.md.

const (
	guessEvery, guestsGuesses = 10 * time.Second, 32
	// All guests together have so many rations, since one can take many addresses.
	rations = 8
	// perGuess is how many of a ration's tokens a miss costs at the least. It never costs twice as many.
	perGuess = 100
	// keptMisses is how many unknown addresses can be tried again for nothing, as programs do.
	// With fewer than all the rations admit at once, such retries would use those up.
	keptMisses, keptGuessers = rations * guestsGuesses, 256

	// suspectedFor is how long a miss is held against a guest.
	suspectedFor = 10 * time.Minute
	// The kernel is asked for a flow's sender once in senderLasts, and keeps a finished flow's ports for longer.
	senderLasts, keptSenders = 5 * time.Second, 1024
)

type guesses struct {
	mu     sync.Mutex
	each   recent.Map[netip.Addr, *rate.Limiter]
	all    *rate.Limiter
	missed recent.Map[netip.Addr, struct{}]

	latest   time.Time // of a miss that counted
	latestBy netip.Addr
	// several is when a miss last followed another guest's. They may be one guest with many addresses, so all are then suspected.
	several time.Time

	senders recent.Map[guestFlow, sender]
}

type guestFlow struct {
	network  string
	src, dst netip.AddrPort
}

type sender struct {
	guest netip.Addr
	found time.Time
}

// AdmitsGuest reports whether a guest's packet for dst may go on. The network is "tcp" or "udp".
func (r *Resolver) AdmitsGuest(network string, src, dst netip.AddrPort) bool {
	if r.Bypass == nil || !usualRange.Contains(dst.Addr()) {
		return true
	}
	g := &r.guesses
	g.mu.Lock()
	defer g.mu.Unlock()
	guest := g.senderLocked(r.Bypass, guestFlow{network, src, dst})
	if g.all == nil {
		g.all = newRations(rations)
	}
	own, hasMissed := g.each.Get(guest)
	if hasMissed && own.Tokens() < perGuess || g.all.Tokens() < perGuess {
		return false
	}
	if r.standIns.admit(dst.Addr(), guest, g.suspectsLocked(guest)) {
		return true
	}
	if _, again := g.missed.Get(dst.Addr()); again {
		return false
	}
	// Another's stand-in costs as much as an unknown address, or the ration would tell them apart.
	if cost := r.standIns.costOfMiss(dst.Addr()); cost > 0 {
		if !hasMissed {
			own = newRations(1)
		}
		g.noteMissLocked(guest)
		own.ReserveN(g.latest, cost)
		g.all.ReserveN(g.latest, cost)
		g.each.Put(guest, own, keptGuessers)
		g.missed.Put(dst.Addr(), struct{}{}, keptMisses)
	}
	return false
}

func (g *guesses) senderLocked(machine Bypass, flow guestFlow) netip.Addr {
	s, _ := g.senders.Get(flow)
	if time.Since(s.found) >= senderLasts {
		s = sender{machine.Sender(flow.network, flow.src, flow.dst), time.Now()}
		g.senders.Put(flow, s, keptSenders)
	}
	return s.guest
}

func (g *guesses) suspectsLocked(guest netip.Addr) bool {
	return guest == g.latestBy && time.Since(g.latest) < suspectedFor || time.Since(g.several) < suspectedFor
}

func (g *guesses) noteMissLocked(guest netip.Addr) {
	if guest != g.latestBy && time.Since(g.latest) < suspectedFor {
		g.several = time.Now()
	}
	g.latest, g.latestBy = time.Now(), guest
}

func newRations(n int) *rate.Limiter {
	return rate.NewLimiter(rate.Every(guessEvery/perGuess)*rate.Limit(n), n*guestsGuesses*perGuess)
}

// costOfMiss is zero for a former address. Some guesses are for those too, so
// the rest cost more, and a ration finds no more sites than if all misses counted.
func (t *standIns) costOfMiss(addr netip.Addr) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(t.former, numberOf(addr)) {
		return 0
	}
	unknown := blocks*perBlock - t.used.Len()
	return int(math.Ceil(float64(perGuess*unknown) / float64(unknown-len(t.former))))
}
