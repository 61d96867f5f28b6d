package main

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// The last case is the limit that docs/design/limits.md states: no disk is left that ever held the change.
func TestAConfirmedChangeLastsAsLongAsOneCopyDoes(t *testing.T) {
	testkit.Slow(t)
	for name, lost := range map[string]struct{ folder, exit bool }{"the folder": {true, false}, "the exit": {false, true}, "both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			d, exit := newLiveDesk(t)
			ada := d.invite("user add --name ada").Account
			restore := d.backup()
			d.run("user revoke --name ada")
			if lost.folder {
				restore()
			}
			if lost.exit {
				exit.Close()
				exit = d.startExit("e1")
			}
			d.run("fleet sync")
			equal(t, "revoked", exit.Revoked(ada.ID), !lost.folder || !lost.exit)
		})
	}
}

func TestAnAccountThatOnlyTheFolderHasIsNotReportedAsDone(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.run("user add --name early") // while the network is being prepared
	exit := d.startExit("e1")
	d.run("fleet sync")
	exit.Close()
	d.refuses("user add --name bob", "no exit has been told")
	d.refuses("user bulk --count 1 --prefix cy --out links.csv", "no exit has been told")
	d.run("user add --name dee --offline")
	d.contains("the accounts", d.run("user list"), "bob")
}
