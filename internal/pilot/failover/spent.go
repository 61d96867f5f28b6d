package failover

// A draining exit resets the streams that outlast its time, and still delivers what it had read
// for them. It stops 3 s later even if a slow link or a paused reader has not taken all of that.
// A standby has none of those bytes, so failing over would gain nothing.

// isSpent reports whether all that keeps s from leaving is streams that its exit has reset.
func (s *Session) isSpent(now Time) bool {
	wanted := s.isLastResort() || s.mayBeOnlyPlace() || s.lingers(now) || s.emptied
	return s.draining && !wanted && s.Core.AllStated()
}

// leavePrimary fails over, unless s is spent. Then it just leaves, and each
// stream ends with the reason and the offset that its exit stated.
func (s *Session) leavePrimary(now Time) {
	if !s.isSpent(now) {
		s.TakeOver(now)
		return
	}
	s.leaveBy = max(now, 1)
	s.m.host.Replan()
}
