package session

// While a session has no standby the exit confirms nothing, and in a network with one exit that lasts
// for ever. So neither end may wait for a confirm meanwhile. The client frees the bytes that the exit
// has receipted, and the exit's credit paces the upload as usual. If the exit then dies, the stream
// is reset at its confirmed offset, as it would have been anyway.

// keptWhole is how many finished streams the exit keeps meanwhile, in case a standby comes.
const keptWhole = 128

// SetUnprotected says whether the session is without a standby. Restart clears it.
func (s *Session) SetUnprotected(now Time, unprotected bool) {
	s.now = now
	if s.unprotected == unprotected {
		return
	}
	s.unprotected = unprotected
	for _, st := range s.sortedStreams() {
		st.freeReceipted()
	}
	s.closeWhole()
}

func (st *Stream) freeReceipted() {
	if st.s.unprotected && st.s.config.Role == Client && st.cut == nil {
		st.out.FreeReceipted()
		st.wakeWriter()
	}
}

// closeWhole has the exit give up on the confirms of its older streams, if the client knows
// that those are whole both ways. The client takes the reset of such a stream as its clean end.
func (s *Session) closeWhole() {
	if s.streamLimit.lingering >= 2*keptWhole {
		s.closeWholeBut(keptWhole)
	}
}

// CloseWhole is for an exit that is short of memory, and keeps none of those streams.
func (s *Session) CloseWhole(now Time) (some bool) {
	s.now = now
	s.closeWholeBut(0)
	return s.unprotected && s.streamLimit.lingering > 0
}

func (s *Session) closeWholeBut(kept int) {
	if !s.unprotected {
		return
	}
	streams := s.sortedStreams()
	for _, st := range streams[:len(streams)-kept] {
		if _, sent := st.out.Confirmed(); sent && st.finished && st.window.signal.settled() {
			st.Reset(s.now, ReasonClosed, st.in.Consumed(), true)
		}
	}
}
