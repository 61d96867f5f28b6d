package usage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// retireInOrder does what "node retire" does.
func (r *rig) retireInOrder(id fleet.NodeID) {
	for unfinished, tries := true, 0; unfinished; tries++ {
		if tries == 60 {
			r.Fatal("the exits never finish handing over")
		}
		unfinished = false
		for _, e := range r.all() {
			unfinished = e.Publish(&Query{Retiring: true}).Unfinished || unfinished
		}
		time.Sleep(tickEvery / 2)
	}
	r.retire(id, false)
}

func TestUseOutlivesTheRetirementOfItsLastKeeperThatRuns(t *testing.T) {
	for _, dead := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("the others dead for ", dead), func(t *testing.T) {
			withFleet(t, 5, func(r *rig) {
				keepers, others := r.keepersOf(ada.ID)
				r.exit(others[0]).Count(ada.ID, 900, 0)
				time.Sleep(time.Minute + 2*watchTicks*tickEvery) // so that the fleet is idle, and calls nobody
				r.exit(keepers[0]).crash()
				r.exit(keepers[1]).crash()
				time.Sleep(dead)
				r.retireInOrder(keepers[2])
				r.expect(900, "after the retirement")
			})
		})
	}
}

func TestUseOutlivesExitsThatAreRetiredBeforeTheirHeirsStart(t *testing.T) {
	withFleet(t, 5, func(r *rig) {
		former, others := r.keepersOf(ada.ID)
		r.exit(others[0]).Count(ada.ID, 900, 0)
		settle()
		for keepers := former; slices.Min(keepers) <= 5; keepers, _ = r.keepersOf(ada.ID) {
			r.add()
		}
		for _, id := range former {
			r.retireInOrder(id)
		}
		r.expect(900, "after the retirements")
	})
}

func TestAStandInKeepsEarlierUseUntilTheKeepersAreBack(t *testing.T) {
	withFleet(t, 6, func(r *rig) {
		keepers, others := r.keepersOf(ada.ID)
		r.exit(others[0]).Count(ada.ID, 900, 0)
		settle()
		r.exit(keepers[0]).crash()
		r.exit(keepers[1]).crash()
		r.exit(keepers[2]).Count(ada.ID, 20, 0) // by which it learns that they are down
		settle()
		r.exit(keepers[2]).crash()
		r.expect(920, "with no keeper")
		for _, id := range keepers {
			r.start(id, "")
		}
		r.expect(920, "once they are back with empty disks")
		for _, id := range others {
			if sheets, _ := r.exit(id).holds(); sheets > 0 {
				r.Errorf("exit %d still holds %d sheets", id, sheets)
			}
		}
	})
}

func TestUseOutlivesARetirementJustAfterTheOtherExitIsBack(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		r.exit(2).crash()
		r.exit(1).Count(ada.ID, 900, 0)
		settle()
		r.start(2, "")
		r.retireInOrder(1)
		r.expect(900, "after the retirement")
	})
}
