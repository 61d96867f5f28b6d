package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot"
)

// A relay moves only on its users' complaints.
func TestARelayThatIsBlockedAsItRestartsIsBlamed(t *testing.T) {
	testkit.KnownLimit(t, missedGoal, "a relay that is blocked just as it is restarted with SIGTERM moves only once its users need it again")
	w := newWorldOf(t, "clean", 0, 12).settle()
	addr := w.Pilot.Links()[0].Addr()
	w.DrainRelay(addr)
	w.fetch(endless)
	w.until(time.Minute, "departure", func() bool {
		return !slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool { return l.Addr() == addr })
	})
	w.fault(fmt.Sprint("burn relay=", addr))
	w.Pilot.Advise(w.Clock(), advice.Advice{{At: advice.TagOf(addr), Rating: advice.Rating{Weight: advice.EvenWeight, Back: true}}}.Marshal())
	w.Drive()
	blamed := func() bool { return w.Pilot.Record().Lookup(w.Clock(), addr).Outcome == dial.Unreachable }
	if w.RunUntil(200*second, blamed) {
		return
	}
	t.Errorf("no blame came in 200 s%sthat one does", missedGoal)
	// The ceiling is that it is dialled once the client needs it.
	for _, other := range w.Relays() {
		w.fault(fmt.Sprint("burn relay=", other))
	}
	w.until(5*time.Minute, "dial to it", func() bool {
		return slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool { return l.Addr() == addr })
	})
}
