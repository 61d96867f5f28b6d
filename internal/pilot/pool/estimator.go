package pool

import (
	"time"
)

const (
	// assumedRTT stands until a carrier's first pong.
	assumedRTT = 100 * time.Millisecond
	// A delay that lasts for routeMemory is taken for a longer route, and no longer for a queue.
	routeMemory = 2 * time.Minute
)

// delay is what pongs say of one carrier's round trip. Nothing in it is shared,
// since a relay can make of it what it likes.
type delay struct {
	latest, least time.Duration
	noise         time.Duration // the mean step from one sample to the next
	measured      Time
	// nextLeast is the least since leastAt, and replaces least after routeMemory.
	nextLeast time.Duration
	leastAt   Time
}

// RTT returns c's round trip with no queue, or 0 before its first pong.
func (d *delay) RTT() time.Duration { return d.least }

// Delay returns by how much c's latest round trip exceeded that.
func (d *delay) Delay() time.Duration { return d.latest - d.least }

// timeout returns when a ping's answer is overdue.
func (d *delay) timeout() time.Duration {
	if d.latest == 0 {
		return assumedRTT * 3 / 2
	}
	return d.latest + max(2*d.noise, d.latest/8) + 25*time.Millisecond
}

func (d *delay) add(now Time, rtt time.Duration) {
	if d.latest == 0 {
		d.latest, d.least, d.nextLeast, d.leastAt = rtt, rtt, rtt, now
	}
	if now > d.leastAt+routeMemory {
		d.least, d.nextLeast, d.leastAt = d.nextLeast, rtt, now
	}
	d.noise += (min((rtt-d.latest).Abs(), d.least) - d.noise) / 8
	d.latest, d.least, d.nextLeast, d.measured = rtt, min(d.least, rtt), min(d.nextLeast, rtt), now
}

// measure takes the pong of a ping that left at asked.
func (p *Pool) measure(now Time, c *Carrier, asked Time) {
	if asked < p.resumed {
		return
	}
	rtt := max(now-asked, time.Microsecond)
	if c.latest == 0 && p.Congested && p.bare > 0 {
		c.add(now, min(rtt, p.bare)) // it has never seen the link without its queue
	} else if !p.Congested && !c.Kind.Ordered() {
		p.bare = c.least
	}
	c.add(now, rtt)
	p.timePong(now, c, asked)
	p.noteStall(now, c, asked)
	p.noteChoke(now, c)
}

// Queue returns how long even the quickest quic carrier has waited of late,
// beyond jitter. A tls carrier is late whenever it resends.
func (p *Pool) Queue(now Time) time.Duration {
	bare, quickest, noise := Never, Never, time.Duration(0)
	for _, c := range p.Carriers {
		if !c.Kind.Ordered() && c.latest > 0 && c.Uplink == p.Main() && now < c.measured+2*failAfter {
			if bare = min(bare, c.least); c.latest < quickest {
				quickest, noise = c.latest, c.noise
			}
		}
	}
	return max(quickest-bare-2*noise, 0)
}

// A lossRate is the share of pings that go unanswered. The zero value assumes heavy loss.
type lossRate struct{ pings, pongs float64 }

// add takes a pong, and the pings sent since the last. A long run is an outage,
// and counts as a short one.
func (l *lossRate) add(pings int) {
	const memory, longestRun = 64, 8
	l.pings += float64(min(pings, longestRun)) - l.pings/memory
	l.pongs += 1 - l.pongs/memory
}

func (l *lossRate) rate() float64 {
	const assumedPings, assumedPongs = 2, 1
	return min(max(1-(l.pongs+assumedPongs)/(l.pings+assumedPings), 0.02), 0.7)
}

// Lossy reports whether a question is likely to need repeating.
func (p *Pool) Lossy() bool { return p.loss.rate() > 0.05 }

// Lossless reports whether no ping has gone unanswered of late. That takes fewer pongs to show than that it is not Lossy.
func (p *Pool) Lossless() bool { return p.loss.pings < p.loss.pongs+0.5 }

// Loss returns the share of pings that go unanswered.
func (p *Pool) Loss() float64 { return p.loss.rate() }
