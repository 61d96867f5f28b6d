package usage

import (
	"testing"

	"larchway.example/larchway/internal/fleet"
)

func TestACountOutlivesItsExit(t *testing.T) {
	var dead, keeper, standby Meter
	dead.Count(january, ada, 900, 1)
	keeper.HearReport(january, 1, dead.Answer(january, 1, &Query{Keeper: Keeper{Exits: 3}}))
	standby.Count(january, ada, 5, 1)
	standby.HearReport(january, 2, keeper.Answer(january, 2, &Query{Silent: []fleet.NodeID{1}, Accounts: standby.Watched(january)}))
	if used := standby.Used(january, ada.ID); used != 905 {
		t.Errorf("used %d", used)
	}
	if passed := standby.Answer(january, 3, &Query{Silent: []fleet.NodeID{1}, Accounts: []fleet.AccountID{ada.ID}}); passed[1] != nil {
		t.Error("hearsay was passed on")
	}
	if standby.Disregard(2); standby.Used(january, ada.ID) != 5 {
		t.Error("a retired exit's hearsay still counts")
	}
}

func TestEachAccountHasAFewKeepers(t *testing.T) {
	for id := range fleet.AccountID(100) {
		n := 0
		for place := range uint64(60) {
			if (&Query{Keeper: Keeper{Place: place, Exits: 60}}).keeps(id) {
				n++
			}
		}
		if n != keepers {
			t.Fatalf("account %d has %d", id, n)
		}
	}
}

func TestAnExitsOwnWordReplacesAllOthers(t *testing.T) {
	var m, liar Meter
	liar.Count(january, ada, 900, 1)
	m.HearReport(january, 2, liar.Answer(january, 1, &Query{}))
	if m.Hear(january, 1, []fleet.AccountID{ada.ID}, nil); m.Used(january, ada.ID) != 0 {
		t.Error("a count that its exit does not have still holds")
	}
}
