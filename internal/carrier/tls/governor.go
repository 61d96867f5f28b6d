package tls

import (
	"cmp"
	"math"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/session/rate"
)

const (
	readingsPerRound = 8
	// A link is lossy from the first share of loss down to the second.
	lossyAbove, lossyUntil = 0.02, 0.01

	// The window, in segments: at first, and at least.
	firstWindow, minWindow = 32, 0.5
	// A writer that has been held back for about so many rounds is sending bulk.
	bulkRounds = 8
	// With fewer segments' worth in flight, a writer is not what fills a queue. That may well be on the way back.
	floodSegments = 6
	// So many of a long transfer's may run ahead of the pace.
	creditSegments = 16
	// Within the window, writes go a little faster than the pace. Beyond it they
	// trickle on, since only a later segment shows TCP that one was lost.
	paceGain, overdraftGain = 1.15, 0.4
	maxDebt                 = time.Second
	// Nothing can be taken back from TCP, and a link that has slowed takes long over it. So with so many
	// windows and segments in it, and more by the link's own loss, one segment follows in each round trip.
	overfullShare, spareSegments, lossShare = 1.1, 2, 4
	// The queue is kept at so long and so many segments. A slower connection
	// thus bears more of it, and where two share a link the faster yields.
	targetQueue, targetSegments = 8 * time.Millisecond, 1
	// A late timer or lost acknowledgements pass for a queue, so only one that lasts
	// for so many rounds shows that a policer is gone.
	lastingQueue = 4
	// While no queue shows, the window grows by this much a round.
	minGain, waryGain, maxGain, firstGain = 0.01, 0.03, 0.25, 0.75

	// No more delay than this is put down to others.
	maxForeign = 300 * time.Millisecond
	// A session's other carriers may each keep as much of a queue as this one.
	siblings    = 3
	routeMemory = time.Minute
)

// A reading is what the kernel says of a connection. Counts run from its start.
type reading struct {
	rtt, minRTT     time.Duration
	deviation       time.Duration // of rtt, which is a mean
	segment         int           // the largest, in bytes
	window          int           // of congestion, in segments
	outstanding     int           // segments that were sent and are not known to have arrived
	inFlight        int           // their bytes
	delivered, lost uint32        // segments
	arrived         uint32        // the peer's segments with data, in any order
	early           uint32        // of those, behind a hole
	written, acked  uint64        // bytes
	received        uint64        // bytes
	unsent          int           // bytes
	recovering      bool          // from any loss
	timedOut        bool          // and not yet recovered
	troubled        bool          // many segments were resent, or came after a hole
	timeouts        int           // in a row, for the oldest segment
}

// A governor is a connection's congestion control. It steers by delay, as FAST
// TCP does, so that a download leaves the link's queue short for the session's
// other carriers. Loss slows it only if sending less loses less.
//
// In the kernel it works on top of BBR, which above 20% loss would spiral down
// to a trickle. BBR's start-up phase sends nearly three times what it last saw
// delivered, and lasts for as long as the application is what holds it back.
//
// The zero value holds nothing back until it has had a reading.
type governor struct {
	window   float64 // bytes a round trip, resends included
	pace     float64 // bytes a second: the window over the latest round trip
	tooMuch  float64 // the window that last met a queue or a policer; 0 before that
	usual    float64 // the window of late
	pacer    pacing.Pacer
	lossy    bool
	overfull bool // at the last reading, TCP held well over the window
	busy     int  // rises in rounds in which the window held the writer back, and falls in others
	queued   int  // rounds in a row with a queue
	calm     int  // rounds of growth since the last queue

	readAt time.Duration
	last   reading
	least  rate.Floor    // round trip; the kernel forgets it in undoBackoff
	detour time.Duration // the least round trip of a route that has become longer, or zero
	round  tally

	// foreign is the delay that stays when we send little: jitter, a new route or
	// another's queue. noise is how much the delay moves from round to round.
	foreign, noise        time.Duration
	lastExcess, beforeDip time.Duration
	dipWindow             float64 // the greatest since the last dip
	light                 int     // rounds in a row
	lossMeter
	caution
	standing
	swing       swingMeter
	competition competition
}

// A tally is what happened in one round trip.
type tally struct {
	since           time.Duration
	delivered, lost float64
	spent           int           // bytes
	held            bool          // the pace held the writer back
	rtt             time.Duration // the least of its second half
}

