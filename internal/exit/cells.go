package exit

import (
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// A client counts as silent after busySilence, or if it is idle once it has missed a keep-alive.
	busySilence, idleSilence = 10 * time.Second, 35 * time.Second
	// maxCellReport is more than a sealed fleet.CellReport takes.
	maxCellReport = 128
)

// cellPost is what one session has for the accounts service. The exit cannot read it.
type cellPost struct {
	invited bool // the client has been told that there is a service
	report  []byte
	silent  bool         // as of the last Sighting
	due     session.Time // the next
}

func (c *cellPost) take(report []byte) {
	if len(report) <= maxCellReport {
		c.report, c.due = report, 0
	}
}

// passCells is a directory.Sessions.
func (x *Exit) passCells(lists map[fleet.AccountID][]byte) (sightings []directory.Sighting) {
	x.sessions.eachLive(func(s *live) {
		if s.account.IsHop() { // it is told of no address but its gates'
			return
		}
		now, c := x.now(), &s.told.cells
		if list := lists[s.account.ID]; (list != nil || !c.invited) && len(list) <= session.MaxNote && !s.told.revoked {
			c.invited = true
			s.core.SetNote(now, join.NoteCellList, list)
			defer s.flush(now)
		}
		silence, usual := now-s.core.LastHeard(), busySilence
		if s.core.Idle() {
			usual = idleSilence
		}
		if silence <= usual {
			silence = 0
		}
		if c.report != nil && (now >= c.due || c.silent != (silence > 0)) && len(sightings) < directory.MaxSightings {
			c.silent, c.due = silence > 0, now+directory.SightingEvery
			sightings = append(sightings, directory.Sighting{Account: s.account.ID, Report: c.report, Silent: silence})
		}
	})
	return sightings
}
