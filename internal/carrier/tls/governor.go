package tls

import (
	"cmp"
	"math"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

const (
	// A connection is governed from the first share of loss down to the second.
	engageLoss, releaseLoss = 0.04, 0.015
	lossMemory              = 400 // segments
	// maxLoss is the most that is ever put down to the link and not to us.
	maxLoss = 0.55

	readingsPerRound           = 8
	minGain, waryGain, maxGain = 0.01, 0.03, 0.25 // a round
	// One late acknowledgement lifts the kernel's average round trip for a few
	// rounds, on a connection with little traffic.
	lastingQueue = 5 // rounds
	// A delay that outlasts this many cuts is a new route, or another's queue.
	vainCuts, maxForeign = 5, 300 * time.Millisecond
	routeMemory          = time.Minute
	// A policer adds to the loss of every round. Chance and fades do not, and each
	// cut for them would make the next more likely, by leaving fewer samples.
	// So a connection waits for so many, unless it is fast and the link loses little.
	lastingLoss = 5 // rounds

	minPace       = 4e3 // bytes a second
	startSegments = 32  // a round trip
	// So many may run ahead of the pace, so that a short flight leaves at once.
	creditSegments = 16

	drainShare = 0.6 // of the pace, after a cut

	// About every dipEvery, a dip in the pace shows what the link loses when we
	// are not the cause. It is deep because a session's other carriers, at other
	// relays, go on loading the same link.
	dipShare    = 0.35
	dipEvery    = 3 * time.Second
	dipSegments = 100
	dipRounds   = 10 // at most

	// A round counts towards the background as so many segments.
	leastRound, mostRound = 15, 50
	maxScatter            = 9
)

// A reading is what the kernel says of a connection. Counts run from its start.
type reading struct {
	rtt, minRTT     time.Duration
	deviation       time.Duration // of rtt, which is a mean
	segment         int           // the largest, in bytes
	window          int           // of congestion, in segments
	outstanding     int           // segments that were sent and are not known to have arrived
	delivered, lost uint32        // segments
	written, acked  uint64        // bytes
	received        uint64        // bytes
	unsent          int           // bytes
	recovering      bool          // from any loss
	timedOut        bool          // and not yet recovered
	timeouts        int           // in a row, for the oldest segment
}

// A governor decides how fast to write to a connection that loses packets for
// reasons other than congestion.
//
// BBR sends about what it last saw delivered, so above 20% loss it spirals
// down to a trickle. But in its start-up phase it sends nearly three times
// that, and it stays there for as long as the application is what holds it
// back. So on a lossy link the governor becomes the congestion control: it
// paces the writes, slows when the round trip shows a queue or when sending
// less loses less, and the kernel only resends.
//
// The zero value leaves the connection alone.
type governor struct {
	engaged  bool
	pace     float64       // bytes a second, resends included
	tooMuch  float64       // the pace that last proved too much
	waryTo   time.Duration // growth is slow for a while after a cut for loss
	queuesTo time.Duration // for a while after a queue, the link is taken for no policer
	pacer    rate.Pacer
	footing

	readAt  time.Duration
	last    reading
	least   rate.Floor // round trip; the kernel forgets it in undoBackoff
	round   tally
	queued  int // rounds in a row with a queue
	cuts    int // in a row that left the queue at about cutFor, with no overflow
	cutFor  time.Duration
	foreign time.Duration // the part of the delay that is no queue of ours

	loss, background rate.Mean
	worse            int           // rounds in a row that lost more than the background
	scatter          rate.Mean     // the variance of the background, over what independent loss would give
	slowTo, steadyAt time.Duration // rounds that began before steadyAt decide nothing
	dipAt            time.Duration // when the next dip begins, or this one began
	dipping          bool
	dipped           float64 // segments measured in this dip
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
	if !g.engaged {
		return 0
	}
	if g.backedUp(now) {
		return max(g.readAt+g.roundTrip()/readingsPerRound-now, time.Millisecond)
	}
	ahead := now + min(time.Duration(creditSegments*float64(g.last.segment)/g.pace*float64(time.Second)), g.roundTrip())
	if g.pacer.Ready(ahead) {
		return 0
	}
	g.round.held = true
	return g.pacer.Wake(ahead) - ahead
}

// record returns how many bytes to write at once: a TLS record is of no use
// until all of it has arrived.
func (g *governor) record() int {
	return max(g.last.segment-recordOverhead, min(int(g.pace/400), g.last.window/16*g.last.segment))
}

// wrote accounts for a write of n bytes.
func (g *governor) wrote(now time.Duration, n int) {
	if g.spend(now, n); g.engaged {
		g.taken, g.wroteAt = g.taken+(n+g.last.segment-1)/g.last.segment, now
	}
}

// spend accounts for n bytes written or resent.
func (g *governor) spend(now time.Duration, n int) {
	g.round.spent += n
	switch {
	case !g.engaged:
	case g.dipping:
		g.pacer.Spend(now, n, dipShare*g.pace)
	case now < g.slowTo:
		g.pacer.Spend(now, n, drainShare*g.pace)
	default:
		g.pacer.Spend(now, n, g.pace)
	}
}

func (g *governor) roundTrip() time.Duration {
	return max(g.last.minRTT+g.foreign, 20*time.Millisecond)
}

// dipGap is the mean time between dips. On a long path they would otherwise
// take most of the time.
func (g *governor) dipGap() time.Duration { return max(dipEvery, 3*dipRounds*g.roundTrip()) }

// due reports whether it is time for another reading.
func (g *governor) due(now time.Duration) bool {
	return now-g.readAt >= g.roundTrip()/readingsPerRound
}

// observe takes a reading.
func (g *governor) observe(now time.Duration, r reading) {
	g.least.Add(now, r.minRTT, routeMemory)
	r.minRTT = g.least.Value()
	// Lost acknowledgements lift the mean, and its deviation more. A queue lifts only the mean.
	r.rtt = max(r.rtt-r.deviation, r.minRTT)
	g.footing.observe(now, r)
	t := &g.round
	lost := int(int32(r.lost - g.last.lost)) // it falls when the kernel was wrong
	t.lost += float64(lost)
	t.delivered += float64(r.delivered - g.last.delivered)
	if lost > 0 && now-g.readAt < g.roundTrip()/2 {
		g.spend(now, lost*r.segment)
	}
	g.readAt, g.last = now, r
	if now-t.since >= g.roundTrip()/2 {
		t.rtt = min(cmp.Or(t.rtt, r.rtt), r.rtt)
	}
	if now-t.since < g.roundTrip() {
		return
	}
	if t.lost = max(t.lost, 0); t.lost+t.delivered > 0 {
		g.endRound(now, *t)
	}
	*t = tally{since: now}
}

func (g *governor) endRound(now time.Duration, t tally) {
	sent, took := t.lost+t.delivered, (now - t.since).Seconds()
	passed := sent * float64(g.last.segment) / took
	g.foreign = min(g.foreign, t.rtt-g.last.minRTT)
	if g.dipping {
		// Losses come to light more than a round trip late.
		if t.since-g.dipAt > g.roundTrip()*3/2 {
			g.sampleBackground(t)
			g.dipped += sent
		}
		if g.dipped >= dipSegments || now-g.dipAt > dipRounds*g.roundTrip() {
			// The low bits of the time are as good a jitter as any.
			g.dipping, g.dipAt, g.steadyAt = false, now+g.dipGap()/2+now*997%g.dipGap(), now+g.roundTrip()
		}
		return
	}
	if t.since < g.steadyAt {
		return
	}
	g.loss.Add(t.lost/sent, sent, lossMemory)
	if g.worse++; t.lost <= g.background.Value*sent {
		g.worse = 0
	}
	switch {
	case !g.engaged && g.loss.Value > engageLoss:
		g.engaged, g.tooMuch, g.dipAt = true, math.Inf(1), now+g.dipGap()/2
		g.pace = max(passed*(1-g.loss.Value), g.startPace())
		g.background = rate.Mean{Value: g.loss.Value, Weight: min(g.loss.Weight, dipSegments/4)}
	case !g.engaged:
	case g.loss.Value < releaseLoss && !t.held:
		g.engaged = false
	default:
		if passed < g.pace/3 && !t.held {
			g.sampleBackground(t)
		}
		g.adjust(now, t, passed, t.held && float64(t.spent) > 0.8*g.pace*took)
	}
}

// sampleBackground takes a round in which we sent too little to cause loss.
func (g *governor) sampleBackground(t tally) {
	sent := t.lost + t.delivered
	if p := g.background.Value; releaseLoss < p && p < 1 {
		off := t.lost - p*sent
		g.scatter.Add(off*off/(sent*p*(1-p)), 1, 50)
	}
	// One round can miss every fade, however many segments it has.
	g.background.Add(t.lost/sent, min(max(sent, leastRound), mostRound), lossMemory/2)
}

// doubt returns how far above the background the loss may stray by chance.
func (g *governor) doubt(background float64) float64 {
	runs := 0.0
	if g.fragile() {
		// Only then: the others' overload of a policer scatters our losses too.
		runs = min(max(g.scatter.Value, 1), maxScatter) - 1
	}
	// Outside a dip, a fade takes more segments.
	variance := (1+runs/dipShare)/g.loss.Weight + (1+runs)/g.background.Weight
	return max(2*math.Sqrt(background*(1-background)*variance), 0.03)
}

// adjust sets the pace after a round. passed is the rate at which the link
// delivered or lost our bytes, and full says that the writer used all its pace.
func (g *governor) adjust(now time.Duration, t tally, passed float64, full bool) {
	// A slower connection bears more queue, so where two share a link the faster yields.
	queue, tolerance := t.rtt-g.last.minRTT-g.foreign, max(g.last.minRTT/10, 8*time.Millisecond)
	tolerance += time.Duration(float64(3*tolerance) * min(g.startPace()/g.pace, 1))
	// On a slow link a segment takes long to send, and its acknowledgement waits for the next.
	tolerance += time.Duration(0.75 * float64(g.last.segment) / g.pace * float64(time.Second))
	if g.queued++; queue <= tolerance {
		g.queued, g.cuts = 0, 0
	}
	background := min(g.background.Value, maxLoss)
	doubt, calm := g.doubt(background), 0.02
	if now < g.queuesTo {
		doubt, calm = 2*doubt, doubt
	} else if now < g.waryTo {
		calm = 0
	}
	// A slow link is overrun long before the pace is reached, and then each resend waits in its queue.
	flooding := queue > g.last.minRTT && g.last.outstanding >= creditSegments/2
	switch {
	case !full && g.last.unsent == 0 && !flooding || g.last.timedOut:
		// A writer with little to say neither learns nor harms.
	case g.cuts >= vainCuts && g.foreign+queue <= maxForeign:
		g.foreign += queue
	case queue > tolerance:
		if full && g.pace > g.startPace() || (full || flooding) && queue > g.last.minRTT || g.queued >= lastingQueue {
			g.cut(now, max(passed, g.pace*max(0.7-queue.Seconds()/(10*g.roundTrip().Seconds()), 0.2)), min(time.Duration(float64(queue)*2/(1-drainShare)), 10*g.roundTrip()))
			if g.cuts++; (queue-g.cutFor).Abs() > queue/4 || g.loss.Value > background+doubt {
				g.cuts, g.cutFor = 0, queue
			}
			g.queuesTo = now + 2*g.dipGap()
			g.dipAt = g.queuesTo
		}
	case !full:
	case g.loss.Value > background+doubt && (g.worse >= lastingLoss || background < 2*engageLoss && !g.fragile() && g.pace > g.startPace()/4):
		// By more than our own excess, since others may be adding to it.
		g.cut(now, g.pace*max(math.Pow((1-g.loss.Value)/(1-background), 1.5), 0.5), 0)
		if g.background.Weight < dipSegments || now < g.waryTo {
			g.dipAt = now // the background may be what is wrong
		}
		g.loss, g.waryTo = rate.Mean{Value: background, Weight: dipSegments / 2}, now+4*g.dipGap()
	case now >= g.dipAt:
		g.dipping, g.dipAt, g.dipped = true, now, 0
	case queue >= tolerance/2:
	// A slow connection has too few samples to trust its background, or it might stay slow for good.
	case g.loss.Value < background+calm, g.worse == 0 && now >= g.waryTo && g.pace < g.startPace():
		g.pace *= 1 + g.gain(now)
	}
}

// gain is gentle near the pace that was too much, and greater away from it.
func (g *governor) gain(now time.Duration) float64 {
	most := maxGain
	if now < g.waryTo {
		most = waryGain
	}
	return min(max(math.Abs(math.Log(g.pace/g.tooMuch))/3, minGain), most)
}

// cut goes on from just under what the link seems to take, after draining.
func (g *governor) cut(now time.Duration, capacity float64, drain time.Duration) {
	g.tooMuch = min(capacity, g.pace)
	g.pace, g.queued = max(0.95*g.tooMuch, minPace), 0
	g.slowTo, g.steadyAt = now+drain, now+drain+g.roundTrip()/2
}

func (g *governor) startPace() float64 {
	return startSegments * float64(g.last.segment) / max(g.last.minRTT, 50*time.Millisecond).Seconds()
}
