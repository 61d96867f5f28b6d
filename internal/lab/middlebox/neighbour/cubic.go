package neighbour

import (
	"math"
	"time"
)

const (
	cubicScale, cubicBeta = 0.4, 0.7
	// Slow start ends when a round's first samples are all long, once the window has reached hystartWindow.
	hystartSamples, hystartWindow = 8, 16
	// It also ends when ACKs have come this close together for half a round trip. Linux allows twice as long, with half as many.
	trainGap = time.Millisecond
	// Until its first loss, Linux grows the window by at least this share in each round trip.
	firstGrowth = 0.05
)

// cubic is RFC 9438, with Linux's early end of slow start (HyStart).
type cubic struct {
	threshold float64 // of slow start
	peak      float64 // the window at which the curve is flat
	reno      float64 // what Reno's window would be; 0 until the curve has begun
	flatAt    time.Duration
	minRTT    time.Duration
	knowsPeak bool // it has lost a segment since its start or its last timeout

	roundEnds          int           // in segments delivered
	samples            int           // in this round
	roundRTT           time.Duration // the least of them
	trainFrom, trainTo time.Duration // the round's first run of close ACKs
}

func newCubic() *cubic { return &cubic{threshold: math.Inf(1), minRTT: never} }

func (c *cubic) congested(d *Download, timeout bool) {
	if d.recovering {
		return
	}
	if d.window < c.peak { // it is losing ground, so it makes room sooner
		c.peak = d.window * (1 + cubicBeta) / 2
	} else {
		c.peak = d.window
	}
	d.window = max(cubicBeta*d.window, 2)
	c.threshold, c.reno, c.knowsPeak = d.window, 0, !timeout
	if timeout {
		c.peak = 0
	}
}

func (c *cubic) acked(d *Download, a ack) {
	c.minRTT = min(c.minRTT, a.rtt)
	if d.window < c.threshold {
		d.window = min(d.window+float64(a.acked), c.threshold, maxWindow)
		if a.delivered >= c.roundEnds {
			c.roundEnds, c.samples, c.roundRTT = d.delivered, 0, never
			c.trainFrom, c.trainTo = d.now, d.now
		} else if d.now-c.trainTo <= trainGap {
			c.trainTo = d.now
		}
		c.samples, c.roundRTT = c.samples+1, min(c.roundRTT, a.rtt)
		long := c.roundRTT > c.minRTT+min(max(c.minRTT/8, 4*time.Millisecond), 16*time.Millisecond)
		if (long && c.samples > hystartSamples || c.trainTo-c.trainFrom > c.minRTT/2) && d.window >= hystartWindow {
			c.threshold = d.window
		}
		return
	}
	if d.recovering {
		return
	}
	if c.reno == 0 {
		c.reno, c.peak = d.window, max(c.peak, d.window)
		c.flatAt = d.now + time.Duration(math.Cbrt((c.peak-d.window)/cubicScale)*float64(time.Second))
	}
	t, share := (d.now + c.minRTT - c.flatAt).Seconds(), float64(a.acked)/d.window
	c.reno += 3 * (1 - cubicBeta) / (1 + cubicBeta) * share
	least := d.window
	if !c.knowsPeak {
		least *= 1 + firstGrowth
	}
	target := min(max(cubicScale*t*t*t+c.peak, c.reno, least), 1.5*d.window, maxWindow)
	d.window += (target - d.window) * share
}
