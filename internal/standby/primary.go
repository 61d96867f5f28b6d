package standby

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
)

// Peer is another exit that can be reached just now.
type Peer struct {
	ID   uint16
	Zone string
	Boot uint64 // its Self.Boot
	// Link is not zero, and changes whenever a message to or from the peer may
	// have been lost.
	Link     uint64
	Draining bool
	// Unreached says that no relay reaches it, so no client could take over there.
	Unreached bool
}

// maxGone streams may end while a record is unanswered. Beyond that the copy starts afresh,
// or the next record would be too long for the link, and would end each new one.
const maxGone = 1 << 15

// feed is the primary's side of the copy. One record is in flight at a time,
// so whatever happens meanwhile is batched into the next.
type feed struct {
	// standby holds, or is being sent, the present generation. Its Link is zero
	// if there is none.
	standby Peer
	chosen  bool // Choose has been called
	// better would be chosen if there were no standby. Its Link is zero if it is the standby.
	better Peer
	moving bool // to that one
	// waiting is set while record Ledger.sequence is unacknowledged.
	waiting    bool
	record     *Message // that one
	repeat     bool     // it may have been lost
	ignored    bool     // a standby has long left a record unanswered, and none has answered since
	sentExpiry Time
	sentAt     Time
	roundTrip  time.Duration
	pledge     pledge
	due        bool // a record is, though no stream has changed

	// An offset moves from changed to sent to safe, and out through Confirmable.
	changed, sent, safe table
	gone                []uint64

	// announced is the newest generation whose copy was complete, at announcedAt.
	announced, echoed uint32
	announcedAt       uint16

	// deposed served the previous epoch. If fencing, it is told so once on each
	// new link, lest it hold connections to destinations until they expire.
	deposed           Peer
	fencing, fenceDue bool
}

func (f *feed) clone() *feed {
	c := *f
	c.changed, c.sent, c.safe = slices.Clone(f.changed), slices.Clone(f.sent), slices.Clone(f.safe)
	c.gone = slices.Clone(f.gone)
	return &c
}

// The methods in this file do nothing unless the role is Primary.

// Choose tells the primary which exits are reachable; call it whenever that
// changes. It keeps its standby unless that one has gone, or one in a better
// position has come.
func (l *Ledger) Choose(self Self, peers []Peer) {
	f := l.feed
	if f == nil {
		return
	}
	f.chosen = true
	var current Peer
	best := l.best(self, peers)
	for _, p := range peers {
		if f.fencing && p.ID == f.deposed.ID && p.Link != f.deposed.Link {
			f.deposed, f.fenceDue = p, true
		}
		if p.ID == f.standby.ID && f.standby.Link != 0 {
			current = p
		}
	}
	if current.Link == 0 || self.class(best) > self.class(current) {
		l.beginGeneration(best)
	} else if current.Link != f.standby.Link || current.Boot != f.standby.Boot {
		l.relink(current)
	}
	f.better = best
	if best.ID == f.standby.ID {
		f.better = Peer{}
	}
}

// best returns the peer that ranks highest as the session's standby.
func (l *Ledger) best(self Self, peers []Peer) (best Peer) {
	var bestScore uint64
	for _, p := range peers {
		if c := self.class(p); c >= self.class(best) {
			if score := join.Score(l.session, p.ID); c > self.class(best) || score > bestScore {
				best, bestScore = p, score
			}
		}
	}
	return best
}

// relink goes on over a new link to the standby, as follows an upgrade of either
// exit. A new generation would wake the client, and hold up its next request. Only
// a Delta is sent, so a process that lacks the copy cannot mistake it for one, and
// asks for a Refill.
func (l *Ledger) relink(standby Peer) {
	f := l.feed
	if f.announced != l.generation {
		l.beginGeneration(standby)
		return
	}
	f.standby, f.repeat, f.due = standby, f.waiting, true
}

// Retry reports whether Poll will send the record in flight again, which it does once
// that has gone unanswered for retryAfter. A standby with no room for it drops it.
func (l *Ledger) Retry(now Time) bool {
	f := l.feed
	if f == nil || !f.waiting || now-f.sentAt < retryAfter {
		return false
	}
	f.repeat = true
	return true
}

