package session

import (
	"cmp"
	"slices"

	"larchway.example/larchway/internal/base/ring"
)

const (
	// A driver that runs late hands over up to callBunch of a call's datagrams at once.
	callBunch = 4
	// A flow is light while it has under lightBacklog waiting, and under a lightShare-th of all that its user has waiting.
	lightBacklog, lightShare = 8 << 10, 8
	// crowdedSparse is how many pieces go first before light flows no longer do.
	crowdedSparse = 32
)

// piece is a range of a datagram that waits to be sent.
type piece struct {
	*datagram
	start, end int
}

// An outflow is a flow that has unfinished datagrams.
type outflow struct {
	id           FlowID
	line         *datagramLine
	unfinished   int
	sparse, bulk int  // its pieces in each queue
	waiting      int  // their bytes
	lastSparse   bool // its latest datagram was
	closed       bool // the exit is told once none is unfinished
}

// A datagramLine orders one user's pieces.
type datagramLine struct {
	user User
	// A small datagram whose flow has little else waiting is sparse, and goes
	// first. So a call does not wait behind a download over UDP, and no flow is
	// reordered. Resends go there too, as they have the least time left.
	sparse, bulk ring.Queue[piece]
	waiting      int // bytes in both
	// served grows by the bytes that leave. A line that was empty begins level with the others.
	served uint64
}

func (l *datagramLine) len() int { return l.sparse.Len() + l.bulk.Len() }

// A datagramQueue orders the pieces that wait. The line that has been served least goes next (start-time
// fair queueing), so users get equal bytes, and one who sends less than that never waits behind a backlog.
type datagramQueue struct {
	lines           []*datagramLine // of every user who has sent
	busy            []*datagramLine // those that are not empty, the least served first
	level           uint64          // the served of the last line to have its turn
	pieces, waiting int             // in all lines, and their bytes
	flows           map[FlowID]*outflow
}

func (q *datagramQueue) line(u User) *datagramLine {
	i, found := slices.BinarySearchFunc(q.lines, u, func(l *datagramLine, u User) int { return cmp.Compare(l.user, u) })
	if !found {
		q.lines = slices.Insert(q.lines, i, &datagramLine{user: u})
	}
	return q.lines[i]
}

// shared reports whether any user but user zero has sent.
func (q *datagramQueue) shared() bool { return len(q.lines) > 0 && q.lines[len(q.lines)-1].user != 0 }

// queues yields both queues of every line.
func (q *datagramQueue) queues(yield func(*ring.Queue[piece]) bool) {
	for _, l := range q.lines {
		if !yield(&l.sparse) || !yield(&l.bulk) {
			return
		}
	}
}

// shrink gives back spare room, and reports whether any queue has more to give later.
func (q *datagramQueue) shrink() (more bool) {
	for queue := range q.queues {
		more = queue.Shrink() || more
	}
	return more
}

// enter counts one more unfinished datagram of a flow.
func (q *datagramQueue) enter(id FlowID) *outflow {
	f := q.flows[id]
	if f == nil {
		f = &outflow{id: id, line: q.line(id.User())}
		if q.flows == nil {
			q.flows = map[FlowID]*outflow{}
		}
		q.flows[id] = f
	}
	f.unfinished++
	return f
}

// leave undoes enter, and reports whether that was the flow's last.
func (q *datagramQueue) leave(f *outflow) bool {
	f.unfinished--
	if f.unfinished == 0 {
		delete(q.flows, f.id)
	}
	return f.unfinished == 0
}

// expedite reports whether a flow's next small datagram is sparse. If so, all that the flow has
// waiting goes first too, or a call that had once joined another's backlog would never leave it.
func (q *datagramQueue) expedite(id FlowID) bool {
	f := q.flows[id]
	switch {
	case f == nil || f.bulk == 0 && f.sparse < callBunch:
		return true
	case f.waiting >= min(lightBacklog, f.line.waiting/lightShare) || f.line.sparse.Len() >= crowdedSparse:
		return false
	case f.bulk > 0:
		for range f.line.bulk.Len() {
			if p := q.pop(&f.line.bulk); p.flow == f {
				q.push(&f.line.sparse, p)
			} else {
				q.push(&f.line.bulk, p)
			}
		}
	}
	return true
}

func (q *datagramQueue) len() int { return q.pieces }

func (q *datagramQueue) push(queue *ring.Queue[piece], p piece) {
	if l := p.flow.line; l.len() == 0 {
		l.served = max(l.served, q.level)
		q.seat(l)
	}
	q.count(queue, p, 1)
	queue.Push(p)
}

// pop removes a queue's first piece, which ends its line's turn.
func (q *datagramQueue) pop(queue *ring.Queue[piece]) piece {
	p := queue.Pop()
	q.count(queue, p, -1)
	l := p.flow.line
	i := slices.Index(q.busy, l)
	q.busy = slices.Delete(q.busy, i, i+1)
	if l.len() > 0 {
		q.seat(l)
	}
	return p
}

// seat puts a line among the busy ones, ahead of those that have been served as much.
func (q *datagramQueue) seat(l *datagramLine) {
	i := 0
	for i < len(q.busy) && q.busy[i].served < l.served {
		i++
	}
	q.busy = slices.Insert(q.busy, i, l)
}

func (q *datagramQueue) count(queue *ring.Queue[piece], p piece, n int) {
	if queue == &p.flow.line.sparse {
		p.flow.sparse += n
	} else {
		p.flow.bulk += n
	}
	q.pieces += n
	q.countBytes(p.flow, n*(p.end-p.start))
}

func (q *datagramQueue) countBytes(f *outflow, n int) {
	f.waiting += n
	f.line.waiting += n
	q.waiting += n
}

// shorten notes that the first n bytes of a waiting piece have left.
func (q *datagramQueue) shorten(p *piece, n int) {
	p.start += n
	q.countBytes(p.flow, -n)
	q.serve(p.flow.line, n)
}

// take removes the piece whose turn it is, to be sent whole.
func (q *datagramQueue) take() piece {
	p := q.first().At(0)
	q.serve(p.flow.line, p.end-p.start)
	return q.pop(q.first())
}

// serve counts a header too, or a flood of empty datagrams would never lose its turn.
func (q *datagramQueue) serve(l *datagramLine, n int) {
	const header = 16
	q.level = max(q.level, l.served)
	l.served += uint64(header + n)
}

// first returns the queue whose turn it is. Some piece must be waiting.
func (q *datagramQueue) first() *ring.Queue[piece] {
	l := q.busy[0]
	if l.sparse.Len() > 0 {
		return &l.sparse
	}
	return &l.bulk
}

// sparseIsNext reports whether a piece waits, and the next is sparse.
func (q *datagramQueue) sparseIsNext() bool { return q.pieces > 0 && q.busy[0].sparse.Len() > 0 }
