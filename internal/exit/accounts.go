package exit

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
	// defaultSessions is the limit at one exit of an account that names none. Bandwidth,
	// loans and turns on a core go by session, so this bounds what it can take of them.
	defaultSessions = 32
	// startGap is how often an account may start a session for each that it may
	// have. An ended one is remembered for minutes, here and at its standby.
	startGap = 30 * time.Second
	// startBurst may start at once, beyond twice the account's limit.
	startBurst = 30
	// An account may open as many streams at once as one session may have, and then
	// one every openGap for each four cores. That is twice as fast as they are dialled.
	openGap, openBurst = 500 * time.Microsecond, session.MaxStreams + 256
)

// A holder is an account as the operator reads of it.
type holder fleet.AccountID

func (h holder) String() string { return "account " + fleet.AccountID(h).String() }

// accountTable holds what each account has of this exit, in all its sessions.
type accountTable struct {
	// These two only count. The limits are the memory's, and the accounts' own.
	sessions, sockets *share.Quota[holder]
	starts            share.Rates[holder]

	mu   sync.Mutex
	uses map[holder]*accountUse
}

type accountUse struct {
	sessions []*live // guarded by the table's mutex
	dials    egress.Dials
	// opensPaid is the session.Time at which the streams opened so far are within the rate.
	opensPaid atomic.Int64
	// honoured is what the floors pay for its sockets' windows.
	honoured atomic.Int64
}

func (t *accountTable) init(x *Exit) {
	t.sessions = share.NewQuota[holder]("sessions", x.capacity())
	t.sockets = share.NewQuota[holder]("sockets", x.memory.socketLimit())
	t.uses = map[holder]*accountUse{}
	x.shares.Add(t.sessions, t.sockets)
}

func sessionLimit(a fleet.Account) int { return int(cmp.Or(a.MaxSessions, defaultSessions)) }

func (s *live) holder() holder { return holder(s.account.ID) }

func (t *accountTable) add(s *live) {
	t.sessions.Charge(s.holder(), 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.use = t.uses[s.holder()]; s.use == nil {
		s.use = &accountUse{dials: egress.Dials{Account: s.account.ID}}
		t.uses[s.holder()] = s.use
	}
	s.use.sessions = append(s.use.sessions, s)
}

func (t *accountTable) remove(s *live) {
	t.sessions.Release(s.holder(), 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.use.sessions = slices.DeleteFunc(s.use.sessions, func(other *live) bool { return other == s }); len(s.use.sessions) == 0 {
		delete(t.uses, s.holder())
	}
}

func (t *accountTable) of(id fleet.AccountID) []*live {
	t.mu.Lock()
	defer t.mu.Unlock()
	if use := t.uses[holder(id)]; use != nil {
		return slices.Clone(use.sessions)
	}
	return nil
}

// greedy reports whether an account has more sessions than the exit has room left for.
func (t *accountTable) greedy(a fleet.Account, capacity int64) bool {
	held := t.sessions.Held(holder(a.ID))
	return held > 1 && held >= capacity-t.sessions.Used()
}

// mayStart spends one of the account's starts.
func (t *accountTable) mayStart(now session.Time, a fleet.Account) bool {
	limit := max(sessionLimit(a), defaultSessions/4)
	ok := t.starts.Allow(now, holder(a.ID), startGap/time.Duration(limit), 2*limit+startBurst)
	if !ok {
		t.sessions.Dropped(holder(a.ID))
	}
	return ok
}

// admitsSocket reports whether the session may have one more stream or flow,
// when it has so many of that kind.
func (s *live) admitsSocket(has int) bool {
	sockets := s.exit.accounts.sockets
	ok := s.exit.memory.admitsSocket(max(has, int(sockets.Held(s.holder()))))
	if !ok {
		largest, _ := sockets.Largest()
		sockets.Dropped(largest)
	}
	return ok
}

func (x *Exit) openGap() time.Duration { return openGap / time.Duration(max(1, len(x.senders)/4)) }

// countOpen charges the account for a stream, be it served or refused.
func (s *live) countOpen(now session.Time) {
	paid := &s.use.opensPaid
	if was := paid.Load(); was < int64(now) {
		paid.CompareAndSwap(was, int64(now))
	}
	paid.Add(int64(s.exit.openGap()))
}

// policed reports whether the session's next packet must be dropped unread, since
// its account opens streams too fast. Even to refuse one takes memory and a packet,
// and an account's sessions may ask for 65,536 at once. The client sends it again.
func (s *live) policed(now session.Time) bool {
	over := session.Time(s.use.opensPaid.Load()) > now+openBurst*s.exit.openGap()
	if over {
		s.exit.accounts.sockets.Dropped(s.holder())
	}
	return over
}

// countSockets notes n more sockets of the session, or fewer if n is negative.
func (s *live) countSockets(n int64) { s.exit.accounts.sockets.Charge(s.holder(), n) }
