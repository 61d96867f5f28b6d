package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/session"
)

const (
	// reportEvery gathers the outcomes of a few dials into one note. Neighbours
	// who arrive in the same seconds are waiting for it.
	reportEvery = time.Second
	// reportAge is how long an outcome is news.
	reportAge = 15 * time.Minute
)

// An epoch names one epoch of one session.
type epoch struct {
	session *failover.Session
	entered Time
}

func (p *Pilot) handleNote(now Time, core *session.Session, kind session.NoteKind, body []byte) {
	switch kind {
	case join.NoteRetired:
		if p.dir.LearnRetired(body) {
			p.directoryChanged()
		}
	case join.NoteAdvice:
		p.learnAdvice(now, body)
	case join.NoteDNSPass:
		if p.dir.LearnPass(body) {
			p.outputs.Push(Output{Kind: SaveMemory})
		}
	case join.NoteCellList:
		p.handleCellList(body)
	default:
		complete, changed := p.dir.LearnRelayPage(int(kind), body, p.workingRelays())
		if complete {
			core.YieldToNotes(now, false)
			if others := p.dir.Others(); len(others) > 0 {
				core.SetNote(now, join.NoteHaveOthers, fleet.MarshalOthers(others))
			}
		}
		if changed {
			p.log(report.Event{Name: report.RelaysUpdated})
			p.directoryChanged()
		}
	}
}

func (p *Pilot) workingRelays() (relays []fleet.Relay) {
	for _, l := range p.links {
		if l.Alive() && l.Confirmed {
			relays = append(relays, l.Relay)
		}
	}
	return relays
}

// directoryChanged saves the directory, and has the exit told what it now holds.
func (p *Pilot) directoryChanged() {
	p.outputs.Push(Output{Kind: SaveMemory})
	p.announced = epoch{}
}

// planNotes tells the exit what the client knows of the fleet, and how its relays behaved.
func (p *Pilot) planNotes(now Time) {
	t := p.sessions.Lead()
	if t.Searching() {
		return
	}
	if e := (epoch{t, t.Entered()}); p.announced != e {
		p.announced = e
		if len(p.dir.Retired()) > 0 {
			t.Core.SetNote(now, join.NoteHaveRetired, fleet.MarshalRetired(p.dir.Retired()))
		}
		t.Core.SetNote(now, join.NoteHaveRelays, join.Number(fleet.DigestRelays(p.dir.Own())))
	}
	p.planBallot(now, t)
	if p.unreported && p.due(now, p.nextReport) {
		p.unreported, p.nextReport, p.cells.next = false, now+reportEvery, 0
		t.Core.SetNote(now, join.NoteReports, advice.MarshalReports(p.reports(now)))
	}
	p.planCellReport(now, p.announced)
}

var reportedOutcomes = map[dial.Outcome]advice.Outcome{
	dial.Proven:      advice.Worked,
	dial.Unreachable: advice.Unreachable,
	dial.Froze:       advice.Froze,
}

func (p *Pilot) reports(now Time) (reports []advice.Report) {
	for _, e := range p.history.Record.Entries() {
		i := slices.IndexFunc(p.dir.Own(), func(r fleet.Relay) bool { return e.Concerns(&r) })
		open := slices.ContainsFunc(p.links, func(l *link) bool { return l.Relay.Addr == e.Addr })
		if outcome, ok := reportedOutcomes[e.Outcome]; ok && i >= 0 && (open || now < e.At+reportAge) {
			reports = append(reports, advice.Report{Relay: p.dir.Own()[i].ID, At: advice.TagOf(e.Addr), Kind: e.Kind, Outcome: outcome})
		}
	}
	return reports
}
