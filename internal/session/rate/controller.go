// Package rate finds how fast a session may send, on links whose rate varies and
// where loss alone says nothing about congestion.
//
// Receipts clock the sender. Each one dates the newest packet that has arrived,
// which gives the link's capacity (capacity.go) and its queue. The sender paces
// itself to hold that queue at a target (target.go), and stops when a round trip's
// worth is in flight (flight.go). So a link that slows down holds it back at once.
//
// A delay that a pause does not shorten is the route's (pause.go).
// A queue that stands though we yield is someone else's (standing.go), and the sender then
// competes for half of the link (compete.go, dispersion.go). A policer shows no queue
// at all, and is found by asking whether sending less loses less (policer.go, dip.go).
// Jitter is told from a short queue (jitter.go), and a long one makes the link late (late.go).
package rate

import (
	"time"

	"larchway.example/larchway/internal/base/pacing"
)

const (
	packet = 1280 // bytes on the wire, for the constants that count packets

	minRate, maxRate = 4 * packet, 5e9 // bytes a second
	// Below thinRate, one packet of our own makes a longer queue than senders like us keep.
	thinRate = 15 * packet
	// referenceRate is the one for which constants that scale with the rate are stated.
	referenceRate = 2.5e6

	// minRound keeps decisions from following scheduler noise on short paths.
	minRound = 5 * time.Millisecond
	// LongQueue is far more than the controller ever keeps by choice.
	LongQueue = 400 * time.Millisecond

	// Answers do not wait for the pacer, and on a slow link can outrun it for good.
	maxDebt = 500 * time.Millisecond
	// Until a session has sent youngBytes, its estimates are mostly guesses. The slower ones take learningBytes.
	youngBytes, learningBytes = 512 << 10, 2 << 20
)

// Controller paces what the unordered paths of one uplink send. Sizes are bytes on
// the wire, rates are bytes a second, and both include what the link will lose.
// Make one with NewController.
type Controller struct {
	loss        Loss
	flight      flight
	capacity    capacity
	target      target
	pause       pause
	standing    standing
	competition competition
	link        dispersion
	policer     policer
	burst       burstLimit
	jitter      jitter
	fades       fades

	round    time.Duration // the least recent round trip
	rtt      time.Duration // smoothed
	noise    time.Duration // in one-way delays
	last     reading
	rerouted bool // for Delayed to report

	rate, urgentRate float64 // at which packets are paced
	pacer            pacing.Pacer
	sequence         uint32
	sentAt           time.Duration
	sleepTo          time.Duration
	heldTo           time.Duration // packets sent until then were held back by the pacer
}

// reading is what a receipt says of the newest packet that has arrived.
type reading struct {
	Stamp
	delay time.Duration // one way, above the least
	queue time.Duration // the part of it that the packet and its own burst do not explain
}

// NewController returns a controller for a path with about that round trip.
func NewController(rtt time.Duration) *Controller {
	c := &Controller{burst: burstLimit{length: firstBurst}}
	c.Start(rtt)
	return c
}

// Start sets the first rate from the first round trip measured.
func (c *Controller) Start(rtt time.Duration) {
	c.round = max(rtt, minRound)
	c.rtt, c.flight.trip, c.flight.usualTrip = c.round, c.round, c.round
	c.rate = startRate(c.round)
	c.capacity, c.standing = capacity{rate: c.rate}, standing{before: c.rate}
	c.fades = fades{shared: c.fades.shared}
}

// Forget says that the link may be a new one. It starts afresh if the rate is below a new session's.
func (c *Controller) Forget(now, rtt time.Duration) {
	c.flight.forget()
	if c.capacity.rate >= startRate(max(rtt, minRound)) {
		return
	}
	c.Start(rtt)
	c.pacer, c.sleepTo, c.competition, c.policer = pacing.Pacer{}, now, competition{}, policer{}
	c.last = reading{Stamp: Stamp{At: now, Total: c.flight.total}}
}

// Loss returns the loss that repair should be sized for.
func (c *Controller) Loss() *Loss { return &c.loss }

// Rate returns the rate to plan by.
func (c *Controller) Rate() float64 { return c.policer.cap(c.capacity.expected()) }

// Pace is Rate, but next to nothing while the link has stopped.
func (c *Controller) Pace(now time.Duration) float64 {
	if c.stopped(now) {
		return minRate
	}
	return c.Rate()
}

