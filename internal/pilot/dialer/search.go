package dialer

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// The search for a disguise that does not freeze: when its dials go, what each teaches, and what the fleet is told.

const (
	// instantFreezeWeight is what a carrier counts for if it froze before it was of any use.
	instantFreezeWeight = 3
	// trialTime is the longest that one trial holds up the next.
	trialTime = 6 * time.Second
	// stallTime is longer than most handshakes take from their first answer, even at heavy loss.
	stallTime = 2 * time.Second
	// newsLife is about how long a crowd takes to try its names once more.
	newsLife = 10 * time.Second
)

func lasting(c *pool.Carrier) bool { return c.Alive() && c.Validated }

// paceSearch times a dial in search of a disguise, and reports whether it is wanted whatever the mode says.
// A promising one goes at once. Any other waits for the last to be decided, and leaves a dial for the lead that its Welcome may bring.
func (s *Situation) paceSearch(w *want) (wanted bool) {
	searches := w.prospect.evasive && !w.lastCall && w.Errand == NoErrand
	otherTrouble := s.Wait || s.OtherRelays || s.Pool.Congested
	if !searches || otherTrouble || s.Pool.Any(lasting) {
		return false
	}
	testing := s.Pool.Any(func(c *pool.Carrier) bool { return c.Evasive && c.State != pool.Failed })
	notBefore, reserve := s.Now, 0
	switch {
	case w.prospect.promising() && s.Pool.Any(func(c *pool.Carrier) bool {
		return c.State != pool.Failed && s.prospect(c.Disguise).chance >= promising && c.Evasive
	}):
		// The leads may be out of date.
		if reserve = 2; w.prospect.chance < 2*promising {
			notBefore = s.History.last + trialTime
		}
	case w.prospect.promising(), len(s.Directory.Names()) == 0 && !s.History.allFreeze:
	case testing:
		notBefore, reserve = s.History.last+trialTime, 1
	case s.History.allFreeze:
	default:
		reserve = 1
	}
	notBefore = max(notBefore, s.Pool.Budget.Opens(s.Now, dial.Need{Since: s.Now, Reserve: reserve}))
	if s.Pool.Outage() {
		notBefore = min(notBefore, s.Pool.Budget.Promised())
	}
	w.notBefore, w.reserve, w.urgent, w.Leisurely = max(w.notBefore, notBefore), 0, true, false
	w.spread = min(w.spread, modes[Outage].spread)
	if w.Victim == nil {
		w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.State == pool.Failed })
	}
	return w.prospect.promising()
}

// needsNews reports whether the next dial should ask for leads, in place of trying that prospect.
// Over TCP the handshake often uses up the allowance, so that a failed trial brings no Welcome.
func (s *Situation) needsNews(p prospect) bool {
	h := s.History
	asked := slices.ContainsFunc(h.tries, func(t try) bool { return !t.Kind.Ordered() })
	stale := s.Now > h.guided+2*newsLife || s.Now > h.guided+newsLife && h.last > h.guided
	return p.evasive && !p.promising() && len(s.Directory.Names()) > 0 && stale && !asked
}

// Guided says that a Welcome has brought the fleet's leads.
func (h *History) Guided(now Time) { h.guided = now }

// stalls reports whether the dial c has been answered, and should have finished by now.
func stalls(now Time, c *pool.Carrier) bool {
	return c.Answered && now > c.Dialled+time.Duration(c.Kind.RoundTrips()+1)*shortDial/2
}

// stallsAt returns when the handshake of the answered dial c casts doubt on its hello.
func (s *Situation) stallsAt(c *pool.Carrier) Time {
	return c.AnsweredAt() + stallTime + 4*s.History.rtt
}

// fullHelloStalls reports whether a client with no lasting carrier has reason to use the small hello.
// The full one may be dropped, or take too much of the allowance.
func (s *Situation) fullHelloStalls() bool {
	stalling := func(c *pool.Carrier) bool {
		slow := c.State == pool.Dialing && c.Answered && s.Now >= s.stallsAt(c)
		return slow && hasFullHello(c) || s.History.crowdedOut(s.Now, c)
	}
	at := s.History.fullHelloStalled
	return (at != 0 && s.Now < at+5*dial.Window || s.Pool.Any(stalling)) && !s.Pool.Any(lasting) && !s.Pool.Congested
}

// countsPackets reports whether the censor seems to allow so few packets that a full hello would leave none for a user.
func (s *Situation) countsPackets() bool {
	return !s.Pool.Any(lasting) && s.Pool.Any(func(c *pool.Carrier) bool { return c.FrozeAtOnce(s.Now) })
}

func hasFullHello(c *pool.Carrier) bool { return c.Kind.Ordered() && !c.Hello.Small }

// crowdedOut reports whether c's handshake left too little of an allowance for a user, or in a trial for the Welcome.
func (h *History) crowdedOut(now Time, c *pool.Carrier) bool {
	return hasFullHello(c) && c.FrozeAtOnce(now) && (!c.Evasive || h.guided < c.Dialled)
}

