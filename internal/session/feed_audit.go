package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/session/rate"
)

// All of an uplink's paths share the controller that reports steer, so one relay's lies would harm them all.
// Reports are therefore checked against the client's receipts, which no relay can forge, and against each other.
//
// A relay that the receipts refute is discredited: its path is avoided, and its reports are ignored.
// One whose path only seems worse than the others is demoted: it gets no bulk, and so has little to report.
// That is the right answer even if it tells the truth. See journal/a-relay-that-lies.md.

const (
	// An uplink is audited after so many round trips, and no sooner than leastAuditGap.
	auditRounds, leastAuditGap = 4, 200 * time.Millisecond
	// A relay is discredited for firstDiscredit, which doubles each time, up to maxDoublings.
	firstDiscredit, maxDoublings = 30 * time.Second, 4
	// While a relay is demoted, the controller is charged one in demotedDiscount of the bytes that it says it has added.
	demotedFor, demotedDiscount = 30 * time.Second, 2

	// A relay sees each receipt pass, so its count of what has arrived is ahead of them, but for this much.
	countSlack = 8 * MaxPacket
	// The controller is misled if, for floodAudits in a row, it allows floodFactor times the most that has ever been receipted.
	// Receipts wait behind holes, so that takes floodAuditsPerLoss times the share that the relay says it loses more.
	floodAudits, floodAuditsPerLoss, floodFactor = 2, 10, 4
	// So it is if the relays together lose hiddenLoss more than the one that steers most.
	hiddenLoss = 0.2
	// Meanwhile a path may hold unconfirmedWindow more than has been receipted since the last audit.
	unconfirmedWindow = 512 << 10

	// A path is worse than another if it passes under poorShare as much of what is sent, or if its trains have under poorTrains of the rate.
	poorShare, poorTrains = 0.65, 0.25
	// It is demoted once it has been the worst in so many audits in a row. A policer's overshoot and jitter pass sooner.
	poorAudits = 4
	// It is cramped once its peer's window has been full at under roomyWindow for crampedAfter longer than it has not.
	// No kernel has one under leastWindow, so such a time counts leastWeight times.
	roomyWindow, crampedAfter = 256 << 10, 4 * time.Second
	leastWindow, leastWeight  = 16 << 10, 8
)

// An audit is what an uplink remembers for checking its relays.
type audit struct {
	at     Time    // of the last one
	peak   float64 // the most that has been receipted between two, in bytes a second
	floods int     // in a row
	read   uint64  // the controller's count of bytes at the latest packet whose delay it was given

	// Only one path is discredited at a time, so a mistake never leaves a session with a single one of several.
	liar     PathID
	liarTo   Time
	verdicts int // in a row, against that path
}

// A testimony is what one relay has said, beside what the receipts have shown. Bytes are those of the session's packets.
type testimony struct {
	from Time // packets that left after this count
	// claimed is what the relay says has arrived, but never more than it was given.
	claimed, receipted uint64
	audited            uint64 // receipted, as of the last audit

	// These start afresh at each audit.
	readings int // delays that were the latest news of the link
	trains   rate.Train

	loss rate.Mean // of first copies
	// Fading sums of the bytes that the exit has ordered sent, with their repeats, and of those that the relay says it sent.
	ordered, charged float64

	full      time.Duration // see crampedAfter
	fullAt    Time          // when that was last brought up to date
	poor      int           // audits in a row
	demotedTo Time
}

// passes returns the share of what the relay sends that it says is of use.
func (t *testimony) passes() float64 {
	return min(1-t.loss.Value, (t.ordered+firstExtra)/(t.charged+firstExtra))
}

// order counts a packet that the relay is to send with that care.
func (t *testimony) order(size int, care steer.Care) {
	repeats, _ := care.Repeats()
	t.ordered += float64(size * (1 + repeats))
	t.charged += float64(size)
}

// discredited reports that p's relay has lately been refuted, and that another path can take its place.
func (s *Session) discredited(p *path) bool {
	a := &s.uplink(p.uplink).audit
	if s.now >= a.liarTo || a.liar != p.id {
		return false
	}
	return slices.ContainsFunc(s.paths, func(o *path) bool { return o != p && o.uplink == p.uplink && o.sound() })
}

// sound reports that p can be relied on to carry data.
func (p *path) sound() bool {
	return !p.closed && !p.paused && p.health.Delivering() && p.health.Proven()
}

// demoted reports that a steered path should be the last choice for bulk.
func (s *Session) demoted(p *path) bool {
	s.timeFullWindow(p)
	return s.now < p.feed.testimony.demotedTo
}

// timeFullWindow demotes p if it is cramped. Call it before the window changes.
func (s *Session) timeFullWindow(p *path) {
	t := &p.feed.testimony
	passed := s.now - t.fullAt
	t.fullAt = s.now
	unknown := p.feed.edge == 0 // as on a carrier that has been idle since its first report
	if unknown || p.feed.windowOpen() || p.inflight >= roomyWindow {
		t.full = max(t.full-passed, 0)
		return
	}
	if p.inflight < leastWindow {
		passed *= leastWeight
	}
	t.full += passed
	if t.full >= crampedAfter {
		t.full, t.demotedTo = 0, s.now+demotedFor
	}
}

