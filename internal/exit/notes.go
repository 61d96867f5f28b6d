package exit

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// How long a session lingers so that the client hears its last word.
const (
	goodbyeLinger = time.Second
	revokedLinger = 3 * time.Second
)

// outage is longer than a client with a working carrier leaves a note unanswered.
const outage = 2 * time.Second

// notesSent is what the client has been told, so that it is not told again.
type notesSent struct {
	standby   standby.Announcement
	card      []byte         // of that standby
	housemate bool           // it runs on this machine
	standbyAt session.Time   // when it was told that an earlier one was lost or replaced, or zero
	revoked   bool           // the session is served no more, and its streams are reset
	refusal   session.Reason // for this reason
	warning   string
	allowance join.Allowance
	evicted   join.Evicted
	wokeAt    session.Time // when it was last asked to show that it has not failed over
	leave     bool         // it has been asked to start a session elsewhere

	// relays is the digest of the list that the client has or has been sent.
	relays      uint64
	pages       int // in which it was sent
	wantsRelays bool
	short       bool           // it leaves out relays that do not run yet
	kept        []fleet.NodeID // those that a short list has named
	// others are the relays that it keeps beside that list, and gone the digest of those that it has been told are retired.
	others []byte
	gone   uint64

	// retired is the client's list of retired exits. It sends none that is empty.
	retired         []byte
	retiredAnswered bool

	cells cellPost
	pass  []byte // for advice by DNS
}

func (s *live) onNote(now session.Time, kind session.NoteKind, body []byte) {
	switch kind {
	case join.NoteEcho:
		if n, err := join.ParseNumber(body); err == nil {
			s.ledger.Echo(uint32(n))
		}
	case join.NoteToken:
		s.newToken = body
	case join.NoteMandate:
		if m, err := join.ParseMandate(body); err == nil {
			s.ledger.Appoint(s.exit.self, m)
		}
	case join.NoteReleased:
		if n, err := join.ParseNumber(body); err == nil {
			s.ledger.EchoRelease(uint32(n))
		}
	case join.NoteFormer:
		s.device.former, s.device.left = true, string(body) != join.SameAccount
	case join.NoteGoodbye:
		s.closeAt, s.farewell = min(s.closeAt, now+goodbyeLinger), true
	case join.NoteHaveRelays:
		// Only the first counts: from then on the exit knows what it has sent, and
		// a client cannot make it rank the relays again with every packet.
		if digest, err := join.ParseNumber(body); err == nil && !s.told.wantsRelays {
			s.told.relays, s.told.wantsRelays = digest, true
			s.noteRelays(now)
			s.noteRetired(now)
			s.notePass(now)
		}
	case join.NoteHaveOthers:
		s.told.others = body
		if s.mayRead(now) {
			s.noteRelays(now)
		}
	case join.NoteHaveRetired:
		s.told.retired, s.told.retiredAnswered = body, false
		s.noteRetired(now)
	case join.NoteCellReport:
		s.told.cells.take(body)
	case join.NoteReports:
		s.onReports(now, body)
	case join.NoteBallot:
		s.onBallot(now, body)
	}
}

// reviewAccount is checkAccount, with the terms of any new link that the client has been given since.
// Signatures are checked only here, so that a client cannot have that done for every packet.
func (s *live) reviewAccount(now session.Time) bool {
	if c, err := join.ParseCredential(s.newToken); err == nil {
		if a, err := s.exit.node.Authority.VerifySession(c.Token, s.id, c.Proof); err == nil && a.ID == s.account.ID &&
			s.exit.env.Fleet.Terms(a).LinkState == fleet.LinkCurrent {
			// Sockets read the ID with no lock, so it is not written again.
			s.account.Pool, s.account.Expires, s.account.QuotaMB, s.account.AsOf = a.Pool, a.Expires, a.QuotaMB, a.AsOf
			s.account.Link, s.credential = a.Link, credentialOf(&join.Hello{Token: c.Token})
		}
	}
	s.newToken = nil
	return s.checkAccount(now)
}

