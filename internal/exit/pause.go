package exit

import (
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/udpio"
)

// pulse returns the chore for every publishEvery. A long gap between two is a pause of the exit.
func (x *Exit) pulse() func() {
	ran := x.now()
	return func() {
		x.publish()
		before := ran
		if ran = x.now(); ran-before >= udpio.StaleAfter {
			x.allowForPause(before)
		}
	}
}

// allowForPause gives five minutes from now to the sessions that had a carrier as a pause began.
// What they sent during it is lost, so the exit cannot tell for how long they kept one. A client
// that has been away for longer says so itself.
func (x *Exit) allowForPause(began session.Time) {
	x.update(func(s *live, now session.Time) {
		if s.core.Expiry() >= began+session.ResumeWindow {
			s.ledger.Hold(now, now+session.LongestAbsence)
		}
	})
}
