package session

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/session/rate"
)

// A steered path is a tls carrier whose relay holds nothing back (feed.go). It needs no window of its own, since
// the controller paces it. Its peer still reads in order, so repair would wait behind the hole that it is
// meant to fill. The relay repeats segments instead, as often as the exit orders for each packet.

const (
	// maxSteered bounds what waits behind holes at the client.
	maxSteered = 4 << 20
	// A path takes bulk while it holds cloggedBytes, and what is delivered in cloggedSpan or in cloggedRounds round trips.
	cloggedBytes, cloggedSpan, cloggedRounds = 64 << 10, 1500 * time.Millisecond, 8
	// A segment is repeated until it makes a hole this rarely. A short flight waits for about ten.
	holeRisk = 0.001
	// A repeat costs as much as its packet, and counts repeatCost times against repair's share of the link.
	// There is one fewer for each debtPerRepeat that this is overdrawn, and for each backlogPerRepeat short flights that wait.
	repeatCost, debtPerRepeat, backlogPerRepeat = 2, 300 * time.Millisecond, 4
	// Above keptRepeatLoss, one is kept whatever the debt, since most fetches would meet a hole without it.
	keptRepeatLoss = 0.02
	// A path is late once a packet that left behindBy later has arrived on another. One that stays so is avoided for slowFor.
	behindBy, slowFor = 60 * time.Millisecond, 10 * time.Second
	// A relay's resends are charged in lumps, once they have left. A short flight may pass all of that debt, and at least so much.
	steeredLead = 40 * time.Millisecond
	// pairedTrain lengthens a train that is timed by TCP's acknowledgements, which come for every second segment.
	pairedTrain = 4
)

// hasRoom reports whether a packet would leave p's relay as soon as it came.
func (s *Session) hasRoom(p *path) bool {
	return p.feed.windowOpen() && p.inflight < s.steeredWindow(p)
}

func (f *feed) windowOpen() bool { return f.total+MaxPacket+framing <= f.edge }

// sentFed remembers a packet that leaves on a path with a feed, and charges the controller if that paces it.
func (s *Session) sentFed(p *path, packet outgoing) {
	e := fedPacket{Stamp: s.uplink(p.uplink).control.Unpaced(s.now)}
	if p.steered() && s.turns.ordered {
		e.Stamp, e.charged = uplinkSender{}.sent(s, p, packet), true
	}
	p.feed.remember(e, packet.size-overhead+framing)
}

// paceSteered returns the choice of a steered path, if the controller lets the packet go.
func (s *Session) paceSteered(p *path, next payload, protect bool) choice {
	c := choice{protect: protect}
	switch {
	case next.haste != rate.Urgent && next.work == workStream:
		s.route.alone[0], c.bulk = p, true
		if !s.clogged(p) {
			c.path = s.pickBulk(s.route.alone[:], next.haste)
		}
	case s.admits(next.haste):
		c.path = p
	}
	return c
}

// clogged reports that p holds more than the link has lately delivered. The controller's
// window ends at the newest packet that has arrived, and so misses what a flood has left to be resent.
func (s *Session) clogged(p *path) bool {
	if p.inflight < cloggedBytes {
		return false
	}
	delivered := 0
	for _, o := range s.paths {
		delivered += o.pipe.delivered.Within(s.now, cloggedSpan)
	}
	spans := max(cloggedRounds*p.feed.delay.Least().Seconds()/cloggedSpan.Seconds(), 1)
	return p.inflight > cloggedBytes+int(spans*float64(delivered))
}

// steeredReady reports whether the pacer lets a packet onto p, which may go so far ahead of its time.
func (s *Session) steeredReady(p *path, ahead time.Duration) bool {
	if s.inTrain() && s.route.train.path == p {
		return true
	}
	if ahead >= steeredLead { // as only a short flight may
		ahead = max(ahead, s.control.Owed(s.now))
	}
	return uplinkSender{}.ready(s, p, ahead)
}

// continuesSteered reports whether a run may go on, on a path that is SelfPaced, which then carries bulk.
func (s *Session) continuesSteered(p *path) bool {
	if !p.steered() || !s.hasRoom(p) {
		return false
	}
	p.noteBulk(noLane)
	return true
}

// noteBulk takes the lane of p's next packet.
func (p *path) noteBulk(l lane) {
	if l > shortLane {
		p.pipe.bulkTo = p.next + 1
	}
}

// care returns how p's relay should send a packet.
func (s *Session) care(p *path, d *draft) steer.Care {
	switch {
	case s.unreported(p):
		return steer.Governed // which every relay takes; its receipt will end the feed
	case p.proxied():
		return steer.Plain
	case !p.steered() || !s.turns.ordered || s.allFreeze:
		return steer.Governed
	case !p.health.Proven():
		return steer.Plain // a copy would come out of a censor's allowance
	case p.pipe.reorders, d.filler, s.trickles():
		return steer.Plain // nobody waits behind a hole
	case s.tooSlowForCopies(), s.control.Loss().Bound() < leastLoss:
		return steer.Plain
	case d.lane == datagramLane && len(d.bytes) > MaxPacket/2:
		return steer.Hurried // a video's copies would fill the link
	case d.lane <= shortLane, !p.carriesBulk():
		return s.repeated(p, len(d.bytes)+overhead)
	case d.awaited:
		return steer.Hurried
	}
	return steer.Plain
}

