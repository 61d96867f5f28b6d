package exit

import (
	"time"

	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/session"
)

// An exit that lacks something for a session asks it to open its new streams at another exit,
// and ends none of its old ones. This file decides that for memory, descriptors and ports, and strain.go for CPU.

// Every reliefEvery, an exit that is too full asks a reliefShare-th of its sessions to move, or as many as a drain would.
const reliefEvery, reliefShare = time.Second, 16

// A tenure says how far the exit has undertaken to serve a session. A crowd comes with no
// streams and opens them afterwards, so it is a session's first socket that really admits it.
type tenure uint8

const (
	arrived    tenure = iota // it has had no socket here
	turnedDown               // nor will it until there is room
	passing                  // likewise, and it counts in the exit's field of that name
	settled
)

// isNewcomer reports whether the session must leave the last room to those that were here before it.
func (s *live) isNewcomer(now session.Time) bool {
	return s.tenure != settled && (s.tenure != arrived || now < s.opened+settleIn)
}

// settle follows the grant of a socket, and the session's end.
func (s *live) settle() {
	if s.tenure == passing {
		s.exit.passing.Add(-1)
	}
	s.tenure = settled
}

// passThrough follows a takeover for which the exit has no room.
func (s *live) passThrough(now session.Time) {
	s.tenure = passing
	s.exit.passing.Add(1)
	s.move(now)
}

// crowdOut follows a refusal of a socket, or a sign that one is near.
func (s *live) crowdOut(now session.Time) {
	x := s.exit
	switch {
	case s.isNewcomer(now):
		s.tenure = max(s.tenure, turnedDown)
		// Even if no exit has room: it then waits its turn as a new session would, and its status says why.
		if s.movable() {
			s.move(now)
		}
	case !s.movable() || !admission.AnyIsOpen(x.env.Mesh):
	case x.memory.pressure() >= admission.NewSessions:
		s.move(now)
	case s.use.MayMove(now):
		if len(s.flows) > 0 { // it will ask here first, and the exit as a whole has room
			s.use.SendAway(now)
		}
		s.move(now)
	}
}

// lackPort follows the egress's refusal. The next exit may have no port either, so a session that has just come stays.
func (s *live) lackPort(now session.Time) {
	if now >= s.opened+settleIn {
		s.crowdOut(now)
	}
}

// A relief is what relieve keeps between calls.
type relief struct {
	next  session.Time
	crowd int64 // the most sessions since it began, so that the pace does not fall as they leave
}

// relieve moves sessions before they are refused, if the exit is too full and another has room. Those
// that have no socket go first, since they leave nothing behind. The rest follow if they are about to be refused.
func (x *Exit) relieve(r *relief, now session.Time) {
	if now < r.next {
		return
	}
	r.next = now + reliefEvery
	pressure := x.memory.pressure()
	if pressure < admission.Takeovers || !admission.AnyIsOpen(x.env.Mesh) {
		r.crowd = 0
		return
	}
	r.crowd = max(r.crowd, x.stats.sessions.Load())
	left := min(r.crowd/reliefShare+1, int64(reliefEvery/moveGap))
	moveThose := func(chosen func(*live) bool) {
		x.sessions.eachLive(func(s *live) {
			if left > 0 && s.movable() && chosen(s) {
				left--
				now := x.now()
				s.move(now)
				s.flush(now)
			}
		})
	}
	x.sessions.eachLive(func(s *live) {
		if s.tenure == passing && x.now() >= s.opened+settleIn { // it could have gone, and must not keep others from passing
			s.tenure = turnedDown
			x.passing.Add(-1)
		}
	})
	moveThose(func(s *live) bool { return s.charged+len(s.flows) == 0 })
	if pressure >= admission.SomeSockets {
		moveThose(func(*live) bool { return true })
	}
}

func (s *live) movable() bool {
	return !s.told.leave && s.closeAt == session.Never && !s.exit.draining()
}

// move has the client start another session for its new streams. The old ones, and its flows, stay for as long as they like.
func (s *live) move(now session.Time) {
	if len(s.flows) > 0 {
		s.askToStartAgain(now)
	} else {
		s.askToLeave(now, session.Never)
	}
	s.exit.stats.shed.Add(1)
}
