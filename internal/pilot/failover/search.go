package failover

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// Like the arbiter's, these waits are counted in answers from relays.
const (
	// nextExitAfter is how long one exit is asked alone.
	nextExitAfter = time.Second
	// exitPatience is how long a silent exit is asked at all.
	exitPatience = 4 * time.Second
	// searchLimit bounds a search for a copy of the session.
	searchLimit = 20 * time.Second
	// standbyPatience replaces both for a standby that relays can reach, and so is only slow.
	standbyPatience = time.Minute
	// standbyAway is how long dead streams are kept for a standby whose port refuses. It would know their offsets better.
	standbyAway = 3 * time.Second
	// maxAsked exits are asked at once, so a round takes bounded time and traffic.
	maxAsked = 3
	// maxRound bounds how many are asked in a round. Most copies are at the best ranked.
	maxRound = 12
)

// A search asks exits in turn to start a session, or to take one over. An exit changes
// nothing until it gets data, so several can be asked and the first to accept wins.
type search struct {
	intent   join.Intent
	first    []uint16 // to be asked before the others, which go by rank
	asked    []*candidate
	before   []uint16 // in a takeover's earlier rounds, these answered or were out of reach
	about    uint16   // see askedAbout
	began    reading
	nextAt   time.Duration // when, in answers since began, another exit is added
	unneeded time.Duration // until then, in the same answers, no stream was waiting to be sent
	pause    Time          // a new round waits until then
	refused  bool          // some exit refused the account in this round
	ended    bool          // one said that it has ended
	lapsed   bool          // the last to refuse said that it has run out
	reached  bool          // some exit was silent in this round, though relays reached it
	barred   bool          // one did in the last, and none accepted it
	sentAway bool          // the exit that the last session is at has said in this round to go elsewhere
	rounds   int
	returnIn time.Duration // the longest wait that a full exit has asked for
	full     int           // exits that have said in this round that they are, and know of no other with room
}

type candidate struct {
	exit      uint16
	giveUp    time.Duration // in answers since the search began
	notBefore Time
	done      bool
	slow      bool // it was silent, though relays reached it
	inquired  bool // it has told its version
	rechecked bool // it has been asked again, since its acceptance may have been out of date
	// unreached is until when, in the same answers, a relay's word stands that it cannot reach the exit.
	unreached time.Duration
}

func (s *Session) beginSearch(intent join.Intent, first ...uint16) {
	s.search = &search{intent: intent, first: first, began: s.m.answers.reading}
	s.firstStream = s.Core.NextStream()
	s.cutOff = false
	s.m.host.Replan()
}

func (q *search) candidate(exit uint16) *candidate {
	for _, c := range q.asked {
		if c.exit == exit {
			return c
		}
	}
	return nil
}

// nextExit returns the best exit that this round has not asked.
func (s *Session) nextExit() (uint16, bool) {
	q := s.search
	askedEnough := len(q.asked) >= maxRound || s.m.lockout.on && len(q.asked) >= lockoutRound
	stillFull := q.full >= fullRound && q.rounds > 0
	if askedEnough || stillFull {
		return 0, false
	}
	ranked := s.m.dir.Ranked(s.id)
	if q.intent == join.Start && len(ranked) > maxRound { // each round goes on where the last stopped
		from := q.rounds * (maxRound - 1) % len(ranked)
		ranked = slices.Concat(ranked[from:], ranked[:from])
	}
	order := slices.DeleteFunc(slices.Concat(q.first, ranked), func(e uint16) bool { return e == s.exit })
	if q.intent == join.Takeover && s.keeper == s.exit {
		order = slices.Insert(order, min(1, len(order)), s.exit) // after the standby, since it may crash again
	}
	if q.intent == join.Start && s.exit != 0 {
		order = append(order, s.exit) // the exit just left comes last
	}
	if q.intent == join.Takeover && q.rounds > 0 {
		// The old primary may be among those awaited, and can open the next epoch too.
		order = slices.DeleteFunc(order, func(e uint16) bool { return !s.mayHold(e) })
		order = slices.Concat(s.awaited(), s.unasked(), order, s.informants(q.rounds))
	}
	for _, exit := range order {
		if q.candidate(exit) == nil && !s.m.dir.IsRetired(exit) {
			return exit, true
		}
	}
	return 0, false
}

// unasked returns the exits that a takeover has yet to try. A primary chooses its standby by zone
// and reach before rank, so a copy that moved in an outage can be at any.
func (s *Session) unasked() []uint16 {
	return slices.DeleteFunc(s.m.dir.Ranked(s.id), func(e uint16) bool { return e == s.exit || slices.Contains(s.search.before, e) })
}

