package session

// HasUnsent reports whether some stream waits to be sent.
func (s *Session) HasUnsent() bool { return s.unsent.Len() > 0 }

// PassUnsent gives another of the client's sessions the streams that s has yet to
// send, with what has been written to them, and returns how many there were.
func (s *Session) PassUnsent(now Time, to *Session) (n int) {
	for s.unsent.Len() > 0 {
		st := s.unsent.Pop()
		if st.forgotten {
			continue
		}
		st.s, to.now, to.activeAt = to, now, now
		st.out.Move(&to.sending)
		st.unopen()
		to.unsent.Push(st)
		n++
	}
	return n
}
