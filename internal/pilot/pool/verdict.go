package pool

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// A failure is held against a relay only if something else worked at the time,
// since the client's own link may have been down. And no carrier is closed for a
// silence in which nobody asked: a failed one first has a retrial, a second round
// of pings while others answer.

const (
	// promptAnswer is how soon a dial is answered if the link was up when it began.
	promptAnswer = 2500 * time.Millisecond
	// A failed carrier is kept in the hope that it revives: briefly if its pings
	// would be all that wakes a radio.
	keepFailed, keepBriefly = 70 * time.Second, 5 * time.Second
	// congestedSilence is how long a congested network may deliver nothing.
	congestedSilence = 12 * time.Second
)

// othersWork reports whether some other carrier has just shown that the network is up.
func (p *Pool) othersWork(now Time, c *Carrier) bool {
	return p.Any(func(o *Carrier) bool {
		recent := now < o.worked+2*maxGap+p.slowTrip || !p.InUse && !o.awaiting()
		return o != c && o.Alive() && o.speaksFor(c) && o.worked > max(c.since, c.Dialled) && recent
	})
}

// owedRetrial reports whether c has failed, and has yet to ignore enough pings while others answer.
func (p *Pool) owedRetrial(now Time, c *Carrier) bool {
	return c.State == Failed && !c.Kind.Ordered() && !c.flow.Parked && c.ignored < p.tries() && p.othersWork(now, c)
}

// judge decides whose fault c's silence is, and closes it when there is no more hope.
func (p *Pool) judge(now Time, c *Carrier) {
	switch {
	case c.State == Dialing:
		p.judgeDial(now, c)
	case c.State != Failed:
	case c.Judged:
		keep, frozen := keepFailed, !c.Validated && !c.Kind.Ordered()
		switch {
		case frozen && (p.Outage() || p.AllFreeze):
			keep = 0 // its pings would only take a place in the budget
		case frozen:
			keep = failAfter // for a retrial
		case !p.InUse:
			keep = keepBriefly
		}
		if (!p.Outage() || frozen) && p.due(now, c.Changed+keep) {
			p.Close(now, c, "silent")
		}
	case !p.othersWork(now, c):
	case p.cutShort(c) && !c.Kind.Ordered() && (p.AllFreeze || c.filled > c.Heard-minGap):
		p.blame(now, c, dial.Froze)
	case p.askedAgainBy(c) > c.Changed+keepFailed:
		if p.due(now, c.Changed+keepFailed) {
			p.Close(now, c, "silent")
		}
	case (c.ignored >= p.tries() || c.Kind.Ordered()) && p.due(now, max(c.Changed+p.patience(c), p.askedAgainBy(c))+p.slowTrip):
		if c.Validated || c.bytes < leastAllowance && c.Heard > c.Dialled+carrier.DialTimeout {
			p.blame(now, c, dial.Unreachable)
		} else {
			p.blame(now, c, dial.Froze)
		}
	}
}

// askedAgainBy returns when TCP has surely resent on c since the last outage, or 0 if c did not sit through one.
// TCP doubles its wait each time, so after an outage it can stay silent for as long again.
func (p *Pool) askedAgainBy(c *Carrier) Time {
	ended := p.uplink.Ended()
	if !c.Kind.Ordered() || c.State != Failed || ended <= c.Changed {
		return 0
	}
	return ended + (ended - c.Changed) + failAfter
}

// patience is how long a failed carrier may yet be healthy. At heavy loss TCP
// falls silent for seconds, several times a minute.
func (p *Pool) patience(c *Carrier) time.Duration {
	switch {
	case !c.Kind.Ordered() && p.Congested:
		return congestedSilence
	case !c.Kind.Ordered():
		return failAfter
	case c.filled > c.Heard-failAfter && !c.Validated, c.SingledOut:
		return 2 * failAfter
	case c.Trusted():
		return time.Minute
	}
	return 20 * time.Second
}

// cutShort reports whether c stopped as a frozen carrier does: while it was being
// validated, or young, by itself and after as much as censors allow.
func (p *Pool) cutShort(c *Carrier) bool {
	if c.Validated || p.Congested || !c.Confirmed && !p.AllFreeze && !c.Repeated {
		return false
	}
	together := func(o *Carrier) bool { return o != c && o.State == Failed && (o.Heard-c.Heard).Abs() < maxGap }
	if p.Any(func(o *Carrier) bool { return o.Validated && together(o) }) {
		return false
	}
	if p.AllFreeze || c.filled > c.Heard-minGap {
		return true
	}
	spentAllowance := c.bytes >= leastAllowance || c.Repeated && c.Heard < c.answeredAt+maxGap
	young := c.Heard < c.Dialled+dial.Window
	return spentAllowance && young && !p.Any(together)
}

