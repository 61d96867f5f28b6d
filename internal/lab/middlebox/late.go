package middlebox

import "time"

const (
	// lateAfter is how long a link must hold a packet and its answer, by itself, for the log to say so.
	lateAfter = 2 * time.Second
	// lateSampleGap is the least time between two looks at a subscriber's link.
	lateSampleGap = 250 * time.Millisecond
	// pingSize is that of a packet with no payload, which no real ping is smaller than.
	pingSize = UDPOverhead
)

// noteLateness logs it if the link would be late with a packet that s sent now, though s had nothing else on it.
func (e *Engine) noteLateness(now time.Time, s *subscriber) {
	if now.Sub(s.sampled) < lateSampleGap {
		return
	}
	s.sampled = now
	if held := s.link.heldWithoutUsers(now); held > lateAfter {
		answered := now.Add(held + s.link.RTT)
		e.emit(now, Event{Event: EventLinkLate, Subscriber: s.id, Detail: s.addr.String(), Until: answered})
	}
}

// heldWithoutUsers returns how long a ping that is sent now, and its answer, would wait for the
// link's fades and its neighbours' packets. The round trip itself is no part of that.
// The real queues hold those same packets and more, so no real ping waits less.
func (b *bottleneck) heldWithoutUsers(now time.Time) time.Duration {
	var held time.Duration
	for _, d := range [...]Dir{Up, Down} {
		at := now.Add(held)
		if d == Down {
			at = at.Add(b.RTT / 2)
		}
		scratch := b.withoutUsers[d]
		held += b.join(&scratch, at, d, pingSize).Sub(at)
	}
	return held
}

// join adds a packet to one of the link's queues, however full that is, and returns when it leaves.
func (b *bottleneck) join(q *queue, now time.Time, d Dir, size int) time.Time {
	const bottomless = time.Duration(1 << 62)
	out, _ := pass(now, size, []limit{{q, b.Rate[d], bottomless, b.Bucket}})
	return out
}