// wait returns how long the next write must wait.
func (g *governor) wait(now time.Duration) time.Duration {
	if g.pace == 0 {
		return 0
	}
	if stopped := g.overfull && now-g.wroteAt < max(g.last.rtt, g.roundTrip()); stopped || g.lossy && g.backedUp(now) {
		g.round.held = g.round.held || stopped
		return max(g.readAt+g.roundTrip()/readingsPerRound-now, time.Millisecond)
	}
	ahead := now + g.roundTrip() // a burst of short flights leaves at once
	if g.bulk() || g.policed {
		ahead = now + min(g.sendTime(creditSegments), g.roundTrip())
	}
	ahead = min(ahead, now+g.sendTime(2*firstWindow))
	if g.pacer.Ready(ahead) {
		return 0
	}
	g.round.held, g.lap.held = true, true
	return g.pacer.Wake(ahead) - ahead
}

// bulk reports that the window has held the writer back for long.
func (g *governor) bulk() bool { return g.busy >= bulkRounds }

// heavy also reports a long transfer that something else holds back.
func (g *governor) heavy() bool { return g.bulk() || g.last.inFlight > 2*firstWindow*g.last.segment }

func (g *governor) sendTime(segments float64) time.Duration {
	return time.Duration(segments * float64(g.last.segment) / g.pace * float64(time.Second))
}

// batch returns how many bytes to write at once.
func (g *governor) batch() int {
	switch {
	case g.pace == 0:
		return maxBundle
	case g.overfull:
		return g.last.segment - recordOverhead
	case !g.lossy, g.last.segment < safeSegment4: // or each full record would end in a runt
		return max(4*g.last.segment, int(g.pace/250))
	}
	return max(g.last.segment-recordOverhead, min(int(g.pace/400), g.last.window/16*g.last.segment))
}

// record returns how long a record may be. It is of no use until all of it has arrived.
func (g *governor) record() int {
	if g.lossy {
		return g.last.segment - recordOverhead
	}
	return maxBundle
}

// wrote accounts for a write of n bytes.
func (g *governor) wrote(now time.Duration, n int) {
	if g.pace > 0 {
		g.spend(now, n)
		g.last.inFlight += n
		g.taken, g.wroteAt = g.taken+(n+g.last.segment-1)/g.last.segment, now
	}
}

// spend accounts for n bytes written or resent.
func (g *governor) spend(now time.Duration, n int) {
	g.round.spent += n
	gain := paceGain
	if g.policed {
		gain = 1 // there is no queue to take a burst
	} else if float64(g.last.inFlight+g.last.unsent) >= g.limit() {
		gain = overdraftGain
	}
	g.pacer.Spend(now, n, gain*g.pace)
	g.pacer.Forgive(now, max(maxDebt, 2*g.roundTrip())) // a writer may run a round trip ahead
}

// limit returns how many bytes may be in flight.
func (g *governor) limit() float64 {
	if g.dipping && g.readAt < g.queuesTo {
		return max(dipShare*g.window, min(g.window, float64(g.last.segment))) // or a slow link would stop
	} else if g.dipping {
		return dipShare * g.window
	}
	return g.window
}

func (g *governor) roundTrip() time.Duration {
	if g.competition.on {
		return g.lastLap.rtt
	}
	return max(g.last.minRTT+g.foreign, 20*time.Millisecond)
}

// queue returns the part of a round trip that was spent in a queue of ours.
func (g *governor) queue(rtt time.Duration) time.Duration {
	if g.competition.on {
		return max(rtt-g.roundTrip(), 0)
	}
	return max(rtt-g.last.minRTT-g.foreign, 0)
}

// due reports whether it is time for another reading.
func (g *governor) due(now time.Duration) bool {
	return now-g.readAt >= g.roundTrip()/readingsPerRound
}

// moved notes that the connection has left the kernel, and its counts start afresh.
func (g *governor) moved(now time.Duration) {
	g.caution, g.round = caution{}, tally{since: now}
	g.last.delivered, g.last.lost, g.lap = 0, 0, lap{since: now}
}

