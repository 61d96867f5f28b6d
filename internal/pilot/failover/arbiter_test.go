package failover

import (
	"testing"

	"larchway.example/larchway/internal/join"
)

func TestAStandbyShortOfCPUIsBelievedOnlyOfAClosedPort(t *testing.T) {
	for _, gone := range []bool{false, true} {
		var a arbiter
		a.hear(reading{}, true, join.Welcome{HasCopy: true, Overloaded: true, PrimaryGone: gone})
		if got := a.rule(reading{leastPongs, waitIfStandbySaysDead}, true, false); got.takeOver != gone {
			t.Errorf("with the primary's port closed %t, the ruling is %+v", gone, got)
		}
	}
}
