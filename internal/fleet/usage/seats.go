package usage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// An account with a limit on devices has a seat for each of its sessions. An exit tells the account's keepers of
// its seats whenever it asks them about use, and they answer with those that other exits have told them of.

const (
	// A seat is forgotten seatTicks after the last word of it.
	seatTicks = 20
	// maxSeats bounds what is kept for one account. The oldest matter, so newer ones are left out.
	maxSeats = 2 * fleet.MaxDevices
)

// A Seat is one session's claim to count among its account's devices. Its times are in Unix milliseconds.
// Exits' clocks may differ, which changes only who wins.
type Seat struct {
	ID uint64 `json:"id"`
	// Device is the same in all the seats of one device, which count as one. Programs of earlier releases leave it out.
	Device uint64 `json:"device,omitempty"`
	// Follows is the seat from which this one has its place, if any. It links the two if that has no Device.
	Follows uint64 `json:"follows,omitempty"`
	// Since is when the device took its place, which may have been in an earlier session.
	Since int64 `json:"since"`
	// Until says which younger seats must give way to this one: those that were taken by then.
	Until int64 `json:"until,omitempty"`
	// Exit has the session, and so is the first to know whether its client is still there.
	Exit fleet.NodeID `json:"exit,omitempty"`
	// A Vacant seat's session may not be the one in which its device opens streams, or has only applied to start.
	Vacant bool `json:"vacant,omitempty"`
	// Kept says that a Vacant seat still holds its device's place, as during a move.
	// Exits of earlier releases ignore that, as they must, since they would count the device twice.
	Kept bool `json:"kept,omitempty"`
	// Claims marks an application that has been granted, or may be at any moment.
	Claims bool `json:"claims,omitempty"`
	// WasRefused is for Apply, and says that the client has had no session since it was last refused.
	WasRefused bool `json:"-"`
}

// Counts reports whether s can keep another device out.
func (s Seat) Counts() bool { return !s.Vacant || s.Kept }

// Before reports whether s is the older.
func (s Seat) Before(o Seat) bool {
	return cmp.Or(cmp.Compare(s.Since, o.Since), cmp.Compare(s.ID, o.ID)) < 0
}

// SeatLease is how long after a rival came a seat goes on turning others away with no new word from its client.
const SeatLease = 30 * time.Second

// Contest applies a limit to s, given the account's other seats. If older ones that hold against it fill the limit, s is lost.
// Otherwise it should hold until the time returned, once its client has shown that it is still there. A seat whose
// client has crashed never does, so it cannot keep that client's next session out.
func (s Seat) Contest(others []Seat, limit int) (lost bool, until int64) {
	others = s.ofOtherDevices(others)
	taken := countDevices(occupied(others))
	var ahead []Seat
	for _, o := range others {
		if o.Before(s) && o.Until >= s.Since && o.Counts() {
			ahead = append(ahead, o)
		} else if s.Before(o) && (taken >= limit || !o.Counts() && taken+1 >= limit) {
			until = max(until, o.Since+SeatLease.Milliseconds())
		}
	}
	return countDevices(ahead) >= limit, until
}

func occupied(seats []Seat) []Seat {
	return slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return !s.Counts() })
}

// ofOtherDevices leaves out the seats of s's own device, and those that name no device and have passed their places on.
func (s Seat) ofOtherDevices(seats []Seat) []Seat {
	followed := map[uint64]bool{s.Follows: true}
	for _, o := range occupied(seats) {
		followed[o.Follows] = true
	}
	return slices.DeleteFunc(slices.Clone(seats), func(o Seat) bool {
		if o.Device == 0 {
			return followed[o.ID]
		}
		return o.Device == s.Device
	})
}

func countDevices(seats []Seat) int {
	devices := map[uint64]bool{}
	for _, s := range seats {
		devices[cmp.Or(s.Device, s.ID)] = true
	}
	return len(devices)
}

// Seats are those of some accounts.
type Seats map[fleet.AccountID][]Seat

// A distance says how a seat became known. Only the first two are passed on, so none circulates for ever.
type distance uint8

const (
	ownSeat distance = iota
	fromItsExit
	fromAKeeper
)

type knownSeat struct {
	Seat
	distance distance
	tick     int
	// The rest is for an application at this exit.
	answered         bool  // by a keeper that knows the account's seats
	newest           int64 // the latest Since among its rivals
	granted, refused bool
	yielded          int64          // when it began to wait for a device that may be changing exits, or zero
	told             []fleet.NodeID // the exits that have answered it as it is now
}

// Sit notes or renews the seat of a session at this exit, and returns the account's others. The caller
// must call Used too. The function given to OnNews is called when the account's seats change.
func (m *Meter) Sit(id fleet.AccountID, s Seat) (others []Seat) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noteSeatsLocked(id, ownSeat, s) && m.ask != nil {
		m.ask(id)
	}
	return m.othersLocked(id, s)
}

// Cede says that another exit has taken over the session of s. What that one says of the seat counts from now on.
func (m *Meter) Cede(id fleet.AccountID, s Seat) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.seats.get(id), s.ID)
	m.noteSeatsLocked(id, fromAKeeper, s)
}

// othersLocked returns the account's seats, but for s and the applications of sessions that have started.
func (m *Meter) othersLocked(id fleet.AccountID, s Seat) (others []Seat) {
	known := m.seats.get(id)
	for _, o := range known {
		if _, started := known[o.application().ID]; o.ID != s.ID && o.ID != s.application().ID && (!started || o.Counts()) {
			others = append(others, o.Seat)
		}
	}
	return others
}

// yieldsTo reports whether a new word of the seat counts. One from farther away does only if the nearer must be out of date.
func (old knownSeat) yieldsTo(s Seat, d distance, ticks int) bool {
	askedElsewhere := old.refused && s.Since > old.Since // the sessions here must answer that application too
	moved, answered := s.Exit != old.Exit && ticks-old.tick > 1, s.Exit == old.Exit && s.Until > old.Until
	return old.distance >= d || askedElsewhere || old.distance == fromItsExit && (moved || answered)
}

func (m *Meter) noteSeatsLocked(id fleet.AccountID, d distance, seats ...Seat) (news bool) {
	known := m.seats.get(id)
	for _, s := range seats {
		old, had := known[s.ID]
		if had && old.yieldsTo(s, d, m.ticks) || !had && (len(known) < maxSeats || d == ownSeat) {
			put(&known, s.ID, knownSeat{Seat: s, distance: d, tick: m.ticks})
			m.seats.set(id, known)
			news = news || old.Seat != s
		}
	}
	if news && len(known) > 1 && m.onNews != nil {
		go m.onNews(id) // the caller may hold a session's lock
	}
	return news
}

func (m *Meter) hearSeats(heard Seats, d distance) {
	for id, seats := range heard {
		m.mu.Lock()
		m.noteSeatsLocked(id, d, seats...)
		m.mu.Unlock()
	}
}

// addSeats adds to out an account's seats that are no farther than d.
func (m *Meter) addSeats(out Seats, id fleet.AccountID, d distance) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.seats.get(id) {
		if s.distance <= d {
			out[id] = append(out[id], s.Seat)
		}
	}
}

func (m *Meter) expireSeatsLocked(s sheet.Shard) {
	maps.DeleteFunc(m.seats[s], func(_ fleet.AccountID, known map[uint64]knownSeat) bool {
		maps.DeleteFunc(known, func(_ uint64, s knownSeat) bool { return m.ticks-s.tick > seatTicks })
		return len(known) == 0
	})
}