// Ignored reports whether the standby has left a record unanswered for so long that it must have no room.
// The session then counts as having no standby until a record is answered, and the caller should try another.
func (l *Ledger) Ignored(now Time) bool {
	f := l.feed
	if f == nil || !f.waiting || now-f.sentAt < ignoredAfter {
		return false
	}
	f.ignored = true
	return true
}

// Rebalance moves the copy to the exit that ranks highest, if that is another.
// Otherwise an exit that restarts would never hold its share again. There is no
// hurry, so it first has the pledge released, and no stream waits for that.
func (l *Ledger) Rebalance() {
	if l.Misplaced() {
		l.Release()
		l.feed.moving = true
	}
}

// move ends what Rebalance began, once it may.
func (l *Ledger) move() {
	if f := l.feed; f.moving && !f.pledge.binding {
		f.moving = false
		if l.Misplaced() {
			l.beginGeneration(f.better)
			f.better = Peer{}
		}
	}
}

// Standby returns the exit that holds the copy, or is being sent it.
func (l *Ledger) Standby() (exit uint16, ok bool) {
	if l.feed == nil {
		return 0, false
	}
	return l.feed.standby.ID, l.feed.standby.Link != 0
}

// Misplaced reports whether Rebalance would do anything.
func (l *Ledger) Misplaced() bool { return l.feed != nil && l.feed.better.Link != 0 }

// class orders standbys before their scores do. No standby at all is class 0.
func (s Self) class(p Peer) int {
	reached := 3
	if p.Unreached {
		reached = 0
	}
	switch {
	case p.Link == 0:
		return 0
	case p.Draining:
		return reached + 1
	case p.Zone == s.Zone:
		return reached + 2
	}
	return reached + 3
}

// beginGeneration turns to a new standby, or to none. What the old one holds
// no longer counts. It is not told: the client may yet take over there.
func (l *Ledger) beginGeneration(standby Peer) {
	f := l.feed
	f.standby, f.waiting, f.record, f.repeat = standby, false, nil, false
	if l.keepsOpeningPledge(standby) {
		f.pledge.generation = 1
	} else {
		l.Release()
	}
	f.changed, f.sent, f.safe, f.gone = nil, nil, nil, nil
	if standby.Link != 0 {
		l.generation, l.sequence = l.generation+1, 0
	}
}

// Heard sets when the session will expire unless the client is heard again.
func (l *Ledger) Heard(expiry Time) {
	if l.feed != nil {
		l.expiry = expiry
	}
}

// SetRoutes notes the ways to the client, so that the standby can warn it. It
// does not keep routes.
func (l *Ledger) SetRoutes(routes []Route) {
	if routes = routes[max(len(routes)-MaxRoutes, 0):]; l.feed != nil && !slices.Equal(routes, l.routes) {
		l.routes, l.feed.due = slices.Clone(routes), true
	}
}

// Progress notes how much of a stream its destination has acknowledged.
func (l *Ledger) Progress(f join.Final) {
	if l.feed == nil {
		return
	}
	if f, changed := l.streams.raise(f); changed && l.feed.standby.Link != 0 {
		l.feed.changed.raise(f)
	}
}

// Forget drops a stream whose end the client knows.
func (l *Ledger) Forget(stream uint64) {
	if f := l.feed; f != nil && l.streams.remove(stream) && f.standby.Link != 0 {
		f.changed.remove(stream)
		f.sent.remove(stream)
		f.safe.remove(stream)
		f.gone = append(f.gone, stream)
	}
}

