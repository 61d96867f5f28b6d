//go:build unix

package accounts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/lab/shop"
)

// underLoad has the bot make changes through each fault in turn, and then checks them all.
func (r *rig) underLoad(faults ...func()) {
	load := &shop.Load{Client: r.Client, Rate: 40, Prefix: "customer", Customers: 50, Seed: 1}
	for i := range load.Customers {
		r.ok("POST /api/user", shop.Fields{"username": fmt.Sprint(load.Prefix, i+1), "data_limit": 1e9})
	}
	stop, done := make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := load.Run(r.ctx, stop)
		done <- err
	}()
	for _, fault := range faults {
		time.Sleep(500 * time.Millisecond)
		fault()
		r.ok("GET /api/user/customer1", nil)
	}
	close(stop)
	testkit.Check(r, <-done)
	testkit.Check(r, load.Check(r.ctx))
}

// unnoticed connects a customer. What it returns fails the test unless that is still in its first session.
func (r *rig) unnoticed() (check func()) {
	phone := r.connect(r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1e9}).Links[0]).works()
	return func() {
		if events := testkit.Must(phone.Events(report.SessionStarted, report.SessionRefused, report.SessionLost)); len(events) != 1 || phone.fetch() != nil {
			r.Errorf("a customer noticed: %+v", events)
		}
	}
}

func (i *instance) restartAfter(f func()) func() {
	return func() {
		i.Kill()
		f()
		i.start()
	}
}

func TestNoChangeIsLostWithTheServicesFile(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	key := r.newKey("shop", "90d")
	service, file, old := r.serve(key), filepath.Join(filepath.Dir(key), "accounts.db"), []byte(nil)
	defer r.unnoticed()()
	lose := func() { testkit.Check(t, errors.Join(os.Remove(file), os.RemoveAll(file+"-journal"))) }
	r.underLoad(
		service.restartAfter(func() { old = testkit.Must(os.ReadFile(file)) }),
		service.restartAfter(func() { lose(); testkit.Check(t, os.WriteFile(file, old, 0o600)) }),
		service.restartAfter(lose),
	)
}

func TestNoChangeIsLostWithAnExit(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	exit := r.bed.Exits[0]
	r.underLoad(
		func() { testkit.Check(t, exit.Pause()) },
		func() {
			exit.Kill()
			testkit.Check(t, errors.Join(exit.Wipe(), exit.Start(), exit.Ready(r.ctx)))
			r.bed.Exits[1].Kill()
		},
	)
}

func TestAnEmptyDatabaseDoesNotTrustTheOneExitThatMissedAChange(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	key := r.newKey("shop", "90d")
	service, exits := r.serve(key), r.bed.Exits
	r.operate("node set --start-alone --name " + exits[0].Name + " --out " + exits[0].File)
	r.ok("GET /health", nil)
	exits[0].Kill()
	r.bed.Relays[0].Kill() // which would bring it the change
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	service.restartAfter(func() {
		exits[1].Kill()
		exits[2].Kill()
		testkit.Check(t, errors.Join(os.Remove(filepath.Join(filepath.Dir(key), "accounts.db")), exits[0].Start()))
	})()
	r.await("the service to have heard that exit", func() bool { return strings.Contains(string(service.Tail()), "1 have given it their log") })
	if reply, _ := r.Try(r.ctx, "", "GET", "/api/admin", nil); reply.Code == 200 {
		t.Error("it serves")
	}
	testkit.Check(t, exits[1].Start())
	r.expect(409, "POST /api/user", shop.Fields{"username": "ada"})
}

