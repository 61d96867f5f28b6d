package authority

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestARetiredExitHoldsNoKeyThatIsStillInUse(t *testing.T) {
	testkit.KnownIssue(t, "a seized exit, even once retired, can tell which relays an account has")
	a := newNetwork(t, 1)
	seized := testkit.Must(a.AddNode(spec(fleet.RoleExit, "seized", "192.0.2.50:7000"), ""))
	testkit.Must(a.ChangeNode("seized", "", retire))
	if next := testkit.Must(a.AddNode(spec(fleet.RoleExit, "next", "192.0.2.51:7000"), "")); next.RosterKey == seized.RosterKey {
		t.Error("the key that assigns relays is the one that the retired exit has")
	}
}
