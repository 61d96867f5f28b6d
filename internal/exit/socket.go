package exit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/loop"
)

// lookGap, for each of a session's sockets, is the least time between two looks at
// all their timers. Thousands that fall due one by one would otherwise fill a core.
const lookGap = 10 * time.Microsecond

// A socket is a stream or flow, as its session's turns see it.
type socket struct {
	session *live
	user    session.User
	serve   func(now session.Time) (next session.Time)
	woken   atomic.Bool

	// The session's mutex guards these.
	due      session.Time
	borrowed int // for the kernel's buffers
	promised int // by its window, beyond what it is charged
}

// Wake implements egress.Tunnel.
func (k *socket) Wake() { k.wake(loop.Urgent) }

// Wake implements egress.FlowOwner. A call cannot tell a millisecond, and its many packets would delay requests.
func (f *flow) Wake() { f.wake(loop.Bulk) }

func (k *socket) wake(class loop.Class) {
	if s := k.session; !k.woken.Swap(true) && s.woken.add(k) {
		s.exit.loop.Wake(&s.task, class)
	}
}

// wokenSockets are those of a session that wait to be served. Anybody may add one.
type wokenSockets struct {
	mu      sync.Mutex
	queue   []*socket
	serving bool // a turn is looking at the queue
}

// add reports whether the session needs a turn for k.
func (w *wokenSockets) add(k *socket) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, k)
	return !w.serving
}

// take fills batch from the front of the queue.
func (w *wokenSockets) take(batch []*socket) []*socket {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.serving = true
	n := copy(batch, w.queue)
	w.queue = slices.Delete(w.queue, 0, n)
	return batch[:n]
}

func (w *wokenSockets) any() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.queue) > 0
}

// rest ends a turn, and reports whether sockets are left for the next.
func (w *wokenSockets) rest() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.serving = false
	if len(w.queue) == 0 && cap(w.queue) > socketsInRound {
		w.queue = nil
	}
	return len(w.queue) > 0
}

func (s *live) serveSockets(now session.Time) {
	var batch [socketsInRound]*socket
	for _, k := range s.woken.take(batch[:]) {
		k.woken.Store(false)
		k.due = k.serve(now)
		s.socketsAt = min(s.socketsAt, k.due)
	}
}

// wakeDueSockets goes by a map's order, which does not show in the simulator,
// whose sockets set no timers.
func (s *live) wakeDueSockets(now session.Time) {
	s.socketsAt = session.Never
	s.woken.take(nil)
	look := func(k *socket) {
		if k.due <= now {
			k.due = session.Never
			k.Wake()
		}
		s.socketsAt = min(s.socketsAt, k.due)
	}
	for _, st := range s.streams {
		look(&st.socket)
	}
	for _, f := range s.flows {
		look(&f.socket)
	}
	s.socketsRest = now + time.Duration(len(s.streams)+len(s.flows))*lookGap
}

// socketsDue returns when wakeDueSockets is next wanted.
func (s *live) socketsDue() session.Time { return max(s.socketsAt, s.socketsRest) }

// within runs f for a socket. That is during the session's turn, but a hosted
// exit's destinations may call at any time.
func (s *live) within(f func(now session.Time)) {
	if s.turnAt != 0 {
		f(s.turnAt)
	} else {
		s.do(f)
	}
}

// Borrow implements egress.Lender. A connection that is never idle keeps its loan, so many of those, as a
// hop has, could take the session's whole share. Its streams would then each send only their floor in a round trip.
func (k *socket) Borrow(n int) bool {
	s := k.session
	own := min(s.core.Borrowed(k.user), s.buffers)
	if s.buffers+own/3+n > s.core.Share()/4*3 || !s.core.Borrow(k.user, n) {
		return false
	}
	k.borrowed += n
	s.buffers += n
	s.exit.memory.kernel.Add(int64(n))
	return true
}

// Repay implements egress.Lender.
func (k *socket) Repay(n int) {
	k.borrowed -= n
	k.session.buffers -= n
	k.session.core.Repay(k.user, n)
	k.session.exit.memory.kernel.Add(-int64(n))
}
