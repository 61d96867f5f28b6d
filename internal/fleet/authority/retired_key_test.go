package authority

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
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

func TestARetiredExitCannotOpenTheMirrorsFiles(t *testing.T) {
	testkit.KnownIssue(t, `^the key of the mirrors`, "a seized exit that wrote the mirrors, even once retired, can read an account's file there")
	a := newNetwork(t, 1)
	writer := spec(fleet.RoleExit, "seized", "192.0.2.50:7000")
	writer.Settings = new(nodefile.Defaults(fleet.RoleExit))
	writer.Settings.MirrorDir = t.TempDir()
	seized := testkit.Must(a.AddNode(writer, ""))
	testkit.Check(t, a.MarkSeized("seized", 0))
	if account := (fleet.Account{ID: 1}); a.MirrorKey(account) == fleet.MirrorKeyOf(seized.MirrorKey, account) {
		t.Error("the key of the mirrors is the one that the retired exit has")
	}
}
