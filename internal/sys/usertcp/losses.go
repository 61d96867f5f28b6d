package usertcp

import "time"

// A censor can see skipping, so it is kept for links that lose much. This is a sequential test (CUSUM) that tells 3% loss
// from 0.5%, and is undecided at 1.4%. See journal/when-to-skip-holes.md.
const (
	// Each hole adds holeWeight to the evidence, and each segment takes one away.
	holeWeight = 70
	// A link is lossy from lossyEvidence on, until none is left.
	lossyEvidence, mostEvidence = 5 * holeWeight, 10 * holeWeight
	// At heavy loss a kernel sends so little that this would take seconds. So it is enough
	// if one in heavyShare of the last heavyMemory segments or so was lost, in either direction.
	heavyShare, heavyMemory = 10, 200
	// It takes so many holes to show that, or so many of our own resends, which may be needless.
	heavyHoles, heavyResends = 2, 3
)

// A lossMeter weighs the holes in what the peer sends.
type lossMeter struct {
	highest  int64 // the end of the furthest segment
	holeAt   time.Duration
	evidence int
	lossy    bool

	theirs, ours recentLoss
	before       Info // what ours has counted
}

type recentLoss struct{ lost, arrived int }

func (r *recentLoss) add(lost, arrived int) {
	r.lost, r.arrived = r.lost+lost, r.arrived+arrived
	for r.arrived > heavyMemory {
		r.lost, r.arrived = r.lost/2, r.arrived/2
	}
}

func (r *recentLoss) heavy(least int) bool { return r.lost >= least && heavyShare*r.lost >= r.arrived }

// note takes a segment with data, and reports whether it has gone further than all before it.
func (l *lossMeter) note(now time.Duration, x run, mss int) bool {
	if x.end <= l.highest {
		return false
	}
	if now-l.holeAt > skipFor {
		l.evidence = 0
	}
	segments := (int(x.end-x.start) + mss - 1) / mss
	l.evidence = max(l.evidence-segments, 0)
	l.theirs.add(0, segments)
	if x.start > l.highest {
		l.evidence, l.holeAt = min(l.evidence+holeWeight, mostEvidence), now
		l.theirs.add(1, 0)
		if l.theirs.heavy(heavyHoles) {
			l.assume(now)
		}
	}
	l.highest, l.lossy = x.end, l.evidence >= lossyEvidence || l.lossy && l.evidence > 0
	return true
}

// noteOurs takes the sender's counts.
func (l *lossMeter) noteOurs(now time.Duration, i Info) {
	lost := int(int32(i.Lost - l.before.Lost)) // it falls when a resend proves needless
	l.ours.add(lost, int(i.Delivered-l.before.Delivered))
	l.before = i
	if lost > 0 && l.ours.heavy(heavyResends) {
		l.assume(now)
	}
}

func (l *lossMeter) assume(now time.Duration) {
	l.evidence, l.holeAt, l.lossy = max(l.evidence, lossyEvidence), now, true
}

// Lossy reports whether the link loses enough to be worth [Conn.Skip].
func (c *Conn) Lossy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.losses.noteOurs(c.now(), c.m.info)
	return c.m.losses.lossy
}

// AssumeLossy has [Conn.Lossy] hold until the connection's own segments show otherwise.
func (c *Conn) AssumeLossy() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.losses.assume(c.now())
}
