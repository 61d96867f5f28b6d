package pool

import (
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// A censor may freeze a connection after 16 to 20 KB, or about 25 packets. So that
// no request meets that, a new carrier asks its relay for large pongs until it has
// brought well over as much. To an observer it loads a small page.

const (
	validBytes, validPackets = 34 << 10, 32
	// leastAllowance is the least that a carrier brings before it freezes.
	leastAllowance = 3 << 10

	fillerSize = 1100
	// fillerWindow large pongs are asked for at a time, at least fillerGap apart.
	fillerWindow = 24
	fillerGap    = 5 * time.Millisecond
	// Over UDP, with no queue in sight, they go fillerBatch together, which wakes both ends less often.
	fillerBatch = 4
)

type validation struct {
	bytes, packets int  // that have arrived
	filling        int  // large pongs that are on the way
	filled         Time // when the last was asked for
}

// Carried returns how much c has brought, up to what validates it.
func (v *validation) Carried() int { return v.bytes }

// Stalled reports whether c has most likely frozen in its validation, though it has yet to fail.
func (c *Carrier) Stalled(now Time) bool {
	return !c.Validated && c.filled > c.Heard && c.misses > fillerWindow/2 && now > c.Heard+minGap+2*c.timeout()
}

// countPassed reports whether that packet has validated c.
func (p *Pool) countPassed(now Time, c *Carrier, size int) bool {
	c.bytes, c.packets = c.bytes+size, c.packets+1
	if c.Validated = c.bytes >= validBytes && c.packets >= validPackets; c.Validated {
		c.filling = 0
		p.owner.Judged(now, c, dial.Proven)
	}
	return c.Validated
}

// thawAfter is far longer than a carrier in use lasts where all freeze.
const thawAfter = 45 * time.Second

// convalescence is how long a link that was overrun is spared the filler.
const convalescence = 2 * time.Minute

// validating reports whether c is owed filler. The allowance of a client's only
// carrier is left to its user, and the first Welcome may make the filler needless.
func (p *Pool) validating(c *Carrier) bool {
	// Where all are thought to freeze, one that has served a user for long may show that they no longer do.
	if p.AllFreeze && !c.Validated && c.State == Active {
		return c.usedAt > c.Dialled && c.measured > c.Dialled+thawAfter
	}
	if c.Validated || c.Vouched || !c.Alive() || c.Path == NoPath || c.Unfit != "" || p.AllFreeze || p.SaveData && !c.Again || p.Congested || p.convalescent {
		return false
	}
	return p.Any(func(o *Carrier) bool { return o != c && o.Alive() && (o.Trusted() || !c.Expected.Bad()) })
}

func (p *Pool) validate(now Time, c *Carrier) {
	if !p.validating(c) {
		c.filling = 0
		return
	}
	// A slow link shows as a queue, and then gets less.
	gap := max(fillerGap, (c.latest-c.least-2*c.noise)/2)
	if c.filling >= fillerWindow || c.bytes+c.filling*fillerSize/2 > validBytes+2*fillerSize {
		if !p.due(now, c.filled+c.timeout()) || c.Heard < c.filled-c.timeout()/2 && !p.due(now, c.filled+minGap) {
			return
		}
		c.filling = fillerWindow / 2 * min(max(validBytes-c.bytes, 0)/(validBytes/2), 1) // the others were lost
	}
	batch := 1
	if gap == fillerGap && c.Kind == carrier.QUIC {
		batch, gap = fillerBatch, fillerBatch*fillerGap
	}
	if p.due(now, c.filled+gap) {
		for range batch {
			c.filled, c.filling = now, c.filling+1
			p.Fill(now, c)
		}
		p.due(now, now+gap)
	}
}
