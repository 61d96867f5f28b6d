package pilot

import (
	"maps"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/pilot/pool"
)

// A tls carrier's relay may skip what the link loses on the way up; see journal/skipping-holes.md. The carrier
// tests the path for that. The pilot tells the sessions, and remembers the networks on which it has failed.

const (
	// A network may cut a carrier off for its test, or for the holes that follow. A carrier is suspected
	// of having been cut if it fails within cutWithin of a step in its skipping. One that lasts longer can be replaced.
	cutWithin = time.Minute
	// So many suspects within suspectFor stop the asking, unless one outage explains them all.
	suspectAfter, suspectFor = 3, 10 * time.Minute
	// A network that has refused the test is not asked again for so long.
	refusedFor = 24 * time.Hour
)

// A skipper is a carrier that has asked its relay to skip. It is remembered for suspectFor after its end.
type skipper struct {
	state   carrier.Skipping
	network netip.Prefix
	proven  bool // ever
	suspect bool

	askedAt, steppedAt, failedAt, seenAt Time
}

// MaySkip reports whether carriers may ask its relay to skip.
func (p *Pilot) MaySkip(now Time) bool {
	if p.history.Record.RefusesSkipping(now) {
		return false
	}
	network, suspects, proven := p.history.Record.Range(), 0, false
	firstFailed, lastAsked := now, Time(0)
	for _, s := range p.skippers {
		if s.network != network {
			continue
		}
		proven = proven || s.proven
		if s.suspect {
			suspects++
			firstFailed, lastAsked = min(firstFailed, s.failedAt), max(lastAsked, s.askedAt)
		}
	}
	oneOutage := proven && lastAsked <= firstFailed
	return suspects < suspectAfter || oneOutage
}

// judgeSkipper follows a change in a carrier's state. One that revives, or that we close while it works, is no suspect.
func (p *Pilot) judgeSkipper(now Time, c *pool.Carrier) {
	s := p.skippers[c.ID]
	if s == nil || c.State == pool.Closed {
		return
	}
	visible := s.state == carrier.SkipTesting || s.state.Loses()
	s.suspect, s.failedAt = c.State == pool.Failed && visible && now < s.steppedAt+cutWithin, now
}

// HandleSkipping takes a change in how a carrier's relay treats what the link loses.
func (p *Pilot) HandleSkipping(now Time, id CarrierID, state carrier.Skipping) {
	if p.link(id) == nil {
		return
	}
	if p.skippers == nil {
		p.skippers = map[CarrierID]*skipper{}
	}
	s := p.skippers[id]
	if s == nil {
		s = &skipper{network: p.history.Record.Range(), askedAt: now}
		p.skippers[id] = s
	}
	s.state, s.steppedAt, s.proven = state, now, s.proven || state == carrier.SkipProven
	if state == carrier.SkipRefused && !p.skipsElsewhere(s) {
		p.history.Record.NoteSkippingRefused(now + refusedFor)
		p.outputs.Push(Output{Kind: SaveMemory})
	}
	p.planSkipping(now)
	p.dirty = true
}

// skipsElsewhere reports that s's network allows skipping on the way to another relay.
func (p *Pilot) skipsElsewhere(s *skipper) bool {
	for _, l := range p.links {
		if o := p.skippers[l.ID]; o != nil && o.network == s.network && o.state == carrier.SkipProven && l.Alive() {
			return true
		}
	}
	return false
}

// planSkipping tells each path, new ones too, whether its carrier loses packets, and whether the network rules that out.
func (p *Pilot) planSkipping(now Time) {
	refused := p.history.Record.RefusesSkipping(now)
	for _, l := range p.links {
		s := p.skippers[l.ID]
		if s != nil {
			s.seenAt = now
		}
		for _, j := range p.joins.On(l.ID) {
			if j.Keys == nil {
				continue
			}
			if s != nil {
				j.Group.Core.SetSkipped(now, j.Path, s.state.Loses())
			}
			j.Group.Core.SetUnskippable(j.Path, refused)
		}
	}
	maps.DeleteFunc(p.skippers, func(_ CarrierID, s *skipper) bool { return now > s.seenAt+suspectFor })
}

// HandleBlocked says whether the kernel of a carrier that skips takes no more for now.
func (p *Pilot) HandleBlocked(id CarrierID, blocked bool) {
	for _, j := range p.joins.On(id) {
		if j.Keys != nil {
			j.Group.Core.BlockPath(j.Path, blocked)
		}
	}
}
