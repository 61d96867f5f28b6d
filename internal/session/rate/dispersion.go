package rate

import (
	"math"
	"time"
)

const (
	// While a queue stands, a train leaves this often. Up to trainPackets follow its
	// first, or on a fast link as many as take shortestTrain.
	trainEvery, trainPackets, shortestTrain = 50 * time.Millisecond, 5, 3 * time.Millisecond
	// Under jitter, it has as many as we send in trainSteps of its steps.
	trainSteps = 4
	// The link's rate is the mean of about so many reports, once those add up to leastTimed.
	trainReports, leastTimed = 12, 3 * time.Millisecond
	// trainLife is how long it is believed after the last train.
	trainLife = 5 * time.Second
	// firstTrains are enough to agree, though some are lost.
	firstTrains = 5
)

// Train is how long the link took over bytes that left together and all arrived.
type Train struct {
	Bytes float64
	Took  time.Duration
}

// dispersion measures a link's whole rate, even from behind other people's queue.
// Nobody's packets come between those of a train, so they arrive at that rate.
type dispersion struct {
	Train                   // fading sums
	agreement float64       // the mean ratio of each report to those before, the lesser over the greater
	at        time.Duration // of the last report that counted
	nextAt    time.Duration // for a train
	queued    int           // trains that have left while a queue stood
}

// rate returns the link's rate, or the guess while too few trains have been timed.
func (d *dispersion) rate(guess float64) float64 {
	if d.Took < leastTimed {
		return guess
	}
	return min(max(d.Bytes/d.Took.Seconds(), minRate), maxRate)
}

// even reports that trains agree on the rate.
func (d *dispersion) even() bool { return d.agreement > 0.85 }

// uneven reports that they do not. The cause may be jitter, which spreads them further than the link does.
func (d *dispersion) uneven() bool { return d.agreement < 0.6 }

// Train returns how many packets should at once follow the one that has just left, for the peer to time.
func (c *Controller) Train(now time.Duration, h Haste) int {
	d, m := &c.link, &c.competition
	known := m.on && d.Took > 4*leastTimed
	wanted := c.standing.rounds > 0 || !c.capacity.settled && c.flight.total < learningBytes
	// A full queue drops the end of a train, so trains are then few and short, and spare short flights.
	if !wanted || now < d.nextAt || known && h == Urgent && now < d.at+time.Second {
		return 0
	}
	if now > d.nextAt+trainLife {
		d.Train, d.queued = Train{}, 0
	}
	d.queued += min(c.standing.rounds, 1)
	packets := max(min(c.Bytes(trainEvery/2)/packet, trainPackets), min(c.Bytes(shortestTrain)/packet, 10*trainPackets), 1)
	// Jitter adds about its mean step to any train, so a short one reads several times too low a rate.
	long := min(c.Bytes(min(trainSteps*c.noise, 2*trainEvery))/packet, 10*trainPackets)
	if m.on && !d.even() && long > packets {
		d.nextAt = now + 2*c.Time(long*packet)
		return long
	}
	d.nextAt = now + max(trainEvery, c.Time(4*packet))
	if known && now < m.fullAt+2*c.rtt {
		d.nextAt += 4 * trainEvery
		return (packets + 1) / 2
	}
	return packets
}

// Untimed reports that a queue stands before anything is known of the link. A load that
// seems light may then be filling it, so trains are worth making of filler.
func (c *Controller) Untimed() bool {
	return c.standing.rounds > 0 && !c.capacity.settled && !c.link.even() && c.link.queued < firstTrains
}

// Timed takes the peer's report of trains. Without a queue, a token bucket may have passed them at any rate.
func (c *Controller) Timed(now time.Duration, t Train) {
	d := &c.link
	if c.standing.rounds == 0 && c.last.delay <= c.leastTarget() && c.capacity.settled {
		return
	}
	if d.Bytes == 0 {
		d.agreement = 0.75
	} else {
		took, expected := t.Took.Seconds(), t.Bytes*d.Took.Seconds()/d.Bytes
		d.agreement += (min(took, expected)/max(took, expected, 1e-6) - d.agreement) / 3
	}
	keep := 1 - 1.0/trainReports
	if !c.competition.on {
		// It is to be compared with the capacity, and so must be as recent.
		keep = min(keep, math.Exp(-(now-d.at).Seconds()/(2*capacityMemory).Seconds()))
	}
	if short := 2*leastTimed - t.Took; short > 0 {
		keep = max(keep, short.Seconds()/max(d.Took, short).Seconds())
	}
	d.Bytes, d.Took, d.at = keep*d.Bytes+t.Bytes, scale(d.Took, keep)+t.Took, now
}

// share returns how much of the link is ours, as far as recent trains tell.
func (c *Controller) share(now time.Duration) float64 {
	if d := &c.link; now < d.at+trainLife && !d.uneven() {
		return c.Rate() / d.rate(c.Rate())
	}
	return 1
}