// observe takes a reading.
func (g *governor) observe(now time.Duration, r reading) {
	g.least.Add(now, r.minRTT, routeMemory)
	g.detour = min(g.detour, r.rtt)
	r.minRTT = max(g.detour, g.least.Value())
	// Lost acknowledgements lift the mean, and its deviation more. A queue lifts only the mean.
	r.rtt = max(r.rtt-r.deviation, r.minRTT)
	g.caution.observe(now, r)
	t := &g.round
	lost := int(int32(r.lost - g.last.lost)) // it falls when the kernel was wrong
	t.lost += float64(lost)
	t.delivered += float64(r.delivered - g.last.delivered)
	g.watchRuns(now, now-g.readAt, lost, int(r.delivered-g.last.delivered))
	if lost > 0 && g.pace > 0 && now-g.readAt < g.roundTrip()/2 {
		g.spend(now, lost*min(cmp.Or(r.inFlight/max(r.outstanding, 1), r.segment), r.segment))
	}
	g.readAt, g.last = now, r
	if g.window == 0 {
		g.window, t.since = firstWindow*float64(r.segment), now
	}
	if now-t.since >= g.roundTrip()/2 {
		t.rtt = min(cmp.Or(t.rtt, r.rtt), r.rtt)
	}
	if now-t.since >= g.roundTrip()+g.queue(t.rtt)/2 {
		t.lost = max(t.lost, 0)
		if t.lost+t.delivered > 0 && !g.competition.on {
			g.endRound(now, *t)
		}
		*t = tally{since: now}
	}
	g.watchOthers(now)
	if !g.competition.on && (g.bulk() && !g.drainsByItself(now) || g.policed && g.busy > 0) {
		// A queue is ours if the last dip took it away, and we have not yielded much since.
		queues := now < g.queuesTo
		g.dipIfDue(now, g.roundTrip(), queues, queues && g.foreign < targetQueue/2 && g.window > g.dipWindow/2)
	}
	g.pace = g.limit() / (g.roundTrip() + g.queue(r.rtt)).Seconds()
	// At heavy loss, holes and fades look the same.
	g.overfull = float64(r.inFlight+r.unsent-spareSegments*r.segment) > g.window*(overfullShare+lossShare*g.lasting.Value) &&
		(g.overfull || g.lasting.Weight > 0 && g.lasting.Value < littleLoss)
}

func (g *governor) endRound(now time.Duration, t tally) {
	used := float64(t.spent) / (g.pace * (now - t.since).Seconds())
	segments := g.window / float64(g.last.segment)
	// Too little to cause loss, or no more than anyone starts with. Losses come to light a round late.
	g.light++
	if (t.held || used > 1.0/3 || g.busy > 0 || float64(g.last.inFlight) > g.window/3) && (g.tooMuch > 0 || segments > 2*firstWindow) {
		g.light = 0
	}
	g.watchDelay(t.rtt-g.last.minRTT, g.inDip(t, g.roundTrip()))
	if !g.count(now, t, g.roundTrip(), g.light > 1) {
		return
	}
	g.lossy = g.loss.Value > lossyAbove || g.lossy && g.loss.Value > lossyUntil

	full, queue := t.held && used > 0.5, g.queue(t.rtt)
	g.busy = max(g.busy-1, 0)
	if full || t.held && used > 1.0/3 && segments > 2*firstWindow {
		g.busy = min(g.busy+2, 2*bulkRounds)
	}
	// A burst of short flights must not be slowed for what a long transfer needs to know.
	bulk := g.bulk()
	g.swing.add(now, t, g.last.minRTT, g.sendTime(1))
	g.usual += (g.window - g.usual) / usualRounds
	cushion := g.cushion()
	// A slow link is overrun long before the pace is reached, and then each resend waits in its queue.
	flooding := queue > g.last.minRTT+cushion && g.last.inFlight >= floodSegments*g.last.segment
	// A window that has outgrown the session's never holds the writer back, but can still overrun a policer.
	idle := !t.held && g.busy == 0 && (g.light > 0 || segments <= 2*firstWindow)
	if !full && !flooding && (idle || g.fading(now)) || g.last.timedOut {
		return // a writer with little to say neither learns nor harms
	}
	target := max(targetQueue, targetQueue*3/4+g.sendTime(targetSegments)-g.foreign) + min(g.jitter(), g.foreign/2)
	target += cushion
	g.queued++
	if queue <= (target-cushion)*3/4 {
		g.queued = 0
	} else if !g.policed || g.queued >= lastingQueue {
		g.sawQueue(now, g.roundTrip())
	}
	g.dipWindow = max(g.dipWindow, g.window)
	if queue > target && bulk && !flooding && !g.drainsByItself(now) && (g.window < g.dipWindow/2 || g.dipTo == 0) {
		g.dip(now, shortDipRounds*(g.roundTrip()+queue)) // we may be yielding in vain
	}
	if full && g.dipTo == 0 && g.worse >= lastingLoss-1 && g.loss.Value > g.background.Value+firstCalm {
		g.dip(now, dipRounds*g.roundTrip()) // or it would overrun a policer until its siblings' next
	}
	switch share := g.judge(now, g.roundTrip(), segments < firstWindow/4); {
	case share < 1:
		g.tooMuch = g.window * share
		g.window = 0.95 * g.tooMuch
	case !full && !flooding:
	case g.lossy && !g.policed && !bulk && !flooding && target/3 < queue && queue < 4*target && segments < 3*firstWindow:
		g.window *= 1 + maxGain // short flights and their resends come before a sibling's bulk, whose queue this is
	case queue > target && !bulk && !flooding && segments < 2*firstWindow:
	case queue > (target-cushion)/3, g.fillsCushion(now, cushion):
		g.steer(now, t, target, cushion > 0)
	// A slow connection has too few samples to trust its background, or it might stay slow for good.
	case t.lost > maxFadeLoss*(t.lost+t.delivered) && g.dipTo == 0: // too early to call that the link's own
	case g.mayGrow(now, g.tooMuch == 0 && segments < 4*firstWindow), g.worse == 0 && !g.wary(now) && segments < firstWindow:
		g.calm++
		g.window *= 1 + g.gain(now)
	}
	g.window = max(g.window, minWindow*float64(g.last.segment))
}

