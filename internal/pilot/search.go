package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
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
	// maxAsked exits are asked at once, so a round takes bounded time and traffic.
	maxAsked = 3
	// maxRound bounds how many are asked in a round. Copies are at the best ranked.
	maxRound = 12
)

// A search asks exits in turn to start a session, to take one over, or (with
// intent Resume) for the rest of an expired one's offsets. An exit changes
// nothing until it gets data, so several can be asked and the first to accept wins.
type search struct {
	intent  join.Intent
	first   []uint16 // to be asked before the others, which go by rank
	asked   []*candidate
	began   reading
	nextAt  time.Duration // when, in answers since began, another exit is added
	pause   Time          // a new round waits until then
	refused bool          // some exit refused the account in this round
	heard   bool          // some exit answered in this round
	reached bool          // some exit was silent though relays reached it
	rounds  int
}

type candidate struct {
	exit      uint16
	giveUp    time.Duration // in answers since the search began
	notBefore Time
	done      bool
	// unreached is until when, in the same answers, a relay's word stands that it cannot reach the exit.
	unreached time.Duration
	finals    []session.Final // the pages so far
}

func (c *candidate) finalsFrom() uint64 {
	if len(c.finals) == 0 {
		return 0
	}
	return uint64(c.finals[len(c.finals)-1].Stream) + 1
}

func (p *Pilot) beginSearch(t *tunnel, intent join.Intent, first ...uint16) {
	t.search = &search{intent: intent, first: first, began: p.answers.reading}
	if intent == join.Resume {
		t.search.asked = []*candidate{{exit: t.exit, giveUp: exitPatience}}
	} else {
		t.firstStream = t.core.NextStream()
	}
	t.cutOff, p.dirty = false, true
}

func (s *search) candidate(exit uint16) *candidate {
	for _, c := range s.asked {
		if c.exit == exit {
			return c
		}
	}
	return nil
}

// nextExit returns the best exit that this round has not asked.
func (p *Pilot) nextExit(t *tunnel) (uint16, bool) {
	s := t.search
	if s.intent == join.Resume || len(s.asked) >= maxRound {
		return 0, false
	}
	order := slices.DeleteFunc(slices.Concat(s.first, p.dir.Ranked(t.id)), func(e uint16) bool { return e == t.exit })
	if s.intent == join.Start && t.exit != 0 {
		order = append(order, t.exit) // the exit just left comes last
	}
	for _, exit := range order {
		if s.candidate(exit) == nil && !p.dir.IsRetired(exit) {
			return exit, true
		}
	}
	return 0, false
}

func (p *Pilot) planSearch(now Time, t *tunnel) {
	s := t.search
	if !p.due(now, s.pause) {
		return
	}
	elapsed := p.answers.since(s.began).time
	open, waiting := 0, false
	for _, c := range s.asked {
		slow := s.intent == join.Takeover && c.exit == t.standby && !c.done && elapsed >= c.unreached && elapsed < standbyPatience
		if waiting = waiting || slow; !c.done && !slow && elapsed >= c.giveUp {
			s.reached = s.reached || elapsed >= c.unreached
			p.decline(now, t, c)
		}
		if !c.done {
			open++
		}
	}
	if open == 0 || open < maxAsked && elapsed >= s.nextAt {
		exit, ok := p.nextExit(t)
		if len(s.asked) > 0 || !ok {
			p.dir.WantExits(now)
		}
		if ok {
			s.asked = append(s.asked, &candidate{exit: exit, giveUp: elapsed + exitPatience})
			s.nextAt = elapsed + nextExitAfter
			open++
		}
	}
	if _, querying := p.dir.NextQuery(); open == 0 && !querying || s.intent != join.Start && elapsed >= searchLimit && !waiting {
		p.endRound(now, t)
		return
	}
	for _, c := range s.asked {
		if !c.done && p.due(now, c.notBefore) {
			p.greet(now, t, c.exit, s.intent, c.finalsFrom())
		}
	}
}

func (p *Pilot) decline(now Time, t *tunnel, c *candidate) {
	c.done = true
	p.dropJoints(now, t, func(j *joint) bool { return j.exit == c.exit })
}

