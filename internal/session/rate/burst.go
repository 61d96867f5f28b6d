package rate

import "time"

// A shallow buffer, or a policer with a small bucket, drops the end of a burst
// however low the rate. So bursts start short, and grow only while their last
// packets are lost no more often than their first.

const (
	shortestBurst, firstBurst, maxBurst = 250 * time.Microsecond, 3 * time.Millisecond, 12 * time.Millisecond
	// A length is judged after so many packets from the ends of bursts, or four times as many in all.
	burstSample = 50
	// After a cut it grows slowly for this long.
	burstCaution = 20 * time.Second
)

type burstLimit struct {
	length      time.Duration
	since       time.Duration // it was set
	cautiousTo  time.Duration
	first, last Mean // loss in the two halves of bursts
}

// Burst returns how far ahead of the pacer the link lets a sender go.
func (c *Controller) Burst() time.Duration { return c.burst.length }

func (c *Controller) judgeBurst(now time.Duration, s Stamp, lost bool) {
	b := &c.burst
	switch {
	case s.At < b.since:
		return
	case s.Lead() > b.length/2:
		b.last.Count(lost, 4*burstSample)
	default:
		b.first.Count(lost, 4*burstSample)
	}
	if b.last.Weight < burstSample && b.first.Weight < 4*burstSample || b.first.Weight == 0 {
		return
	}
	switch {
	case b.last.Weight > 0 && c.policer.above(b.last, b.first) > 2:
		b.length, b.cautiousTo = max(b.length*2/3, shortestBurst), now+burstCaution
	case now < b.cautiousTo:
		b.length += b.length / 16
	default:
		b.length += b.length / 2
	}
	b.length, b.since, b.first, b.last = min(b.length, maxBurst), now, Mean{}, Mean{}
}
