package usertcp

import "time"

// A censor can see skipping, so it is kept for links that lose much. This is a sequential test (CUSUM) that tells 3% loss
// from 0.5%, and is undecided at 1.4%. See journal/when-to-skip-holes.md.
const (
	// Each hole adds holeWeight to the evidence, and each segment takes one away.
	holeWeight = 70
	// A link is lossy from lossyEvidence on, until none is left.
	lossyEvidence, mostEvidence = 5 * holeWeight, 10 * holeWeight
	// At heavy loss a kernel sends so little that this would take seconds. So it is enough if one in heavyShare of
	// all the peer's segments, or of our own of late, was lost. It takes so many losses to show that.
	heavyShare, heavyHoles, heavyLosses = 10, 2, 3
)

// A lossMeter weighs the holes in what the peer sends.
type lossMeter struct {
	highest  int64 // the end of the furthest segment
	holeAt   time.Duration
	evidence int
	lossy    bool

	holes, segments int // ever
	// Of our own segments, so many were resent and so many arrived, both fading.
	lost, arrived int
	before        Info
}

// noteOwn takes the sender's counts.
func (l *lossMeter) noteOwn(now time.Duration, i Info) {
	const memory = 200
	l.lost, l.arrived = l.lost+int(int32(i.Lost-l.before.Lost)), l.arrived+int(i.Delivered-l.before.Delivered)
	l.before = i
	for l.arrived > memory {
		l.lost, l.arrived = l.lost/2, l.arrived/2
	}
	if l.lost >= heavyLosses && heavyShare*l.lost >= l.arrived {
		l.assume(now)
	}
}

func (l *lossMeter) assume(now time.Duration) {
	l.evidence, l.holeAt, l.lossy = max(l.evidence, lossyEvidence), now, true
}

// note takes a segment with data, and reports whether it has gone further than all before it.
func (l *lossMeter) note(now time.Duration, x run, mss int) bool {
	if x.end <= l.highest {
		return false
	}
	if now-l.holeAt > skipFor {
		l.evidence = 0
	}
	segments := (int(x.end-x.start) + mss - 1) / mss
	l.evidence, l.segments = max(l.evidence-segments, 0), l.segments+segments
	if x.start > l.highest {
		l.evidence, l.holeAt = min(l.evidence+holeWeight, mostEvidence), now
		l.holes++
	}
	if l.holes >= heavyHoles && heavyShare*l.holes >= l.segments {
		l.assume(now)
	}
	l.highest, l.lossy = x.end, l.evidence >= lossyEvidence || l.lossy && l.evidence > 0
	return true
}

// Lossy reports whether the link loses enough of the peer's segments to be worth [Conn.Skip].
func (c *Conn) Lossy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.losses.noteOwn(c.now(), c.m.info)
	return c.m.losses.lossy
}

// AssumeLossy has [Conn.Lossy] hold until the connection's own segments show otherwise.
func (c *Conn) AssumeLossy() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.losses.assume(c.now())
}
