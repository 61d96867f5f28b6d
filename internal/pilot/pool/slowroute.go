package pool

import (
	"time"

	"larchway.example/larchway/internal/carrier"
)

// Where a round trip takes nearly three seconds or more, no pong can show that a carrier has worked within
// the last three. Each pong then earns its carrier time for the next, and dials wait as long as the link needs.
// A frozen carrier is noticed that much later, so the link must first be shown to be slow: by pongs
// that stay late, or by a dial that was answered late although it had asked only once. One prompt answer
// from any relay ends that. See journal/bugs/a-slow-round-trip.md.

// A route is slow once its round trips have been for so long: longer than a
// sender takes to drain a queue of its own making, unless several carriers agree.
const slowFor, sharedSlowFor = 15 * time.Second, 3 * time.Second

// SlowTrip returns the link's round trip if it is known to be slow, and otherwise zero.
func (p *Pool) SlowTrip() time.Duration { return p.slowTrip }

// AnswerTime returns how long c's dial waited for its first answer. Its round trip was no longer than that.
func (c *Carrier) AnswerTime() time.Duration { return max(c.answeredAt-c.Dialled, 0) }

func (p *Pool) hasQuickCarrier() bool {
	return p.Any(func(c *Carrier) bool { return c.Alive() && c.latest < quickRoute && c.firstTrip == 0 })
}

// timeAnswer takes the first answer to c's dial.
func (p *Pool) timeAnswer(c *Carrier) {
	took := c.AnswerTime()
	askedOnce := took < c.silentFor()
	switch {
	case c.Dialled < p.resumed:
	case took < quickRoute && !c.Kind.Ordered(): // a proxy nearby may have answered a SYN
		p.slowTrip = 0
	case took >= tooSlow && askedOnce && !p.hasQuickCarrier():
		p.slowTrip = took
	}
}

// answerDue returns how long a dial may be ignored before its relay is blamed, given how long on a quick link.
// That must be before the dial times out, or a kind that is blocked would be tried for ever.
func (p *Pool) answerDue(quick time.Duration) time.Duration {
	const latest = carrier.DialTimeout - minGap
	if p.slowTrip+time.Second > latest {
		return quick + p.slowTrip // no relay could have answered in time
	}
	return min(quick+p.slowTrip, latest)
}

// awaitFirstPong gives a carrier that has just come up on a slow link the time for one round trip.
func (p *Pool) awaitFirstPong(c *Carrier) {
	if p.slowTrip > 0 && c.AnswerTime() >= slowRoute {
		c.firstTrip = c.AnswerTime()
	}
}

// allowForIdleness does the same in an idle session, which has no earlier ping on its way.
func (p *Pool) allowForIdleness(c *Carrier) {
	if !p.InUse {
		c.firstTrip = p.slowTrip * 5 / 4
	}
}

// timePong takes the pong of a ping that left on c at asked, once c's delay has been updated.
func (p *Pool) timePong(now Time, c *Carrier, asked Time) {
	c.firstTrip = 0
	if c.latest < quickRoute {
		c.slowSince, p.slowTrip = 0, 0 // not sooner: false alarms on the way down would keep a crowd's queue full
		return
	}
	if c.latest >= slowRoute && c.slowSince == 0 {
		c.slowSince = now
	}
	if !p.showsSlowRoute(now, c, asked) {
		return
	}
	p.slowTrip = c.latest
	switch {
	case c.latest < tooSlow:
	case p.Congested:
		c.since = now
	case c.Kind.Ordered():
		c.since = now // pongs pause whenever other messages fill TCP's window, which is small after its time-outs
	default:
		c.since = max(c.since, now+leastPatience-failAfter)
	}
}

// showsSlowRoute reports whether c's latest pong is late because of the link. The pongs that were
// queued when it first revived may be the last before a freeze, and show nothing.
func (p *Pool) showsSlowRoute(now Time, c *Carrier, asked Time) bool {
	if c.slowSince == 0 || asked < c.slowRevived || p.hasQuickCarrier() {
		return false
	}
	lasted := now - c.slowSince
	shared := p.Congested || p.Any(func(o *Carrier) bool { return o != c && o.slowSince > 0 })
	return p.slowTrip > 0 || lasted > slowFor || shared && lasted > sharedSlowFor
}

// AnswersLate reports whether relays go on answering in an outage, though too late to end it.
func (p *Pool) AnswersLate(now Time) bool {
	return p.Outage() && p.answered > p.Began() && now < p.answered+failAfter
}