// Poll returns the next message to send, and to whom.
func (l *Ledger) Poll(now Time) (to uint16, m Message, ok bool) {
	f := l.feed
	if f == nil || l.mandate == nil {
		return 0, m, false
	}
	l.move()
	if len(f.gone) > maxGone {
		l.beginGeneration(f.standby)
	}
	if f.fenceDue {
		f.fenceDue = false
		return f.deposed.ID, l.Fence(), true
	}
	if f.repeat {
		m, f.repeat = *f.record, false
		m.Boot, m.Remaining = f.standby.Boot, max(f.sentExpiry-now, 0)
		return f.standby.ID, m, true
	}
	if f.standby.Link == 0 || f.waiting {
		return 0, m, false
	}
	clockMoved := (l.Expiry() - f.sentExpiry).Abs() >= clockStep
	if l.sequence > 0 && len(f.changed) == 0 && len(f.gone) == 0 && !clockMoved && !f.due && !l.startDue() {
		return 0, m, false
	}
	l.sequence++
	if l.sequence == 1 {
		m = l.message(Full)
		m.Streams = l.streams.from(0)
	} else {
		m = l.message(Delta)
		m.Streams, m.Gone = f.changed, f.gone
	}
	m.Boot, m.Remaining = f.standby.Boot, max(l.Expiry()-now, 0)
	f.sent, f.changed, f.gone = slices.Clone(m.Streams), nil, nil
	m.Routes, f.due = l.routes, false
	m.Started, f.pledge.sent, f.sentAt = l.started, l.started, now
	f.waiting, f.sentExpiry = true, l.Expiry()
	f.record = new(m)
	return f.standby.ID, m, true
}

func (l *Ledger) message(kind Kind) Message {
	m := Message{Kind: kind, Session: l.session, Account: l.account, Epoch: l.epoch, Generation: l.generation, Sequence: l.sequence}
	if kind.carriesMandate() {
		m.Mandate = l.mandate
	}
	return m
}

// answered takes the standby's reply to the record in flight.
func (l *Ledger) answered(now Time, from uint16, m *Message) {
	f := l.feed
	if f == nil || !f.waiting || from != f.standby.ID ||
		m.Epoch != l.epoch || m.Generation != l.generation || m.Sequence != l.sequence {
		return
	}
	if m.Kind == Refill {
		l.beginGeneration(f.standby)
		return
	}
	f.safe.raiseAll(f.sent)
	f.sent, f.waiting, f.record, f.repeat, f.ignored = nil, false, nil, false, false
	f.pledge.safe, f.roundTrip = f.pledge.sent, now-f.sentAt
	f.announced, f.announcedAt = l.generation, from
}

// Announcement is what the client should know about its standby.
type Announcement struct {
	Generation uint32 // 0 until a copy has been complete
	Exit       uint16
	Missing    bool // there is no standby just now
}

// Announcement returns the present one. Tell the client when it changes.
func (l *Ledger) Announcement() Announcement {
	f := l.feed
	if f == nil {
		return Announcement{}
	}
	return Announcement{Generation: f.announced, Exit: f.announcedAt, Missing: f.chosen && f.standby.Link == 0 || f.ignored}
}

// Echo notes that the client knows of a generation.
func (l *Ledger) Echo(generation uint32) {
	if f := l.feed; f != nil && generation <= f.announced {
		f.echoed = max(f.echoed, generation)
	}
}

// Protected reports whether the client knows of a live standby with a whole copy.
func (l *Ledger) Protected() bool {
	return l.feed != nil && l.feed.standby.Link != 0 && l.feed.echoed == l.generation
}

// Confirmable returns the offsets that have become safe to confirm since the
// last call.
func (l *Ledger) Confirmable() []join.Final {
	if !l.Protected() {
		return nil
	}
	safe := l.feed.safe
	l.feed.safe = nil
	return safe
}

// End finishes the epoch; report each stream's last Progress first. It returns
// a message for the standby, if there is one. Should that be lost, the copy
// expires by its own clock.
func (l *Ledger) End(now Time, cause Cause) (to uint16, m Message, ok bool) {
	if l.feed == nil {
		return 0, m, false
	}
	standby := l.feed.standby
	l.bury(now, cause)
	l.complete = true
	m = l.message(End)
	m.Boot, m.Cause, m.Streams = standby.Boot, cause, l.streams.from(0)
	return standby.ID, m, standby.Link != 0 && !m.lacksMandate()
}
