package authority

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestARetiredExitHoldsNoKeyThatIsStillInUse(t *testing.T) {
	testkit.KnownIssue(t, `^the key that assigns relays`, "a seized exit, even once retired, can tell which relays an account has")
	a := newNetwork(t, 1)
	seized := testkit.Must(a.AddNode(spec(fleet.RoleExit, "seized", "192.0.2.50:7000"), ""))
	testkit.Check(t, a.SetState("seized", fleet.Retired))
	next := testkit.Must(a.AddNode(spec(fleet.RoleExit, "next", "192.0.2.51:7000"), ""))
	if next.Key == seized.Key {
		t.Fatal("the two exits have the same key of their own")
	}
	if next.RosterKey == seized.RosterKey {
		t.Error("the key that assigns relays is the one that the retired exit has")
	}
}