// audit checks the relays of an uplink that has a steered path, if that is due.
func (s *Session) audit(id UplinkID) {
	a := &s.uplink(id).audit
	took := s.now - a.at
	if took < max(auditRounds*s.pipes.least, leastAuditGap) {
		return
	}
	a.at = s.now
	var list [maxPaths]*path
	paths := list[:0]
	for _, p := range s.paths {
		if p.uplink == id && p.steered() && !p.closed {
			paths = append(paths, p)
		}
	}
	// To keep a queue from the controller, a relay must always be the first to report.
	first := slices.MaxFunc(paths, func(p, o *path) int { return p.feed.testimony.readings - o.feed.testimony.readings })
	patience := floodAudits + int(floodAuditsPerLoss*first.feed.testimony.loss.Value)
	if s.overshoots(id, paths, took, first.feed.testimony.loss.Value) >= patience && first.feed.delay.Queue < rate.LongQueue/4 {
		s.discredit(first)
	}
	for _, p := range paths {
		t := &p.feed.testimony
		if !worst(p, paths) || !s.mayDemote(p, paths) {
			t.poor = 0
			continue
		}
		t.poor++
		if t.poor >= poorAudits {
			t.demotedTo = s.now + demotedFor
		}
	}
	for _, p := range paths {
		t := &p.feed.testimony
		t.audited, t.readings, t.trains = t.receipted, 0, rate.Train{}
		t.ordered, t.charged = t.ordered/2, t.charged/2
	}
}

// overshoots returns for how many audits in a row packets have piled up, sent at a rate that the link has never come near.
// claimedLoss is that of the relay which steers most.
func (s *Session) overshoots(id UplinkID, paths []*path, took time.Duration, claimedLoss float64) int {
	u := s.uplink(id)
	a, receipted, waiting := &u.audit, 0, 0
	for _, p := range paths {
		receipted += int(p.feed.testimony.receipted - p.feed.testimony.audited)
		waiting += p.inflight
	}
	a.peak = max(a.peak, float64(receipted)/took.Seconds())
	if waiting < max(receipted/2, roomyWindow) || !u.unconfirmed() && !u.contradicts(claimedLoss) {
		a.floods = 0
		return 0
	}
	a.floods++
	return a.floods
}

// unconfirmed reports that the controller's rate is far above any that receipts have shown. It also is so while a session speeds up.
func (u *uplink) unconfirmed() bool {
	return u.control.Rate()*(1-min(u.control.Loss().Measured(), floodLoss)) > floodFactor*u.audit.peak
}

// contradicts reports that the other relays lose far more than one claims to, at a rate that no receipts have shown.
// Their losses lower the rate now and then, so it need not stay unconfirmed for long.
func (u *uplink) contradicts(claimedLoss float64) bool {
	return u.control.Loss().Measured() > claimedLoss+hiddenLoss && u.control.Rate() > u.audit.peak
}

// steeredWindow returns how much p may hold that has no receipt.
func (s *Session) steeredWindow(p *path) int {
	t := &p.feed.testimony
	if p.inflight < unconfirmedWindow || !s.uplink(p.uplink).unconfirmed() {
		return maxSteered
	}
	return min(unconfirmedWindow+int(t.receipted-t.audited), maxSteered)
}

// mayDemote reports whether it says anything of p that it is the worst. A neighbour's full queue drops most from whichever
// path has the bulk, and the controller ignores a demoted path's trains, so only one is demoted at a time.
func (s *Session) mayDemote(p *path, paths []*path) bool {
	other := func(o *path) bool { return o != p && s.demoted(o) }
	return !s.uplink(p.uplink).control.Competing() && !slices.ContainsFunc(paths, other)
}

// worst reports that p is far worse than each of the others with which it can be compared.
func worst(p *path, paths []*path) bool {
	own := &p.feed.testimony
	var passes, trains comparison
	for _, o := range paths {
		other := &o.feed.testimony
		if o == p || !o.sound() {
			continue
		}
		if min(own.loss.Weight, other.loss.Weight) >= pathLossMemory/2 {
			passes.add(own.passes() < poorShare*other.passes())
		}
		if own.trains.Bytes > 0 && other.trains.Bytes > 0 {
			trains.add(own.trains.Bytes*other.trains.Took.Seconds() < poorTrains*other.trains.Bytes*own.trains.Took.Seconds())
		}
	}
	return passes.allLost() || trains.allLost()
}

type comparison struct{ made, lost int }

func (c *comparison) add(lost bool) {
	c.made++
	if lost {
		c.lost++
	}
}

func (c *comparison) allLost() bool { return c.made > 0 && c.lost == c.made }

// checkCount takes so many bytes that p's relay says have arrived, and discredits it if the client has receipted more.
func (s *Session) checkCount(p *path, arrived int) {
	t := &p.feed.testimony
	t.claimed = min(t.claimed+uint64(arrived), p.feed.total)
	if t.claimed+countSlack < t.audited {
		t.claimed = t.receipted
		s.discredit(p)
	}
}

// discredit avoids p, and undoes what its reports may have done to the other paths.
func (s *Session) discredit(p *path) {
	u := s.uplink(p.uplink)
	a := &u.audit
	if a.liar != p.id {
		a.liar, a.verdicts = p.id, 0
	} else if s.now < a.liarTo {
		return
	}
	a.liarTo, a.floods = s.now+firstDiscredit<<min(a.verdicts, maxDoublings), 0
	a.verdicts++
	if !s.discredited(p) {
		return // it is all that the session has
	}
	u.control.Misled(s.now, s.pipes.least)
	for _, o := range s.paths {
		if o.uplink == p.uplink && o.feed != nil {
			o.feed.slowTo = 0
		}
	}
}
