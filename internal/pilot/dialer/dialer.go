// Package dialer decides what a client dials, and when.
//
// [Next] is a pure function of the pool, the budget, the client's [History] and
// the fleet's advice. It finds the client's [Mode], and a table says how freely
// each mode spends. spare.go, rescue.go and lastcall.go say when, kinds.go says
// by which kind, disguise.go with which name and hello, and choose.go to which relay.
// lostudp.go changes the kind and the relay when UDP seems to have just been blocked.
package dialer

import (
	"net/netip"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// Time is a reading of a monotonic clock that also runs during sleep.
type Time = pool.Time

// A Mode is how badly a client needs a dial.
type Mode uint8

// The modes.
const (
	Start     Mode = iota // it has made at most one dial, and has no carrier yet
	Steady                // two carriers or more are likely to last
	Degraded              // fewer are, but some relay answers
	Outage                // none does
	AllFreeze             // every carrier freezes, so it uses one at a time
)

// modes says how many dials each leaves in the gate, and over how long a crowd
// that has lost a relay spreads its dials.
var modes = [...]struct {
	reserve int
	spread  time.Duration
}{
	Start:     {0, 0},
	Steady:    {2, 20 * time.Second},
	Degraded:  {1, 500 * time.Millisecond},
	Outage:    {0, 100 * time.Millisecond},
	AllFreeze: {0, 100 * time.Millisecond},
}

// A Directory knows the account's relays.
type Directory interface {
	Relays() []fleet.Relay
	Listed(netip.AddrPort) bool
	Advice(netip.AddrPort, carrier.Kind) ways.Advice
	// Names are those that may be borrowed, and Leads how disguises have fared for others on this network.
	Names() []string
	Leads() []advice.Lead
}

// A Situation is all that a decision rests on. [Next] changes none of it.
type Situation struct {
	Now       Time
	Pool      *pool.Pool
	History   *History
	Directory Directory
	// Routes holds the ways to each relay, the default first. A relay that is
	// missing from it is left to the system.
	Routes map[netip.Addr][]dial.Route
	// Uplinks names the uplinks of those ways, if the machine has had several. Standby asks for a carrier on a second.
	Uplinks []dial.UplinkID
	Standby bool
	Needs
}

// Needs are what the rest of the client asks for.
type Needs struct {
	// Wait puts spares off: a failover or a comparison is under way, and needs no dial.
	Wait bool
	// OtherRelays says that these relays answer, but may be cut off from the exit.
	OtherRelays bool
	// Detours, if there are any, are the only other relays that reach it.
	Detours []fleet.NodeID
	// NoSession says that no exit has accepted one, or that its exits have long been silent.
	NoSession bool
	// Losing says that sessions' packets are being lost. Carriers in use are pinged too seldom for the pool to know.
	Losing bool
	// Proxied says that a proxy ends the TCP of the carriers in use. Each then has a window of its own to add, whatever the link's queue.
	Proxied bool
	// Deadline is when a waiting session expires, or zero.
	Deadline Time
	// Hop says that other sessions pass through this one, and may expire sooner.
	Hop bool
	// Reprieve is when it does instead if its exit allows for a time in which it could not answer, or zero.
	Reprieve Time
	// Compare asks for one new carrier of kind Kind, to see whether it is quicker.
	Compare bool
	Kind    carrier.Kind
	// Mirror says that the account's relays can be fetched from elsewhere, and
	// Prefix that the network's NAT64 prefix is only a guess.
	Mirror, Prefix bool
	// Queries are those for advice by DNS.
	Queries Queries
}

// An Errand is a dial that goes to no relay.
type Errand uint8

// The errands.
const (
	NoErrand Errand = iota
	FetchRelays
	FindPrefix
	AskAdvice
)

// A Plan is the next dial.
type Plan struct {
	Mode Mode
	// Wanted says that the client would like a dial, and NoRoute that none can leave the machine.
	Wanted, NoRoute bool
	// At is when to ask again, or pool.Never. The rest is set only if that is now.
	At Time

	Dial   pool.Dial
	Errand Errand
	Victim *pool.Carrier // to be closed first
	// Leisurely says that it can wait for word from the exit, and for a look at the client's address.
	Leisurely bool
	// Alone says that no other flow may have sent in the second before it.
	Alone bool
	// LinkIsUp says that the fleet has answered a query, so that no old flow need go on probing for the link's return.
	LinkIsUp bool

	call   forecast // of the last call that it is part of, if any
	cutOff bool     // it was made while the relays that answer led to no exit
}

// A want is a Plan before the gate and the relays are consulted.
type want struct {
	Plan
	reserve   int
	notBefore Time
	spread    time.Duration
	longest   time.Duration // that an errand in its place may go unanswered
	uplink    int           // which of a relay's routes
	urgent    bool          // any relay will do
	blocked   bool          // the relays in use may be
	lastCall  bool          // the session is about to expire
	cdn       bool          // as in its slot of the last call
	forUsed   bool          // likewise
	relay     *fleet.Relay  // if no other will do
	prospect  prospect      // the disguise, unless the kind has been changed since
}

// Next returns the next dial.
func Next(s *Situation) Plan {
	w, wanted := s.want()
	w.cutOff, wanted = s.OtherRelays, s.paceSearch(&w) || wanted
	if v := w.Victim; v != nil && v.Alive() && !s.Pool.Any(func(c *pool.Carrier) bool { return c != v && c.Alive() }) {
		// However poor it is, it is all that works, and the dial may fail.
		w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.State == pool.Failed })
	}
	w.At = pool.Never
	hasRoom := w.Victim != nil || len(s.Pool.Carriers) < pool.Size
	if !wanted || !hasRoom {
		if w.notBefore > s.Now {
			w.At = w.notBefore
		}
		return w.Plan
	}
	if len(s.Pool.Carriers) < pool.Size {
		w.Victim = nil
	}
	w.Wanted, w.NoRoute = true, !s.routed()
	if w.NoRoute {
		return w.Plan
	}
	if !w.lastCall { // whose slots only fit each other
		w.Dial.Patience = max(w.Dial.Patience, min(s.Pool.SlowTrip()*5/4, w.longest))
	}
	h := s.History
	since := min(h.wanted, s.Now)
	if w.Mode == Outage {
		since = max(since, h.lost) // a crowd is spread from then, even if it has long wanted spares
	}
	opens := s.Pool.Budget.Opens(s.Now, dial.Need{Since: since, Reserve: w.reserve, Elsewhere: s.mayWorkElsewhere(w.uplink)})
	w.At = max(w.notBefore, opens)
	if h.count > 0 {
		// No fixed beat shows, even when the gate is what a client waits for.
		const jitter = 50 * time.Millisecond
		w.At = max(w.At, since+h.share(w.spread), opens+h.share(jitter))
	}
	if w.At <= s.Now && w.Errand == NoErrand {
		s.choose(&w)
	} else if w.Errand == FetchRelays {
		w.Dial.Route = s.mirrorRoute()
	}
	return w.Plan
}

func (s *Situation) want() (want, bool) {
	switch {
	case s.Pool.Any((*pool.Carrier).Alive):
		return s.spareOrOther()
	case s.History.trickling && s.History.attempts == 0:
		return s.trickle(), true
	case !s.Pool.Outage() && s.History.count < 2:
		return s.start(), true
	}
	return s.advise(s.rescue()), true
}

// in returns what the mode allows. The dial is of that kind, unless it would freeze and another might not.
func (s *Situation) in(m Mode, kind carrier.Kind) want {
	p := s.evade(kind)
	return want{
		prospect: p, longest: carrier.DialTimeout,
		Plan:    Plan{Mode: m, Dial: pool.Dial{Kind: p.Kind, Patience: carrier.DialTimeout}},
		reserve: modes[m].reserve, spread: modes[m].spread, urgent: m != Steady && m != Degraded,
	}
}
