package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// reportEvery gathers the outcomes of a few dials into one note.
	reportEvery = 4 * time.Second
	// reportAge is how long an outcome is news.
	reportAge = 15 * time.Minute
)

func (p *Pilot) handleNote(now Time, t *tunnel, kind session.NoteKind, body []byte) {
	p.dirty = true
	switch kind {
	case join.NoteStandby:
		if n, err := join.ParseStandby(body); err == nil {
			p.handleStandby(now, t, n)
		}
	case join.NoteDrain:
		if n, err := join.ParseDrain(body); err == nil && !t.draining && p.stopped == "" {
			p.handleDrain(now, t, n)
		}
	case join.NoteRevoked:
		p.revoke(now, string(body))
	case join.NoteRetired:
		if p.dir.LearnRetired(body) {
			p.directoryChanged()
		}
	case join.NoteAdvice:
		p.learnAdvice(body)
	default:
		complete, changed := p.dir.LearnRelayPage(int(kind), body)
		if complete {
			t.core.YieldToNotes(now, false)
		}
		if changed {
			p.log(report.Event{Name: report.RelaysUpdated})
			p.directoryChanged()
		}
	}
}

func (p *Pilot) handleStandby(now Time, t *tunnel, n join.Standby) {
	changed := false
	if n.Generation > t.generation {
		if exit, ok := p.learnCard(n.Card); ok {
			// The echo makes this generation count, so it is remembered first.
			t.generation, t.standby, changed = n.Generation, exit, true
			t.core.SetNote(now, join.NoteEcho, join.Number(uint64(n.Generation)))
		}
	}
	switch {
	case n.Missing && !t.standbyMissing:
		p.logSession(t, report.Event{Name: report.StandbyLost})
	case !n.Missing && t.generation > 0 && (changed || t.standbyMissing):
		p.logSession(t, report.Event{Name: report.StandbyChanged, Exit: t.standby})
	}
	t.standbyMissing = n.Missing
}

// handleDrain starts a second session for new streams, and lets t finish its own.
func (p *Pilot) handleDrain(now Time, t *tunnel, n join.Drain) {
	p.log(report.Event{Name: report.ExitDraining, Exit: t.exit})
	var first []uint16
	if exit, ok := p.learnCard(n.Card); ok {
		first = append(first, exit)
	}
	t.draining = true
	p.probeAll(now)                       // or an idle t would vouch for a link that ignores the new Hellos
	p.addTunnel(now, first).exit = t.exit // so that it is asked last
}

// directoryChanged saves the directory, and has the exit told what it now holds.
func (p *Pilot) directoryChanged() {
	p.outputs.Push(Output{Kind: SaveMemory})
	p.lead().announced = false
}

// planNotes tells the exit what the client knows of the fleet, and how its relays behaved.
func (p *Pilot) planNotes(now Time, t *tunnel) {
	if t != p.lead() || t.search != nil {
		return
	}
	if !t.announced {
		t.announced = true
		if len(p.dir.Retired()) > 0 {
			t.core.SetNote(now, join.NoteHaveRetired, fleet.MarshalRetired(p.dir.Retired()))
		}
		t.core.SetNote(now, join.NoteHaveRelays, join.Number(fleet.DigestRelays(p.dir.Relays())))
	}
	if p.unreported && p.due(now, p.nextReport) {
		p.unreported, p.nextReport = false, now+reportEvery
		t.core.SetNote(now, join.NoteReports, fleet.MarshalReports(p.reports(now)))
	}
}

var reportedOutcomes = map[dial.Outcome]fleet.Outcome{
	dial.Proven:      fleet.Worked,
	dial.Unreachable: fleet.Unreachable,
	dial.Froze:       fleet.Froze,
}

func (p *Pilot) reports(now Time) (reports []fleet.Report) {
	for _, e := range p.record.Entries() {
		i := slices.IndexFunc(p.dir.Relays(), func(r fleet.Relay) bool { return r.Addr == e.Addr })
		open := slices.ContainsFunc(p.links, func(l *link) bool { return l.relay.Addr == e.Addr })
		if outcome, ok := reportedOutcomes[e.Outcome]; ok && i >= 0 && (open || now < e.At+reportAge) {
			reports = append(reports, fleet.Report{Relay: p.dir.Relays()[i].ID, Kind: e.Kind, Outcome: outcome})
		}
	}
	return reports
}
