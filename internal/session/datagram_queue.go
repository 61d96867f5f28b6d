package session

import "larchway.example/larchway/internal/base/ring"

const (
	// A driver that runs late hands over up to callBunch of a call's datagrams at once.
	callBunch = 4
	// A flow is light while it has under lightBacklog waiting, and under a lightShare-th of all that waits.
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
	unfinished   int
	sparse, bulk int  // its pieces in each queue
	waiting      int  // their bytes
	lastSparse   bool // its latest datagram was
	closed       bool // the exit is told once none is unfinished
}

// A datagramQueue orders the pieces that wait.
type datagramQueue struct {
	// A small datagram whose flow has little else waiting is sparse, and goes
	// first. So a call does not wait behind a download over UDP, and no flow is
	// reordered. Resends go there too, as they have the least time left.
	sparse, bulk ring.Queue[piece]
	waiting      int // bytes in both
	flows        map[FlowID]*outflow
}

// enter counts one more unfinished datagram of a flow.
func (q *datagramQueue) enter(id FlowID) *outflow {
	f := q.flows[id]
	if f == nil {
		if f = (&outflow{id: id}); q.flows == nil {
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
	case f.waiting >= min(lightBacklog, q.waiting/lightShare) || q.sparse.Len() >= crowdedSparse:
		return false
	case f.bulk > 0:
		for range q.bulk.Len() {
			if p := q.pop(&q.bulk); p.flow == f {
				q.push(&q.sparse, p)
			} else {
				q.push(&q.bulk, p)
			}
		}
	}
	return true
}

func (q *datagramQueue) len() int { return q.sparse.Len() + q.bulk.Len() }

func (q *datagramQueue) push(queue *ring.Queue[piece], p piece) {
	q.count(queue, p, 1)
	queue.Push(p)
}

func (q *datagramQueue) pop(queue *ring.Queue[piece]) piece {
	p := queue.Pop()
	q.count(queue, p, -1)
	return p
}

func (q *datagramQueue) count(queue *ring.Queue[piece], p piece, n int) {
	if queue == &q.sparse {
		p.flow.sparse += n
	} else {
		p.flow.bulk += n
	}
	p.flow.waiting += n * (p.end - p.start)
	q.waiting += n * (p.end - p.start)
}

// shorten notes that the first n bytes of a waiting piece have left.
func (q *datagramQueue) shorten(p *piece, n int) {
	p.start, p.flow.waiting, q.waiting = p.start+n, p.flow.waiting-n, q.waiting-n
}

// first returns the queue whose turn it is.
func (q *datagramQueue) first() *ring.Queue[piece] {
	if q.sparse.Len() > 0 {
		return &q.sparse
	}
	return &q.bulk
}
