package exit

import (
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/standby"
)

func TestADrainingExitCountsASessionOfWhichItHasTheLastCopy(t *testing.T) {
	r := newRig(t, nil)
	primary, x := r.exits[0], r.exits[1]
	r.play(primary, r.account(fleet.Account{}))
	sessions := func() int {
		x.departure.Store(x.depart(standby.MinKeep))
		return x.load().Sessions
	}
	if n := sessions(); n != 0 {
		t.Fatalf("it counts %d sessions whose primary lives", n)
	}
	primary.Close()
	eventually(t, "the copy to count", func() bool { return sessions() == 1 })
}
