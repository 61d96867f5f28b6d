//go:build unix

package accounts

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/lab/shop"
)

func TestTheServiceAndTheCommandsBuildOnEachOthersChanges(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": 4e9})
	for i := range uint64(5) {
		name := fmt.Sprint("user", i)
		r.operate("user add --name", name)
		r.expect(409, "POST /api/user", shop.Fields{"username": name})
		r.operate("user set --name ada --extend 1d")
		if got := *r.ok("POST /api/user/ada/extend", shop.Fields{"seconds": 1}).Expire - 4e9; got != (i+1)*86401 {
			t.Fatalf("%d rounds have added %d s", i+1, got)
		}
		r.operate("user revoke --name", name)
		if listed := r.ok("GET /api/users", nil).Total; listed != 1 {
			t.Fatalf("%d are listed", listed)
		}
	}
}

// race runs a command many times, and each time makes a request at a later moment of its run.
func (r *rig) race(command func(i int), request func(i int)) {
	const rounds = 20
	began := time.Now()
	r.operate("user add --name timed")
	took := time.Since(began)
	for i := range rounds {
		var running sync.WaitGroup
		running.Go(func() { command(i) })
		time.Sleep(took * time.Duration(i) / rounds)
		request(i)
		running.Wait()
	}
}

func TestACommandAndTheServiceNeverGiveOutOneName(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("GET /health", nil)
	byCommand, byService := map[int]bool{}, map[int]bool{}
	r.race(func(i int) {
		if link, err := r.bed.Operate(r.ctx, "user", "add", r.bed.Net, "--name", fmt.Sprint("user", i)); err == nil || strings.Contains(string(link), "larchway://") {
			byCommand[i] = true
		}
	}, func(i int) {
		if testkit.Must(r.Do(r.ctx, "POST", "/api/user", shop.Fields{"username": fmt.Sprint("user", i)})).Code == 200 {
			byService[i] = true
		}
	})
	for i := range byCommand {
		if byService[i] {
			t.Errorf("user%d was given out twice", i)
		}
	}
	if listed := r.ok("GET /api/users?search=user", nil).Total; listed != len(byCommand)+len(byService) {
		t.Errorf("%d and %d were issued, and %d are listed", len(byCommand), len(byService), listed)
	}
}

func TestExtensionsAtOneMomentByACommandAndTheServiceBothCount(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	want := *r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": 4e9}).Expire
	r.race(func(int) { r.operate("user set --name ada --extend 1d") }, func(int) {
		r.ok("POST /api/user/ada/extend", shop.Fields{"seconds": 1})
		want += 86401
	})
	if got := *r.ok("GET /api/user/ada", nil).Expire; got != want {
		t.Errorf("%d s are lost", want-got)
	}
}

func TestACommandThatReachesFewExitsRevokesButGivesOutNoName(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.operate("user add --name ada")
	r.bed.Exits[0].Kill()
	r.bed.Exits[1].Kill()
	if link, err := r.bed.Operate(r.ctx, "user", "add", r.bed.Net, "--name", "bob"); err == nil || strings.Contains(string(link), "larchway://") {
		t.Error("it gave out a name that a service beyond a partition could give out too")
	}
	r.operate("user add --name bob --offline")
	r.operate("user revoke --name ada")
}

func TestARepeatThatIsRefusedLeavesNoAccount(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("GET /api/users", nil)
	post := func() int { return r.once("POST", "/api/user", `{"username":"bo"}`) }
	post() // whose answer is lost
	r.operate("user add --name bo --offline")
	r.operate("fleet sync")
	if status, n := post(), r.ok("GET /api/users?search=bo", nil).Total; status == 409 && n > 1 {
		t.Errorf("the repeat was refused, and %d accounts have the name", n)
	}
}

func TestARepeatGivesWayToACommandThatFoundItsNameFree(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.operate("user add --name ada")
	r.order("bo")
	folder := testkit.Must(authority.Open(r.bed.Net)) // to which that account is as one that reached no exit
	folder.HeardService = testkit.Must(folder.FindUsers("ada"))[0].NameWasFree()
	invite := testkit.Must(folder.AddUser("bo", fleet.Account{}))
	testkit.Check(t, folder.Close())
	r.operate("fleet sync")
	if repeat, again := r.order("bo"), r.order("bo"); repeat != 409 || again != 409 {
		t.Errorf("the repeats got %d and %d", repeat, again)
	}
	if list := r.ok("GET /api/users?search=bo", nil); list.Total != 1 || list.Users[0].ID != invite.Account.ID.String() {
		t.Errorf("the name has %+v", list.Users)
	}
}

func TestCommandsOnRelaysKnowTheServicesAccounts(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	if names := r.operate("node users --name", r.bed.Relays[0].Name); !strings.Contains(names, "ada") {
		t.Errorf("the relay's accounts are %q", names)
	}
	r.ok("POST /api/user", shop.Fields{"username": "bo"})
	r.operate("user relays --name bo")
}

func TestAKeysRevocationIsNotDoneWhileItsChangesMayBeMissing(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.newKey("shop", "90d")
	r.bed.Exits[0].Kill()
	r.bed.Exits[1].Kill()
	if _, err := r.bed.Operate(r.ctx, "accounts", "key", "revoke", r.bed.Net, "--name", "shop"); err == nil {
		t.Error("it succeeded")
	}
	if keys := r.operate("accounts key list"); !strings.Contains(keys, "revoked") {
		t.Errorf("the key still works:\n%s", keys)
	}
}

func TestARepeatKeepsAnAccountThatWasSoldAfterAKilledCommand(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	folder := testkit.Must(authority.Open(r.bed.Net))
	folder.HeardService = true
	testkit.Must(folder.AddUser("bo", fleet.Account{}))
	testkit.Check(t, folder.Close())
	r.order("bo")
	r.operate("fleet sync")
	if status := r.order("bo"); status != 200 {
		t.Error("the repeat got", status)
	}
}

// order asks for an account, always under the same key, until it has an answer.
func (r *rig) order(name string) (status int) {
	r.await("an answer", func() bool {
		reply, err := r.Try(r.ctx, name, "POST", "/api/user", shop.Fields{"username": name})
		status = reply.Code
		return err == nil && status != 503
	})
	return status
}

func TestACommandsQuotaReplacesOneThatRoundsToTheSameMegabytes(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1_500_000})
	r.operate("user set --name ada --quota 2MB")
	if got := *r.ok("GET /api/user/ada", nil).DataLimit; got != 2_000_000 {
		t.Errorf("after the command, the limit is %d", got)
	}
	r.ok("PUT /api/user/ada", shop.Fields{"data_limit": 1_500_000})
	if got := *r.ok("GET /api/user/ada", nil).DataLimit; got != 1_500_000 {
		t.Errorf("after the first limit was given again, it is %d", got)
	}
}