func (s *Session) planSearch(now Time) {
	q := s.search
	if !s.m.host.Due(now, q.pause) {
		return
	}
	elapsed := s.m.answers.since(q.began).time
	if !s.Core.HasUnsent() {
		q.unneeded = elapsed
	}
	if slices.Contains(s.denied, s.exit) && q.intent == join.Takeover && !s.emptied && s.mayHold(s.standby) && elapsed >= standbyAway {
		s.awaitStandby(now, elapsed)
	}
	onItsWay := s.m.host.Conditions(now).SlowTrip // the first answers from relays are to questions from before the search
	open, waiting := 0, false
	for _, c := range q.asked {
		slow := q.intent == join.Takeover && c.exit == s.standby && !c.done && s.standbyMayAnswer(c, elapsed)
		if waiting = waiting || slow; !c.done && !slow && elapsed >= c.giveUp+onItsWay {
			c.slow = elapsed >= c.unreached
			q.reached = q.reached || c.slow
			s.decline(now, c)
		}
		if !c.done {
			open++
		}
	}
	if open == 0 || open < maxAsked && elapsed >= q.nextAt {
		exit, ok := s.nextExit()
		if len(q.asked) > 0 || !ok {
			s.m.dir.WantExits(now)
		}
		if ok {
			c := &candidate{exit: exit, giveUp: elapsed + exitPatience}
			if q.intent == join.Takeover && exit == s.standby && s.condition == join.BothDark {
				c.giveUp = elapsed + nextExitAfter // it has been asked all along
			}
			q.asked = append(q.asked, c)
			q.nextAt = elapsed + nextExitAfter
			open++
		}
	}
	if open == 0 && !s.awaitsExits(now) || q.intent != join.Start && elapsed >= searchLimit+onItsWay && !waiting {
		s.endRound(now)
		return
	}
	for _, c := range q.asked {
		if !c.done && s.m.host.Due(now, c.notBefore) {
			s.Greet(now, c.exit, q.intent)
			if q.intent == join.Start && !c.inquired && elapsed >= max(c.giveUp-exitPatience/2, c.unreached) {
				s.Greet(now, c.exit, joiner.Inquiry)
			}
		}
	}
}

// awaitStandby is for a standby that is slow to answer, once the primary is known to have lost the session.
func (s *Session) awaitStandby(now Time, elapsed time.Duration) {
	q := s.search
	if s.standbyRefusing || s.evidence().time >= waitIfLastHope {
		s.endDeadStreams(now)
		return
	}
	if q.candidate(s.exit) == nil && !s.m.dir.IsRetired(s.exit) { // it may since have restarted, or tried that port
		q.asked = append(q.asked, &candidate{exit: s.exit, giveUp: elapsed + exitPatience})
	}
	if c := q.candidate(s.standby); c != nil && elapsed < c.unreached && elapsed >= q.unneeded+standbyAway {
		s.stepAside(now)
	}
}

// awaitsExits reports whether relays may yet name more exits to ask. A copy that moved
// in an outage can be at any, so a session is not lost for want of their answer.
func (s *Session) awaitsExits(now Time) bool {
	at, querying := s.m.dir.NextQuery()
	if !querying && s.search.intent == join.Takeover && s.m.dir.QueryFailed() {
		s.m.host.Due(now, at)
		return true
	}
	return querying
}

// standbyMayAnswer reports whether a silent standby is worth waiting for: relays
// reach it, or for all that anyone knows it is only paused.
func (s *Session) standbyMayAnswer(c *candidate, elapsed time.Duration) bool {
	return elapsed >= c.unreached && elapsed < standbyPatience || s.mayHold(s.standby) && s.condition != join.BothDark && s.evidence().time < waitIfLastHope
}

func (s *Session) decline(now Time, c *candidate) {
	c.done = true
	s.Drop(now, func(j *joiner.Join) bool { return j.Exit == c.exit })
}

