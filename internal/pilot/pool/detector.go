package pool

import (
	"math"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// A carrier fails when no round trip has begun on it for failAfter. Only a round
// trip puts its clock back, and only to when it began: no freeze, in either
// direction, can be older than that. Pongs, Welcomes and receipts all count.
//
// Loss alone must almost never do that, so enough pings must fit in the time. They
// need not be spread out. The cheapest schedule asks seldom, repeats once for
// each timeout, and goes dense only at a last call.

const (
	// failAfter leaves a margin, for late timers, under the promised 3 s.
	failAfter = 2700 * time.Millisecond
	// outageAfter replaces it when every carrier falls silent at once. Their
	// last call then comes sooner, since a user is waiting for nothing.
	outageAfter = 1600 * time.Millisecond
	// slowRoute is a round trip that could hardly meet failAfter, and quickRoute one that easily does.
	slowRoute, quickRoute = 1900 * time.Millisecond, 1200 * time.Millisecond
	// tooSlow is one that cannot, however often the carrier is pinged.
	tooSlow = failAfter - minGap
	// leastPatience is what a carrier is given after each pong that was too slow.
	leastPatience = 1500 * time.Millisecond

	// A carrier that is relied on is pinged this often, by how long its retries may take.
	minGap, maxGap = 400 * time.Millisecond, 1450 * time.Millisecond
	// Retries are this far apart: if someone waits, at the last call, and at the least.
	denseGap, lastGap, leastGap = 90 * time.Millisecond, 45 * time.Millisecond, 30 * time.Millisecond
	// joinFirst is a Hello's head start on a new tls carrier, where a lost ping
	// would hold it up, and a lost pong the Welcome.
	joinFirst = 650 * time.Millisecond
	// sparseGap is between the pings of a failed carrier.
	sparseGap = time.Second
	// probeGap is between the rounds of an outage's probes. Each may be a new flow, so with its jitter it is still a dial's gap.
	probeGap = dial.Gap * 6 / 5

	// Behind a queue the last call takes shortCall. One ping for it is earned in each spareEvery, and sparePings are saved up.
	shortCall, spareEvery, sparePings = 9 * leastGap, 4 * time.Second, 30

	// The accepted chances that loss alone makes a carrier suspect, and fails it.
	suspectRisk, failRisk = 0.002, 1e-6
)

// A detector is a carrier's failure detector.
type detector struct {
	since   Time // its time runs from then
	worked  Time // when its latest round trip began
	watched Time // its latest packet that must be followed by a pong

	stood     time.Duration // how much of its time does not count; see pauses.go
	firstTrip time.Duration // nor does this, until its next pong; see slowroute.go
	revived   Time          // when it last came back after it had failed
	pinged    Time          // its latest ping
	ponged    Time          // the latest ping that was answered
	first     Time          // it is not pinged before
	watchTo   Time          // it is pinged steadily until then, in use or not
	checkBy   Time          // a pong is wanted soon, for a ping sent since then
	misses    int           // pings since the latest pong
	ignored   int           // pings since it failed, while other carriers worked
	luck      time.Duration // a second, less the jitter of its next ping

	nextWithin time.Duration // the keep-alive that its latest ping told its relay to expect
	early      time.Duration // the next leaves so much early, for each second of that
	apart      bool          // its keep-alives have been set apart from the others'

	usedFrom, usedAt Time // the first and last of a user's bytes since a pause, on any carrier
	heardSince       Time // packets have kept coming since then
	overtakenUntil   Time // it counts as having a queue of its own until then
	chokedTo         Time // see choked.go
	slowSince        Time // round trips have been those of a slow route since then, or 0
	slowRevived      Time // when it first came back in that time
	delay
}

// awaiting reports whether c has sent something that no pong has followed.
func (d *detector) awaiting() bool { return d.watched > d.ponged }

// Unasked reports whether c has failed only because others did, and has ignored no ping itself.
func (c *Carrier) Unasked() bool { return c.State == Failed && !c.awaiting() }

// rely starts the time of a carrier on which nothing has relied, and has it pinged at first.
func (d *detector) rely(now, first Time) {
	if !d.awaiting() {
		d.since, d.checkBy, d.first = now, now, first
	}
}

func (d *detector) restart(now Time) { d.since, d.checkBy, d.misses = now, now, 0 }

// failsAt is never Never. A carrier that owes no answer must still make a round trip
// before a NAT would forget it, so one that gets no turn to try is not relied on for long.
func (c *Carrier) failsAt(inUse bool) Time {
	if !inUse && !c.awaiting() {
		return c.since + dial.NATTimeout + failAfter
	}
	return c.since + c.stood + c.firstTrip + failAfter
}

// Check has c pinged now, and until it answers.
func (c *Carrier) Check(now Time) {
	if c.checkBy <= c.ponged {
		c.checkBy = now
	}
}

// Used says when a user's last byte passed, on any carrier.
func (c *Carrier) Used(at Time) {
	if at > c.usedAt+failAfter {
		c.usedFrom = at
	}
	c.usedAt = max(c.usedAt, at)
}

// Watch has c pinged steadily for a while, even in an idle session.
func (c *Carrier) Watch(until Time) { c.watchTo = until }

// Ponged returns when the latest ping was sent that c's relay has answered.
func (c *Carrier) Ponged() Time { return c.ponged }

// RoundTrip says that a packet which left on c at began has arrived, and that
// another has come back on it since.
func (p *Pool) RoundTrip(now Time, c *Carrier, began Time) {
	if began <= c.worked {
		return
	}
	c.worked, c.since, p.worked, p.answered = began, max(c.since, began), max(p.worked, began), now
	// Late answers that come all at once were held back, and say nothing of the present.
	fresh := now-began < slowRoute && began > p.resumed
	if c.State == Failed && (fresh || p.keepsComing(now, c)) && !p.muted(c) {
		c.since, c.flow.Parked = now, c.flow.Parked && !p.Outage() // only one flow is excused for ending an outage
		c.revived = now
		if c.slowSince == 0 || c.slowRevived < c.slowSince {
			c.slowRevived = now
		}
		p.acquit(now, c)
		p.enter(now, c, Suspect)
	}
}

// burstGap is a pause that ends a run of arrivals, and burstSpan the longest
// that packets take to arrive when the network lets go of them all at once.
const burstGap, burstSpan = 3 * time.Second, 250 * time.Millisecond

// StillHeard reports whether c's latest run of arrivals has yet to end.
func (c *Carrier) StillHeard(now Time) bool { return now <= c.Heard+burstGap }

// keepsComing reports whether c's way down is open now.
func (p *Pool) keepsComing(now Time, c *Carrier) bool {
	return now < c.Heard+burstSpan && c.Heard > max(c.heardSince, c.Changed, p.resumed+burstSpan)+burstSpan
}

// Pong takes the payload of a Pong, and reports whether it was a valid one.
func (p *Pool) Pong(now Time, c *Carrier, payload []byte) bool {
	echo, source, ok := carrier.ParsePong(payload)
	if c.widePong(now, echo) {
		return false
	}
	stamp, isProbe := carrier.ParseProbe(echo)
	asked := c.pinged - time.Duration(c.stamp(c.pinged)-stamp)*time.Millisecond
	if !ok || !isProbe || c.pinged == 0 || asked < c.Dialled {
		return false
	}
	if !c.Kind.Ordered() && !p.Congested && c.State != Failed && now-asked < 2*c.timeout() && c.Delay() < c.least+minGap/4 {
		p.loss.add(c.misses)
	}
	if c.Kind.Ordered() && now-asked > c.timeout()+c.least/2 {
		c.watched = max(c.watched, asked+1) // TCP may have resent something since, and that starts the three seconds too
	}
	c.misses = 0
	c.GotFiller()
	if asked > c.ponged {
		c.ponged = asked
		p.measure(now, c, asked)
		p.seen(now, c, source, asked)
	}
	p.RoundTrip(now, c, asked)
	return true
}

// A ping says when it left, by a clock of its carrier's own. A time of day would be
// the same at every relay, and ages often are.
func (c *Carrier) stamp(at Time) uint32 {
	return c.firstStamp + uint32((at-c.Dialled)/time.Millisecond)
}

// Source returns the client's address as c's relay last saw it.
func (c *Carrier) Source() netip.AddrPort { return c.flow.Source() }

// Ping pings c now, unless it is held.
func (p *Pool) Ping(now Time, c *Carrier) { p.ping(now, c, 0) }

// Fill is Ping, for a pong of a full packet. It returns how large that is.
func (p *Pool) Fill(now Time, c *Carrier) int {
	p.ping(now, c, fillerSize)
	return fillerSize
}

func (p *Pool) ping(now Time, c *Carrier, filler int) {
	if allowed, _ := p.Sent(now, c); allowed {
		p.watch(now, c)
		c.pinged, c.misses, c.luck = now, c.misses+1, p.jitter(time.Second)
		p.owner.Send(c, carrier.NewPing(c.stamp(now), filler, p.announce(now, c)))
	}
}

// probe pings c if that is due.
func (p *Pool) probe(now Time, c *Carrier) {
	gap, wanted := p.pingGap(now, c)
	if !wanted || !p.due(now, c.first) {
		return
	}
	if p.due(now, c.pinged+gap*(c.luck/time.Millisecond)/1000) {
		if p.Congested && p.shortLastCall(now, c) {
			p.sparedTo = max(p.sparedTo, now) + spareEvery
		}
		held := c.Held
		c.Held = false // one that is finishing sends its pings, and nothing else
		// On a long route it has time for few tries before it must be silent, so each goes in copies.
		fewTries := held && gap > minGap*3/4 && p.Lossy()
		if (p.probesOutage(c) && p.InUse || fewTries || p.asksForParked(c) && p.Lossy()) && !p.Congested {
			p.burst(now, c)
		} else {
			p.Ping(now, c)
		}
		c.Held = held || c.Held
		if c.State == Failed && p.othersWork(now, c) {
			c.ignored++
		}
		gap, _ = p.pingGap(now, c)
		p.due(now, c.pinged+gap*(c.luck/time.Millisecond)/1000)
		p.due(now, c.failsAt(p.InUse))
	}
}

// probesOutage reports whether c's pings would be those of an outage, which nothing excuses if a NAT moves them.
func (p *Pool) probesOutage(c *Carrier) bool {
	return p.Outage() && c.State == Failed && c.Kind.Movable()
}

// asksForParked reports whether c has just ended an outage, and its first pong will free the parked carriers.
// That ping must not be lost: if c is throttled, the next waits for seconds behind all that the sessions have held back.
func (p *Pool) asksForParked(c *Carrier) bool {
	return p.InUse && c.pinged < c.revived && c.revived == p.uplink.Ended() && p.Any(func(o *Carrier) bool { return o.flow.Parked })
}

// pingGap returns how long after c's last ping the next is due.
func (p *Pool) pingGap(now Time, c *Carrier) (gap time.Duration, wanted bool) {
	timeout, checking := c.timeout(), c.checkBy > c.ponged
	wantPongs, exitSilent := p.WantPongs && !c.Held, p.ExitSilent && !c.Held
	switch {
	case c.State == Failed && !c.Kind.Ordered() && (c.ignored < p.tries() || now < c.Changed+failAfter) && !p.Congested && p.othersWork(now, c):
		return 2 * denseGap, true // its retrial
	case p.probesOutage(c):
		return probeGap, true
	case c.State == Failed:
		return sparseGap, true
	case !p.InUse && !c.awaiting() && !checking && !wantPongs && (exitSilent || now < c.watchTo):
		return 2 * minGap, true
	case !p.InUse && !c.awaiting() && !checking && !wantPongs:
		return 0, false
	case c.misses == 0 && (c.checkBy > c.pinged || !p.InUse && c.watched > c.pinged):
		return 0, true
	case !checking && !wantPongs && p.awaitsLastPong(c):
		return c.lastPongWait(), true
	case c.Kind.Ordered() && p.slowTrip > 0:
		return min(minGap, p.queuedGap(c)), true // its pings are on their way, and not behind a hole
	case c.Kind.Ordered() && c.misses > 2 && now > c.Heard+timeout:
		return 2 * minGap, true // they wait behind a hole, and more would take TCP's few segments
	case c.Kind.Ordered() && wantPongs:
		return 2 * denseGap, true
	case c.Kind.Ordered() && (c.misses > 0 || c.Heard > c.measured+timeout):
		return minGap, true // behind other traffic, TCP's stalls need all the patience there is
	case c.Kind.Ordered():
		return maxGap * 3 / 4, true
	}

	// Each retry of a crowd waits for its answer, but more go where more are lost.
	if gap = p.routineGap(c); exitSilent {
		gap = min(gap, 2*minGap)
	} else if c.misses == 0 && c.usedAt < c.usedFrom+minGap {
		gap += min(max(c.worked-c.pinged, 0), gap) // around a lone exchange, a session's round trip stands for one ping
	}
	often := p.queuedGap(c)
	if gap = min(gap, often); (p.Congested || p.choked(now, c) && !p.Lossy()) && !wantPongs {
		if p.shortLastCall(now, c) {
			return leastGap, true
		}
		if c.misses > 0 || checking {
			gap = min(gap, max(2*denseGap, time.Duration(float64(timeout)*(1-p.loss.rate()/2))))
		}
		return max(gap, min(c.Delay()/3, 2*minGap, often)), true
	}
	switch {
	case wantPongs || checking && !p.AllFreeze && p.Lossy():
		gap = denseGap
	case checking || c.misses > 0 && c.worked < c.pinged || !p.InUse:
		if !p.Lossy() {
			timeout <<= min(max(c.misses-1, 0), 4) // here a queue is the likelier cause
		}
		gap = min(gap, timeout)
	}
	if !p.InUse && !checking && !wantPongs {
		gap = max(gap, c.lastPongWait())
	}
	// Dense retries begin in time for enough of them to be answered.
	if last := min(c.failsAt(p.InUse), p.outageAt(now)-denseGap) - c.least; p.due(now, last-p.retrySpan()) && now < c.failsAt(p.InUse)-c.least {
		gap = min(gap, max(p.retrySpan()/time.Duration(p.tries()), leastGap))
	}
	return gap, true
}

// lastPongWait is the gap that lets an idle session's exchange end. That needs
// an answer to its last ping, so no jitter may send the next before it can come.
func (c *Carrier) lastPongWait() time.Duration { return (c.latest + 2*c.noise) * 5 / 4 }

// awaitsLastPong reports whether an idle session's carrier has been answered since its latest ping, which is still on
// a long route. More retries would keep some ping on its way for ever. They go on only if that one may well be lost.
func (p *Pool) awaitsLastPong(c *Carrier) bool {
	arrives := c.Kind.Ordered() || !p.Lossy()
	return !p.InUse && c.misses == 0 && c.least > longRoute && arrives
}

// shortLastCall reports whether c is to be pinged densely although there is a queue. On a lossy link, the few retries
// that a queue allows leave its failure to chance, and one late packet is enough to be taken for a queue.
// These pings are rationed, so that a crowd behind a real one adds almost nothing to it.
func (p *Pool) shortLastCall(now Time, c *Carrier) bool {
	if !p.Lossy() || c.misses == 0 || c.latest >= quickRoute || p.sparedTo >= now+sparePings*spareEvery {
		return false
	}
	end := c.failsAt(p.InUse) - c.latest
	return p.due(now, end-shortCall) && now < end
}

// routineGap leaves time before the last call to wait for an answer, or at heavy loss for two.
func (p *Pool) routineGap(c *Carrier) time.Duration {
	wait := time.Duration(min(1+2*p.loss.rate(), 2) * float64(c.least*5/4))
	return min(max(failAfter-p.retrySpan()-c.least-wait, minGap), maxGap)
}

// queuedGap fits several pings in the little time that a long round trip leaves. It is Never for a
// short one, and for one so long that no number of pings would do.
func (p *Pool) queuedGap(c *Carrier) time.Duration {
	if c.latest < quickRoute || c.latest >= tooSlow {
		return Never
	}
	return max((failAfter-c.latest)/time.Duration(1+triesFor(suspectRisk, p.loss.rate())), 2*denseGap)
}

// tries returns how many pings must go unanswered before a carrier fails. Loss
// can rise faster than it is measured, so a clean link is not trusted far.
func (p *Pool) tries() int { return triesFor(failRisk, max(p.loss.rate(), 0.35)) }

// retrySpan returns how long they take. Those that the measured loss calls for
// are spread out, since it comes in fades.
func (p *Pool) retrySpan() time.Duration {
	return max(time.Duration(triesFor(failRisk, p.loss.rate()))*lastGap, time.Duration(p.tries())*leastGap)
}

func triesFor(risk, loss float64) int { return int(math.Ceil(math.Log(risk) / math.Log(loss))) }

// overdue reports whether c has ignored more pings than loss is likely to explain.
func (p *Pool) overdue(c *Carrier) bool {
	onTheWay := int(c.timeout() / denseGap)
	return c.worked < c.pinged-c.timeout() && c.misses-c.filling > triesFor(suspectRisk, p.loss.rate())+onTheWay
}

// outageAt returns when all carriers fail together unless one is heard. That is
// sooner than each would alone, if a user is waiting and a dial could follow.
func (p *Pool) outageAt(now Time) Time {
	if !p.InUse || p.unheard == 0 || p.Congested || p.AllFreeze || p.MayStall(now) || p.Budget.Certain().Free(now) < 2 {
		return Never
	}
	var slowest time.Duration
	for _, c := range p.Carriers {
		if c.Alive() {
			if c.Kind.Ordered() || !c.Confirmed {
				return Never
			}
			slowest = max(slowest, c.timeout())
		}
	}
	return p.unheard + outageAfter + slowest
}

// detectOutage needs as many unanswered pings from each carrier as its own failure would.
func (p *Pool) detectOutage(now Time) {
	unasked := func(c *Carrier) bool { return c.Alive() && c.misses < p.tries()+int(c.least/lastGap) }
	if p.due(now, p.outageAt(now)) && !p.Any(unasked) || p.idleOutage(now) {
		for _, c := range p.Carriers {
			if c.Alive() {
				p.fail(now, c)
			}
		}
	}
}
