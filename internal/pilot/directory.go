package pilot

import (
	"slices"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/contacts"
	"larchway.example/larchway/internal/pilot/ways"
)

// Memory is what a Pilot has learned that is worth keeping between runs.
type Memory struct {
	contacts.Saved
	// Record has its times counted from the moment of the snapshot.
	Record ways.Record `json:"record"`
}

// Memory returns a snapshot, which shares nothing that the Pilot changes.
func (p *Pilot) Memory(now Time) Memory {
	return Memory{Saved: p.dir.Save(), Record: p.history.Record.Shifted(-now)}
}

// suitedTo returns what a client with an invite may keep of m. A hop can be seized, so it
// keeps nothing that was learned with another account, such as a person's on the same machine.
func (m Memory) suitedTo(invite *fleet.Invite) Memory {
	if own, all := m.Only(invite.Account.ID); invite.IsHop() && !all {
		return Memory{Saved: own}
	}
	return m
}

// learnCard keeps a signed exit card, and returns that exit.
func (p *Pilot) learnCard(signed []byte) (uint16, bool) {
	exit, added, err := p.dir.LearnCard(signed)
	if added {
		p.outputs.Push(Output{Kind: SaveMemory})
	}
	return exit, err == nil
}

func (p *Pilot) learnAdvice(now Time, body []byte) {
	if p.dir.LearnAdvice(body) {
		p.dirty = true
		p.reviewAdvice(now)
		p.outputs.Push(Output{Kind: SaveMemory})
	}
}

func (p *Pilot) planExitsQuery(now Time) {
	if at, active := p.dir.NextQuery(); !active || !p.due(now, at) {
		return
	}
	alive := slices.DeleteFunc(slices.Clone(p.links), func(l *link) bool { return !l.Alive() || l.Held })
	next := now + p.repeatAfter(now, contacts.QueryEvery)
	payload, i := p.dir.Query(now, next, len(alive))
	if payload == nil {
		p.dirty = true
		return
	}
	p.send(alive[i], carrier.Message{Type: carrier.ExitsQuery, Payload: payload})
	p.due(now, next)
}

func (p *Pilot) handleExits(now Time, payload []byte) {
	if p.dir.LearnExits(now, payload) {
		p.outputs.Push(Output{Kind: SaveMemory})
	}
}