// endRound follows a round in which no exit accepted.
func (s *Session) endRound(now Time) {
	q := s.search
	if q.intent == join.Takeover {
		for _, c := range q.asked {
			if c.done && !c.slow && !slices.Contains(q.before, c.exit) {
				q.before = append(q.before, c.exit)
			}
		}
		// One that relays reach is only slow, and may hold a copy that was never announced.
		silent, unasked, unheard := len(s.awaited()) > 0 || q.reached, s.unasked(), s.unheard()
		if silent || len(unasked) > 0 || len(unheard) > 0 {
			s.DropAll(now)
			*q = search{intent: q.intent, first: q.first, before: q.before, began: s.m.answers.reading, rounds: q.rounds + 1}
			s.cutOff = silent
			if silent || len(unasked) > 0 {
				s.stepAside(now)
			} else {
				q.about = unheard[q.rounds%len(unheard)]
				s.endDeadStreams(now)
			}
			s.m.host.Replan()
			return
		}
		name, reason := report.SessionLost, session.ReasonLost
		if s.overdue {
			name, reason = report.SessionExpired, session.ReasonExpired
		}
		s.end(now, name, reason, "no exit holds a copy")
		return
	}
	s.excuseRefusal()
	if s.m.lockout.on && q.refused {
		s.awaitRenewal(now)
		return
	}
	if q.lapsed && s.endsClient() && !s.m.stopped && !s.m.any((*Session).Started) {
		s.m.lockOut(now, s.m.refusal)
		return
	}
	pause := 300 * time.Millisecond << min(q.rounds, 3)
	s.noteFull()
	if s.Sparing {
		pause = 300 * time.Millisecond << min(q.rounds, 4)
	}
	if q.refused {
		// Waiting would not help the user, who needs to see why.
		s.m.host.Log(report.Event{Name: report.SessionRefused, Reason: s.m.refusal})
		if !s.m.host.OnTrial() { // or they go back to the link before
			s.Core.Fail(now, session.ReasonForRefusal(q.ended))
		}
		pause *= 8
	}
	silent := slices.ContainsFunc(q.asked, func(c *candidate) bool { return c.giveUp <= s.m.answers.since(q.began).time })
	s.cutOff = silent && !q.refused
	*q = search{intent: join.Start, began: s.m.answers.reading, pause: now + max(s.m.between(pause/2, pause), q.returnIn), barred: q.refused, rounds: q.rounds + 1}
	s.m.host.Replan()
}

func (s *Session) handleSearchAnswer(now Time, j *joiner.Join, w join.Welcome, keys *join.Keys) {
	q := s.search
	c := q.candidate(j.Exit)
	if c == nil || c.done || j.Intent != q.intent {
		return
	}
	elapsed := s.m.answers.since(q.began).time
	if q.intent == join.Takeover {
		if s.startsAgain(now, j.Exit, w) {
			return
		}
		s.hearOfHolders(j.Exit, w)
	}
	// The other links asked the same question, and it has been answered.
	s.Drop(now, func(o *joiner.Join) bool { return o.Exit == c.exit })
	if w.Verdict == join.Accepted && j.MayBeDated() && !c.rechecked {
		c.rechecked, c.giveUp = true, max(c.giveUp, elapsed+exitPatience) // only once, so no link or relay can keep a session from starting
		return
	}

	switch w.Verdict {
	case join.Accepted:
		s.hearStatement(j, w)
		s.enterEpoch(now, j, w, keys)
	case join.Expired:
		c.done = true
		if q.intent == join.Takeover {
			s.end(now, report.SessionExpired, session.ReasonExpired, "")
		}
	case join.RetryAfter:
		wait := s.m.retryWait(w)
		s.lost = now
		c.notBefore, c.giveUp = now+wait, elapsed+wait+exitPatience
		if q.intent == join.Start {
			c.done = len(q.asked) >= maxAsked // leave room to ask the others
			q.nextAt = 0
		} else if w.Overloaded { // only the old streams need this exit
			s.putOff = now
			s.stepAside(now)
		}
	case join.Refused, join.Revoked:
		c.done, q.refused, q.lapsed, s.m.refusal = true, true, w.Lapsed, w.Reason
		q.ended = q.ended || w.EndsAccount()
		s.deny(c.exit)
	default:
		c.done = true
		s.deny(c.exit)
		q.sentAway = q.sentAway || c.exit == s.exit && w.Verdict == join.Elsewhere
		if exit, ok := s.m.host.LearnCard(w.Card); ok {
			q.first = slices.Insert(q.first, 0, exit)
		} else if w.Verdict == join.Elsewhere && w.Overloaded {
			q.full, s.fullBecause = q.full+1, w.Reason
			q.returnIn = max(q.returnIn, min(w.Wait, join.LongestWait))
		}
	}
}

// unreached takes a relay's word that it cannot reach an exit.
func (q *search) unreached(m *Manager, exit uint16) {
	if c := q.candidate(exit); c != nil {
		c.unreached = m.answers.since(q.began).time + noExitLife
		if c == q.asked[len(q.asked)-1] {
			q.nextAt = 0
		}
	}
}

// handleInquiryAnswer explains an exit's silence, if it is of another version.
func (s *Session) handleInquiryAnswer(now Time, j *joiner.Join, w join.Welcome) {
	s.Drop(now, func(o *joiner.Join) bool { return o.Exit == j.Exit && o.Intent == joiner.Inquiry })
	if q := s.search; q != nil && q.candidate(j.Exit) != nil {
		c := q.candidate(j.Exit)
		c.inquired = true
		if w.Verdict == join.Refused {
			q.refused, s.m.refusal = true, w.Reason
			s.decline(now, c)
		}
	}
}
