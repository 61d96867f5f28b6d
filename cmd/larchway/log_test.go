package main

import (
	"database/sql"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

func TestALinkCarriesARenewalThatNoExitHasBeenToldOf(t *testing.T) {
	d, exit := newLiveDesk(t)
	first := d.invite("user add --name ada --expires 1d").Account
	d.run("user set --name ada --expires 30d")
	told := d.invite("user invite --name ada --offline").Account
	equal(t, "a link that earlier clients would refuse", told.AsOf, 0)

	d.run("user set --name ada --expires 60d --offline")
	renewed := d.invite("user invite --name ada --offline").Account
	equal(t, "the expiries of the first link and the last", []time.Time{exit.Terms(first).Expires, exit.Terms(renewed).Expires}, []time.Time{told.Expires, renewed.Expires})

	d.run("user set --name ada --expires 2d")
	equal(t, "the last link's expiry once that is cut short", exit.Terms(renewed).Expires, exit.Terms(first).Expires)
	equal(t, "a link that earlier clients would refuse", d.invite("user invite --name ada --offline").Account.AsOf, 0)
}

func TestALinkCarriesNoChangeThatItsOwnCommandTellsTheExitsOf(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.announce(d.file("r1.toml"), directory.Load{})
	d.run("user add --name ada")
	d.run("user set --name ada --expires 30d --offline")
	equal(t, "a link that earlier clients would refuse", d.invite("user invite --name ada").Account.AsOf, 0)
}

func TestAMonitorWarnsAndAnyCommandMendsWhenEveryExitHasGoneBack(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.run("fleet monitor --out monitor.json")
	warns := func() bool {
		var said strings.Builder
		status := fleetStatusCommand()
		status.SetArgs([]string{"monitor.json"})
		status.SetOut(io.Discard)
		status.SetErr(&said)
		testkit.Check(t, status.Execute())
		return strings.Contains(said.String(), "revoked accounts may work")
	}
	ada := d.invite("user add --name ada").Account
	d.run("user revoke --name ada")
	equal(t, "a warning before the loss", warns(), false)
	exit.Close()
	wiped := d.startExit("e1")
	equal(t, "a warning after it", warns(), true)
	d.run("user add --name bob")
	equal(t, "revoked, and a warning, after the next command", []bool{wiped.Revoked(ada.ID), warns()}, []bool{true, false})
}

func TestCommandsOnAccountsDoNotWaitForAPausedExit(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	d.run("node add --role exit --name paused --addr ~2:17000")
	testkit.Eventually(t, "the other exit to be ready", exit.Ready)
	// As for a process that is stopped, connections are taken and nobody answers them.
	paused := testkit.Must(net.Listen("tcp", fleet.DirectoryAddr(d.file("paused.toml").Addr()).String()))
	var calls sync.WaitGroup
	var long atomic.Int32
	defer calls.Wait()
	defer paused.Close()
	calls.Go(func() {
		for c, err := paused.Accept(); err == nil; c, err = paused.Accept() {
			t.Cleanup(func() { c.Close() })
			if strings.HasPrefix(c.RemoteAddr().String(), d.prefix) { // the other exit's
				continue
			}
			calls.Go(func() {
				began := time.Now()
				_, _ = io.Copy(io.Discard, c)
				// The shortest call times out at 3 s.
				if held := time.Since(began); held > 2800*time.Millisecond || held > 2*time.Second && long.Add(1) >= 3 {
					t.Errorf("a command waited for %v", held)
				}
			})
		}
	})
	run := func(line string) string {
		began := time.Now()
		out := d.run(line)
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("%s took %v", line, took)
		}
		return out
	}
	ada := testkit.Must(fleet.ParseInvite(run("user add --name ada"))).Account
	run("user set --name ada --quota 5MB")
	run("user revoke --name ada")
	d.contains("the report", d.said, "Told 1 of 2 exits")
	equal(t, "revoked", exit.Revoked(ada.ID), true)
}

