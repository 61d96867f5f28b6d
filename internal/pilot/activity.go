package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/session"
)

// A client that saves data leaves a trickle to one carrier, as an idle one does.
// It relies on them all for briefUse after more than that, or after that one has
// gone quiet.
const (
	briefUse = 3 * time.Second
	// homeSilence leaves a stream that stands on a blocked carrier time to move within 5 s.
	homeSilence  = 2500 * time.Millisecond
	trickleBytes = 4 << 10 // in a briefUse
)

// resumption is how long streams may take to move once their session has a path again.
const resumption = 5 * time.Second

// activity is what decides whether a user relies on the carriers.
type activity struct {
	since Time // the start, the last byte of any session, or when data saving was last suspended
	// waitsUntil is when streams that waited out a fault have had time to move again.
	waitsUntil Time

	saveData bool
	payload  uint64 // of all sessions, at countedAt
	home     *link  // the only one that is joined, while it does
	counted  Time
}

// idleAt returns when the user stops relying on the carriers.
func (p *Pilot) idleAt() Time {
	a := &p.activity
	if a.saveData {
		return a.since + briefUse
	}
	for _, s := range p.sessions.All() {
		if stats := s.Core.Stats(); s.Core.NextStream() > 1 || stats.PayloadSent > 0 || s.Core.Awaited() { // or else a drain has just made it
			a.since = max(a.since, s.Core.LastActive())
		}
	}
	return a.since + session.IdleAfter - p.pool.WindDown()
}

// userWaits reports whether a request is waiting out a fault. No byte moves meanwhile,
// nor in the first round trips after it, so those do not count towards idleness.
// A stream that is merely open does not count: a NAT may move only one flow of an idle session.
func (p *Pilot) userWaits(now Time) bool {
	lead := p.sessions.Lead()
	stillWaits := now < p.activity.waitsUntil && lead.Core.LastActive() <= p.activity.waitsUntil-resumption
	if lead.Troubled && (lead.Core.Awaited() || stillWaits) {
		p.activity.waitsUntil = now + resumption
	}
	return !p.due(now, p.activity.waitsUntil)
}

func (p *Pilot) planSaving(now Time) {
	a, lastActive := &p.activity, Time(0)
	var payload uint64
	for _, s := range p.sessions.All() {
		s.Core.SaveData()
		stats := s.Core.Stats()
		payload, lastActive = payload+stats.PayloadSent+stats.PayloadReceived, max(lastActive, s.Core.LastActive())
	}
	quiet := p.pool.Any(func(c *pool.Carrier) bool { return c.State == pool.Suspect })
	if payload > a.payload+trickleBytes || now < lastActive+session.IdleAfter+briefUse && quiet {
		a.since, a.payload, a.counted = now, payload, now
	} else if now > a.counted+briefUse {
		a.payload, a.counted = payload, now
	}

	// A relay that has restarted counts as reached only by a carrier that joins.
	toJoin := slices.ContainsFunc(p.links, func(l *link) bool {
		return l.Alive() && l.Again && !p.due(now, l.Dialled+carrier.DialTimeout)
	})
	// The exit would answer on every path, and each would then want a turn.
	if now < p.idleAt() || toJoin || p.sessions.Troubled() || a.home != nil && a.home.State != pool.Active {
		a.home = nil
	} else if i := slices.IndexFunc(p.links, func(l *link) bool { return l.State == pool.Active }); a.home == nil && i >= 0 {
		a.home = p.links[i]
	}
	// What only comes down would stop unnoticed, so a silence of the home carrier is questioned until the session is idle.
	if l := a.home; l != nil && l.Heard+homeSilence < lastActive+session.IdleAfter && p.due(now, l.Heard+homeSilence) {
		l.Check(now)
	}
	for _, l := range p.links {
		l.Home = l == a.home
		if a.home != nil && !l.Home {
			p.dropJoins(now, l)
		}
	}
}
