package rate

import "time"

const (
	// Receipts have stalled when so many bytes are this much overdue.
	stallBytes, stallLag = 8 * packet, 500 * time.Millisecond
	// These bound what one pause in the receipts adds to their mean gap, and to their lull.
	longestGap, longestLull = 80 * time.Millisecond, 150 * time.Millisecond
	// lullMargin covers a burst and a late timer.
	lullMargin = 8 * time.Millisecond

	// Bulk's window allows for a trip of longestTrip times the least.
	longestTrip = 1.2
	// Pages may go a little beyond the window. Short flights may go much further,
	// since one that is held back learns only a round trip late that the link has recovered.
	awaitedRoom, urgentRoom = 1.15, 300 * time.Millisecond

	// yieldBytes are enough to tell a flood from random loss. One reading counts for at
	// most yieldStep of them, so that an outage is not taken for a flood.
	yieldBytes, yieldStep = 64 * packet, 0.15
)

// flight counts the bytes sent after the newest packet that is known to have
// arrived. Only a receipt lowers that count. A timeout does not, since a
// link that has stopped still holds those packets.
type flight struct {
	// Bytes sent: in all, up to the last packet that asked for a receipt, and up to the newest that has one.
	total, asked, through uint64
	askedAt, movedAt      time.Duration // when asked and through last grew
	passedAt              time.Duration // about when the link passed that newest packet
	waitFrom              time.Duration // since when a receipt has been expected
	blocked               bool          // the window has held the next packet back

	readAt    time.Duration
	trip      time.Duration // from a packet to its receipt, less the queue on its way out
	usualTrip time.Duration // the same, but slow to rise
	gap       time.Duration // between receipts, on average
	lull      time.Duration // one of the longer gaps that no queue explains

	arrived uint64  // bytes, since the last reading
	missing float64 // the share of bytes that did not arrive, in the last round or so
}

func (f *flight) bytes() float64 { return float64(f.total - f.through) }

func (f *flight) forget() { f.through = f.total }

// sent takes a packet that will meet about that queue.
func (f *flight) sent(now time.Duration, size int, asks bool, queue time.Duration) {
	if f.asked <= f.through {
		f.through, f.waitFrom, f.passedAt = f.total, now+f.trip, now+queue // no receipt will come for the rest
	}
	f.total += uint64(size)
	if asks {
		f.asked, f.askedAt, f.blocked = f.total, now, false
	}
}

// Arrived takes each packet that is receipted.
func (c *Controller) Arrived(now time.Duration, s Stamp, size int) {
	f := &c.flight
	f.arrived += uint64(size)
	if s.Total <= f.through {
		return
	}
	if now > f.movedAt && s.Full {
		f.gap += (min(now-f.movedAt, longestGap) - f.gap) / 32
	}
	f.through, f.movedAt, f.waitFrom, f.passedAt = s.Total, now, now, s.At+c.last.delay
}

// measure takes a reading and the one before. The share that is missing is taken over memory bytes.
func (f *flight) measure(now time.Duration, r, last reading, memory float64) {
	f.trip += (min(max(now-r.At-r.delay, minRound), 2*f.trip) - f.trip) / 16
	f.usualTrip = min(f.trip, f.usualTrip+(now-f.readAt)/5)
	if now > f.readAt && r.Full {
		step := min(now-f.readAt-max(r.delay-last.delay, 0), longestLull) - f.lull
		f.lull += max(step/4, step/128)
	}
	sent := float64(r.Total - last.Total)
	f.missing += (1 - float64(f.arrived)/sent - f.missing) * min(sent/memory, yieldStep)
	f.readAt, f.arrived = now, 0
}

// yield returns how much has arrived in the last round or so, as a share of what usually does.
func (c *Controller) yield() float64 { return max(1-c.flight.missing, 0) / (1 - c.policer.usual()) }

func (f *flight) stalled(now time.Duration) bool {
	return f.asked > f.through+stallBytes && now > f.passedAt+f.usualTrip+stallLag
}

// window returns how many bytes may be in flight ahead of such a packet.
func (c *Controller) window(now time.Duration, h Haste) float64 {
	f, target, least := &c.flight, c.queueTarget(), c.leastTarget()
	trip := f.trip
	if h != Urgent && !c.competition.on {
		// A queue on the way back is no reason to put more into the link, which may fade too.
		trip = min(trip, scale(c.round, longestTrip)+maxTarget)
	}
	// On a steady link a missing receipt was most likely lost, so the sender goes on
	// through a lull. The more the link varies, the more likely that it has stopped.
	span := trip + max(target+f.gap*7/10, least+f.lull+lullMargin-(target-least)/2)
	if m := &c.competition; m.on && m.tentative {
		span += m.first - f.gap/2
	} else if m.on {
		span += c.last.delay + c.rtt/4
	}
	switch {
	case h == Urgent:
		rate := max(c.hurriedRate(), c.leastHurriedRate(now))
		return rate*(2*span+urgentRoom).Seconds() + min(c.Rate()/8, 12*packet)
	case h == Awaited && c.competition.on:
		return c.Rate()*span.Seconds() + 3*packet
	case h == Awaited:
		span = scale(span, awaitedRoom)
	}
	return c.capacity.rate*span.Seconds() + 3*packet
}

// Admits reports whether such a packet may join those in flight, and if not, when to
// ask again if no receipt has come. Call it only with a packet to send.
func (c *Controller) Admits(now time.Duration, h Haste) (ok bool, wake time.Duration) {
	f := &c.flight
	held := f.stalled(now)
	if h == Urgent {
		held = c.stopped(now)
	}
	if !held && f.bytes() < c.window(now, h) {
		return true, now
	}
	// All that is in flight may have been lost, so single packets go at growing intervals.
	f.blocked = true
	from := max(f.askedAt, f.waitFrom+2*f.gap)
	wake = from + min(max(from-f.waitFrom, c.rtt/4, c.last.delay/2, c.Time(4*packet), minRound), 4*stallLag)
	return now >= wake, wake
}

// Joined takes the round trip of a new path's handshake. If that was prompt while
// receipts are overdue, the old paths are dead, and hold nothing in the link's queue.
func (c *Controller) Joined(now, rtt time.Duration) {
	if f := &c.flight; now > f.waitFrom+stallLag && rtt < f.trip+stallLag/2 {
		f.forget()
	}
}