func TestACommandOnAccountsFindsTheOneExitThatRunsAmongMany(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	for i := 2; i < 14; i++ {
		d.run(fmt.Sprintf("node add --role exit --name e%d --addr ~%d:17000 --offline", i, 20+i))
	}
	for i := range 4 {
		ada := d.invite(fmt.Sprint("user add --name ada", i)).Account
		d.run(fmt.Sprint("user revoke --name ada", i))
		equal(t, "revoked", exit.Revoked(ada.ID), true)
	}
}

func TestANameThatTwoCopiesGaveOutIsNotTakenForEitherAccount(t *testing.T) {
	d, exit := newLiveDesk(t)
	restore := d.backup()
	first := d.invite("user add --name ada").Account
	restore()
	second := d.invite("user add --name ada --offline").Account
	d.run("fleet sync")
	d.contains("the warning", d.said, `two accounts: ["ada"]`)
	for _, line := range []string{"user set --name ada --quota 5MB", "user invite --name ada", "user reinvite --name ada --out links.csv"} {
		d.refuses(line+" --offline", first.ID.String())
	}
	d.run("user set --quota 5MB --name " + first.ID.String())
	equal(t, "quotas", []uint32{exit.Terms(first).QuotaMB, exit.Terms(second).QuotaMB}, []uint32{5, 0})
	d.run("user revoke --name " + second.ID.String())
	equal(t, "the name's account", d.invite("user invite --name ada --offline").Account.ID, first.ID)
}

// Each copy has the first part of the file from before some commands, and the rest from after.
func TestASyncMendsABackupThatWasCopiedWhileCommandsRan(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.run("user bulk --count 400 --out all.csv")
	before := d.read("net/log.db")
	for i := range 6 {
		d.run(fmt.Sprint("user revoke --name user", 1+60*i))
		d.run(fmt.Sprint("user add --name later", i))
	}
	after, want := d.read("net/log.db"), d.run("user list")
	if d.run("fleet sync"); strings.Contains(d.said, "damaged") {
		t.Error("a sound log is taken for damaged")
	}
	torn := []string{strings.Repeat("junk", 999)}
	for cut := 1 << 10; cut < len(before); cut += len(before) / 5 {
		torn = append(torn, before[:cut]+after[cut:], after[:cut]+before[cut:])
	}
	for i, file := range torn {
		testkit.Check(t, os.WriteFile("net/log.db", []byte(file), 0o600))
		if _, err := d.try("user list"); err != nil {
			d.contains("the error", err.Error(), "fleet sync")
		}
		d.run("fleet sync")
		equal(t, fmt.Sprint("whether copy ", i, " is right"), d.run("user list") == want, true)
	}
}

func TestARebuiltLogKeepsWhatNoExitWasTold(t *testing.T) {
	d, exit := newLiveDesk(t)
	ada := d.invite("user add --name ada").Account
	d.run("user revoke --name ada --offline")
	db := testkit.Must(sql.Open("sqlite", "net/log.db"))
	testkit.Must(db.Exec("DELETE FROM states"))
	testkit.Check(t, db.Close())
	d.run("fleet sync")
	d.contains("the report", d.said, "log.db.damaged-1")
	equal(t, "revoked", exit.Revoked(ada.ID), true)
}

func TestARevocationThatOneExitConfirmedOutlivesThatExit(t *testing.T) {
	testkit.Slow(t)
	d, only := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000 --start-alone")
	ada, bob := d.invite("user add --name ada").Account, d.invite("user add --name bob").Account
	d.run("user revoke --name bob")
	d.contains("the warning with no relay", d.said, "no relay or other exit has the change")

	d.run("node set --name r1")
	d.announce(d.file("r1.toml"), directory.Load{})
	d.run("user revoke --name ada")
	only.Close()
	equal(t, "a warning with a relay", strings.Contains(d.said, "no relay or other exit"), false)
	other := d.startExit("e2")
	testkit.Eventually(t, "the relay to bring both revocations", func() bool { return other.Revoked(ada.ID) && other.Revoked(bob.ID) })
}
