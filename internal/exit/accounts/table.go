// Package accounts decides what an exit allows an account: its share of sessions,
// sockets and new streams (table.go), and whether its terms still admit it (standing.go).
// It does no I/O, and knows nothing of a session but which account it belongs to.
package accounts

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

const (
	// DefaultSessions is the limit at one exit of an account that names none. Bandwidth,
	// loans and turns on a core go by session, so this bounds what it can take of them.
	DefaultSessions = 32
	// startGap is how often an account may start a session for each that it may
	// have. An ended one is remembered for minutes, here and at its standby.
	startGap = 30 * time.Second
	// startBurst may start at once, beyond twice the account's limit.
	startBurst = 30
	// An account may open as many streams at once as one session may have, and then
	// one every openGap for each four cores. That is twice as fast as they are dialled.
	openGap, openBurst = 500 * time.Microsecond, session.MaxStreams + 256
	// sendAwayFor is long enough for a client to ask for its next session.
	sendAwayFor = 2 * time.Second
	moveGap     = 20 * time.Second
)

// SessionLimit returns how many sessions an account may have at one exit.
func SessionLimit(a fleet.Account) int { return int(cmp.Or(a.MaxSessions, DefaultSessions)) }

// A Holder is an account as the operator reads of it.
type Holder fleet.AccountID

func (h Holder) String() string { return "account " + fleet.AccountID(h).String() }

// A Table holds what each account has of one exit, in all its sessions, which are of type S. It is safe for concurrent use.
type Table[S comparable] struct {
	// These two only count. The limits are the memory's, and the accounts' own.
	Sessions, Sockets *share.Quota[Holder]
	// OpenGap is the time that each new stream costs its account.
	OpenGap time.Duration
	starts  share.Rates[Holder]

	mu   sync.Mutex
	uses map[Holder]*entry[S]
}

type entry[S comparable] struct {
	Use
	sessions []S // guarded by the table's mutex
}

// Use is what an account's sessions share.
type Use struct {
	Dials egress.Dials
	// Promised is what its sockets' windows have invited beyond their buffers' charges.
	Promised atomic.Int64
	// Wide counts its streams that are wide at the cost of the exit's floors.
	Wide atomic.Int64
	// opensPaid is the session.Time at which the streams opened so far are within the rate.
	opensPaid atomic.Int64
	// sentAwayTo is the session.Time until which its new sessions go to other exits, and nextMove that of its next move.
	sentAwayTo, nextMove atomic.Int64
}

// MayMove allows one of the account's sessions to move in each moveGap, so that
// an account which has its share of every exit is not passed round and round.
func (u *Use) MayMove(now session.Time) bool {
	next := u.nextMove.Load()
	return int64(now) >= next && u.nextMove.CompareAndSwap(next, int64(now+moveGap))
}

// SendAway has the account's next session start at another exit.
func (u *Use) SendAway(now session.Time) { u.sentAwayTo.Store(int64(now + sendAwayFor)) }

// NewTable returns the table of an exit with room for so many sessions and sockets, on so many cores.
func NewTable[S comparable](sessions, sockets int64, cores int) *Table[S] {
	return &Table[S]{
		Sessions: share.NewQuota[Holder]("sessions", sessions), Sockets: share.NewQuota[Holder]("sockets", sockets),
		OpenGap: openGap / time.Duration(max(1, cores/4)), uses: map[Holder]*entry[S]{},
	}
}

// Add notes a new session.
func (t *Table[S]) Add(id fleet.AccountID, s S) *Use {
	t.Sessions.Charge(Holder(id), 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.uses[Holder(id)]
	if e == nil {
		e = &entry[S]{Use: Use{Dials: egress.Dials{Account: id}}}
		t.uses[Holder(id)] = e
	}
	e.sessions = append(e.sessions, s)
	return &e.Use
}

// Remove undoes Add.
func (t *Table[S]) Remove(id fleet.AccountID, s S) {
	t.Sessions.Release(Holder(id), 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.uses[Holder(id)]
	e.sessions = slices.DeleteFunc(e.sessions, func(other S) bool { return other == s })
	if len(e.sessions) == 0 {
		delete(t.uses, Holder(id))
	}
}

// Of returns an account's sessions, the oldest first.
func (t *Table[S]) Of(id fleet.AccountID) []S {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.uses[Holder(id)]; e != nil {
		return slices.Clone(e.sessions)
	}
	return nil
}

// Greedy reports whether an account has more sessions than the exit has room left for, or has just been sent away.
func (t *Table[S]) Greedy(now session.Time, a fleet.Account, capacity int64) bool {
	held := t.Sessions.Held(Holder(a.ID))
	t.mu.Lock()
	e := t.uses[Holder(a.ID)]
	t.mu.Unlock()
	sentAway := e != nil && int64(now) < e.sentAwayTo.Load()
	return sentAway || held > 1 && held >= capacity-t.Sessions.Used()
}

// MayStart spends one of the account's starts.
func (t *Table[S]) MayStart(now session.Time, a fleet.Account) bool {
	limit := max(SessionLimit(a), DefaultSessions/4)
	ok := t.starts.Allow(now, Holder(a.ID), startGap/time.Duration(limit), 2*limit+startBurst)
	if !ok {
		t.Sessions.Dropped(Holder(a.ID))
	}
	return ok
}

// Sweep forgets the accounts that have all their starts again.
func (t *Table[S]) Sweep(now session.Time) { t.starts.Sweep(now) }

// CountOpen charges an account for a stream, be it served or refused.
func (t *Table[S]) CountOpen(now session.Time, u *Use) {
	if was := u.opensPaid.Load(); was < int64(now) {
		u.opensPaid.CompareAndSwap(was, int64(now))
	}
	u.opensPaid.Add(int64(t.OpenGap))
}

// Policed reports whether an account's next packet must be dropped unread, since
// it opens streams too fast. Even to refuse one takes memory and a packet,
// and an account's sessions may ask for 65,536 at once. The client sends it again.
func (t *Table[S]) Policed(now session.Time, u *Use) bool {
	over := session.Time(u.opensPaid.Load()) > now+openBurst*t.OpenGap
	if over {
		t.Sockets.Dropped(Holder(u.Dials.Account))
	}
	return over
}
