package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/join"
)

// A death leaves no signature, so the client has only a witness's word for it.
func TestAWitnessCannotEndASessionWhoseExitsAreCutOff(t *testing.T) {
	testkit.KnownIssue(t, `^1 session_lost events|P3.standby`, "a seized exit can end a session by calling its exits dead, while both are out of the client's reach")
	w := newWorld(t, "clean", 1)
	w.busy()
	primary, standby := w.primary(), w.standby()
	for _, x := range w.Exits {
		if x != primary && x != standby {
			x.Answer(&join.Welcome{Verdict: join.NotHere, Primary: join.Gone, StandbyGone: true})
		}
	}
	primary.Crash()
	standby.Sever(time.Minute)
	w.Run(time.Minute)
	w.expect(report.SessionLost, 0)
	for _, x := range w.Exits {
		x.Answer(nil)
	}
	w.mustFetch(1000, 15*second)
}