// noteRelays sends the account's relays if the client has some other list.
func (s *live) noteRelays(now session.Time) {
	if !s.told.wantsRelays || s.told.revoked {
		return
	}
	// A client keeps the substitutes that it has, so that its list does not follow every change of advice.
	ranking := s.exit.env.Fleet.Relays(s.account)
	s.advised.listed = max(s.advised.listed, ranking.Held(s.told.relays), fleet.RelaysPerAccount)
	if ranking.Held(s.told.relays) != min(s.advised.listed, len(ranking.Ranked)) {
		ranking = ranking.Sparing(s.advised.listed, s.runs, s.has)
	}
	ranking, gone := ranking.WithOthers(s.told.others)
	s.told.short = ranking.Short
	for _, r := range ranking.Ranked {
		if ranking.Short && !slices.Contains(s.told.kept, r.Relay.ID) {
			s.told.kept = append(s.told.kept, r.Relay.ID)
		}
	}
	list, digest := ranking.List(s.advised.listed)
	if len(list) == 0 || digest == s.told.relays && (gone == 0 || gone == s.told.gone) {
		return
	}
	pages, err := join.SplitRelays(digest^gone, list)
	if err != nil {
		s.exit.log.Warn("cannot tell a client its relays", "cause", err)
	}
	for i, page := range pages {
		s.core.SetNote(now, session.NoteKind(join.NoteRelays+i), page)
	}
	s.told.relays, s.told.gone, s.told.pages = digest, gone, len(pages)
}

// runs reports whether a relay is known to be running.
func (s *live) runs(relay fleet.NodeID) bool {
	return s.exit.advisor.board.Hears(relay) || s.uses(relay)
}

func (s *live) uses(relay fleet.NodeID) bool {
	return slices.ContainsFunc(s.paths, func(b *binding) bool { return b.route.Relay == relay })
}

// has reports whether the client has shown that it knows a relay, be it at an earlier address.
func (s *live) has(r *fleet.Relay) bool {
	return s.uses(r.ID) || slices.Contains(s.told.kept, r.ID) || r.AmongOthers(s.told.others)
}

// makeWayForRelays reports whether a client that is back from an outage has yet to
// get its list. Its one carrier may freeze within a few packets, and if those are
// spent on streams it may be left with no relay that works.
func (s *live) makeWayForRelays(now session.Time) bool {
	for i := range s.told.pages {
		if now > s.core.LastHeard()+outage && !s.core.NoteDelivered(session.NoteKind(join.NoteRelays+i)) {
			s.core.YieldToNotes(now, true)
			return true
		}
	}
	return false
}

// noteRetired tells of retired exits that the client does not know. It then asks again.
func (s *live) noteRetired(now session.Time) {
	if !s.told.wantsRelays || s.told.retiredAnswered {
		return
	}
	if news := s.exit.env.Fleet.RetiredExits(s.told.retired); news != nil {
		s.told.retiredAnswered = true
		s.core.SetNote(now, join.NoteRetired, news)
	}
}

// noteStandby announces a new standby, or the lack of one.
func (s *live) noteStandby(now session.Time) {
	a := s.ledger.Announcement()
	if told := s.told.standby; a.Generation != told.Generation {
		if n, ok := s.exit.env.Mesh.Neighbour(a.Exit); ok {
			s.told.card = n.Card
		} else { // it has just gone, and the client hears only if no other is found
			a.Generation, a.Exit, a.Missing = told.Generation, told.Exit, a.Missing || told.Missing
		}
	}
	housemate := a.Generation != 0 && s.exit.machines.hasHousemate(a.Exit)
	if a == s.told.standby && housemate == s.told.housemate {
		return
	}
	if a != s.told.standby && s.told.standby.Generation != 0 {
		s.told.standbyAt = now
	}
	s.told.standby, s.told.housemate = a, housemate
	s.core.SetNote(now, join.NoteStandby, join.Standby{Generation: a.Generation, Card: s.told.card, Missing: a.Missing, SameMachine: housemate}.Marshal())
}
