package pool

import "time"

// A radio link can pass nothing for seconds, and a neighbour can fill a queue as long. Every
// carrier then falls silent, as it would if all were blocked, and each must fail in its three
// seconds. But a dial gains nothing there, and a full pool closes a sound carrier to make it.
// So on a link that has shown such delays, the verdict and the dial come as late as is promised.

const (
	// stallSign is a delay of all carriers that marks such a link, for stallMemory.
	stallSign, stallMemory = 400 * time.Millisecond, 5 * time.Minute
	// A pong is overtaken if a round trip that began so much later has ended before it.
	overtaking, overtakenMemory = stallSign / 2, 30 * time.Second
	// longestStall is the silence after which it is treated like any other.
	longestStall = 2 * failAfter
)

// noteStall takes the pong of a ping that left on c at asked. If it is late and no later round trip
// has overtaken it, the whole link held it up. Loss cannot look like that, except over TCP.
func (p *Pool) noteStall(now Time, c *Carrier, asked Time) {
	switch {
	case c.Kind.Ordered():
	case p.worked > asked+overtaking && c.Delay() > overtaking:
		c.overtakenUntil = now + overtakenMemory
	case c.Delay() > stallSign:
		p.stallsUntil = now + stallMemory
	}
}

// SharesDelays reports whether c's delays seem to be those of the whole link. Whichever
// carrier was sampled during a stall would otherwise look slower than the rest.
func (p *Pool) SharesDelays(now Time, c *Carrier) bool {
	return !c.Kind.Ordered() && now < p.stallsUntil && now >= c.overtakenUntil
}

// MayStall reports whether a silence of all carriers is more likely the link's than a censor's.
func (p *Pool) MayStall(now Time) bool {
	if !p.InUse || now >= min(p.stallsUntil, p.worked+longestStall) {
		return false
	}
	together := 0
	for _, c := range p.Carriers {
		if c.Up() && c.Validated && !c.Kind.Ordered() && c.worked > p.worked-failAfter {
			together++
		}
	}
	return together > 1
}
