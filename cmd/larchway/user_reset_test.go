package main

import (
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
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
			d.contains("what it has used in all", state, `"lifetime_used_traffic":4000000`)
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
	testkit.KnownLimit(t, `it is served again`, "a seizure forgives what an account has used at other exits since a reset by an earlier release")
	seizeAfterAReset(t, func(d *desk) {
		a := testkit.Must(authority.Open("net"))
		defer a.Close()
		testkit.Check(d, a.Amend(testkit.Must(a.FindUsers("ada")), func(terms *fleet.Account) {
			terms.Reset = fleet.Reset{At: uint32(time.Now().Unix()), Bytes: 31e6}
		}))
	})
}

func TestAResetGivesAllBackThoughAnExitIsDown(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	ada := d.invite("user add --name ada --quota 2MB").Account
	exit.Usage().Count(ada.ID, 3e6, 0)
	d.run("user usage") // which has the exit sign its counts
	d.contains("the list", d.run("user list"), "\tlimited\t")
	for _, command := range []string{"user list", "user set --name ada --devices 2"} {
		d.contains(command, d.run(command+" --json"), `"status":"limited"`)
	}
	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.run("user reset --name ada")
	exit.Usage().Count(ada.ID, 5, 0)
	d.contains("its use", d.run("user usage --name ada --json"), `"used_traffic":5,"lifetime_used_traffic":3000005,"used_at_least":true`)
	d.contains("the list", d.run("user list"), "\tactive\t")
}
