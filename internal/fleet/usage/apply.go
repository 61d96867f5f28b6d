package usage

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// SeatWait is how long a session waits to start, for the keepers and for the account's other
// devices. It is half of the time for which a client asks a silent exit.
const SeatWait = 2 * time.Second

// claimLife is the longest that an application holds up others: the wait for its answer, and then for its client's first packet.
const claimLife = SeatWait + time.Second

// refusalWait is the time to ask the exits of the seats that fill the limit. One of
// those may be the applicant's own last session, which has just been told to leave.
// It is also the longest wait for a second keeper.
const refusalWait = 300 * time.Millisecond

// application returns the seat that stands for s until its session starts. Older
// sessions answer it as they would answer s, by showing that their clients are there.
func (s Seat) application() Seat {
	return Seat{ID: s.ID ^ 1, Device: s.Device, Since: s.Since, Exit: s.Exit, Vacant: true}
}

// Apply asks whether a session may start, if it would take the seat s now. The caller must call Used
// too, and asks again until the matter is settled. That is so once a keeper has shown that there is room,
// or enough other devices have answered to fill it, or SeatWait has passed. Whoever is silent for that long
// may have crashed, so the session starts, and Contest ends it if they answer later.
// Applications that want the same place go in turn; see takeTurn. A device that has a place need not wait for one.
func (m *Meter) Apply(id fleet.AccountID, s Seat, limit int) (lost, settled bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	others := m.othersLocked(id, s)
	crowded := len(others) >= maxSeats
	if s.Follows != 0 {
		if !crowded {
			m.claimLocked(id, s)
		}
		return false, true
	}
	lost, _ = s.Contest(others, limit)
	others = s.ofOtherDevices(others)
	rivals, newest := occupied(others), int64(0)
	free := limit - countDevices(rivals)
	for _, o := range rivals {
		newest = max(newest, o.Since)
	}
	// Only older sessions answer an application, so it begins again when a new one appears, and once it would be the younger.
	first, had := m.seats.get(id)[s.application().ID]
	overtaken := newest > first.newest || first.Since <= newest && newest < s.Since
	lapsed := first.refused && !lost && free <= 0 // the answers that refused it, as in a failover, so it must be answered anew
	if age := s.Since - first.Since; !had || first.distance != ownSeat || age < 0 || age > SeatLease.Milliseconds() || overtaken || lapsed {
		if !had && crowded {
			return lost, true
		}
		first = knownSeat{Seat: s.application(), tick: m.ticks, newest: newest}
	}
	yields := s.WasRefused && !lost && free > 0 && first.yields(s.Since)
	awaited := first.takeTurn(claimsAt(s.Since, others), free, lost || yields)
	switch waited := time.Duration(s.Since-first.Since) * time.Millisecond; {
	case lost:
		settled = waited >= refusalWait
	case yields, s.Since-first.yielded < SeatWait.Milliseconds() && first.yielded != 0 && m.quorum != nil && !m.quorum(id, first.told):
	case len(awaited) > 0:
		settled = waited >= claimLife
	case waited >= SeatWait:
		settled = true
	case free > 0:
		settled = m.keeps == nil || (first.answered || m.keeps(id)) && (waited >= refusalWait || m.quorum(id, first.told))
	}
	first.granted, first.refused = first.granted || settled && !lost, settled && lost
	m.fileLocked(id, first)
	if free <= 0 {
		awaited = append(awaited, rivals...)
	}
	for i := 0; i < len(awaited) && !settled && m.askExit != nil; i++ {
		m.askExit(awaited[i].Exit, id) // it would take seconds to hear through the keepers
	}
	return lost && settled, settled
}

// claimLocked has newcomers wait for a session that is about to start, whose last may say goodbye first.
func (m *Meter) claimLocked(id fleet.AccountID, s Seat) {
	claim := knownSeat{Seat: s.application(), tick: m.ticks, granted: true}
	claim.Claims = true
	m.fileLocked(id, claim)
}

// yields reports whether an application must still leave a free place to the device that had it, which may only be changing exits.
func (a *knownSeat) yields(now int64) bool {
	a.yielded = cmp.Or(a.yielded, now)
	return !a.granted && now-a.yielded < (SeatWait-refusalWait).Milliseconds() // the rest is for its claim to be heard
}

// claimsAt returns the applications among some seats whose sessions may be about to start.
func claimsAt(now int64, seats []Seat) []Seat {
	return slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return !s.Claims || now-s.Since >= claimLife.Milliseconds() })
}

// takeTurn returns the other claims that an application must wait for, given how many places are free. Of two
// that have each been told to a quorum, at least one sees the other. It waits until the other's session starts
// or its claim is withdrawn, and the younger withdraws, so they never wait for each other.
func (a *knownSeat) takeTurn(claims []Seat, free int, lost bool) (awaited []Seat) {
	older := 0
	if !a.granted && len(claims) >= free {
		awaited = claims
	}
	for _, c := range awaited {
		if c.Before(a.Seat) {
			older++
		}
	}
	if claims := !lost && older < max(free, 1); claims != a.Claims {
		a.Claims, a.told = claims, nil
	}
	return awaited
}

// fileLocked keeps an application of this exit's, and tells the keepers if it has changed.
func (m *Meter) fileLocked(id fleet.AccountID, a knownSeat) {
	if was := m.seats.get(id)[a.ID]; was.Seat != a.Seat || was.distance != ownSeat {
		m.noteSeatsLocked(id, ownSeat, a.Seat)
		if m.ask != nil {
			m.ask(id)
		}
	}
	m.seats.get(id)[a.ID] = a
}

// informed reports whether every exit has had time to tell this one of its seats, which outlive no restart or upgrade.
func (k *Keeper) informed(v *view) bool { return k.uptime() > 2*v.pace()+2*tickEvery }

// noteAnswered takes the seats of a request that another exit has answered.
func (m *Meter) noteAnswered(sent Seats, by fleet.NodeID, informed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, seats := range sent {
		known := m.seats.get(id)
		for _, s := range seats {
			if own, ok := known[s.ID]; ok && own.Seat == s {
				own.answered = own.answered || informed
				if !slices.Contains(own.told, by) {
					own.told = append(own.told, by)
				}
				known[s.ID] = own
			}
		}
	}
}
