package session

import "larchway.example/larchway/internal/base/ring"

// A User is one of the people who share a session, as a gateway's devices do. A session
// that is not shared has only user zero.
type User uint8

// SetUser says whose stream this is. Call it before the first Write.
func (st *Stream) SetUser(u User) { st.place.user = u }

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

// pop removes that stream. Its user keeps the turn, if it has another.
func (q *classQueue) pop() *Stream {
	line := &q.lines[*q.order.At(0)]
	if line.Len() == 1 {
		q.order.Pop()
	}
	q.n--
	return line.Pop()
}

// endTurn sends a user behind the others, if it is at the front.
func (q *classQueue) endTurn(u User) {
	if q.order.Len() > 1 && *q.order.At(0) == u {
		q.order.Push(q.order.Pop())
	}
}
