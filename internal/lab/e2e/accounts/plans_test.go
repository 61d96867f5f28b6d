//go:build unix

package accounts

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/lab/shop"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestAPlanHoldsAtTheClient(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	ada := r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1e6, "expire": time.Now().Add(72 * time.Hour).Unix()})
	phone := r.connect(ada.Links[0]).works()
	phone.shows("of 1.0 MB")
	phone.shows("3.0, until")

	for phone.fetch() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	phone.refusedAs("has used its 1.0 MB")
	r.await("the API to say so", func() bool { return r.ok("GET /api/users?status=limited", nil).Total == 1 })
	r.operate("user usage") // which has the exits hand over their last counts
	if u := r.ok("POST /api/user/ada/reset", nil); u.Status != "active" || *u.UsedTraffic != 0 || *u.LifetimeUsedTraffic < 1e6 {
		t.Errorf("after a reset: %s, with %d of %d bytes counted", u.Status, *u.UsedTraffic, *u.LifetimeUsedTraffic)
	}
	phone.works()

	r.ok("PUT /api/user/ada", shop.Fields{"status": "disabled", "data_limit": 0})
	phone.refusedAs("suspended")
	r.operate("user resume --name ada")
	phone.works()

	fresh := r.ok("POST /api/user/ada/revoke_sub", nil).Links[0]
	phone.refusedAs("has been replaced")
	testkit.Must(phone.Host.Output(r.ctx, phone.Binary, "relink", "--state", phone.StateDir, fresh))
	phone.works()
}

func TestTheCommandsSellPlansToo(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	user := func(line string) (u api.User) {
		testkit.Check(t, json.Unmarshal([]byte(r.operate("user "+line+" --name ada --json")), &u))
		return u
	}
	ada := user("add --quota 5GB --quota-period total --expires 10d --devices 2")
	leaked := r.connect(ada.Links[0]).works()
	if u := user("set --extend 30d"); *u.Expire != *ada.Expire+30*86400 || u.Strategy != "no_reset" || *u.Devices != 2 {
		t.Errorf("after an extension: %+v", u)
	}
	r.await("some use", func() bool { return *user("usage").UsedTraffic > 0 })
	fresh := user("replace-link")
	leaked.refusedAs("has been replaced")
	user("reset")
	if u := user("usage"); *u.UsedTraffic != 0 || *u.LifetimeUsedTraffic == 0 || u.ID != ada.ID {
		t.Errorf("after a reset: %+v", u)
	}
	phone := r.connect(fresh.Links[0]).works()
	phone.shows("of 5.0 GB")
	if u := user("suspend"); u.Status != "disabled" || !strings.Contains(r.operate("user list"), "suspended") {
		t.Errorf("after a suspension: %+v", u)
	}
	phone.refusedAs("suspended")
}

func TestTheLimitOnDevicesHoldsOverAllExits(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	link := r.operate("user add --name ada --devices 1")
	r.connect(link).works().Kill() // its session stays at the exit, and must keep nobody out
	first := r.connect(link).works()
	for range 3 {
		r.connect(link).refusedAs("in use on other devices")
	}
	if refusals := testkit.Must(first.works().Events(report.SessionRefused)); len(refusals) > 0 {
		t.Errorf("the first device was refused: %+v", refusals)
	}
}

func TestADeviceIsNotCountedTwiceWhenItsExitPausesOrDrains(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	phone := r.connect(r.operate("user add --name ada --devices 1")).works()
	for _, exit := range r.bed.Exits {
		testkit.Check(t, exit.Pause())
		phone.works()
		testkit.Check(t, errors.Join(exit.Resume(), exit.Ready(r.ctx)))
		phone.works()
		testkit.Check(t, errors.Join(exit.Stop(r.ctx), exit.Start(), exit.Ready(r.ctx)))
		phone.works()
	}
	if refusals := testkit.Must(phone.Events(report.SessionRefused)); len(refusals) > 0 {
		t.Errorf("it was refused: %+v", refusals)
	}
}

