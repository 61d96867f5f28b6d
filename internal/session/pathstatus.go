package session

// A client's driver knows more of a path's carrier than the session does, and says so.

// PausePath stops all sending on a path, or lets it go on. The peer is not told.
// A silence counts only while the path can be asked.
func (s *Session) PausePath(now Time, id PathID, paused bool) {
	p := s.path(id)
	s.now = now
	if p == nil || p.closed || p.paused == paused {
		return
	}
	switch p.paused = paused; {
	case !paused && !p.health.Delivering():
		p.health.Retry(now)
		p.probeAt, s.roundAt = now, now
		s.reviewPaths()
	case paused && p.health.Delivering() && p.health.Awaiting():
		p.health.Forgive()
		p.askedAt = now - keepAliveMax
	}
}

// AbandonPath gives a path up until it answers, and tells the peer.
func (s *Session) AbandonPath(now Time, id PathID) {
	if p := s.path(id); p != nil && !p.closed {
		s.now = now
		p.health.Abandon(now)
		s.reviewPaths()
	}
}

// ProvePath tells both ends that a path's carrier is not expected to freeze.
func (s *Session) ProvePath(now Time, id PathID) {
	if p := s.path(id); p != nil && !p.closed && !p.health.Proven() {
		s.now = now
		p.health.Prove()
		s.raise(&p.verdict)
		s.reviewPaths()
	}
}