// repeated returns the care for a packet that a short flight or a call may wait for, and counts its copies as repair.
func (s *Session) repeated(p *path, size int) steer.Care {
	copies := int(math.Ceil(math.Log(holeRisk) / math.Log(min(s.control.Loss().Bound(), floodLoss))))
	repeats, _ := steer.Repeated(copies - 1).Repeats()
	repeats -= int(s.blocks.budget.Debt(s.now)/debtPerRepeat) + s.turns.classes[0].Len()/backlogPerRepeat
	if s.control.Loss().Share() > keptRepeatLoss && s.turns.classes[0].Len() < 2*backlogPerRepeat {
		repeats = max(repeats, 1)
	}
	if repeats <= 0 {
		return steer.Hurried
	}
	s.chargeRepair(repeatCost * repeats * size)
	p.feed.allow(repeats * (size + framing))
	return steer.Repeated(repeats)
}

// repeats reports that p's relay repeats a short flight's segments, and that p is sure enough to need no copies on others.
func (s *Session) repeats(p *path) bool {
	return p.steered() && p.health.Proven() && !p.pipe.reorders && s.now-s.heardAt <= unsureAfter
}

// lastTier is that of a path to avoid.
const lastTier = 1 << 16

// tier returns by how many steps p's route is longer than that of the quickest steered one among the paths.
func (s *Session) tier(p *path, paths []*path) int {
	if !p.steered() {
		return 0
	}
	if s.now < p.feed.slowTo {
		return lastTier
	}
	own := p.feed.trunk + p.feed.least
	quickest := own
	for _, o := range paths {
		if o.steered() && s.now >= o.feed.slowTo {
			quickest = min(quickest, o.feed.trunk+o.feed.least)
		}
	}
	return int((own - quickest) / (2 * pathSpread(quickest)))
}

// bulkTier orders the paths for bulk, which takes the quickest that short flights can spare.
func (s *Session) bulkTier(p *path, paths []*path) int {
	tier := s.tier(p, paths)
	asQuick := func(o *path) bool { return o != p && s.tier(o, paths) == 0 }
	switch {
	case tier == lastTier:
	case !p.steered() && steeredMajority(paths):
		return lastTier - 1 // the controller would take its queue for a neighbour's
	case !p.steered():
	case s.demoted(p):
		return lastTier - 1
	case tier == 0 && !slices.ContainsFunc(paths, asQuick):
		return lastTier - 2
	}
	return tier
}

// steeredMajority reports that over half of the paths are steered.
func steeredMajority(paths []*path) bool {
	n := 0
	for _, p := range paths {
		if p.steered() {
			n++
		}
	}
	return 2*n > len(paths)
}

// emptiest returns the one of the quickest paths on which a packet has the fewest to wait for.
func (s *Session) emptiest(paths []*path) *path {
	return slices.MinFunc(paths, func(a, b *path) int {
		return cmp.Or(cmp.Compare(s.tier(a, paths), s.tier(b, paths)), cmp.Compare(a.inflight, b.inflight))
	})
}

// markSlow has a path that has fallen behind avoided, and its reports ignored. The last one is spared, or the controller would hear nothing.
func (s *Session) markSlow(p *path) {
	takesOver := func(o *path) bool {
		return o != p && o.uplink == p.uplink && o.steered() && o.sound() && s.now >= o.feed.slowTo
	}
	if slices.ContainsFunc(s.paths, takesOver) {
		p.feed.slowTo = s.now + slowFor
	}
}

// behindAt returns when a steered path will have fallen behind the others, unless its relay hears of more.
func (s *Session) behindAt(p *path) Time {
	oldest, through := p.fed(p.feed.through), s.throughBeside(p)
	if oldest == nil || through < oldest.At+behindBy {
		return Never
	}
	// The acknowledgement of a lone segment is delayed or lost, and then that of its resend may be.
	// Behind a queue, the relay waits that much longer before it resends.
	trip := p.feed.delay.Smoothed
	for _, o := range s.paths {
		if o.steered() && o.uplink == p.uplink && o.inflight > 0 {
			trip = min(trip, o.feed.delay.Smoothed) // a throttle's queue is the path's own
		}
	}
	trip = max(trip, p.feed.delay.Least(), s.now-through)
	patience := trip + behindBy + time.Duration(8*s.control.Loss().Share()*float64(trip))
	if through < oldest.At+patience {
		return Never // the whole link may have stopped since
	}
	// A packet that has just left gets its round trip, or it could be sent over and over.
	return max(oldest.At+patience, s.now-s.held(p)+p.feed.delay.Least())
}

// throughBeside returns when the latest packet left that has arrived on another of the uplink's paths.
// That takes a receipt as well as a report, or one relay could have all the others avoided.
func (s *Session) throughBeside(p *path) (through Time) {
	for _, o := range s.paths {
		if o != p && o.uplink == p.uplink {
			through = max(through, o.receiptedAt-o.lastTrip)
		}
	}
	return min(through, s.uplink(p.uplink).throughAt)
}
