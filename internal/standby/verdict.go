package standby

import (
	"slices"

	"larchway.example/larchway/internal/join"
)

// Lapse makes an epoch expire now if a Hello says that it has run out. The exit knows
// only when it last heard the client, which a network that holds packets back, or
// a late record, can put off. The client never takes this back, so a replay adds nothing.
func (l *Ledger) Lapse(now Time, account uint64, h *join.Hello) {
	if h.Lapsed && l.account == account && l.epoch == h.Epoch && (l.role == Primary || l.role == Copy) {
		l.expiry, l.held, l.lapsed = min(l.expiry, now), 0, true
	}
}

// Judge answers a Hello from a valid account, and changes nothing. The caller
// may still turn an Accepted into a refusal of its own, and adds what it
// knows of the other exits.
func (l *Ledger) Judge(now Time, self Self, account uint64, h *join.Hello) join.Welcome {
	if l.role != Blank && l.account != account {
		if h.Intent == join.Ask {
			return join.Welcome{Verdict: join.Answer}
		}
		return join.Welcome{Verdict: join.NotHere}
	}
	w := join.Welcome{Verdict: l.verdict(now, self, h)}
	switch w.Verdict {
	case join.Answer:
		w.HasCopy = l.Covers(h) || l.Uncopied(self, h)
	case join.NotHere:
		w.Uncopied, w.HasCopy = l.Uncopied(self, h), l.Covers(h) || l.precedes(h)
	case join.Accepted:
		w.Ticket = join.Ticket{Boot: self.Boot, Issued: uint64(now)}
		if h.Intent == join.Takeover && l.Covers(h) {
			w.Finals = l.streams.from(h.FinalsFrom)
		}
		return w
	}
	l.State(account, h, &w)
	return w
}

// State adds to an answer that accepts nothing what the ledger knows of the streams of the Hello's epoch,
// if that is over or the client has left it.
func (l *Ledger) State(account uint64, h *join.Hello, w *join.Welcome) {
	switch {
	case l.account != account, h.Intent == join.Ask, h.Intent == join.Start:
	case l.pastTakeover(h):
		w.Finals = l.former.from(h.FinalsFrom)
	case l.epoch == h.Epoch && (l.role == Tombstone || h.Intent == join.Takeover || w.Verdict == join.Expired):
		w.Finals, w.Complete = l.streams.from(h.FinalsFrom), l.complete
	}
}

// pastTakeover reports whether h asks for a later page of the takeover that opened the present epoch.
func (l *Ledger) pastTakeover(h *join.Hello) bool {
	return h.Intent == join.Takeover && h.FinalsFrom > 0 && l.epoch == h.JoinEpoch()
}

// DropFormer frees the offsets of the epoch before this one, once no client can still be asking for them.
func (l *Ledger) DropFormer(now Time) {
	if now > l.formerTo {
		l.former = nil
	}
}

func (l *Ledger) verdict(now Time, self Self, h *join.Hello) join.Verdict {
	switch epoch := h.JoinEpoch(); {
	case h.Intent == join.Ask:
		return join.Answer

	case l.epoch > epoch, l.epoch == epoch && l.role == Tombstone && l.cause == Superseded, l.pastTakeover(h):
		return join.Stale
	case l.epoch == epoch && l.role == Primary:
		return join.Accepted
	case l.epoch == epoch && l.expired(now) && !l.secondHand:
		return join.Expired
	case l.epoch == epoch:
		return join.NotHere

	// From here on, the Hello asks to open an epoch.
	case h.Intent == join.Start, h.Intent == join.Resume && self.honours(now, h.Ticket):
		return join.Accepted
	case h.Intent == join.Takeover && l.precedes(h) && !l.Uncopied(self, h):
		return join.Accepted
	case h.Intent == join.Resume, !l.Covers(h):
		return join.NotHere
	case l.expired(now) && (l.role != Copy || !h.Present):
		// A copy's clock also runs out when it is merely cut off from its primary.
		return join.Expired
	default:
		return join.Accepted
	}
}

// Covers reports whether the ledger is no older than the client's last standby.
func (l *Ledger) Covers(h *join.Hello) bool {
	usable := l.role == Primary || l.role == Copy || l.role == Tombstone && l.cause == Expired
	return usable && l.epoch == h.Epoch && l.generation >= h.Generation
}

// precedes reports whether the ledger is of an epoch before the client's, which has heard of no copy of its own.
// Nothing has been confirmed since, so the session can go on from this one, though it knows none of the streams.
func (l *Ledger) precedes(h *join.Hello) bool {
	return (l.role == Primary || l.role == Copy) && l.epoch < h.Epoch && h.Generation == 0 && h.Present
}

// honours reports whether this process or a predecessor issued t so recently that
// it would still remember the epoch, had it ever opened.
func (s Self) honours(now Time, t join.Ticket) bool {
	if i := slices.IndexFunc(s.Predecessors, func(f Predecessor) bool { return f.Boot == t.Boot }); i >= 0 {
		now += s.Predecessors[i].Ahead
	} else if t.Boot != s.Boot {
		return false
	}
	return t.Issued <= uint64(now) && now-Time(t.Issued) <= ticketLife
}

// Opens reports whether committing h would open an epoch, not join one.
func (l *Ledger) Opens(h *join.Hello) bool { return l.epoch < h.JoinEpoch() }

// Outcome is the effect of a join's first packet.
type Outcome uint8

// The outcomes.
const (
	// Void: things have moved on since the Welcome. Drop the join.
	Void Outcome = iota
	// Joined: add a path to the live session.
	Joined
	// Opened: this exit is now the primary of a new epoch. Abort the streams of
	// any earlier one, make a fresh session, and call Heard and Choose.
	Opened
)

// Commit acts on an accepted Hello, once its join has carried a packet. The
// ticket is the one that Judge issued for it.
func (l *Ledger) Commit(now Time, self Self, account uint64, h *join.Hello, ticket join.Ticket) Outcome {
	switch {
	case l.role != Blank && l.account != account:
		return Void
	case l.role == Primary && l.epoch == h.JoinEpoch():
		return Joined
	case !l.Opens(h) || !self.honours(now, ticket):
		return Void
	}
	f := &feed{pledge: openingPledge(h)}
	if l.role == Copy {
		f.deposed = Peer{ID: l.source}
		f.fencing = true
	}
	former := l.streams
	*l = Ledger{session: l.session, account: account, role: Primary, epoch: h.JoinEpoch(), expiry: now + ticketLife, started: h.FirstStream, feed: f}
	if len(former) > 1 { // the Welcome had the first
		l.former, l.formerTo = former, now+longestLife
	}
	return Opened
}
