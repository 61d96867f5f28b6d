package session

// AllStated reports whether the exit has reset every stream of the client, and stated its offset.
// No Final can then add to what the client knows.
func (s *Session) AllStated() bool {
	for _, st := range s.streams {
		if st.cut == nil || !st.cut.stated {
			return false
		}
	}
	return s.unsent.Len() == 0
}
