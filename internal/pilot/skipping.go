package pilot

import (
	"maps"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A tls carrier's relay may skip what the link loses on the way up; see journal/skipping-holes.md. The carrier
// tests the path for that. The pilot tells the sessions, and remembers the networks on which it has failed.

const (
	// A network may cut a carrier off for its test. It is suspected of that once so many
	// have failed after their relays began one, within suspectFor, while none has outlived a skipped hole.
	suspectAfter, suspectFor = 3, 10 * time.Minute
	// A network that has refused the test is not asked again for so long.
	refusedFor = 24 * time.Hour
)

// A skipper is a carrier that has asked its relay to skip. It is remembered for suspectFor after its end.
type skipper struct {
	state   carrier.Skipping
	network netip.Prefix
	proven  bool // ever
	failed  bool
	seenAt  Time
}

// MaySkip reports whether a new carrier may ask its relay to skip.
func (p *Pilot) MaySkip(now Time) bool {
	network, suspects := p.history.Record.Range(), 0
	if p.history.Record.RefusesSkipping(now) {
		return false
	}
	for _, s := range p.skippers {
		switch {
		case s.network != network:
		case s.proven:
			return true
		case s.failed:
			suspects++
		}
	}
	return suspects < suspectAfter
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
		s = &skipper{network: p.history.Record.Range()}
		p.skippers[id] = s
	}
	s.state, s.proven = state, s.proven || state == carrier.SkipProven
	if state == carrier.SkipRefused && !p.skipsElsewhere(s) {
		p.history.Record.NoteSkippingRefused(now + refusedFor)
		p.outputs.Push(Output{Kind: SaveMemory})
	}
	p.planSkipping(now)
	p.dirty = true
}

// skipsElsewhere reports that s's network allows skipping on the way to another relay.
func (p *Pilot) skipsElsewhere(s *skipper) bool {
	for _, o := range p.skippers {
		if o.network == s.network && o.state == carrier.SkipProven && !o.failed {
			return true
		}
	}
	return false
}

// planSkipping tells each path, new ones too, whether its carrier loses packets, and whether the network rules that out.
func (p *Pilot) planSkipping(now Time) {
	for id, s := range p.skippers {
		l := p.link(id)
		s.failed = (l == nil || !l.Alive()) && s.state != carrier.SkipOff && s.state != carrier.SkipAsked
	}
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