// tryPlainer has w give up a spare, now and then, to see whether a disguise that is preferred works too.
// It dials that spare's relay, which is known not to freeze by its address. Until it has done so once,
// the search may only have met a better address, so the usual disguise does not wait.
func (s *Situation) tryPlainer(w *want, n census) bool {
	const prior, least = 0.3, 0.1
	used := w.prospect
	if !used.evasive || n.trusted < max(n.kept, 2) || !s.Pool.InUse {
		return false
	}
	ownName, ownBrowser := used.Disguise, carrier.Disguise{Kind: used.Kind, Name: used.Name}
	ownName.Name = ""
	for _, d := range []carrier.Disguise{{}, {Name: used.Name}, ownName, ownBrowser} {
		own := s.History.Record.Trial(s.Now, d)
		waits := own != nil && s.Now < own.Rested() || s.Now < s.History.last+dial.Window/2 || n.kept < min(s.size(), len(s.Directory.Relays()))
		first := d.Usual() && !s.History.retriedUsual && n.kept >= s.size()-1 && !s.Doomed(d)
		if d == used.Disguise || waits && !first || s.isBlocked(d.Kind) {
			continue
		}
		if s.lead(d).Chance(prior) >= least || s.History.luck%exploreEvery == 0 {
			w.prospect, w.Dial.Kind, w.spread = prospect{Disguise: d, evasive: true}, d.Kind, 0
			w.reserve, w.Victim = 3, s.leastValuable((*pool.Carrier).Up)
			w.relay = &w.Victim.Relay
			return true
		}
	}
	return false
}

// noteDisguise counts a carrier's silence against its disguise, unless another in the same still works.
// It cannot wait to know whose fault that was, so it takes the count back if the carrier revives.
func (h *History) noteDisguise(now Time, p *pool.Pool, c *pool.Carrier, from pool.State) {
	stalled := c.State == pool.Closed && from == pool.Dialing && stalls(now, c)
	if c.State == pool.Closed && from == pool.Failed && h.crowdedOut(now, c) {
		h.fullHelloStalled = now
	}
	switch {
	case !c.Relay.Addr.IsValid():
	case stalled && hasFullHello(c):
		h.fullHelloStalled = now
	case from == pool.Failed && c.Alive() && c.Validated:
		h.Record.Lasted(now, c.Disguise, c.Hello.Small && !c.Lean)
	case from == pool.Failed && c.Alive():
		h.Record.Froze(now, c.Disguise, -instantFreezeWeight)
	case c.State != pool.Failed && !stalled, p.Congested, c.State == pool.Failed && c.Reason != "":
	case !c.Evasive && (c.Validated || c.Heard > c.Dialled+dial.Window):
	case p.Any(func(o *pool.Carrier) bool { return o.Disguise == c.Disguise && o.Alive() && o.Trusted() }):
	case c.Disguise.Name == "":
		h.countFreeze(now, c)
	default:
		h.Record.Froze(now, c.Disguise, 1)
	}
}

// freezesOf returns what c's freeze counts for. Censors that allow only a few packets mostly go by the
// disguise, and others by the address. But a handshake's repeats can use up an allowance of bytes too.
func (h *History) freezesOf(now Time, c *pool.Carrier) int {
	switch {
	case c.Evasive && !c.Validated:
		return instantFreezeWeight
	case !c.FrozeAtOnce(now) || now < h.lenientUntil:
	case !c.Repeated:
		return instantFreezeWeight
	case c.Carried() < carrier.MaxPayload/2:
		return instantFreezeWeight - 1
	}
	return 1
}

// countFreeze takes one under a relay's own name. If it shows no limit on packets, those just before it showed none either.
func (h *History) countFreeze(now Time, c *pool.Carrier) {
	n := h.freezesOf(now, c)
	switch {
	case !c.Disguise.Usual() || c.Evasive:
	case n > 1:
		h.surplus += n - 1
	case !c.FrozeAtOnce(now):
		n, h.surplus, h.lenientUntil = 1-h.surplus, 0, now+dial.Window
	}
	h.Record.Froze(now, c.Disguise, n)
}

// pardonUsual follows a freeze. One beside a lasting carrier in the same disguise went by address, and so may those that began the search.
func (h *History) pardonUsual(now Time, p *pool.Pool, c *pool.Carrier) {
	usual := h.Record.Trial(now, carrier.Disguise{})
	if usual != nil && c.Evasive && p.Any(func(o *pool.Carrier) bool { return o.Disguise == c.Disguise && lasting(o) }) {
		h.Record.Froze(now, usual.Disguise, -instantFreezeWeight)
	}
}

// tellsOfRelay reports whether c's outcome is its relay's doing, and not that of its disguise.
// Otherwise a change in the censor's list would have every relay believe that it was blocked.
func tellsOfRelay(p *pool.Pool, c *pool.Carrier, outcome dial.Outcome) bool {
	if outcome == dial.Unreachable && c.Confirmed {
		alike := func(o *pool.Carrier) bool {
			sameAndProven := o.Disguise == c.Disguise && o.Validated
			bothPlain := o.Disguise.Plain() && c.Disguise.Plain()
			return o != c && o.Alive() && (sameAndProven || bothPlain)
		}
		return p.Any(alike) || !p.Any(func(o *pool.Carrier) bool { return !o.Disguise.Plain() })
	}
	return c.Disguise.Plain() || outcome != dial.Proven && outcome != dial.Froze
}

// Fill completes a ballot with the client's recent results, the latest first.
func (s *Situation) Fill(b advice.Ballot) advice.Ballot {
	record := &s.History.Record
	for _, t := range slices.Backward(record.Trials()) {
		inUse := s.Pool.Any(func(c *pool.Carrier) bool { return c.Disguise == t.Disguise && lasting(c) })
		if inUse || s.Now < t.At+advice.BallotLife {
			b.Results = append(b.Results, advice.Result{Disguise: t.Disguise, Worked: t.Worked(), Small: t.Small})
		}
	}
	untried := 0
	for _, name := range s.Directory.Names() {
		if !slices.ContainsFunc(record.Trials(), func(t ways.Trial) bool { return t.Name == name && !t.Worked() }) {
			untried++
		}
	}
	b.Network, b.More = record.Network(), untried < 3 // one is being tried, and the next Welcome may be lost
	return b
}
