package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// A backup path may also add its uplink's rate to the other's. The quicker of the two then leads.
// The slower takes only the middle of long transfers, and only what the leader has no room for.
// Whatever somebody waits for, resends included, keeps to the leader, so a slow link cannot delay it.

// leadMargin is how much of the leader's round trip another uplink's must be under, to take its place.
const leadMargin = 0.8

// reviewLeader takes a round trip on p.
func (s *Session) reviewLeader(p *path, rtt time.Duration) {
	u := s.uplink(p.uplink)
	u.trip = cmp.Or(u.trip, rtt)
	u.trip += (rtt - u.trip) / 16
	added := slices.IndexFunc(s.paths, (*path).canAdd)
	if added < 0 {
		return
	}
	usual := slices.IndexFunc(s.paths, func(o *path) bool { return !o.retired && s.standing(o) != standingNone })
	if usual < 0 {
		return
	}
	switch a, b := float64(s.uplink(s.paths[added].uplink).trip), float64(s.uplink(s.paths[usual].uplink).trip); {
	case a > 0 && a < leadMargin*b:
		s.route.leader = s.paths[added]
	case b < leadMargin*a:
		s.route.leader = nil
	}
}

func (p *path) canAdd() bool {
	return p.adds && !p.SelfPaced && !p.closed && !p.paused && p.health.Delivering()
}

// secondChoice reports whether p is to carry what is waited for only while no other path can.
func (s *Session) secondChoice(p *path) bool {
	if leader := s.route.leader; leader != nil && leader.canAdd() && !p.SelfPaced {
		return p != leader
	}
	return p.retired
}

// adding reports whether p is to take bulk beside the paths in use.
func (s *Session) adding(p *path) bool {
	if s.uplink(p.uplink).control == s.control || p.SelfPaced || s.standing(p) == standingNone {
		return false
	}
	return p.adds || !p.retired && p.health.Proven() && slices.ContainsFunc(s.paths, (*path).canAdd)
}

// draftAdded fills the draft with bulk for another uplink, and returns its path, or nil.
func (s *Session) draftAdded(d *draft) *path {
	for _, p := range s.paths {
		if !s.adding(p) || s.overdue(p) || s.yielding() || s.allFreeze {
			continue
		}
		next := s.turns.peek()
		if next == nil || !s.canWaitFor(p, next) || s.awaitsRation() || !s.allowed(p) {
			continue
		}
		control := s.uplink(p.uplink).control
		if ok, wake := control.Admits(s.now, rate.Unhurried); !ok && !s.due(wake) {
			continue
		}
		if ok, wake := control.Ready(s.now, 0); !ok && !s.due(wake) {
			continue
		}
		s.turns.served(next, next.addData(d))
		d.haste, d.bulk = rate.Unhurried, true
		s.chargeAccount(len(d.bytes))
		return p
	}
	return nil
}

// canWaitFor reports whether the stream has so much left that bytes sent on p will not be the last to arrive.
func (s *Session) canWaitFor(p *path, st *Stream) bool {
	_, again := st.out.Next()
	return !again && st.class() > 1 && (st.pressed() || st.out.Backlog() > s.control.Bytes(p.timeout()))
}

// addedBytes returns how much more the session has in flight for the paths that add to it.
// What the main uplink sends meanwhile waits to be confirmed as long as theirs does.
func (s *Session) addedBytes() (n int) {
	for _, p := range s.paths {
		if s.adding(p) {
			n = max(n, s.uplink(p.uplink).control.Bytes(p.delay.Smoothed)+s.control.Bytes(max(p.delay.Smoothed-s.rtt(), 0)))
		}
	}
	return n
}