func TestNoChangeIsLostWithPostgreSQL(t *testing.T) {
	testkit.Long(t)
	postgresPrograms(t)
	r := newRig(t)
	primary, standby := r.newServer(), r.newServer()
	replaceBoth := func(disk func()) {
		primary.crash()
		standby.crash()
		disk()
		primary.start()
		standby.follow(primary)
	}
	replaceBoth(primary.wipe)
	key := r.newKey("shop", "90d")
	a, b := r.serve(key, "--database", urlOf(primary, standby)), r.serve(key, "--database", urlOf(standby, primary))
	defer r.unnoticed()()
	r.underLoad(
		a.restartAfter(func() {}),
		func() {
			testkit.Check(t, b.Signal(syscall.SIGSTOP))
			testkit.Must((&shop.Client{URLs: r.URLs[:1], Token: r.Token}).Must(r.ctx, "PUT", "/api/user/customer1", shop.Fields{"devices": 1}))
			testkit.Check(t, b.Signal(syscall.SIGCONT))
		},
		func() {
			primary.crash()
			standby.run("pg_ctl", "promote", "-D", standby.data)
			primary, standby = standby, primary
			standby.follow(primary)
			primary.backUpTo(primary.data + ".old")
		},
		func() {
			replaceBoth(func() {
				testkit.Check(t, errors.Join(os.RemoveAll(primary.data), os.Rename(primary.data+".old", primary.data)))
			})
		},
		func() { replaceBoth(primary.wipe) },
	)
}

func TestNoChangeIsLostWithAKeyOrAFileInUse(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	old, next, exit := r.newKey("old", "90d"), r.newKey("next", "90d"), r.bed.Exits[0]
	exit.Kill()
	service, restore := r.serve(old), testkit.Must(exit.Snapshot())
	testkit.Check(t, exit.Start())
	r.underLoad(
		func() { testkit.Check(t, os.Remove(filepath.Join(filepath.Dir(old), "accounts.db"))) },
		func() {
			r.operate("accounts key revoke --name old")
			service.restartAfter(func() { testkit.Check(t, os.Rename(next, old)) })()
		},
		func() {
			exit.Kill()
			testkit.Check(t, errors.Join(restore(), exit.Start(), exit.Ready(r.ctx)))
			r.bed.Exits[1].Kill()
		},
	)
}

func TestAnUnconfirmedAccountThatComesBackIsNotListed(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	folder := testkit.Must(authority.Open(r.bed.Net)) // stands for the one exit that had it
	lost := testkit.Must(folder.Enrol("ada", fleet.Account{}))
	testkit.Check(t, errors.Join(folder.Attach(lost.ID, entry.Details, []byte(`{"s":true}`)), folder.Close()))
	ada := r.ok("POST /api/user", shop.Fields{"username": "ada"})
	r.operate("fleet sync")
	if list := r.ok("GET /api/users", nil); list.Total != 1 || list.Users[0].ID != ada.ID {
		t.Errorf("%d are listed", list.Total)
	}
}

func TestExtensionsThroughTwoDatabasesBothCount(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("one", "90d"))
	r.serve(r.newKey("other", "90d"))
	r.sellAtEveryInstance()
}

// sellAtEveryInstance has both extend one account, and give out one name, at the same moments.
func (r *rig) sellAtEveryInstance() {
	const rounds, expire = 20, 4e9
	r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": expire})
	var issued atomic.Int32
	for i := range rounds {
		var both sync.WaitGroup
		for _, url := range r.URLs {
			both.Go(func() {
				bot := &shop.Client{URLs: []string{url}, Token: r.Token}
				_, extendErr := bot.Must(r.ctx, "POST", "/api/user/ada/extend", shop.Fields{"seconds": 1})
				reply, err := bot.Do(r.ctx, "POST", "/api/user", shop.Fields{"username": fmt.Sprint("user", i)})
				if err := errors.Join(extendErr, err); err != nil {
					r.Error(err)
				} else if reply.Code == 200 {
					issued.Add(1)
				}
			})
		}
		both.Wait()
	}
	if added := *r.ok("GET /api/user/ada", nil).Expire - expire; added != 2*rounds || issued.Load() > rounds {
		r.Errorf("%d extensions added %d s, and %d names were given out %d times", 2*rounds, added, rounds, issued.Load())
	}
}

func TestAnInstanceWithConnectionsToTwoPrimariesLosesNothing(t *testing.T) {
	testkit.Long(t)
	postgresPrograms(t)
	r := newRig(t)
	first, second := r.newServer(), r.newServer()
	first.wipe()
	second.wipe()
	second.start()
	key, url := r.newKey("shop", "90d"), urlOf(first, second)+"&synchronous_commit=local"
	r.serve(key, "--database", url)
	r.ok("GET /api/users", nil)
	first.start()
	r.serve(key, "--database", url)
	r.sellAtEveryInstance()
}
