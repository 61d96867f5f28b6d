package failover

import (
	"testing"

	"larchway.example/larchway/internal/join"
)

func TestAStandbyShortOfCPUIsBelievedOnlyOfAClosedPort(t *testing.T) {
	for condition, gone := range map[join.Condition]bool{join.Silent: false, join.Refusing: false, join.Gone: true} {
		var a arbiter
		a.hear(reading{}, true, join.Welcome{HasCopy: true, Overloaded: true, Primary: condition})
		if got := a.rule(reading{pongs: leastPongs, time: waitIfStandbySaysDead}, true, false); got.takeOver != gone {
			t.Errorf("in condition %d, the ruling is %+v", condition, got)
		}
	}
}