// Bytes returns how much is sent in d.
func (c *Controller) Bytes(d time.Duration) int { return int(min(c.Rate()*d.Seconds(), 1<<30)) }

// Time returns how long n bytes take to send.
func (c *Controller) Time(n int) time.Duration { return pacing.Transmit(float64(n), c.Rate()) }

func (c *Controller) young() bool { return c.flight.total < youngBytes }

// Within reports whether a packet that left now would be at most so far ahead of its time.
func (c *Controller) Within(now, ahead time.Duration) bool { return c.pacer.Ready(now + ahead) }

// Ready reports whether the pacer lets such a packet leave, and if not, when to
// ask again. Call it only with a packet to send.
func (c *Controller) Ready(now, ahead time.Duration) (ok bool, wake time.Duration) {
	if now+ahead < c.sleepTo {
		return false, c.sleepTo - ahead
	}
	if c.pacer.Ready(now + ahead) {
		return true, now
	}
	// Waking early, as every arrival would have it, breaks up the batch.
	c.sleepTo = c.pacer.Wake(now + ahead)
	c.heldTo = c.sleepTo - ahead + pacing.Slack
	return false, c.sleepTo - ahead
}

// Sent accounts for a packet, which may ask for a receipt.
func (c *Controller) Sent(now time.Duration, size int, asks bool, h Haste) Stamp {
	rate := c.rate
	if h == Urgent || !asks || h == Awaited && c.competition.on {
		rate = c.policer.cap(max(rate, c.urgentRate))
	}
	if h == Urgent || !asks {
		rate = max(rate, c.leastHurriedRate(now))
	}
	lead, gap := c.pacer.Debt(now), now-c.sentAt
	held := now <= c.heldTo || lead > 0 || c.flight.blocked
	c.pacer.Spend(now, size, rate)
	c.pacer.Forgive(now, maxDebt)
	c.flight.sent(now, size, asks, c.last.delay)
	c.sequence, c.sentAt = c.sequence+1, now
	return Stamp{
		At: now, Total: c.flight.total, Rate: float32(rate), Sequence: c.sequence,
		Paced: held, Full: c.flight.bytes() > c.capacity.rate*c.flight.trip.Seconds()/2,
		Small: size < packet/2, Close: gap < CloseGap, lead: uint16(lead / leadUnit),
	}
}

// Delayed takes the newest packet of a receipt, and its path's meter, unless the
// packet sat through an outage. least is the least round trip of the paths in
// use. It reports whether the route has changed, so that every meter needs a new base.
func (c *Controller) Delayed(now time.Duration, s Stamp, d *Delay, least time.Duration) (rerouted bool) {
	c.round, c.rtt = max(least, minRound), max(d.Smoothed, minRound)
	c.measureNoise(d)
	c.ageBase(now, s, &d.base)
	rerouted, c.rerouted = c.rerouted, false
	return rerouted
}

// Queued then takes how much longer than the least that packet took, even in an outage.
func (c *Controller) Queued(now time.Duration, s Stamp, delay time.Duration) {
	if s.Total <= c.last.Total {
		return // a quicker path has told of a later packet, so this delay is not of the link that all share
	}
	own := s.Lead()
	if !s.Small {
		own += c.Time(packet)
	}
	r := reading{s, delay, delay - scale(own, min(c.share(now), 1))}
	v := c.interval(r)
	c.noteSureQueue(now, r)
	c.flight.measure(now, r, c.last, float64(max(c.Bytes(c.round), min(c.Bytes(usualMemory), yieldBytes))))
	c.capacity.measureStretch(v)
	c.noteOutage(r, v)
	c.judgeQueue(now, r)
	if c.competition.on {
		c.holdShare(now, r, v)
	} else {
		c.measureCapacity(now, r, v)
		c.adjustTarget(now, r)
		c.testDelay(now, r)
	}
	c.capacity.rate = c.policer.cap(min(max(c.capacity.rate, minRate), maxRate))
	if k := &c.capacity; k.rate < thinRate && c.standing.highest > LongQueue {
		k.usual = min(k.usual, k.rate) // this is no brief dip, and what was planned for more would fill the link
	}
	c.followFades(now, r, v)
	c.last, c.loss.overflowing = r, c.nearlyFull(now, r)
	c.steer(now, r)
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
