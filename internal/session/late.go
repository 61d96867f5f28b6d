package session

import "time"

// While the controller finds the link late, the session sends little but new short flights and datagrams.

const (
	// A short flight then accepts lateRisk of needing a resend.
	lateRisk = 0.08
	// Receipts, and a path's probes, are at least so far apart.
	lateGathering, lateProbeGap = 100 * time.Millisecond, 400 * time.Millisecond
	// A packet that nothing has overtaken is presumed lost only after latePatience.
	latePatience = 2 * time.Second
	// Paths in use make their round trips within together of each other.
	together = time.Second
)

// late reports whether the link in use is late.
func (s *Session) late() bool { return !s.turns.ordered && s.control.Late(s.now) }

// countPaths tells each uplink's controller how many of its paths have worked as lately as any.
// A fade silences them together. One that fell silent earlier says nothing of the link.
func (s *Session) countPaths() {
	since := s.Worked() - together
	for id, u := range s.uplinks {
		n := 0
		for _, p := range s.paths {
			if int(p.uplink) == id && !p.SelfPaced && !p.closed && p.receipted > 0 && p.health.Worked() > since {
				n++
			}
		}
		u.control.SetPaths(n)
	}
}

// receiptsRide reports whether a packet of payload on p should carry the receipts too.
func (s *Session) receiptsRide(p *path) bool {
	a := &s.answer
	if s.now < a.sentAt+lateGathering && !p.probed && s.late() {
		return false
	}
	return a.waiting > 0 || a.repeats > 0 || p.receipted == 0
}
