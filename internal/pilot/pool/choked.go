package pool

import "time"

// On a link of a few dozen kbit/s, a spare's filler takes many seconds of the whole rate, and
// the dense pings of four carriers take all of it. Both then push a user's bytes out, and
// lengthen the queue that made the pings look overdue.

const (
	// A carrier is choked for chokedFor after a pong has met chokedQueue, while a backlog moves at under chokedRate bytes a second.
	chokedFor, chokedQueue, chokedRate = 10 * time.Second, stallSign / 2, 24e3
	// Filler then takes chokedShare of the rate, but a packet at least each slowestFiller.
	chokedShare, slowestFiller = 1.0 / 6, 2 * time.Second
)

func (p *Pool) crawls() bool { return p.Backlogged && p.Rate < chokedRate }

// noteChoke takes c's latest pong. A new carrier may never have seen the link without its queue.
func (p *Pool) noteChoke(now Time, c *Carrier) {
	if p.crawls() && p.Any(func(o *Carrier) bool {
		return o.least > 0 && (o == c || !c.Validated) && c.latest > o.least+chokedQueue
	}) {
		c.chokedTo = now + chokedFor
	} else if c.Kind.Ordered() {
		c.chokedTo = 0 // it may only have been resending
	}
}

func (p *Pool) choked(now Time, c *Carrier) bool { return now < c.chokedTo && p.crawls() }

// chokedGap spreads c's filler out if it shares the queue of a choked carrier, or may.
func (p *Pool) chokedGap(now Time, c *Carrier) time.Duration {
	shared := func(o *Carrier) bool { return o.Validated && o.Alive() && p.choked(now, o) }
	if c.latest > 0 && !p.choked(now, c) || !p.Any(shared) {
		return 0
	}
	return time.Duration(min(fillerSize/(chokedShare*p.Rate), slowestFiller.Seconds()) * float64(time.Second))
}
