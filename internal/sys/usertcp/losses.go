package usertcp

import "time"

// A censor can see skipping, so it is kept for links that lose much. This is a sequential test (CUSUM) that tells 3% loss
// from 0.5%, and is undecided at 1.4%. See journal/when-to-skip-holes.md.
const (
	// Each hole adds holeWeight to the evidence, and each segment takes one away.
	holeWeight = 70
	// A link is lossy from lossyEvidence on, until none is left.
	lossyEvidence, mostEvidence = 5 * holeWeight, 10 * holeWeight
)

// A lossMeter weighs the holes in what the peer sends.
type lossMeter struct {
	highest  int64 // the end of the furthest segment
	holeAt   time.Duration
	evidence int
	lossy    bool
}

// note takes a segment with data, and reports whether it has gone further than all before it.
func (l *lossMeter) note(now time.Duration, x run, mss int) bool {
	if x.end <= l.highest {
		return false
	}
	if now-l.holeAt > skipFor {
		l.evidence = 0
	}
	l.evidence = max(l.evidence-(int(x.end-x.start)+mss-1)/mss, 0)
	if x.start > l.highest {
		l.evidence, l.holeAt = min(l.evidence+holeWeight, mostEvidence), now
	}
	l.highest, l.lossy = x.end, l.evidence >= lossyEvidence || l.lossy && l.evidence > 0
	return true
}

// Lossy reports whether the link loses enough of the peer's segments to be worth [Conn.Skip].
func (c *Conn) Lossy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.m.losses.lossy
}

// AssumeLossy has [Conn.Lossy] hold until the connection's own segments show otherwise.
func (c *Conn) AssumeLossy() {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := &c.m.losses
	l.evidence, l.holeAt, l.lossy = max(l.evidence, lossyEvidence), c.now(), true
}
