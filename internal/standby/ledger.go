// Package standby decides what an exit may confirm, what it holds for other
// exits, and what it tells a client that asks for a session.
//
// A [Ledger] is all that one exit knows about one session. It does no I/O and
// reads no clock: messages and the time go in, and messages come out, so a
// simulator can drive the code that ships. Messages may be lost, late or
// repeated without harm to safety; to make progress after a loss, the caller
// reports a new [Peer.Link].
//
// The client is the arbiter. It alone raises the epoch, by taking over, and it
// alone makes a generation count, by echoing it. The rules that follow are:
//
//   - The primary confirms an offset only if the standby of the generation that
//     the client echoed holds it. So the copy to which the client will turn is
//     never behind an acknowledgement.
//   - Copies are ordered by (epoch, generation), and a takeover needs one no
//     older than the client's.
//   - An exit that knows of a later epoch refuses everything from an earlier
//     one, deletions included.
//   - Only the client's signature shows that an epoch has opened (see mandate.go).
//   - An epoch opens at most once, and a stream is sent in a second only if it
//     cannot have been started in the first (see pledge.go). So no request is ever
//     made twice.
package standby

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
)

// Time is a reading of a monotonic clock. Each exit has its own origin, which
// must precede all readings.
type Time = time.Duration

const (
	// ticketLife is how long an accepted epoch may wait for its first packet.
	ticketLife = 305 * time.Second
	// MinKeep is the least time for which an ended session must be remembered:
	// until no ticket can open it again.
	MinKeep = ticketLife + time.Second

	// longestLife is more than any session has left, idle or told to wait.
	longestLife = 6 * time.Minute

	// The standby hears of a session's clock only when it has moved by
	// clockStep, and adds clockSlack so as never to expire it early.
	clockStep  = time.Second
	clockSlack = clockStep

	retryAfter   = 3 * time.Second
	ignoredAfter = 3 * retryAfter
)

// Self describes the exit that keeps a ledger.
type Self struct {
	ID   uint16
	Zone string
	Boot uint64 // random and not zero, for each run of the process
	// Predecessors are the processes that this one has succeeded in upgrades. It holds
	// every ledger of theirs for which it is asked, and so can honour their tickets.
	Predecessors []Predecessor
}

// A Predecessor is an earlier process of an exit.
type Predecessor struct {
	Boot  uint64 `json:"boot"`
	Ahead Time   `json:"ahead"` // its clock, less this process's
}

// Role is what an exit is to a session.
type Role uint8

// The roles.
const (
	Blank     Role = iota // it knows nothing
	Primary               // it serves the session
	Copy                  // it is, or was, the standby
	Tombstone             // the epoch is over
)

// Cause is why an epoch ended.
type Cause uint8

// The causes.
const (
	Closed     Cause = iota // by the client, or for the account's sake
	Expired                 // the client stayed away too long
	Superseded              // the client took over elsewhere
)

// Ledger is one exit's knowledge of one session. It is not safe for
// concurrent use.
type Ledger struct {
	session join.SessionID
	account uint64
	role    Role
	cause   Cause // of a Tombstone

	// epoch never decreases, and generation never decreases within an epoch.
	// Both are zero while the role is Blank.
	epoch, generation uint32
	// sequence numbers the records of a generation: the last one sent by a
	// Primary, or applied by a Copy.
	sequence uint64
	source   uint16 // the primary that feeds a Copy

	mandate *join.Mandate // for the latest epoch that is known to have opened, or nil; never modified

	// started is above the id of every stream that the primary has started, or is about to.
	started uint64
	sealed  bool // a Copy takes no more of its generation
	deposits

	streams table
	// complete is set in a Tombstone that was the Primary, and so knows of every stream.
	complete bool
	// former is what a Primary knew of the epoch that it took over. It is kept until formerTo, and never changed.
	former   table
	formerTo Time

	routes []Route // replaced whole, never changed
	// expiry is when the session lapses, or when a Tombstone's epoch ended.
	expiry Time
	// held postpones expiry for a client that was told to come back later.
	held Time
	// lapsed is the client's own word that its time is up, after which nothing postpones expiry.
	lapsed bool

	feed *feed // set exactly while the role is Primary
}

// NewLedger returns a Blank ledger.
func NewLedger(session join.SessionID) Ledger { return Ledger{session: session} }

// Role returns what this exit is to the session.
func (l *Ledger) Role() Role { return l.role }

// Epoch returns the latest epoch of which this exit knows anything.
func (l *Ledger) Epoch() uint32 { return l.epoch }

// Streams counts the streams of which the ledger knows.
func (l *Ledger) Streams() int {
	if l.later != nil {
		return len(l.streams) + len(l.later.streams)
	}
	return len(l.streams)
}

// Expiry returns when the session lapses unless the client is heard.
func (l *Ledger) Expiry() Time { return max(l.expiry, l.held) }

// Hold stops the session's clock between two times. It revives nothing that had expired by the first.
func (l *Ledger) Hold(from, until Time) {
	if l.role != Tombstone && !l.lapsed && from < l.Expiry() {
		l.held = max(l.held, until)
	}
}

// Forgettable reports whether the ledger may be dropped. A session that expired, or was closed
// with streams, is remembered for keep, so that its client is told how far they got; keep is at least MinKeep.
func (l *Ledger) Forgettable(now Time, keep time.Duration) bool {
	switch {
	case l.role == Blank || l.role == Primary:
		return l.role == Blank
	case l.role == Tombstone && l.cause != Expired && len(l.streams) == 0:
		keep = MinKeep
	}
	return now > l.Expiry()+max(keep, MinKeep)
}

// DropFinals frees what a standby keeps of an ended epoch, and reports whether the ledger is such a one.
// The primary still has the exact offsets, and without them the client states those that were confirmed.
func (l *Ledger) DropFinals() bool {
	if l.role != Tombstone || l.source == 0 {
		return false
	}
	l.streams = nil
	return true
}

// Clone returns an independent copy, for exploring interleavings.
func (l *Ledger) Clone() Ledger {
	c := *l
	c.streams = slices.Clone(l.streams)
	if l.feed != nil {
		c.feed = l.feed.clone()
	}
	return c
}

// expired reports whether the answer to the client is "too late". A Primary
// never is: its caller must End it first, to learn the final offsets.
func (l *Ledger) expired(now Time) bool {
	return l.role == Tombstone && l.cause == Expired || l.role == Copy && now >= l.Expiry()
}

func (l *Ledger) bury(now Time, cause Cause) {
	l.role, l.cause, l.feed, l.routes, l.later = Tombstone, cause, nil, nil, nil
	l.expiry, l.held = now, 0
	l.former, l.complete = nil, false
	if cause == Superseded {
		l.streams = nil
	}
}

// supersede notes that the given epoch has opened at another exit.
func (l *Ledger) supersede(now Time, epoch uint32, mandate *join.Mandate) {
	if l.role != Blank && l.epoch < epoch {
		l.epoch, l.generation = epoch-1, 0
		l.mandate = mandate
		l.bury(now, Superseded)
	}
}
