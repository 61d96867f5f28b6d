package exit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// An account's limit on sessions is meant to count devices. A device opens its streams
// in one session, but keeps the earlier ones for as long as theirs last. So a session
// counts, or has a seat, only while it may be the one: until it is told to leave or says
// goodbye, and after a takeover only once it has opened something new.

const (
	// abandonedAfter is longer than an idle client goes between keep-alives.
	abandonedAfter = 35 * time.Second
	// answerTime is longer than a client that is still here leaves a note unanswered.
	answerTime = 3 * time.Second
	// standingRoom is how many sessions an account may have beyond its limit, of any kind.
	standingRoom = accounts.DefaultSessions
)

func atLimit(a fleet.Account) join.Welcome {
	return join.Welcome{Verdict: join.Refused, Reason: fmt.Sprintf("the account is at its limit of %d sessions", accounts.SessionLimit(a))}
}

// reseat comes before the client hears of anything that would make it start another session.
func (s *live) reseat() {
	s.seated.Store(!s.told.leave && !s.device.former && s.closeAt == session.Never && (s.ledger.Epoch() == 1 || s.lastOpen != 0))
	s.holdSeat()
	if s.rollCall && s.core.NoteDelivered(join.NoteWarning) {
		s.present.Store(int64(accounts.SessionLimit(s.account)))
	}
}

// seatedOf returns an account's sessions that have a seat in this process, the oldest first.
func (x *Exit) seatedOf(id fleet.AccountID) []*live {
	return slices.DeleteFunc(x.accounts.Of(id), func(s *live) bool { return !s.seated.Load() })
}

// shutOut reports whether an account may have no further session. One that exists
// already, and is being taken over, needs no seat.
func (x *Exit) shutOut(a fleet.Account, isNew bool) bool {
	limit := accounts.SessionLimit(a)
	return x.accounts.Sessions.Held(accounts.Holder(a.ID)) >= int64(limit+standingRoom) ||
		isNew && len(x.seatedOf(a.ID))+x.family.seats(a.ID) >= limit
}

// followLimit takes an account's present limit, and reports whether there is news for the client.
// A lowered one begins a roll call, since a crashed client's session must not outrank its next.
func (s *live) followLimit(now session.Time, terms fleet.Account) bool {
	was, limit := accounts.SessionLimit(s.account), accounts.SessionLimit(terms)
	s.account.MaxSessions = terms.MaxSessions
	if limit == was {
		return false
	}
	s.present.Store(0)
	s.rollCall = s.rollCall || limit < was
	if s.rollCall {
		s.core.SetNote(now, join.NoteWarning, []byte(s.told.warning)) // for its receipt
	}
	return s.rollCall
}

// losesSeat reports whether a lowered limit is filled by older sessions that have answered the roll call.
func (s *live) losesSeat() bool {
	if !s.rollCall || !s.seated.Load() {
		return false
	}
	limit, ahead := accounts.SessionLimit(s.account), s.exit.family.seats(s.account.ID)
	for _, other := range s.exit.seatedOf(s.account.ID) {
		if other == s {
			break
		} else if other.present.Load() == int64(limit) {
			ahead++
		}
	}
	return ahead >= limit
}

// heldSeats is what an older process tells the head, which cannot displace its sessions.
func (x *Exit) heldSeats() map[fleet.AccountID]int {
	seats := map[fleet.AccountID]int{}
	x.sessions.eachLive(func(s *live) {
		if s.account.MaxSessions > 0 && s.seated.Load() && !s.vacant(x.now()) {
			seats[s.account.ID]++
		}
	})
	return seats
}

// seats returns how many an account has in older processes.
func (t *olders) seats(id fleet.AccountID) (n int) {
	if t.count.Load() == 0 {
		return 0
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, r := range t.all {
		n += r.Seats[id]
	}
	return n
}

func (s *live) abandoned(now session.Time) bool { return now-s.core.LastHeard() > abandonedAfter }

// mayHaveMoved reports whether the client has yet to answer news of its standby. There is such news
// after any takeover that this exit has slept through, and the new primary may not live to fence it.
func (s *live) mayHaveMoved() bool {
	return s.told.standbyAt != 0 && !s.core.NoteDelivered(join.NoteStandby)
}

// vacant reports whether the session's seat may go to another.
func (s *live) vacant(now session.Time) bool {
	return s.abandoned(now) || s.mayHaveMoved() && now-max(s.core.LastHeard(), s.told.standbyAt) > answerTime
}

// displaceAbandoned makes room under an account's limit at the cost of sessions whose
// clients have gone quiet, the longest quiet first. Otherwise a client that crashed would be
// shut out by its own old session for five minutes. But it may only be in an outage, so the
// session is told to leave and keeps its streams, unless even the standing room is full.
// It reports whether a seat may fall vacant within seconds.
func (x *Exit) displaceAbandoned(a fleet.Account, isNew bool) (inDoubt bool) {
	if !x.shutOut(a, isNew) {
		return false
	}
	heard := map[*live]session.Time{}
	for _, s := range x.accounts.Of(a.ID) {
		s.do(func(session.Time) { heard[s] = s.core.LastHeard() })
	}
	for _, s := range slices.SortedFunc(maps.Keys(heard), func(a, b *live) int {
		return cmp.Or(cmp.Compare(heard[a], heard[b]), cmp.Compare(a.opened, b.opened))
	}) {
		s.do(func(now session.Time) {
			switch {
			case !s.vacant(now):
				inDoubt = inDoubt || s.seated.Load() && s.mayHaveMoved() && now < s.told.standbyAt+2*answerTime
			case s.abandoned(now) && x.shutOut(a, false):
				s.end(now, standby.Expired)
			case s.seated.Load() && x.shutOut(a, isNew):
				s.askToLeave(now, session.Never)
				s.reseat()
			}
		})
	}
	return inDoubt
}

// countUnmoved finds the older processes' sessions that count against max-sessions. A client
// that has started its next session here, or has one in several processes, takes one place.
func (x *Exit) countUnmoved() {
	type use struct {
		process *older
		account fleet.AccountID
	}
	t, held, unmoved := &x.family.olders, map[use]int64{}, map[fleet.AccountID]int64{}
	t.mu.RLock()
	for _, o := range t.owners {
		held[use{o.older, o.Account}]++
	}
	t.mu.RUnlock()
	var all int64
	for u, n := range held {
		if more := n - x.accounts.Sessions.Held(accounts.Holder(u.account)) - unmoved[u.account]; more > 0 {
			unmoved[u.account] += more
			all += more
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unmoved = unmoved
	t.unmovedCount.Store(all)
}

// keepsPlaceFor reports whether an account has such a session, whose place its next one may take.
func (t *olders) keepsPlaceFor(id fleet.AccountID) bool {
	if t.unmovedCount.Load() == 0 {
		return false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.unmoved[id] > 0
}
