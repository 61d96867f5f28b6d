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

func TestASeizureForgivesNoUseAtOtherExits(t *testing.T) {
	testkit.KnownIssue(t, `it is served again`, "a seizure forgives what an account has used at other exits since its reset")
	d, seized := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	honest := d.startExit("e2")
	ada := d.invite("user add --name ada --quota 2MB").Account
	seized.Usage().Count(ada.ID, 30e6, 0)
	d.run("user reset --name ada")
	honest.Usage().Count(ada.ID, 3e6, 0)
	d.run("node retire --name e1 --seized")
	if !strings.Contains(d.run("user usage --name ada --json"), `"status":"limited"`) {
		t.Error("it is served again")
	}
}
