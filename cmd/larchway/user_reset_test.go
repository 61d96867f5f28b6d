package main

import (
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
)

func TestASeizureGivesAnAccountThatWasResetNoMoreQuota(t *testing.T) {
	testkit.Slow(t)
	d, seized := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	honest := d.startExit("e2")
	ada := d.invite("user add --name ada --quota 2MB").Account
	seized.Usage().Count(ada.ID, 30e6, 0)
	d.run("user reset --name ada")
	d.run("node retire --name e1 --seized")
	honest.Usage().Count(ada.ID, 3e6, 0)
	d.contains("its state", d.run("user usage --name ada --json"), `"status":"limited"`)
}

func TestAResetTakesNoSilenceForNoUse(t *testing.T) {
	if total, err := (wholeUse{}).total(authority.User{Name: "ada"}); err == nil {
		t.Errorf("it would store %d bytes", total)
	}
}

// seizeAfterAReset has ada use much at one exit, be reset, and then spend her quota at another.
func seizeAfterAReset(t *testing.T, reset func(*desk)) {
	d, seized := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	honest := d.startExit("e2")
	ada := d.invite("user add --name ada --quota 2MB").Account
	seized.Usage().Count(ada.ID, 30e6, 0)
	honest.Usage().Count(ada.ID, 1e6, 0)
	reset(d)
	seized.Usage().Count(ada.ID, 500e6, 0)
	honest.Usage().Count(ada.ID, 3e6, 0)
	for range 2 {
		d.run("node retire --name e1 --seized")
		if state := d.run("user usage --name ada --json"); !strings.Contains(state, `"status":"limited"`) {
			t.Error("it is served again")
		} else {
			d.contains("its state", state, `"used_traffic":3000000,`)
		}
	}
}

func TestASeizureForgivesNoUseAtOtherExits(t *testing.T) {
	testkit.Slow(t)
	seizeAfterAReset(t, func(d *desk) { d.run("user reset --name ada") })
}

func TestASeizureForgivesNoUseAfterAnEarlierReleasesReset(t *testing.T) {
	testkit.KnownIssue(t, `it is served again`, "a seizure forgives what an account has used at other exits since a reset by an earlier release")
	seizeAfterAReset(t, func(d *desk) {
		a := testkit.Must(authority.Open("net"))
		defer a.Close()
		testkit.Check(d, a.ResetUse(testkit.Must(a.FindUsers("ada"))[0], 31e6, nil))
	})
}

func TestAResetIsNotLoweredWhileAnExitIsDown(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.startExit("e2")
	d.run("user add --name ada --quota 2MB")
	d.run("user reset --name ada") // which waits until they vouch for her count
	a := testkit.Must(authority.Open("net"))
	testkit.Check(t, a.ResetUse(testkit.Must(a.FindUsers("ada"))[0], 5e6, nil)) // which these two exits have lost
	testkit.Check(t, a.Close())
	d.run("node add --role exit --name e3 --addr ~3:17000")
	d.refuses("user reset --name ada", "less use than at its last reset")
	d.run("node retire --name e3")
	d.run("user reset --name ada")
}
