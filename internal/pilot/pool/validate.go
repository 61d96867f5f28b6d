package pool

import (
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// A censor may freeze a connection after 16 to 20 KB, or about 25 packets. So that
// no request meets that, a new carrier asks its relay for full packets until it has
// brought well over as much. To an observer it loads a small page.

const (
	validBytes, validPackets = 34 << 10, 30
	// leastAllowance is the least that a carrier brings before it freezes.
	leastAllowance = 3 << 10
	// mostUnseen is well under any allowance of bytes.
	mostUnseen = 3 * leastAllowance

	fillerSize = carrier.MaxPayload
	// fillerWindow full packets are asked for at a time, at least fillerGap apart.
	fillerWindow = 24
	fillerGap    = 5 * time.Millisecond
	// Over UDP, with no queue in sight, they go fillerBatch together, which wakes both ends less often.
	fillerBatch = 4
	// Where a validation builds more than harmlessQueue, a spare's takes leisure times as long.
	harmlessQueue, leisure, longestFillerGap = 60 * time.Millisecond, 8, 100 * time.Millisecond
)

type validation struct {
	bytes, packets int           // that have arrived
	uploaded       int           // bytes that were sent while it was still heard
	sentUnseen     int           // and before its first pong
	filling        int           // full packets that are on the way
	filled         Time          // when the last was asked for
	lacked         bool          // some did not come
	queued         time.Duration // the longest queue that they met
}

// GotFiller takes a message that may be one of those asked for.
func (v *validation) GotFiller() { v.filling = max(v.filling-1, 0) }

// Carried returns how much c has brought, up to what validates it.
func (v *validation) Carried() int { return v.bytes }

// Stalled reports whether c has most likely frozen in its validation, though it has yet to fail.
func (c *Carrier) Stalled(now Time) bool {
	return !c.Validated && c.filled > c.Heard && c.misses > fillerWindow/2 && now > c.Heard+minGap+2*c.timeout()
}

// Uploads counts a session's packet that leaves on c.
func (c *Carrier) Uploads(now Time, size int) {
	if !c.Validated && now < c.Heard+minGap/2 {
		c.uploaded += size
	}
	if c.ponged == 0 {
		c.sentUnseen += size
	}
}

// AwaitsAddress reports whether c must take no more of a session's packets until its first pong. If a NAT moved it,
// they could use up the new flow's allowance before its relay could say so, and that flow would never be counted.
func (c *Carrier) AwaitsAddress() bool {
	return c.sentUnseen >= mostUnseen && c.Kind.Movable() && !c.flow.Placed()
}

// AnsweredAt returns when c's dial had its first sign of the relay.
func (c *Carrier) AnsweredAt() Time { return c.answeredAt }

// FrozeAtOnce reports whether c seems to have frozen before it was of any use, as where a censor counts packets.
func (c *Carrier) FrozeAtOnce(now Time) bool {
	silent := !c.Alive() || c.misses > 0 && now > c.Heard+minGap+c.timeout()
	cameUp := c.Answered && c.State != Dialing
	hardlyUsed := c.bytes < leastAllowance && c.uploaded < 3*leastAllowance && c.Heard < c.answeredAt+failAfter
	return cameUp && hardlyUsed && silent
}

// Succeeds reports whether c was dialled to get round the early freeze of o, and has come up.
func (c *Carrier) Succeeds(o *Carrier) bool {
	return (c.Evasive || c.Hello.Small) && c.Alive() && c.Dialled > o.Heard && o.FrozeAtOnce(c.Heard)
}

func (c *Carrier) frozeAsExpected(now Time) bool {
	return (c.Expected.Bad() || c.Evasive) && c.FrozeAtOnce(now)
}

// countPassed reports whether that packet has validated c.
func (p *Pool) countPassed(now Time, c *Carrier, size int) bool {
	c.bytes, c.packets = c.bytes+size, c.packets+1
	c.Validated = c.bytes >= validBytes && c.packets >= validPackets
	if c.Validated {
		c.filling = 0
		p.owner.Judged(now, c, dial.Proven)
	}
	return c.Validated
}

// thawAfter is far longer than a carrier in use lasts where all freeze.
const thawAfter = 45 * time.Second

// testAfter is how long the allowance of a lone carrier with an untested disguise is left to its user.
const testAfter = 3 * time.Second

// convalescence is how long a link that was overrun is spared the filler.
const convalescence = 2 * time.Minute

// validating reports whether c is owed filler. The allowance of a client's only
// carrier is left to its user, and the first Welcome may make the filler needless.
func (p *Pool) validating(c *Carrier) bool {
	// Where all are thought to freeze, one that has served a user for long may show that they no longer do.
	hopeless := p.AllFreeze && (!c.Evasive || c.Lean)
	if hopeless && !c.Validated && c.State == Active {
		return c.usedAt > c.Dialled && c.measured > c.Dialled+thawAfter
	}
	needless := c.Validated || c.Vouched || hopeless
	unable := !c.Alive() || c.Path == NoPath || c.Unfit != ""
	tooCostly := p.SaveData && !c.Again || p.Congested || p.convalescent
	if needless || unable || tooCostly {
		return false
	}
	if c.Evasive {
		return p.Any(func(o *Carrier) bool { return o.Alive() && o.Validated }) || c.Heard > c.answeredAt+testAfter
	}
	return p.Any(func(o *Carrier) bool {
		return o != c && o.Alive() && !c.Succeeds(o) && (o.Trusted() || !c.Expected.Bad())
	})
}

// Slow reports a link on which a spare's handshake and validation would delay the user.
func (p *Pool) Slow() bool { return p.leisurelyGap() > 0 }

// leisurelyGap spreads a spare's filler out on a slow link. The queue that earlier
// validations built shows how long it takes over so many bytes.
func (p *Pool) leisurelyGap() (gap time.Duration) {
	for _, o := range p.Carriers {
		if o.Alive() && o.queued > harmlessQueue {
			gap = max(gap, min(leisure*o.queued/fillerWindow, longestFillerGap))
		}
	}
	return gap
}

func (p *Pool) validate(now Time, c *Carrier) {
	if !p.validating(c) {
		c.filling = 0
		return
	}
	// While no carrier is trusted, a user's answers have the first claim on this one's allowance.
	if c.filled == 0 && p.InUse && !p.Any((*Carrier).Trusted) && !p.due(now, c.Changed+c.timeout()) {
		return
	}
	// A slow link shows as a queue, and then gets less.
	queue := c.latest - c.least - 2*c.noise
	c.queued = max(c.queued, queue)
	gap := max(fillerGap, queue/2)
	if p.Any(func(o *Carrier) bool { return o.Validated && o.Alive() }) {
		gap = max(gap, p.leisurelyGap(), p.chokedGap(now, c))
	}
	// One ping asks for a run of packets, as a request would. Where pings are lost, each asks for one, and half are counted on.
	runs, expected := gap == fillerGap && !c.lacked && p.loss.pings < p.loss.pongs+fillerBatch, c.filling*fillerSize/2
	if runs {
		expected += expected / 2
	}
	if c.filling >= fillerWindow || c.bytes+expected > (validPackets+1)*fillerSize {
		if !p.due(now, c.filled+c.timeout()) || c.Heard < c.filled-c.timeout()/2 && !p.due(now, c.filled+minGap) {
			return
		}
		c.filling = fillerWindow / 2 * min(max(validBytes-c.bytes, 0)/(validBytes/2), 1) // the others were lost
		c.lacked, runs = true, false
	}
	pings, run := 1, 1
	switch {
	case runs:
		gap *= carrier.MaxFillerRun * 3 / 4
	case gap == fillerGap && !c.Kind.Ordered():
		pings, gap = fillerBatch, fillerBatch*fillerGap
	}
	if !p.due(now, c.filled+gap) {
		return
	}
	if runs {
		run = carrier.MaxFillerRun - p.random.IntN(carrier.MaxFillerRun/2+1)
	}
	for range pings {
		c.filled, c.filling = now, c.filling+run
		p.ping(now, c, run*fillerSize)
	}
	p.due(now, now+gap)
}
