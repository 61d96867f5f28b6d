//go:build unix

package accounts

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

func TestEveryConfirmedChangeToAHoldIsMade(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	const day = 86400
	began := uint64(time.Now().Unix())
	r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": began - 10})
	put := func(change shop.Fields) shop.Reply { return r.ok("PUT /api/user/ada", change) }
	if u := put(shop.Fields{"status": "on_hold", "on_hold_expire_duration": day}); u.Status != "on_hold" {
		t.Fatalf("an expired account that was put on hold is %s", u.Status)
	}
	if u := put(shop.Fields{"on_hold_expire_duration": 2 * day, "on_hold_timeout": began + day}); *u.HoldSeconds != 2*day || u.HoldTimeout == nil {
		t.Errorf("its hold is for %d s, until %v", *u.HoldSeconds, u.HoldTimeout)
	}
	put(shop.Fields{"status": "disabled"})
	if u := put(shop.Fields{"status": "active"}); u.Status != "on_hold" {
		t.Errorf("once it is enabled again it is %s", u.Status)
	}
	if u := put(shop.Fields{"status": "active"}); u.Status != "active" || u.Expire == nil || *u.Expire < began+2*day {
		t.Errorf("once it is made active it is %+v", u)
	}
}

func TestAHoldEndsAtItsFirstUseAfterASeizure(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	for _, other := range r.bed.Exits[1:] {
		r.operate("node drain --name", other.Name)
	}
	link := r.ok("POST /api/user", shop.Fields{"username": "ada"}).Links[0]
	phone := r.connect(link).works()
	used := func() uint64 {
		r.operate("user usage") // which has the exits hand over their last counts
		return *r.ok("GET /api/user/ada", nil).LifetimeUsedTraffic
	}
	for range 100 {
		phone.works()
	}
	phone.Kill()
	before := used()
	for _, other := range r.bed.Exits[1:] {
		r.operate("node drain --cancel --name", other.Name)
	}
	r.ok("PUT /api/user/ada", shop.Fields{"status": "on_hold", "on_hold_expire_duration": 86400})
	r.operate("node retire --seized --name", r.bed.Exits[0].Name)
	phone = r.connect(link)
	for r.ok("GET /api/user/ada", nil).Status == "on_hold" {
		if phone.works(); used() > before/2 {
			t.Fatal("it is used, and still on hold")
		}
		time.Sleep(2 * time.Second)
	}
	r.bed.Exits[0].Process.Kill()
	_ = r.bed.Exits[0].AwaitEnd(r.ctx) // it ends by itself if it has learned of its retirement
}

func TestASeizureForgivesNoUseAfterTheServicesReset(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	link, seized := r.ok("POST /api/user", shop.Fields{"username": "ada"}).Links[0], r.bed.Exits[0]
	useAt := func(only string, fetches int) {
		r.operate("node drain --cancel --name", only)
		for _, e := range r.bed.Exits {
			if e.Name != only {
				r.operate("node drain --name", e.Name)
			}
		}
		phone := r.connect(link)
		for range fetches {
			phone.works()
		}
		phone.Kill()
		r.await("the use to be counted", func() bool {
			r.operate("user usage") // which has the exits hand over their last counts
			return *r.ok("GET /api/user/ada", nil).UsedTraffic > 0
		})
	}
	useAt(seized.Name, 50)
	r.ok("POST /api/user/ada/reset", nil)
	useAt(r.bed.Exits[1].Name, 1)
	seized.Kill()
	r.operate("node retire --seized --name", seized.Name)
	r.await("the use at the other exit to be charged", func() bool {
		r.operate("user usage")
		ada := r.ok("GET /api/user/ada", nil)
		return *ada.UsedTraffic > 0 && *ada.UsedTraffic == *ada.LifetimeUsedTraffic
	})
}

func TestZeroAndNullLeaveAHoldAsItIs(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada", "status": "on_hold", "on_hold_expire_duration": 60, "on_hold_timeout": 4e9})
	if r.ok("PUT /api/user/ada", shop.Fields{"status": "on_hold", "on_hold_expire_duration": 90, "on_hold_timeout": nil}).HoldTimeout == nil {
		t.Error("null lifted it")
	}
	r.expect(422, "PUT /api/user/ada", shop.Fields{"expire": 4e9})
	u := r.ok("PUT /api/user/ada", shop.Fields{"expire": 0, "on_hold_expire_duration": 0, "on_hold_timeout": 0})
	if u.Status != "on_hold" || u.HoldTimeout == nil || *u.HoldSeconds != 90 {
		t.Errorf("after zeros it is %+v", u)
	}
	if u := r.ok("PUT /api/user/ada", shop.Fields{"status": "active", "expire": 0}); u.Status != "active" || u.Expire != nil {
		t.Errorf("made active with no expiry, it is %+v", u)
	}
}

func TestBytesFromJustBeforeAResetOrAHoldCountForNeither(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	phone := r.connect(r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1e9}).Links[0])
	for range 3 { // so that the exit's own sweep cannot come between each fetch and its change
		r.ok("PUT /api/user/ada", shop.Fields{"status": "active", "expire": 0})
		phone.works()
		r.ok("PUT /api/user/ada", shop.Fields{"status": "on_hold", "on_hold_expire_duration": 86400})
		phone.works()
		r.ok("POST /api/user/ada/reset", nil)
		r.operate("user usage") // which has the exits hand over their last counts
		if used := *r.ok("GET /api/user/ada", nil).UsedTraffic; used > 0 {
			t.Fatalf("%d bytes are charged after the reset", used)
		}
	}
	phone.works()
	r.ok("PUT /api/user/ada", shop.Fields{"status": "on_hold", "on_hold_expire_duration": 86400})
	r.ok("POST /api/user", shop.Fields{"username": "clock", "status": "on_hold", "on_hold_expire_duration": 60, "on_hold_timeout": time.Now().Unix() + 8})
	r.await("the service to have looked at its holds", func() bool { return r.ok("GET /api/user/clock", nil).Status == "active" })
	if status := r.ok("GET /api/user/ada", nil).Status; status != "on_hold" {
		t.Fatal("with no use since its hold it is", status)
	}
	phone.works()
	r.await("its time to begin", func() bool { return r.ok("GET /api/user/ada", nil).Status == "active" })
}

func TestAnInstanceBeginsAHoldThatAnotherDatabaseHasSold(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("other", "90d"))
	r.ok("GET /health", nil)
	time.Sleep(6 * time.Second) // until it has read all accounts, and found no hold
	seller, both := r.serve(r.newKey("shop", "90d")), r.URLs
	r.URLs = both[1:]
	link := r.ok("POST /api/user", shop.Fields{"username": "ada", "status": "on_hold", "on_hold_expire_duration": 86400}).Links[0]
	seller.Kill()
	r.URLs = both[:1]
	r.connect(link).works()
	r.await("its time to begin", func() bool { return r.ok("GET /api/user/ada", nil).Status == "active" })
}
