package session

import (
	"cmp"
	"time"
)

// Four TCPs at 10% loss can carry less than a user's short flights alone. In one line each would then wait
// for all before it, until none was in time. So at the exit, a flight that has waited for long steps
// aside, and has what the timely ones leave. A stream that has had part of its answer is the last to do so, since
// what it has had is wasted unless the rest follows. See journal/overload-behind-a-proxy.md.

const (
	// A short flight is late once it has had no turn for lateRounds, or leastLate if that is longer.
	// It takes begunFactor times that if its stream has sent begunBytes, which is more than trickles come to.
	lateRounds, leastLate, begunFactor = 1.5, 300 * time.Millisecond, 6
	begunBytes                         = 200
	// A late flight can still be quick for hopefulFor. After forlornAfter, its user may well give up before it is through.
	hopefulFor, forlornAfter = 2 * time.Second, 18 * time.Second
	// The paths are overloaded while one has been late for overloadAfter, and for overloadFor more.
	overloadAfter, overloadFor = 1500 * time.Millisecond, time.Second
	// A stream's next flight is then late too, if it comes within lateMemory. Its user has waited already.
	lateMemory = 3 * time.Second
	// A client is overloaded for as long, if a request finds that every path has held a packet for requestWait.
	requestWait = 1200 * time.Millisecond
	// A stream that waits has trickleSize bytes sent after each trickleAfter, which keeps the promise of progress.
	// A round of reinjections has room for a trickleShare-th of all streams.
	trickleAfter, trickleSize, trickleShare = 800 * time.Millisecond, 1, 2
)

// The ranks of late flights, in the order in which they are served.
const (
	lateBegun = iota // of streams that have had part of their answer
	lateHopeful
	lateSlow
	lateForlorn
	lateRanks
)

// rankedUntil has the wait after which a flight drops to the next rank.
var rankedUntil = [lateRanks]time.Duration{lateBegun: Never, lateHopeful: hopefulFor, lateSlow: forlornAfter, lateForlorn: Never}

// A lateLine holds the short flights that have stepped aside, oldest first in each rank. They count as queued in the schedule.
type lateLine struct {
	ranks        [lateRanks]classQueue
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

// begun reports that the stream has had part of its answer.
func (st *Stream) begun() bool { return st.out.Unsent().Start > begunBytes }

// isLate reports whether a stream in the first class should step aside.
func (st *Stream) isLate() bool {
	s := st.s
	if s.config.Role != Exit {
		return false
	}
	patience, wasLate := max(s.rounds(lateRounds), leastLate), s.now < st.lateTo
	if st.begun() && !wasLate {
		patience *= begunFactor
	}
	return s.now-max(st.place.since, st.place.sentAt) >= patience || wasLate && s.overloaded()
}

// nextProxied returns the stream whose turn it is, or nil. If it is late, from is its rank of the late line.
func (s *Session) nextProxied() (next *Stream, from *classQueue) {
	timely, line := &s.turns.classes[0], &s.pipes.proxy.late
	for next = timely.firstShort(); next != nil && next.isLate(); next = timely.firstShort() {
		timely.pop(next.place.user)
		line.push(next)
	}
	from = line.review(s.now)
	switch {
	case next != nil:
		return next, nil
	case from != nil:
		return from.front(), from
	}
	return s.turns.peek(), nil
}

func (l *lateLine) push(st *Stream) {
	if st.begun() {
		l.ranks[lateBegun].push(st)
	} else {
		l.ranks[lateHopeful].push(st)
	}
}

// review has flights drop in rank as they wait. It returns the first rank that has one, or nil.
func (l *lateLine) review(now Time) (first *classQueue) {
	for rank := range l.ranks {
		q := &l.ranks[rank]
		oldest := q.firstShort()
		for ; oldest != nil && now-oldest.place.since > rankedUntil[rank]; oldest = q.firstShort() {
			q.pop(oldest.place.user)
			l.ranks[rank+1].push(oldest)
		}
		if oldest == nil {
			continue
		}
		if first = cmp.Or(first, q); now > oldest.place.since+overloadAfter {
			l.overloadedTo = now + overloadFor
		}
	}
	return first
}

// servedLate ends the turn of the first stream of a rank, which sent n new bytes.
func (q *classQueue) servedLate(st *Stream, n int) {
	s := st.s
	st.place.flight += float64(n)
	st.place.sentAt, st.lateTo = s.now, s.now+lateMemory
	q.endTurn(st.place.user)
}

// disband gives the streams back to the schedule.
func (l *lateLine) disband(to *schedule) {
	for rank := range l.ranks {
		for q := &l.ranks[rank]; q.Len() > 0; {
			st := q.front()
			q.drop(st)
			to.add(st)
		}
	}
}
