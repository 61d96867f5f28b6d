package usage

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// expectLimitsAtBoth uses an account at one exit, and then at another that may be cut off.
func expectLimitsAtBoth(t *testing.T, cut bool) {
	withFleet(t, 3, func(r *rig) {
		keepers, _ := r.keepersOf(ada.ID)
		first, second := r.exit(keepers[0]), r.exit(keepers[1])
		time.Sleep(10 * time.Second)
		r.setCut(second.self, cut)
		first.Count(ada.ID, 1000, 0)
		if admitted, _ := startDevices([]*Meter{&first.Meter, &second.Meter}, keepers, time.Second, 1); admitted != 1 {
			t.Errorf("%d devices were admitted", admitted)
		}
		for range 30 {
			second.Used(ada)
			time.Sleep(time.Second)
		}
		equal(t, "the use that the second exit knows of", second.Used(ada), 1000)
	})
}

func TestAnAccountsLimitsHoldAtASecondExit(t *testing.T) { expectLimitsAtBoth(t, false) }

func TestAnAccountsLimitsHoldAtAnExitThatIsCutOff(t *testing.T) {
	testkit.KnownIssue(t, `\b2 devices were admitted|the use that the second exit knows of\D+0\D`, "an exit that is cut off from the others serves an account beyond its quota and its limit on devices")
	expectLimitsAtBoth(t, true)
}
