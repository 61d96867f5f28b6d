package session

import (
	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/budget"
)

// A User is one of the people who share a session, as a gateway's devices do. A session
// that is not shared has only user zero.
type User uint8

// SetUser says whose stream this is. Call it before the first Write.
func (st *Stream) SetUser(u User) {
	if s := st.s; s.streams[st.id] == st {
		s.byUser.add(st.place.user, -1)
		s.byUser.add(u, 1)
	}
	st.place.user = u
	memory := st.s.portionsOf(u)
	st.out.SetLoan(memory.sending)
	st.in.SetLoan(memory.receiving)
}

// portions are where one user's streams borrow memory.
type portions struct{ sending, receiving *budget.Part }

func (s *Session) portionsOf(u User) portions {
	if u == 0 {
		return portions{&s.sending, &s.receiving}
	}
	if s.portions == nil {
		s.portions = map[User]portions{}
	}
	if _, ok := s.portions[u]; !ok {
		s.portions[u] = portions{s.sending.Portion(), s.receiving.Portion()}
	}
	return s.portions[u]
}

// UsersStreams returns how many streams this one's user has in a shared session, and otherwise zero.
func (st *Stream) UsersStreams() int { return st.s.byUser[st.place.user] }

// userCounts has a count for each user but user zero.
type userCounts map[User]int

func (c *userCounts) add(u User, n int) {
	if u == 0 {
		return
	}
	if *c == nil {
		*c = userCounts{}
	}
	(*c)[u] += n
}

// A classQueue holds the streams that wait in one class of the schedule. Each user has a line of
// its own, and the lines take turns, so a user gains nothing by opening more streams.
type classQueue struct {
	lines []ring.Queue[*Stream] // by user
	order ring.Queue[User]      // of the lines that are not empty
	n     int
}

// Len returns how many streams wait.
func (q *classQueue) Len() int { return q.n }

// push puts a stream at the end of its user's line.
func (q *classQueue) push(st *Stream) {
	u := st.place.user
	for int(u) >= len(q.lines) {
		q.lines = append(q.lines, ring.Queue[*Stream]{})
	}
	if q.lines[u].Len() == 0 {
		q.order.Push(u)
	}
	q.lines[u].Push(st)
	q.n++
}

// front returns the stream whose turn it is. The queue must not be empty.
func (q *classQueue) front() *Stream { return *q.lines[*q.order.At(0)].At(0) }

// pop removes the first stream of a user's line. The user keeps its place, if it has another.
func (q *classQueue) pop(u User) {
	q.lines[u].Pop()
	q.n--
	if q.lines[u].Len() > 0 {
		return
	}
	// Those ahead of it each move back by one.
	for ahead, i := *q.order.At(0), 1; ahead != u; i++ {
		ahead, *q.order.At(i) = *q.order.At(i), ahead
	}
	q.order.Pop()
}

// drop takes a stream that is first in its line out of the schedule.
func (q *classQueue) drop(st *Stream) {
	q.pop(st.place.user)
	st.place.queued = false
}

// endTurn sends a user behind the others, if it is at the front.
func (q *classQueue) endTurn(u User) {
	if q.order.Len() > 1 && *q.order.At(0) == u {
		q.order.Push(q.order.Pop())
	}
}

// users returns one more than the highest user that has had a stream in line.
func (q *schedule) users() (n int) {
	for i := range q.classes {
		n = max(n, len(q.classes[i].lines))
	}
	return n
}

// goesByUser reports whether this turn goes round the users. Without such turns, a user whose many streams
// stay in an early class would leave another's long transfer next to nothing. They are one in four
// while short flights wait, and otherwise two. The turns that first gives to later classes are not among them.
func (q *schedule) goesByUser() bool {
	phase := q.turn % laterSlowTurn
	return q.users() > 1 && (phase == 2 || phase == 1 && q.classes[0].Len() == 0)
}

// nextByUser returns the next user's stream of the earliest class, if this turn goes round the users and one waits.
func (q *schedule) nextByUser() (st *Stream, class int) {
	if !q.goesByUser() {
		return nil, 0
	}
	users := q.users()
	for step := range users {
		u := (int(q.lastUser) + 1 + step) % users
		for i := range q.classes {
			if lines := q.classes[i].lines; u < len(lines) && lines[u].Len() > 0 {
				return *lines[u].At(0), i
			}
		}
	}
	return nil, 0
}
