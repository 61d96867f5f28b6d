package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAFlowThatOnlyListensKeepsItsSessionThroughAnUpgrade(t *testing.T) {
	w := newWorld(t, "clean", 1).settle()
	testkit.Check(t, w.Pilot.SendDatagram(w.Clock(), 1, []byte{0})) // to no address, so that nothing answers
	w.Pilot.Upgraded(w.Clock(), w.primary().Card())
	w.Drive()
	if w.Run(10 * time.Minute); w.Pilot.Sessions() != 2 {
		t.Fatal("the session that has the flow's port is gone")
	}
	w.Pilot.CloseFlow(w.Clock(), 1)
	w.Drive()
	w.until(5*second, "end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
}
