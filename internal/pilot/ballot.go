package pilot

import (
	"slices"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/failover"
)

// voted is the last ballot that was sent as a note.
type voted struct {
	results []advice.Result
	to      epoch
	at      Time
}

func (p *Pilot) ballot(now Time) advice.Ballot { return p.situation(now).Fill(p.dir.Ballot()) }

func (p host) Ballot() []byte { return p.ballot(p.now).Marshal() }

// planBallot tells the exit what has worked, where something else has frozen. Failures need
// no note: the next Hello has them, and a carrier that may freeze has no packet to spare.
func (p *Pilot) planBallot(now Time, t *failover.Session) {
	if !p.history.Record.Contested() && p.voted.results == nil || !slices.ContainsFunc(p.links, func(l *link) bool { return l.Alive() && l.Validated }) {
		return
	}
	b, to := p.ballot(now), epoch{t, t.Entered()}
	if !slices.Equal(b.Results, p.voted.results) || p.voted.to != to || now > p.voted.at+advice.BallotLife/2 {
		t.Core.SetNote(now, join.NoteBallot, b.Marshal())
		p.voted = (voted{b.Results, to, now})
		if !p.history.Record.Contested() {
			p.voted = voted{}
		}
	}
}

func (p *Pilot) learnLeads(now Time, guide []byte) {
	p.history.Guided(now)
	p.dirty = true
	if p.dir.LearnGuide(guide) {
		p.outputs.Push(Output{Kind: SaveMemory})
	}
	p.reviewAdvice(now)
}

// unusualHello names l's hello for an event, unless it is that of its relay's record.
func (l *link) unusualHello() string {
	switch {
	case l.Hello.Small:
		return l.Hello.Fingerprint.String() + "-small"
	case l.Disguise.Swapped:
		return l.Hello.Fingerprint.String()
	}
	return ""
}
