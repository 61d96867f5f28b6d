package dialer

import (
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// Where the operator has named a DNS zone, an outage's second dial is a query to the fleet. An answer shows that
// the link is up, and by which ways the client's neighbours get through. The next dials go there, as soon as the
// budget allows. If it names none, UDP may be blocked, so one goes over TCP. See journal/advice-by-dns.md.

// The wait between an outage's queries doubles, since each shows the zone to the provider.
// It is longer while none is answered, for the zone may be blocked too.
const askAgainAfter, silentAgainAfter = 28 * time.Second, 150 * time.Second

// probeFirst leaves a parked flow one turn between a query and a dial over TCP. The link may have only just come back.
const probeFirst = 2600 * time.Millisecond

// The costs of a way to a relay that neighbours reach, in units of one unanswered dial.
const (
	costRepeats = 0.4 // of a kind that needs a second place for them
	// A relay that is reached over TCP alone says more against UDP than the other way round, since clients prefer UDP.
	costUnheardTCP, costUnheardUDP = 1.2, 2.2
)

// Queries are a client's questions to the fleet by DNS. The zero value asks none.
type Queries struct {
	// Allowed says that the operator has named a zone, and that the user has not turned its use off.
	Allowed bool

	count           int // in the outage of the latest
	asked, answered Time
	answer          *dnsadvice.Answer // nil until one has come
}

func (q *Queries) madeIn(p *pool.Pool) bool { return q.count > 0 && q.asked >= p.Began() }

// Ask takes the place of [History.Dialled] for a query. That is one of an outage's quick dials, or a parked flow
// would have no place left. But it is no try of a kind, and leaves the other errands their turns.
func (q *Queries) Ask(now Time, p *pool.Pool, h *History) {
	if !q.madeIn(p) {
		q.count, q.answer = 0, nil
	}
	q.asked, q.count = now, q.count+1
	h.last, h.wanted, h.attempts = now, pool.Never, h.attempts+1
}

// Answer takes the fleet's. The link is up, so the query no longer counts among the quick dials.
func (q *Queries) Answer(now Time, a dnsadvice.Answer, h *History) {
	q.answered, q.answer, h.attempts = now, &a, max(h.attempts-1, 0)
}

// advise changes an outage's next dial into a query, or into what the last answer calls for.
func (s *Situation) advise(w want) want {
	if !s.Queries.Allowed || w.Errand != NoErrand || w.lastCall || s.saving() || !s.adviceCanHelp() {
		return w
	}
	at := s.nextQuery()
	switch informed := s.informed(); {
	case informed && at <= s.Now:
		w.notBefore = s.dialsEnd()
	case informed:
		s.followAdvice(&w)
		w.LinkIsUp = true
		w.notBefore = min(w.notBefore, at)
	}
	if at <= s.Now {
		w.Errand, w.Dial = AskAdvice, pool.Dial{Kind: carrier.QUIC, Patient: true, Patience: shortDial, Longer: shortDial - singleShot}
	}
	return w
}

// adviceCanHelp is false where every carrier freezes, and for an account with cells, whose addresses no advice rates.
// A machine with several uplinks needs its few dials to try those.
func (s *Situation) adviceCanHelp() bool {
	cell := func(r fleet.Relay) bool { return s.Directory.Advice(r.Addr, carrier.QUIC).Cell }
	return !s.History.allFreeze && len(s.mostRoutes()) < 2 && !slices.ContainsFunc(s.Directory.Relays(), cell)
}

// informed reports whether the fleet has lately answered, in this outage.
func (s *Situation) informed() bool {
	q := &s.Queries
	return q.madeIn(s.Pool) && q.answer != nil && s.Now < q.answered+dial.Window
}

// nextQuery returns when one is due, or pool.Never while plain dials may well be enough.
func (s *Situation) nextQuery() Time {
	const mostDoublings = 6
	switch h, q := s.History, &s.Queries; {
	case h.fruitless == 0 || s.Pool.Budget.Undialled():
		return pool.Never
	case q.madeIn(s.Pool) && q.answer == nil:
		return q.asked + silentAgainAfter<<min(q.count-1, mostDoublings)
	case q.madeIn(s.Pool):
		return q.asked + askAgainAfter<<min(q.count-1, mostDoublings)
	}
	return s.Now
}

// dialsEnd returns when those that are under way have had their time.
func (s *Situation) dialsEnd() (at Time) {
	for _, c := range s.Pool.Carriers {
		if c.State == pool.Dialing {
			at = max(at, c.Dialled+longDial)
		}
	}
	return at
}

// followAdvice spreads no dials over the minute, since that is for a link that may be down.
func (s *Situation) followAdvice(w *want) {
	relay, kind := s.heardWay()
	first := s.History.last == s.Queries.asked
	w.blocked = true
	if relay == nil && (!first || s.udpIsSpared()) {
		return
	}
	w.relay, w.prospect = relay, s.evade(kind)
	w.Dial.Kind, w.Dial.Patience, w.Dial.Longer = w.prospect.Kind, singleShot, 0
	budget, use := s.Pool.Budget, dial.Use{Dial: true}
	if repeating := (dial.Use{Dial: true, Sends: shortDial}); !listens(w.Dial.Kind) {
		if budget.Affords(s.Now, repeating) {
			w.Dial.Patience = shortDial
		} else if !first {
			use = repeating
		}
	}
	w.notBefore = max(budget.AffordsAt(s.Now, use), s.dialsEnd())
	if !listens(w.Dial.Kind) && s.parked() {
		w.notBefore = max(w.notBefore, s.Queries.asked+probeFirst)
	}
	s.listenLonger(w, false)
}

// udpIsSpared reports whether the fleet has found that it is addresses that are blocked.
func (s *Situation) udpIsSpared() bool {
	return slices.ContainsFunc(s.Directory.Relays(), func(r fleet.Relay) bool { return s.SingledOut(r.Addr) })
}

// heardWay returns the likeliest way to a relay that neighbours reach. If there is none, it returns nil and a kind over TCP.
func (s *Situation) heardWay() (best *fleet.Relay, bestKind carrier.Kind) {
	lowest, bestKind := math.Inf(1), s.kindOver(carrier.TCP)
	relays := s.Directory.Relays()
	for kind := range s.kinds() {
		doubt := s.doubtOf(kind)
		for i := range relays {
			if cost, ok := s.heardCost(&relays[i], kind); ok && doubt+cost < lowest {
				best, bestKind, lowest = &relays[i], kind, doubt+cost
			}
		}
	}
	return best, bestKind
}

// doubtOf counts a kind's failures where it works for the neighbours. It may be blocked for this client alone.
func (s *Situation) doubtOf(kind carrier.Kind) (doubt float64) {
	if s.isBlocked(kind) {
		doubt = costBlockedKind
	}
	for _, r := range s.Directory.Relays() {
		if s.Queries.answer.Heard(r.Addr, kind.Transport()) {
			doubt += s.silences(&r, kind)
		}
	}
	return doubt
}

// heardCost ranks a way, and reports whether it is worth a dial.
func (s *Situation) heardCost(r *fleet.Relay, kind carrier.Kind) (cost float64, ok bool) {
	const mostSilences = 1.5 // the neighbours may be the censor's own accounts
	answer := s.Queries.answer
	_, offered := r.Endpoint(kind)
	reached := answer.Heard(r.Addr, carrier.UDP) || answer.Heard(r.Addr, carrier.TCP)
	dialling := s.Pool.Any(func(c *pool.Carrier) bool { return c.Through(r) && c.State == pool.Dialing })
	if !offered || !reached || dialling || len(s.routes(r.Addr)) == 0 || s.silences(r, kind) > mostSilences {
		return 0, false
	}
	switch {
	case answer.Heard(r.Addr, kind.Transport()):
	case overUDP(kind):
		cost = costUnheardUDP
	default:
		cost = costUnheardTCP
	}
	if !listens(kind) {
		cost += costRepeats
	}
	if s.Expect(r.Addr, kind).Bad() {
		cost += costFreezes
	}
	return cost + s.silences(r, kind) + costOfChance*s.chance(r, kind), true
}

// silences counts how often a relay has ignored a kind in this outage.
func (s *Situation) silences(r *fleet.Relay, kind carrier.Kind) (n float64) {
	place := ways.PlaceOf(r)
	for _, t := range s.History.tries {
		if t.Kind == kind && t.Place() == place {
			n += s.telling(t)
		}
	}
	if overUDP(kind) && slices.Contains(s.History.udp.relays, place) {
		n++
	}
	return n
}
