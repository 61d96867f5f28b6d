package pool

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/dial"
)

// When an idle session's keep-alive goes unanswered, either that relay is blocked or the
// link is down. There is neither time nor room in the budget to ask the other carriers one
// by one. But their relays miss the keep-alive too, and say so with Overdue messages. A
// carrier that hears one goes next, and if none does, it is an outage.

const (
	// overdueMargin is how much later than the keep-alive a relay should miss it.
	overdueMargin = 500 * time.Millisecond
	// overdueWait is how long after the keep-alive the client listens for that.
	overdueWait = 6 * time.Second
	// idleVerdict, from the start of the last round trip, leaves time for the dial that is due at 30 s.
	idleVerdict = 27500 * time.Millisecond
)

// postSentinel chooses the one carrier that is pinged often. For a minute after a dial the budget may not afford
// the probes that would find the end of an outage. A relay must then speak first, so it is told to expect those pings.
func (p *Pool) postSentinel(now Time) {
	wanted := p.Budget.Certain().Free(now) < dial.Limit && !p.SaveData && !p.AllFreeze && !p.Congested
	var best *Carrier
	if i := slices.IndexFunc(p.Carriers, (*Carrier).Sentinel); i >= 0 {
		best = p.Carriers[i]
	}
	for _, c := range p.Carriers {
		// One that has failed keeps its post until another shows that the link is up.
		vacant := best == nil || best.Unfit != ""
		better := vacant || c.Trusted() && !best.Trusted() || !best.Alive() && c.worked > best.Changed
		if better && c.Alive() && c.Kind.Movable() && c.Unfit == "" {
			best = c
		}
	}
	for _, c := range p.Carriers {
		c.sentinel = wanted && c == best
	}
}

// Sentinel reports whether c is pinged more often than an idle session's other carriers.
func (c *Carrier) Sentinel() bool { return c.sentinel }

// keepAlive returns how long c may go unpinged in an idle session.
func (p *Pool) keepAlive(now Time, c *Carrier) time.Duration {
	if c.sentinel {
		return dial.LeastKeepAlive
	}
	return p.Budget.KeepAlive(now)
}

// announce returns the silence after which c's relay is to send Overdue messages, for a ping that leaves now.
func (p *Pool) announce(now Time, c *Carrier) time.Duration {
	c.nextWithin = p.keepAlive(now, c)
	if p.probesOutage(c) && !p.Congested {
		c.nextWithin = 0 // if only the pongs are lost, its relay should go on speaking
	}
	return c.nextWithin + overdueMargin
}

// remind has every carrier pinged before a NAT forgets it, or its relay misses it. Each keeps its own
// time, since keep-alives that coincide would lead an observer from one relay to the others.
// With the data saver they go together instead, so that a phone's radio wakes once for them all.
func (p *Pool) remind(now Time) {
	round := false
	for _, c := range p.Carriers {
		within := p.keepAlive(now, c)
		if c.nextWithin > 0 {
			within = min(within, c.nextWithin)
		}
		usual := within == p.Budget.KeepAlive(now)
		if !c.apart && usual && !p.SaveData {
			// They all fell silent together, so the first wait is of any length.
			c.apart, c.early = true, time.Duration(p.random.Int64N(int64(time.Second*4/5)))
		}
		if c.Alive() && c.checkBy <= c.ponged && p.due(now, c.watched+within-within/time.Millisecond*c.early/1000) {
			c.Check(now)
			round = round || usual && p.SaveData
			c.early = time.Second - p.jitter(time.Second)
		}
	}
	for _, c := range p.Carriers {
		if round || p.missed() > 0 {
			c.Check(now)
			c.apart = false
		}
	}
}

// verdictAt returns when an idle session takes the silence of its relays for an outage.
func (p *Pool) verdictAt() Time {
	at := p.AskBy
	for _, c := range p.Carriers {
		if c.Alive() {
			at = max(at, c.ponged+c.nextWithin+overdueWait)
		}
	}
	if p.Any((*Carrier).Sentinel) {
		at = min(at, p.AskBy+failAfter) // so soon after a dial, there may be no room to ask a carrier unprompted
	}
	return min(at, p.worked+idleVerdict)
}

// misses counts the carriers that have failed in turn since a round trip ended.
type misses struct {
	since Time
	last  Time // when the latest failed
	n     int
}

// noteMiss takes a carrier that is about to fail.
func (p *Pool) noteMiss(now Time, c *Carrier) {
	if c.pinged > p.answered {
		p.turns.misses = misses{p.answered, now, p.missed() + 1}
	}
}

func (p *Pool) missed() int {
	if p.turns.misses.since != p.answered {
		return 0
	}
	return p.turns.misses.n
}

// heardSinceFailure reports whether c's relay has been heard since the last carrier to fail was well overdue.
func (p *Pool) heardSinceFailure(c *Carrier) bool { return c.Heard > p.turns.misses.last-time.Second }

// mayAsk reports whether c may have a turn.
func (p *Pool) mayAsk(now Time, c *Carrier) bool {
	switch missed := p.missed(); {
	case missed == 0 || p.heardSinceFailure(c):
		return true
	case p.due(now, p.AskBy) && now+failAfter < p.verdictAt():
		return true // the exit is about to count the session's five minutes
	default:
		// Its relay may be of a release that sends no Overdue, or a firewall may drop them.
		// If it stays silent, there must still be room for the outage's dial and probes.
		return missed == 1 && p.Budget.Affords(now, dial.Use{Dial: true, Sends: 2 * failAfter})
	}
}

// goesBefore reports whether c should have its turn before other.
func (p *Pool) goesBefore(c, other *Carrier) bool {
	if c.justRevived() != other.justRevived() {
		return c.justRevived() // its three seconds are running
	}
	if p.missed() > 0 && p.heardSinceFailure(c) != p.heardSinceFailure(other) {
		return p.heardSinceFailure(c)
	}
	return c.flow.LastSent() < other.flow.LastSent()
}

// idleOutage reports whether an idle session has waited for a sign of its relays for as long as the promised dial allows.
func (p *Pool) idleOutage(now Time) bool {
	return !p.InUse && p.missed() > 0 && p.due(now, p.verdictAt())
}