// endRound follows a round in which no exit accepted.
func (p *Pilot) endRound(now Time, t *tunnel) {
	s := t.search
	switch s.intent {
	case join.Resume:
		p.endSession(now, t, report.SessionExpired, session.ReasonExpired, s.asked[0].finals, "")
		return
	case join.Takeover:
		if !s.heard && s.reached {
			// The exits are alive but starved. No new session could start either.
			p.dropJoints(now, t, anyJoint)
			*s, p.dirty = search{intent: s.intent, first: s.first, began: p.answers.reading, rounds: s.rounds + 1}, true
			return
		}
		name, reason := report.SessionLost, session.ReasonLost
		if t.overdue {
			name, reason = report.SessionExpired, session.ReasonExpired
		}
		p.endSession(now, t, name, reason, nil, "no exit holds a copy")
		return
	}
	pause := 300 * time.Millisecond << min(s.rounds, 3)
	if s.refused {
		// Waiting would not help the user, who needs to see why.
		p.log(report.Event{Name: report.SessionRefused, Reason: p.refusal})
		t.core.Fail(now, session.ReasonRevoked)
		pause *= 8
	}
	silent := slices.ContainsFunc(s.asked, func(c *candidate) bool { return c.giveUp <= p.answers.since(s.began).time })
	t.cutOff = silent && !s.refused
	*s = search{intent: join.Start, began: p.answers.reading, pause: now + p.between(pause/2, pause), rounds: s.rounds + 1}
	p.dirty = true
}

func (p *Pilot) handleSearchAnswer(now Time, j *joint, w join.Welcome, keys *join.Keys) {
	t, s := j.tunnel, j.tunnel.search
	c := s.candidate(j.exit)
	if c == nil || c.done || j.intent != s.intent {
		return
	}
	elapsed := p.answers.since(s.began).time
	s.heard = true
	// The other links asked the same question, and it has been answered.
	p.dropJoints(now, t, func(o *joint) bool { return o.exit == c.exit })

	switch w.Verdict {
	case join.Accepted, join.Expired:
		for _, f := range w.Finals {
			c.finals = append(c.finals, session.Final{Stream: session.StreamID(f.Stream), Delivered: f.Delivered, Exact: f.Exact, End: f.End})
		}
		switch {
		case w.More && s.intent != join.Start && len(c.finals) < maxFinals:
			c.giveUp = elapsed + exitPatience
		case w.Verdict == join.Expired && s.intent != join.Start:
			p.endSession(now, t, report.SessionExpired, session.ReasonExpired, c.finals, "")
		case w.Verdict == join.Accepted && s.intent != join.Resume:
			p.enterEpoch(now, j, w, keys, c.finals)
		default:
			c.done = true
		}
	case join.RetryAfter:
		wait := p.retryWait(w)
		t.lost = now
		c.notBefore, c.giveUp = now+wait, elapsed+wait+exitPatience
		if s.intent == join.Start {
			c.done = len(s.asked) >= maxAsked // leave room to ask the others
			s.nextAt = 0
		}
	case join.Refused:
		c.done, s.refused, p.refusal = true, true, w.Reason
	default:
		c.done = true
		if exit, ok := p.learnCard(w.Card); ok {
			s.first = slices.Insert(s.first, 0, exit)
		}
	}
}

// maxFinals bounds what an exit can make the client hold.
const maxFinals = 1 << 16

// handleNoExit takes a relay's word that it cannot reach an exit. A relay is
// not trusted, so this only brings forward what would happen anyway.
func (p *Pilot) handleNoExit(now Time, l *link, exit uint16) {
	for _, t := range p.tunnels {
		if s := t.search; s == nil {
			switch exit {
			case t.exit:
				l.noExit, t.unreached, t.noPrimary = true, true, now+muteAfter
			case t.standby:
				t.noStandby = now + muteAfter
			}
		} else if c := s.candidate(exit); c != nil {
			c.unreached = p.answers.since(s.began).time + muteAfter
			if c == s.asked[len(s.asked)-1] {
				s.nextAt = 0
			}
		}
	}
}
