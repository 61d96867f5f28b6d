package session

import (
	"math"
	"slices"
	"time"
)

// classLimits sort streams by how much they have sent in their current flight.
// Whoever has sent least goes first, which favours short replies without
// knowing their length. The last class is bulk.
var classLimits = [...]float64{16 << 10, 128 << 10, 1 << 20}

const (
	bulkClass = len(classLimits)
	// flightHalfLife is how fast a stream with nothing to send is forgiven what
	// it sent before.
	flightHalfLife = 150 * time.Millisecond
	// One turn in this many goes to a later class, so that none starves.
	// That must come sooner at a crawl, and on Ordered paths, which carry those
	// classes apart from the first.
	laterTurn, laterSlowTurn = 12, 4
	// On a slow link those turns are too few. So a stream that has been in line for
	// starvedAfter also gets every other turn that no short flight wants.
	starvedAfter = 250 * time.Millisecond
	// At a crawl streams share a packet in pieces.
	crawlPiece = 300
)

// schedule decides whose bytes go next. In the first class streams go in the
// order that they came. In the others, and in all at a crawl, they take turns.
// Within each class, the users of a shared session take turns too, and some turns go round them whatever their classes.
type schedule struct {
	classes  [bulkClass + 1]classQueue
	turn     int
	lastUser User // who had the last of the turns that go round the users
	ordered  bool // the paths in use are Ordered
	steered  bool // and their uplink's controller paces the first of them
	proxied  bool // or a proxy ends its TCP
	crawling bool
	ration   ration
}

// governed reports that the paths in use have windows, and carry the later classes apart from the first.
func (q *schedule) governed() bool { return q.ordered && !q.steered && !q.proxied }

// place is a stream's standing in the schedule.
type place struct {
	queued bool
	user   User
	class  int     // the queue that it is in
	flight float64 // bytes, decayed
	sentAt Time
	since  Time // when it joined its line
}

func (st *Stream) class() int {
	q := &st.s.turns
	for class, limit := range classLimits {
		// A flight that is known to be long need not hold up the short ones first.
		if st.place.flight < limit && (class > 0 || q.governed() || q.crawling || st.short()) {
			return class
		}
	}
	return bulkClass
}

// short reports whether the flight, as far as it is written, ends within the first class.
func (st *Stream) short() bool { return st.place.flight+float64(st.out.Backlog()) <= classLimits[0] }

// add queues a stream that may have something to send.
func (q *schedule) add(st *Stream) {
	p := &st.place
	if p.queued || !st.sendable() {
		return
	}
	// Waiting for credit is no pause in a flight.
	if rested := st.s.now - p.sentAt; rested > 0 && !st.pressed() {
		p.flight *= math.Exp2(-rested.Seconds() / flightHalfLife.Seconds())
		if rested > st.s.rtt()*3/4 { // long enough to have been asked anew
			p.flight = 0
		}
		p.sentAt = st.s.now
	}
	p.queued, p.class, p.since = true, st.class(), st.s.now
	q.classes[p.class].push(st)
}

// SendsShort reports whether a short flight or its repair waits to be sent, so
// that a busy driver may serve this session before others.
func (s *Session) SendsShort() bool {
	return s.turns.classes[0].Len()+s.signals.urgent.Len() > 0 ||
		slices.ContainsFunc(s.blocks.repairing, func(b *block) bool { return b.lane == shortLane })
}

// rivals reports whether more than one stream is waiting.
func (q *schedule) rivals() bool {
	n := 0
	for i := range q.classes {
		n += q.classes[i].Len()
	}
	return n > 1
}

// first returns the class that this turn goes to, if it has anything to send.
func (q *schedule) first() int {
	if st, class := q.nextByUser(); st != nil {
		return class
	}
	// On governed paths the later classes have more turns anyway, and what they send holds up all that follows.
	if q.turn%2 == 1 && q.classes[0].Len() == 0 && !q.governed() {
		if class, ok := q.starved(); ok {
			return class
		}
	}
	switch {
	case (q.governed() || q.crawling) && q.turn%laterSlowTurn == 0:
		return 1 + q.turn/laterSlowTurn%bulkClass
	case q.turn%laterTurn == 0:
		return 1 + q.turn/laterTurn%bulkClass
	}
	return 0
}

// starved returns the later class whose next stream has been in line for longest, if that is too long.
func (q *schedule) starved() (class int, ok bool) {
	longest := starvedAfter
	for i := 1; i <= bulkClass; i++ {
		if q.classes[i].Len() == 0 {
			continue
		}
		st := q.classes[i].front()
		if waited := st.s.now - st.place.since; waited > longest {
			class, longest = i, waited
		}
	}
	return class, class > 0
}

// peek returns the stream whose turn it is, or nil.
func (q *schedule) peek() *Stream {
	for st, class := q.nextByUser(); st != nil; st, class = q.nextByUser() {
		if st.sendable() {
			return st
		}
		q.classes[class].drop(st)
	}
	first := q.first()
	for i := range q.classes {
		for c := &q.classes[(first+i)%len(q.classes)]; c.Len() > 0; c.drop(c.front()) {
			if st := c.front(); st.sendable() {
				return st
			}
		}
	}
	return nil
}

// served ends the turn of the stream from peek, which sent n new bytes.
func (q *schedule) served(st *Stream, n int) {
	p := &st.place
	if q.goesByUser() {
		q.lastUser = p.user
	}
	q.turn++
	if p.class > 0 {
		q.ration.spend(st.s.now)
	}
	p.flight, p.sentAt = min(p.flight+float64(n), 4*classLimits[bulkClass-1]), st.s.now
	from := &q.classes[p.class]
	if class := st.class(); class > 0 || q.crawling {
		from.pop(p.user)
		p.class, p.since = class, st.s.now
		q.classes[class].push(st)
	}
	from.endTurn(p.user)
}
