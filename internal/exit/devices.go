package exit

import (
	"fmt"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// The limit on devices holds over the whole fleet. A newcomer is refused once the clients of enough older sessions
// have answered a roll call. Its Hello waits briefly for that, and its session is ended if they answer later. usage.Seat has the rule.

// seatPoll is how often a Hello that waits looks for news.
const seatPoll = 10 * time.Millisecond

type deviceSeat struct {
	place   join.Place // from the Hello that opened this epoch
	until   int64      // as in the session's usage.Seat
	called  int64      // what that becomes when the client next acknowledges its allowance
	limited bool       // the account has a limit
	former  bool       // the client has said that it uses another session now
	placed  bool       // it has been sent a NotePlace
	left    bool       // it no longer uses the account, or the session has ended
	told    usage.Seat // the fleet's last word of it
}

// named reports whether the client tells exits which sessions are its own, as earlier releases do not.
func (d deviceSeat) named() bool { return d.place.Device != 0 }

func tooManyDevices(a fleet.Account) join.Welcome {
	return join.Welcome{Verdict: join.Refused, Reason: fmt.Sprintf("the account is in use on other devices, and may have %d at a time", a.Devices)}
}

func (x *Exit) seatFor(id join.SessionID, p join.Place, since time.Time) usage.Seat {
	return usage.Seat{ID: id.Short(), Device: p.Device, Follows: p.Follows, Since: since.UnixMilli(), Exit: x.node.ID}
}

// applyForSeat takes a Hello that is otherwise accepted. If the matter is not settled, the Hello is answered once it is.
func (x *Exit) applyForSeat(h openedHello, a fleet.Account) (lost, settled bool) {
	if a.Devices == 0 || h.request.Hello.Intent != join.Start {
		return false, true
	}
	apply := func() (lost, settled bool) {
		seat := x.seatFor(h.request.Hello.Session, h.request.Hello.Place, time.Now())
		seat.WasRefused = h.request.Hello.WasRefused
		return x.env.Fleet.Usage().Apply(a.ID, seat, int(a.Devices))
	}
	if lost, settled = apply(); !settled {
		x.wg.Go(func() {
			for ctxtime.Sleep(x.ctx, seatPoll) {
				if _, settled := apply(); settled {
					x.answer(h)
					return
				}
			}
		})
	}
	return lost, settled
}

// contestSeat returns the refusal of a session that is one device too many.
func (s *live) contestSeat(now session.Time, terms fleet.Account) (_ join.Welcome, lost bool) {
	s.device.limited = terms.Devices > 0
	if !s.device.limited {
		return join.Welcome{}, false
	}
	others := s.sit()
	if !s.device.told.Counts() {
		return join.Welcome{}, false
	}
	lost, until := s.seat().Contest(others, int(terms.Devices))
	if !lost && !s.device.placed {
		s.device.placed = true
		s.core.SetNote(now, join.NotePlace, join.Number(uint64(s.device.told.Since)))
	}
	if !lost && until > s.device.called {
		s.device.called = until
		s.core.SetNote(now, join.NoteAllowance, s.told.allowance.Marshal()) // for its receipt
	}
	return tooManyDevices(terms), lost
}

func (s *live) seat() usage.Seat {
	seat := s.exit.seatFor(s.id, s.device.place, s.openedOn)
	if since := s.device.place.Since; since != 0 && since < uint64(seat.Since) {
		seat.Since = int64(since)
	}
	seat.Until, seat.Vacant = s.device.until, !s.seated.Load()
	seat.Kept = seat.Vacant && s.device.named() && !s.device.left && s.closeAt == session.Never
	return seat
}

// sit tells the fleet of the session's seat, and returns the account's others.
func (s *live) sit() []usage.Seat {
	s.device.told = s.seat()
	return s.exit.env.Fleet.Usage().Sit(s.account.ID, s.device.told)
}

func (d deviceSeat) calling() bool { return d.called > d.until }

// holdSeat tells the fleet once the client has answered the roll call, or the session has left or taken its seat.
func (s *live) holdSeat() {
	if !s.device.limited {
		return
	}
	if s.device.calling() && s.seat().Counts() && s.core.NoteDelivered(join.NoteAllowance) {
		s.device.until = s.device.called
	}
	if s.seat() != s.device.told {
		s.sit()
	}
}

// deviceSeats is what an older process tells the head, since only that speaks to the keepers.
func (x *Exit) deviceSeats() usage.Seats {
	seats := usage.Seats{}
	x.sessions.eachLive(func(s *live) {
		if s.device.limited {
			seats[s.account.ID] = append(seats[s.account.ID], s.seat())
		}
	})
	return seats
}

// sitFor returns the head's answer to that.
func (x *Exit) sitFor(older usage.Seats) usage.Seats {
	all := usage.Seats{}
	for id, seats := range older {
		all[id] = x.fleet.Usage().SitFor(id, seats)
	}
	return all
}