func TestTheLimitOnDevicesHoldsThroughAnUpgrade(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	link := r.operate("user add --name ada --devices 1")
	first := r.connect(link).works()
	busy, stop := context.WithCancel(r.ctx)
	var browsing sync.WaitGroup
	defer browsing.Wait()
	defer stop()
	browsing.Go(func() { // so that its session stays with the old process
		for user := first.User(); ctxtime.Sleep(busy, 100*time.Millisecond); {
			_ = user.Fetch(busy)
		}
	})
	for _, exit := range r.bed.Exits {
		testkit.Check(t, exit.Upgrade(r.ctx, bedtest.Binary(t)))
	}
	r.connect(link).refusedAs("in use on other devices")
	if refusals := testkit.Must(first.works().Events(report.SessionRefused)); len(refusals) > 0 {
		t.Errorf("the first device was refused: %+v", refusals)
	}
}

func TestADeviceTooManyGetsNoSession(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	link := r.operate("user add --name ada --devices 1")
	r.connect(link).works()
	began := time.Now()
	extra := r.connect(link)
	extra.refusedAs("in use on other devices")
	// On a machine that stalls for SeatWait, the first device does not answer in time, and passes for one that has crashed.
	for _, e := range testkit.Must(extra.Events(report.SessionStarted)) {
		after := e.Time.Sub(began)
		if t.Logf("it had a session after %v", after); after < usage.SeatWait {
			t.Fail()
		}
	}
}

func TestEveryResetWithNoKeyIsCarriedOut(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	phone := r.connect(r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1e9}).Links[0])
	reset := func() (reply shop.Reply) {
		r.await("an answer", func() bool {
			reply, _ = r.Try(r.ctx, "", "POST", "/api/user/ada/reset", nil)
			return reply.Code == 200
		})
		return reply
	}
	reset()
	phone.works()
	r.await("some use", func() bool {
		r.operate("user usage") // which has the exits hand over their counts
		return *r.ok("GET /api/user/ada", nil).UsedTraffic > 0
	})
	phone.Kill()
	used := *r.ok("GET /api/user/ada", nil).UsedTraffic
	if left := *reset().UsedTraffic; left >= used {
		t.Errorf("of %d bytes, a second reset left %d", used, left)
	}
}

func TestAnAccountOnHoldRunsFromItsFirstUse(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	key := r.newKey("shop", "90d")
	service := r.serve(key)
	sell := func(name string, timeout any) shop.Reply {
		return r.ok("POST /api/user", shop.Fields{"username": name, "status": "on_hold", "expire": 0, "on_hold_expire_duration": 86400, "on_hold_timeout": timeout})
	}
	ada := sell("ada", nil)
	sell("unused", "2100-01-01T00:00:00")
	sell("late", 1)
	service.restartAfter(func() {
		r.connect(ada.Links[0]).works()
		r.operate("user usage")
		testkit.Check(t, os.Remove(filepath.Join(filepath.Dir(key), "accounts.db")))
	})()
	back := uint64(time.Now().Unix())
	r.await("two holds to end", func() bool { return r.ok("GET /api/users?status=active&username=ada&username=late", nil).Total == 2 })
	if u := r.ok("GET /api/user/ada", nil); ada.Status != "on_hold" || *u.Expire < back+86400 || *u.Expire > uint64(time.Now().Unix())+86400 || u.HoldSeconds != nil {
		t.Errorf("it was sold as %s, and is now %+v", ada.Status, u)
	}
	if held := r.ok("GET /api/users?status=on_hold", nil); held.Total != 1 || held.Users[0].Username != "unused" || held.Users[0].Expire != nil {
		t.Errorf("still on hold: %+v", held.Users)
	}
}

func TestAQuotaCanReturnByTheDayWeekOrYear(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, `422 .*it can be no_reset or month`, "the accounts service refuses quotas that return by the day, week or year")
	r := newRig(t)
	r.serve(r.bed.Net)
	for _, period := range []string{"day", "week", "year"} {
		r.ok("POST /api/user", shop.Fields{"username": period, "data_limit": 1e9, "data_limit_reset_strategy": period})
	}
}
