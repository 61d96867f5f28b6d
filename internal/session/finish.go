package session

// finishedCredit, as the credit of an exit's Window, says that the destination
// has acknowledged the whole upload and its end. It is no confirm, so it need not
// wait for a standby. The client frees the bytes all the same, since no exit would
// ask for them again. A stream that has ended has no other use for credit.
const finishedCredit = 1 << 61

// Finish tells the client that the destination's TCP has acknowledged every
// byte of the upload, and its FIN. Only the exit calls it.
func (st *Stream) Finish(now Time) {
	if st.s.now = now; st.forgotten || st.cut != nil || st.finished || st.window.confirmed > st.in.Contiguous() {
		return
	}
	st.finished = true
	st.raiseWindow(false)
}

// Delivered reports whether the client knows that the destination has the whole
// upload, and its end.
func (st *Stream) Delivered() bool {
	_, confirmed := st.out.Confirmed()
	return confirmed || st.finished
}

// reviewFinish tells the client's driver as each half of a stream is complete.
func (st *Stream) reviewFinish() {
	if st.s.config.Role != Client || !st.Delivered() {
		return
	}
	if !st.toldDelivered {
		st.toldDelivered = true
		st.s.events.Push(Event{Kind: StreamDelivered, Stream: st})
	}
	if !st.whole && st.in.Whole() {
		st.whole = true
		st.s.events.Push(Event{Kind: StreamWhole, Stream: st})
	}
}

// Whole counts the client's streams that lack nothing but their confirms.
func (s *Session) Whole() (n int) {
	for _, st := range s.streams {
		if st.whole && st.cut == nil {
			n++
		}
	}
	return n
}

// AllWhole reports whether those are all.
func (s *Session) AllWhole() bool {
	return s.unsent.Len() == 0 && s.Whole() == len(s.streams)
}
