package usage

import (
	"testing"
	"time"
)

// expectAtBoth uses an account at one exit, and then at another that may be cut off.
func expectAtBoth(t *testing.T, cut bool, devices int, known uint64) {
	withFleet(t, 3, func(r *rig) {
		keepers, _ := r.keepersOf(ada.ID)
		first, second := r.exit(keepers[0]), r.exit(keepers[1])
		time.Sleep(10 * time.Second)
		r.setCut(second.self, cut)
		first.Count(ada.ID, 1000, 0)
		if admitted, _ := startDevices([]*Meter{&first.Meter, &second.Meter}, keepers, time.Second, 1); admitted != devices {
			t.Errorf("%d devices were admitted", admitted)
		}
		for range 30 {
			second.Used(ada)
			time.Sleep(time.Second)
		}
		equal(t, "the use that the second exit knows of", second.Used(ada), known)
		r.setCut(second.self, false)
		r.expect(1000, "with no cut")
	})
}

func TestAnAccountsLimitsHoldAtASecondExit(t *testing.T) { expectAtBoth(t, false, 1, 1000) }

func TestEachSideOfACutServesAnAccountAndCatchesUpAfterwards(t *testing.T) {
	expectAtBoth(t, true, 2, 0)
}
