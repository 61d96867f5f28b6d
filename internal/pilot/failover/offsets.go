package failover

import (
	"maps"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// However an epoch ends, the exit that says so sends the first page of its streams' final offsets. The session
// moves on at once. The few streams that need a later page wait for it, while an audit asks for those pages.

const (
	// pagesAtOnce are asked for on each carrier. An exit keeps six answers for one, and the session needs some.
	pagesAtOnce = 4
	// leastPage offsets fit any page.
	leastPage = 32
	// auditPingEvery keeps relays answering, since an audit's patience is counted in their answers.
	auditPingEvery = 400 * time.Millisecond
)

// A statement is an exit's first page of offsets, and the question that brings the others.
type statement struct {
	exit   uint16
	intent join.Intent
	page   page
}

// A page tells of the streams from the one that was asked for, and up to next.
type page struct {
	finals   []session.Final
	next     session.StreamID
	complete bool // as in a Welcome
}

func pageOf(intent join.Intent, w join.Welcome) page {
	// Only a primary answers a Resume with Expired, and those of release 0.5 set no flag.
	p := page{next: math.MaxUint64, complete: w.Complete || w.Verdict == join.Expired && intent == join.Resume}
	for _, f := range w.Finals {
		p.finals = append(p.finals, session.Final{Stream: session.StreamID(f.Stream), Delivered: f.Delivered, Exact: f.Exact, End: f.End})
	}
	if w.More {
		p.next = p.finals[len(p.finals)-1].Stream + 1
	}
	return p
}

// final returns what the page says of a stream in its range.
func (p page) final(id session.StreamID) session.Final {
	if i := slices.IndexFunc(p.finals, func(f session.Final) bool { return f.Stream == id }); i >= 0 {
		return p.finals[i]
	}
	return session.Final{Exact: p.complete}
}

// hearStatement keeps the offsets in an answer, unless the primary's own are known. Only the primary can make those.
func (s *Session) hearStatement(j *joiner.Join, w join.Welcome) {
	if j.Intent != join.Resume && j.Intent != join.Takeover || s.statement.page.complete {
		return
	}
	p := pageOf(j.Intent, w)
	if p.complete && j.Exit == s.exit || !p.complete && len(p.finals) > 0 {
		s.statement = statement{j.Exit, j.Intent, p}
	}
}

// endEpoch resets the streams that were sent, each with the best offset that an exit can state.
func (s *Session) endEpoch(now Time, reason session.Reason) {
	said := s.statement
	s.statement = statement{}
	s.Detach(now)
	if turnedOut := reason == session.ReasonRevoked || reason == session.ReasonTurnedAway; turnedOut && said.exit == 0 && s.mayHold(s.exit) {
		said = statement{exit: s.exit, intent: join.Resume} // a note has no offsets, but its sender does
	}
	if said.exit != 0 {
		// Pages differ a little in length, and one that falls short costs a round trip.
		s.beginAudit(now, said, reason, s.Core.SetAside(reason, said.page.next, max(len(said.page.finals)*3/4, leastPage)))
	}
	finals := said.page.finals
	if said.page.complete {
		finals = s.Core.WithUnheard(finals)
	}
	s.Core.Restart(now, reason, finals)
}

// An audit fetches the pages that the streams of one past epoch wait for.
type audit struct {
	*joiner.Group
	m      *Manager
	exit   uint16
	key    [32]byte
	hello  join.Hello // as it was in that epoch
	reason session.Reason

	lots      []*lot
	asked     map[*joiner.Join]*lot
	progress  reading // when the last page came
	giveUpAt  Time    // if not even relays answer
	notBefore Time
	pingAt    Time
}

// A lot is the streams that should all be on one page, in rising order.
type lot struct{ streams []*session.Stream }

func (s *Session) beginAudit(now Time, said statement, reason session.Reason, groups [][]*session.Stream) {
	if len(groups) == 0 {
		return
	}
	a := &audit{m: s.m, exit: said.exit, reason: reason, asked: map[*joiner.Join]*lot{}}
	a.key, a.hello, _ = owner{s}.Hello(said.exit, said.intent) // the exit has answered before, so its key is known
	a.hello.Intent = said.intent
	a.Group = s.m.joins.NewGroup(s.Core, a)
	a.Troubled, a.Changed = true, now // so no carrier is blamed for the exit's silence
	for _, streams := range groups {
		a.lots = append(a.lots, &lot{streams})
	}
	a.advance(now)
	s.audits = append(s.audits, a)
	s.m.host.Replan()
}

func (a *audit) advance(now Time) {
	a.progress, a.giveUpAt, a.pingAt = a.m.answers.reading, now+giveUpAfter, now+auditPingEvery
}

func (s *Session) planAudits(now Time) {
	for _, a := range s.audits {
		a.plan(now)
	}
	s.audits = slices.DeleteFunc(s.audits, func(a *audit) bool { return len(a.lots) == 0 })
}

func (a *audit) plan(now Time) {
	host := a.m.host
	if a.m.answers.since(a.progress).time >= exitPatience+host.Conditions(now).SlowTrip || host.Due(now, a.giveUpAt) {
		a.abandon(now)
	}
	if len(a.lots) == 0 {
		return
	}
	maps.DeleteFunc(a.asked, func(j *joiner.Join, _ *lot) bool { return !slices.Contains(a.m.joins.On(j.Carrier), j) })
	carriers := slices.DeleteFunc(host.Carriers(now), func(c joiner.Carrier) bool { return c.Barred })
	if host.Due(now, a.pingAt) {
		a.pingAt = now + auditPingEvery
		for _, c := range carriers {
			host.Ping(now, c.ID)
		}
		host.Due(now, a.pingAt)
	}
	if host.Due(now, a.notBefore) {
		for range pagesAtOnce {
			for _, c := range carriers {
				a.askOn(now, c)
			}
		}
	}
	a.Repeat(now, joiner.Pace{})
}

// askOn asks a carrier that has room for the page which the fewest others have been asked for.
// The last pages so go on every carrier, and none waits for one that has frozen.
func (a *audit) askOn(now Time, c joiner.Carrier) {
	own, others := 0, map[*lot]int{}
	for j, l := range a.asked {
		others[l]++
		if j.Carrier == c.ID {
			own, others[l] = own+1, math.MaxInt32
		}
	}
	if own >= pagesAtOnce {
		return
	}
	l := slices.MinFunc(a.lots, func(x, y *lot) int { return others[x] - others[y] })
	if others[l] >= math.MaxInt32 {
		return
	}
	a.hello.FinalsFrom = uint64(l.streams[0].ID())
	if j := a.Ask(now, c, a.exit, a.hello.Intent); j != nil {
		a.asked[j] = l
	}
}

// abandon ends the streams with the offsets that were confirmed.
func (a *audit) abandon(now Time) {
	for len(a.lots) > 0 {
		a.settle(now, a.lots[0], page{next: math.MaxUint64})
	}
}

// settle takes the page that begins at a lot's first stream.
func (a *audit) settle(now Time, l *lot, p page) {
	for len(l.streams) > 0 && l.streams[0].ID() < p.next {
		l.streams[0].Settle(now, a.reason, p.final(l.streams[0].ID()))
		l.streams = l.streams[1:]
		a.advance(now)
	}
	a.lots = slices.DeleteFunc(a.lots, func(l *lot) bool { return len(l.streams) == 0 })
	a.Drop(now, func(j *joiner.Join) bool { return a.asked[j] == l })
	a.m.host.Replan()
}

func (a *audit) HandleWelcome(now Time, j *joiner.Join, w join.Welcome, _ *join.Keys) {
	a.m.host.Welcomed(now, j, &w)
	if w.Verdict == join.RetryAfter {
		a.notBefore = now + a.m.retryWait(w)
		return
	}
	a.settle(now, a.asked[j], pageOf(j.Intent, w))
}

func (a *audit) Hello(uint16, join.Intent) ([32]byte, join.Hello, bool) { return a.key, a.hello, true }

// An audit's joins never become paths.
func (a *audit) HandlePacket(Time, joiner.Packet) {}
func (a *audit) KeysLost()                        {}
