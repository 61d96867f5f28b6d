package main

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
)

func TestALinkIsNotReplacedIfNoNewOneCanBeMade(t *testing.T) {
	d, exit := newLiveDesk(t)
	old := d.invite("user add --name ada").Account
	d.run("node retire --name r1")
	d.refuses("user replace-link --name ada", "has no relay")
	d.run("fleet sync")
	equal(t, "the old link", exit.Terms(old).LinkState, fleet.LinkCurrent)
}

func TestAChangeIsToldThoughItsCommandFailsAfterwards(t *testing.T) {
	d, exit := newLiveDesk(t)
	old := d.invite("user add --name ada --qr-png ada.png").Account
	d.refuses("user replace-link --name ada --qr-png ada.png", "the link is good")
	equal(t, "the old link", exit.Terms(old).LinkState, fleet.LinkReplaced)
}

func TestAnExtensionRefusesAnAccountThatIsNamedTwice(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.refuses("user set --name ada --name ada --extend 10d --offline", "twice")
	d.contains("its expiry", d.run("user list"), "2090-01-01")
}

func TestLiftingTheExpiryEndsAHold(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	bob := d.invite("user add --name bob --offline").Account
	a := testkit.Must(authority.Open("net"))
	testkit.Check(t, a.Attach(bob.ID, entry.Details, []byte(`{"n":"paid","h":{"s":60}}`)))
	testkit.Check(t, a.Close())
	d.contains("after another change", d.run("user set --name bob --quota 1GB --offline --json"), `"on_hold"`)
	state := d.run("user set --name bob --expires= --offline --json")
	d.contains("its state", state, `"status":"active"`)
	d.contains("its state", state, `"note":"paid"`)
}

func TestLiftingTheExpiryUndoesNoNoteThatTheFolderHasMissed(t *testing.T) {
	d, _ := newLiveDesk(t)
	bob := d.invite("user add --name bob").Account
	note := func(text string) {
		a := testkit.Must(authority.Open("net"))
		testkit.Check(t, a.Attach(bob.ID, entry.Details, []byte(`{"n":"`+text+`","h":{"s":60}}`)))
		testkit.Check(t, a.Close())
		d.run("fleet sync")
	}
	note("old")
	restore := d.backup()
	note("new")
	restore()
	d.run("user set --name bob --expires= --offline")
	d.run("fleet sync")
	state := d.run("user list --json")
	d.contains("its state", state, `"status":"active"`)
	d.contains("its state", state, `"note":"new"`)
}
