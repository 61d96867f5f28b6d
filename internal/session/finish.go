package session

// finishedCredit, as the credit of an exit's Window, says that the destination
// has acknowledged the whole upload and its end. It is no confirm, so it need not
// wait for a standby. The client frees the bytes all the same, since no exit would
// ask for them again. A stream that has ended has no other use for credit.
const finishedCredit = 1 << 61

// takenCredit plus an offset, as the credit of an exit's Window, says that the exit has the whole upload, and
// that the destination has acknowledged so much of it. With no standby, nothing else shows that it still moves.
const takenCredit = 1 << 60

// taken is what takenCredit says of a stream.
type taken struct {
	offset uint64
	stated bool // the exit has begun to say so

	// At the exit.
	waited bool // TellTaken has found the upload there before
	moved  bool // since it was last stated
}

// Taken notes that the destination's TCP has acknowledged offset bytes. Only the exit calls it.
func (st *Stream) Taken(offset uint64) { st.taken.offset, st.taken.moved = offset, true }

// TellTaken is for an exit to call every few seconds, and reports whether there is something to send.
// An upload that is delivered before the next call costs no frame.
func (s *Session) TellTaken(now Time) (some bool) {
	s.now = now
	if !s.unprotected {
		return false
	}
	for _, st := range s.sortedStreams() {
		if t := &st.taken; st.holdsWholeUpload() {
			if t.waited && (t.moved || !t.stated) {
				t.stated, t.moved, some = true, false, true
				st.raiseWindow(false)
			}
			t.waited = true
		}
	}
	return some
}

func (st *Stream) holdsWholeUpload() bool {
	return st.s.config.Role == Exit && st.in.Whole() && st.window.confirmed <= st.in.Contiguous() && !st.finished && st.cut == nil
}

// Headway returns a count that grows whenever the upload gets any further. known is false while
// an exit that has it all, and no standby, has not said what becomes of it. Earlier releases never do.
func (st *Stream) Headway() (n uint64, known bool) {
	passed := st.Passed()
	confirmed, _ := st.out.Confirmed()
	return passed + max(confirmed, st.taken.offset), st.taken.stated || passed < st.out.Written() || confirmed == passed
}

// Finish tells the client that the destination's TCP has acknowledged every
// byte of the upload, and its FIN. Only the exit calls it.
func (st *Stream) Finish(now Time) {
	st.s.now = now
	if st.forgotten || st.cut != nil || st.finished || st.window.confirmed > st.in.Contiguous() {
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