// steer moves half way to the window that would keep the queue at target.
func (g *governor) steer(now time.Duration, t tally, target time.Duration, varies bool) {
	g.calm = 0
	g.tooMuch = g.window * g.roundTrip().Seconds() / (g.roundTrip() + g.queue(t.rtt)).Seconds()
	want := g.tooMuch * (1 + target.Seconds()/g.roundTrip().Seconds())
	if varies {
		// The queue shows a round late, by when such long steps would have doubled the window.
		carried := (t.delivered + t.lost) * float64(g.last.segment) / (now - t.since).Seconds()
		want = min(want, max(g.window, carried*(g.roundTrip()+target).Seconds()))
		if g.queue(t.rtt) < targetQueue && !g.policed {
			want = max(want, min(g.usual, regainGain*g.window))
		}
	}
	g.window += (want - g.window) / 2
}

// watchDelay takes a round's delay above the least.
func (g *governor) watchDelay(excess time.Duration, inDip bool) {
	g.noise += ((excess - g.lastExcess).Abs() - g.noise) / 8
	g.lastExcess = excess
	if !g.dipping {
		g.beforeDip += (excess - g.beforeDip) / 2
	}
	switch {
	case inDip:
		// If the dip took more than our own queue away, others like us have one
		// too. Bearing theirs would make them bear more, and so on.
		excess -= 3 * max(g.beforeDip-excess-2*targetQueue-g.jitter(), 0)
		if excess < g.sendTime(siblings*dipShare*targetSegments) && g.jitter() < excess/4 {
			excess = 0
		}
		g.foreign, g.dipWindow = g.foreign+(excess-g.foreign)/2, 0
	case excess < g.foreign-standingQueue:
		g.foreign += (excess - g.foreign) / 2 // the last dip met a fade
	case g.light > 1 && excess < g.last.minRTT && !g.dipping, excess < g.foreign:
		g.foreign += (excess - g.foreign) / 8
	}
	g.foreign = min(max(g.foreign, 0), maxForeign)
}

// gain is gentle near the window that was too much, and greater away from it.
func (g *governor) gain(now time.Duration) float64 {
	distance := math.Abs(math.Log(g.window / g.tooMuch))
	switch {
	case g.tooMuch == 0 && g.lossy && g.window > 2.5*firstWindow*float64(g.last.segment):
		return maxGain // loss would hide a policer for a while
	case g.tooMuch == 0:
		return firstGain
	case g.wary(now):
		return min(max(distance/3, minGain), waryGain)
	case g.policed:
		return min(max(distance/3, minGain), maxGain)
	}
	return min(1.5*waryGain*float64(g.calm), maxGain)
}

// jitter is how far the delay moves by itself, and not by whole segments in a queue.
func (g *governor) jitter() time.Duration { return 2 * max(g.noise-min(g.sendTime(0.5), g.noise/2), 0) }
