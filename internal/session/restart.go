package session

import "larchway.example/larchway/internal/base/ring"

// Final is what an exit knows of a stream whose epoch is over.
type Final struct {
	Stream    StreamID
	Delivered uint64 // bytes that the destination received
	Exact     bool   // otherwise Delivered is a lower bound
	End       bool   // it acknowledged the FIN too
}

// Detach ends the client's epoch: every path is dropped at once, and nothing
// more is heard of it. Streams wait for Restart.
func (s *Session) Detach(now Time) {
	s.now = now
	for _, p := range s.paths {
		s.presumeAllLost(p)
	}
	for len(s.blocks.pending) > 0 {
		s.giveUp(s.blocks.pending[0])
	}
	s.dropSentDatagrams()
	s.decoder.Expire(Never)
	s.incoming.tidy(s, Never)
	s.detached, s.paths, s.route = true, nil, router{rtt: s.route.rtt}
}

// Recall takes the streams from an id upwards out of a detached epoch, and makes
// them unsent again. The caller must know that none has reached its destination,
// or ever will. They get new ids after Restart.
func (s *Session) Recall(from StreamID) {
	later := s.unsent
	s.unsent = ring.Queue[*Stream]{}
	for _, st := range s.sortedStreams() {
		if !st.recallable(from) {
			continue
		}
		s.strike(st)
		st.in.Discard()
		st.out.Rewind(initialCredit)
		st.unopen()
		s.unsent.Push(st)
	}
	for later.Len() > 0 {
		s.unsent.Push(later.Pop())
	}
}

// recallable reports whether the stream is among those from an id upwards,
// shows no sign of having started, and has all its bytes.
func (st *Stream) recallable(from StreamID) bool {
	return st.id >= from && st.cut == nil && st.out.Freed() == 0 && !st.Delivered() && st.in.Contiguous() == 0
}

// EndStarted resets those streams of a detached epoch that no Final could save. It leaves the ones that
// Recall might take from the given id upwards, and those that lack only word that their upload arrived.
func (s *Session) EndStarted(now Time, reason Reason, from StreamID) {
	s.now = now
	for _, st := range s.sortedStreams() {
		unconfirmed := st.mayBeWhole() && !st.Delivered()
		if !st.recallable(from) && !unconfirmed {
			st.end(reason, Final{})
		}
	}
}

// Restart makes the client ready for a fresh session at an exit, made with
// NextStream as its FirstStream.
//
// Nothing is reopened but by Recall, since a request could then arrive twice. Every
// unfinished stream that was sent is reset, stating the larger of its confirmed
// offset and its last Final's. Unsent streams and datagram flows carry on. Notes are
// forgotten.
func (s *Session) Restart(now Time, reason Reason, finals []Final) {
	s.Detach(now)
	known := make(map[StreamID]Final, len(finals))
	for _, f := range finals {
		known[f.Stream] = f
	}
	for _, st := range s.sortedStreams() {
		st.end(reason, known[st.id])
	}
	s.startEpoch()
	s.congestion.overloadedTo = 0
	if s.allFreeze || s.saving {
		s.sendAllFreeze()
	}
}

// WithUnheard completes the finals of the exit that served the epoch, which has one for
// every stream that it heard of. Of the others, exactly nothing was delivered.
func (s *Session) WithUnheard(finals []Final) []Final {
	var all []Final
	for _, st := range s.sortedStreams() {
		all = append(all, Final{Stream: st.id, Exact: true})
	}
	return append(all, finals...)
}

// Fail resets every stream of the client, the unsent ones too.
func (s *Session) Fail(now Time, reason Reason) {
	s.Restart(now, reason, nil)
	for s.unsent.Len() > 0 {
		s.unsent.Pop().Reset(now, reason, 0, false)
	}
}

// end finishes a stream of an epoch that is over.
func (st *Stream) end(reason Reason, f Final) {
	whole := (st.Delivered() || f.End && st.out.Ended() && f.Delivered == st.out.Written()) && st.in.Whole()
	if !whole || st.cut != nil {
		c := st.beginCut(reason)
		if c.stated {
			f = Final{Delivered: c.err.UpDelivered, Exact: c.err.UpExact}
		}
		st.drop()
		st.conclude(min(f.Delivered, st.out.Written()), f.Exact)
	}
	st.forget()
}
