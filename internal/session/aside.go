package session

// An exit tells the offsets of an epoch that is over a page at a time. The next epoch does not
// wait for that: the streams whose page is still to come are set aside, and end when it does.

// SetAside takes out of a detached epoch the streams, from an id upwards, of which a Final could
// tell something new. They send and receive nothing more, and each must be given to Settle.
// The streams of one group are within a run of perPage of the epoch's streams.
func (s *Session) SetAside(reason Reason, from StreamID, perPage int) (groups [][]*Stream) {
	next := 0 // the place at which the next group may begin
	for i, st := range s.sortedStreams() {
		if st.id < from || !st.inDoubt() {
			continue
		}
		if i >= next {
			groups, next = append(groups, nil), i+perPage
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], st)
		if !st.mayBeWhole() {
			st.beginCut(reason)
			st.drop()
		}
		st.forgotten = true
		s.strike(st)
	}
	return groups
}

// Settle ends a stream that was set aside, as Restart would have.
func (st *Stream) Settle(now Time, reason Reason, f Final) {
	st.s.now = now
	st.end(reason, f)
}

// inDoubt reports whether the destination may have more of the upload than the client knows of.
func (st *Stream) inDoubt() bool {
	if st.Delivered() || st.cut != nil && (st.cut.stated || st.cut.final) {
		return false
	}
	confirmed, _ := st.out.Confirmed()
	return confirmed < st.out.Written() || st.mayBeWhole()
}

// mayBeWhole reports whether the stream lacks at most the word that its upload arrived.
func (st *Stream) mayBeWhole() bool { return st.cut == nil && st.in.Whole() && st.out.Ended() }
