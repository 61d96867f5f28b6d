package authority

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestARepeatedSeizureSparesTheNodeThatHasGotTheName(t *testing.T) {
	a := newNetwork(t, 1)
	seized := testkit.Must(a.AddNode(spec(fleet.RoleExit, "far", "192.0.2.77:7000"), ""))
	testkit.Check(t, a.MarkSeized("far", 0))
	next := testkit.Must(a.AddNode(spec(fleet.RoleExit, "far", "192.0.2.78:7000"), ""))
	wantError(t, a.MarkSeized("far", 0), "--id")
	testkit.Check(t, a.MarkSeized("far", seized.ID))
	testkit.Must(a.Node("far"))
	testkit.Check(t, a.MarkSeized("far", next.ID))
	if n := testkit.Must(a.everNamed("far", next.ID)); !n.Seized || n.State != fleet.Retired {
		t.Errorf("the node that was named by its id is %s", n.State)
	}
}

func TestAnAccountCanBeChangedThoughItsPoolHasNoRelay(t *testing.T) {
	a := newNetwork(t, 1)
	users := addUsers(t, a, 1)
	for _, n := range a.InService() {
		if n.Role == fleet.RoleRelay {
			testkit.Check(t, a.SetState(n.Name, fleet.Retired))
		}
	}
	testkit.Check(t, a.Amend(users, func(terms *fleet.Account) { terms.Suspended = true }))
	wantError(t, a.Amend(users, func(terms *fleet.Account) { terms.Pool = "typo" }), "no relay")
}