// judgeDial gives up a dial that has had its time, which is less if other relays answer.
func (p *Pool) judgeDial(now Time, c *Carrier) {
	if c.unsent {
		return // a slow disk or processor is no silence of the relay's
	}
	repeats := c.Dialled + c.silentFor()
	if c.Answered {
		repeats = c.answeredAt + failAfter // its handshake no longer answers anything
	}
	// One from well before an outage must fall silent at once, for the sake of the dial that is promised.
	old := p.Outage() && c.Dialled < p.uplink.Began()-dial.UnderWay
	mayLookNew := !p.CanAsk() && (!c.Answered || c.Kind.Movable())
	if mayLookNew && (old || p.due(now, repeats) && p.Budget.Fits(now, c.flow) > now) {
		p.Close(now, c, c.timeoutReason())
		return
	}
	if c.Answered {
		return
	}
	if c.Wary && p.linkInDoubt(now, c) && p.due(now, repeats) {
		p.Close(now, c, c.timeoutReason())
		return
	}
	patience := promptAnswer
	if c.Kind.Ordered() {
		patience = 3 * promptAnswer // TCP repeats its first packet only once a second
	}
	if !p.Congested && p.due(now, c.Dialled+p.answerDue(patience)) && p.othersWork(now, c) {
		p.blame(now, c, dial.Unreachable)
	}
	if !p.InUse && p.CanAsk() {
		p.callWitness(now, c)
		c.Patience = min(c.Patience, failAfter+p.slowTrip) // it has the turn, and nothing vouches for it meanwhile
	}
	if c.Judged || p.due(now, c.Dialled+c.Patience) {
		p.Close(now, c, c.timeoutReason())
	}
}

// linkInDoubt reports whether no relay has been heard since the dial c was overdue, and if so asks them.
func (p *Pool) linkInDoubt(now Time, c *Carrier) bool {
	overdue := c.Dialled + dial.HelloTime
	if !p.InUse || !p.due(now, overdue) || p.heard >= overdue {
		return false
	}
	for _, o := range p.Carriers {
		if o.Alive() {
			o.Check(now)
		}
	}
	return true
}

// callWitness pings an idle session's tls carriers, which need no turn, once the dial c is overdue.
// Otherwise nothing would show that the link was up, and UDP would be tried again and again.
func (p *Pool) callWitness(now Time, c *Carrier) {
	for _, o := range p.Carriers {
		if o.Alive() && !o.Kind.Movable() && o.worked <= c.Dialled && p.due(now, c.Dialled+time.Second) {
			o.Check(now)
		}
	}
}

// judgeIgnored takes fresh word from c's relay. An idle session's dial has the turn, so that nothing vouches
// for the link meanwhile. Round trips just before it and just after it do instead.
func (p *Pool) judgeIgnored(now Time, c *Carrier) {
	if d := p.ignoredDial; d != nil && c.Kind == d.Kind && c.Alive() && now < d.Changed+promptAnswer {
		p.blame(now, d, dial.Unreachable)
	}
	p.ignoredDial = nil
}

// judgeClosed remembers a carrier that seems to have frozen or been ignored, with nothing to compare it with.
func (p *Pool) judgeClosed(now Time, c *Carrier) {
	if c.Unanswered() && !p.InUse && now >= c.Dialled+promptAnswer && p.answered > c.Dialled-dial.Fresh {
		p.ignoredDial = c
	}
	stalled := c.State == Dialing && c.Answered && !c.Kind.Ordered() // loss can make a handshake use up an allowance
	if !c.Judged && (stalled || c.State == Failed && p.cutShort(c)) {
		p.suspects = append(p.suspects[max(len(p.suspects)-Size, 0):], c)
	}
}

// witness takes a dial's first answer. If it was prompt, the network was up when
// the carriers before it were cut short.
func (p *Pool) witness(now Time, by *Carrier) {
	suspects := slices.Concat(p.suspects, p.Carriers)
	p.suspects = nil
	if now > by.Dialled+promptAnswer {
		return
	}
	for _, c := range suspects {
		// Every dial since it stopped has been answered.
		unbroken := p.lastUnanswered < c.Heard
		if !c.Judged && unbroken && (c.State == Closed || c.State == Failed && p.cutShort(c)) {
			p.blame(now, c, dial.Froze)
		}
	}
}

func (p *Pool) blame(now Time, c *Carrier, outcome dial.Outcome) {
	if !c.Judged {
		c.Judged = true
		if outcome == dial.Froze && c.bytes >= leastAllowance { // with less, its relay may be one that says nothing
			p.Budget.Froze(now, c.flow)
		}
		p.owner.Judged(now, c, outcome)
	}
}

// acquit clears the name of a carrier that has revived.
func (p *Pool) acquit(now Time, c *Carrier) {
	if c.Judged && c.Validated {
		p.owner.Judged(now, c, dial.Proven)
	}
	c.Judged = false
}
