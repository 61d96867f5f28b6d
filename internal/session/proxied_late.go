package session

import "time"

// Four TCPs at 10% loss can carry less than a user's short flights alone. In one line each would then wait
// for all before it, until none was in time. So at the exit, a flight that has waited for long steps
// aside, and has what the timely ones leave.

const (
	// A short flight is late once it has had no turn for lateRounds, or leastLate if that is longer.
	lateRounds, leastLate = 1.5, 300 * time.Millisecond
	// The paths are overloaded while one has been late for overloadAfter, and for overloadFor more.
	overloadAfter, overloadFor = 1500 * time.Millisecond, time.Second
	// A stream's next flight is then late too, if it comes within lateMemory. Its user has waited already.
	lateMemory = 3 * time.Second
	// A client is overloaded for as long, if a request finds that every path has held a packet for requestWait.
	requestWait = 1200 * time.Millisecond
	// A stream that waits has trickleSize bytes sent after each trickleAfter, which keeps the promise of progress.
	// A round of reinjections has room for a trickleShare-th of all streams.
	trickleAfter, trickleSize, trickleShare = 1200 * time.Millisecond, 4, 5
)

// A lateLine holds the short flights that have stepped aside, oldest first. They count as queued in the schedule.
type lateLine struct {
	classQueue
	overloadedTo Time
}

// overloaded reports that more short flights come than the proxied paths can take. Datagrams then yield to them.
func (s *Session) overloaded() bool { return s.now < s.pipes.proxy.late.overloadedTo }

// reviewRequests is called while a short flight or a signal waits to be sent.
func (s *Session) reviewRequests(paths []*path) {
	if s.config.Role == Client && s.behind(s.quickest(paths)) > requestWait {
		s.pipes.proxy.late.overloadedTo = s.now + lateMemory
	}
}

// tricklePatience returns how long the stream's bytes may stand still. A request and the first bytes of its reply share one wait.
func (st *Stream) tricklePatience() time.Duration {
	if st.out.Reached() == 0 && st.needsTurn() {
		return 0
	}
	return trickleAfter
}

// firstShort returns the first short flight of a line, or nil. One that has grown long since it came
// goes to its own class, or it would hold up those behind it while it waits for a path.
func (q *classQueue) firstShort() *Stream {
	for q.Len() > 0 {
		st := q.front()
		if st.sendable() && st.short() {
			return st
		}
		q.drop(st)
		st.s.turns.add(st)
	}
	return nil
}

// isLate reports whether a stream in the first class should step aside.
func (st *Stream) isLate() bool {
	s := st.s
	if s.config.Role != Exit {
		return false
	}
	waited := s.now - max(st.place.since, st.place.sentAt)
	return waited >= max(s.rounds(lateRounds), leastLate) || s.now < st.lateTo && s.overloaded()
}

// nextProxied returns the stream whose turn it is, or nil, and whether it is in the late line.
func (s *Session) nextProxied() (next *Stream, late bool) {
	timely, line := &s.turns.classes[0], &s.pipes.proxy.late
	for next = timely.firstShort(); next != nil && next.isLate(); next = timely.firstShort() {
		timely.pop(next.place.user)
		line.push(next)
	}
	oldest := line.firstShort()
	if oldest != nil && s.now > oldest.place.since+overloadAfter {
		line.overloadedTo = s.now + overloadFor
	}
	switch {
	case next != nil:
		return next, false
	case oldest != nil:
		return oldest, true
	}
	return s.turns.peek(), false
}

// served ends the turn of the first stream, which sent n new bytes.
func (l *lateLine) served(st *Stream, n int) {
	s := st.s
	st.place.flight += float64(n)
	st.place.sentAt, st.lateTo = s.now, s.now+lateMemory
	l.endTurn(st.place.user)
}

// disband gives the streams back to the schedule.
func (l *lateLine) disband(q *schedule) {
	for l.Len() > 0 {
		st := l.front()
		l.drop(st)
		q.add(st)
	}
}
