package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
)

// eachWay runs a test on a restored folder that can ask the exits, and on one that tells them only later.
func eachWay(t *testing.T, test func(t *testing.T, flag string)) {
	t.Run("online", func(t *testing.T) { test(t, "") })
	t.Run("offline", func(t *testing.T) { test(t, " --offline") })
}

func TestARestoredFolderChangesOnlyTheTermsThatAreGiven(t *testing.T) {
	testkit.Slow(t)
	eachWay(t, func(t *testing.T, flag string) {
		d, exit := newLiveDesk(t)
		ada := d.invite("user add --name ada --max-sessions 2").Account
		d.forget("user set --name ada --quota 5MB --rate 1mbit")
		d.run("user set --name ada --rate 2mbit" + flag)
		d.run("fleet sync")
		equal(t, "terms", exit.Terms(ada), fleet.Account{ID: ada.ID, MaxSessions: 2, QuotaMB: 5, RateKbit: 2000})
		d.contains("the list", d.run("user list"), "\t2000\t2\t5\n")
	})
}

func TestARestoredFolderKeepsARelaysLaterAddressAndSecret(t *testing.T) {
	testkit.Slow(t)
	eachWay(t, func(t *testing.T, flag string) {
		d, exit := newLiveDesk(t)
		restore := d.backup()
		d.run("node set --name r1 --addr ~13:17443 --new-secret --out later.toml")
		want := d.file("later.toml").Record.Relay.Target(carrier.TLS)
		restore()
		if flag == "" {
			equal(t, "a new link's relay", d.invite("user add --name ada").Relays[0].Target(carrier.TLS), want)
		}
		d.run("node set --name r1 --fingerprint firefox" + flag)
		d.run("fleet sync")
		want.Fingerprint = carrier.Firefox
		equal(t, "the relay", exit.Relays(fleet.Account{}).Ranked[0].Relay.Target(carrier.TLS), want)
	})
}

func TestAChangeDoesNotRecallARelayThatHasMoved(t *testing.T) {
	testkit.Slow(t)
	eachWay(t, func(t *testing.T, flag string) {
		d, exit := newLiveDesk(t)
		d.run("node set --name r1 --server-name www.shop.example --listen ~11:17443")
		relay := d.file("r1.toml")
		moved := testkit.Must(relay.Move(relay.Spares()[0]))
		equal(t, "name and socket", []any{moved.Record.Relay.ServerName, moved.BindAddr()}, []any{"www.shop.example", moved.Addr()})
		watcher := d.announce(moved, directory.Load{})
		atExit := func() *fleet.Record { return exit.Relays(fleet.Account{}).Ranked[0] }
		testkit.Eventually(t, "the move", func() bool { return atExit().Moves == 1 })
		watcher.Close()

		d.run("node set --name r1 --fingerprint firefox" + flag)
		d.run("fleet sync")
		want := moved.Record.Relay.Target(carrier.TLS)
		want.Fingerprint = carrier.Firefox
		equal(t, "the relay", atExit().Relay.Target(carrier.TLS), want)
		d.run("node set --name r1")
		equal(t, "its next file", []any{d.file("r1.toml").Record.Relay.Target(carrier.TLS), d.file("r1.toml").BindAddr()}, []any{want, want.Addr})
	})
}

func TestARestoredFolderKeepsLaterRevocations(t *testing.T) {
	d, exit := newLiveDesk(t)
	ada := d.invite("user add --name ada").Account
	d.forget("user revoke --name ada")
	d.run("fleet sync")
	d.contains("the list", d.run("user list"), "revoked")
	exit.Close()
	wiped := d.startExit("e1")
	d.run("fleet sync")
	equal(t, "revoked", wiped.Revoked(ada.ID), true)
}

func TestARestoredFolderRevokesANameThatHasPassedOn(t *testing.T) {
	testkit.Slow(t)
	for _, early := range []bool{true, false} {
		d, exit := newLiveDesk(t)
		d.run("user add --name ada")
		restore := d.backup()
		if d.run("user revoke --name ada"); !early {
			restore = d.backup()
		}
		second := d.invite("user add --name ada").Account
		restore()
		d.run("user revoke --name ada")
		equal(t, "revoked", exit.Revoked(second.ID), true)
	}
}

func TestARestoredFolderKnowsTheLaterNodes(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	d.run("user add --name ada")
	d.forget(
		"node retire --name r1",
		"node add --role relay --name r1 --addr ~11:17443 --max-carriers 7",
		"node add --role relay --name r2 --addr ~14:17443",
		"node add --role exit --name e2 --addr ~2:17000",
	)

	d.run("user usage")
	d.contains("the warning", d.said, "e2")
	d.run("node retire --name r2")
	equal(t, "retired", exit.Retired(4), true)
	if relays := d.invite("user add --name bob").Relays; len(relays) != 1 || relays[0].ID != 3 {
		t.Errorf("a new link has %+v", relays)
	}
	d.run("node add --role relay --name r3 --addr ~15:17443")
	equal(t, "the next id", d.file("r3.toml").ID, 6)

	before := d.file("r1.toml")
	testkit.Check(t, os.Remove("r1.toml"))
	d.run("node set --name r1 --pool p")
	after := d.file("r1.toml")
	equal(t, "keys and settings", []any{after.Certificate, after.MaxCarriers, after.Record.Relay.Target(0)}, []any{before.Certificate, 7, before.Record.Relay.Target(0)})
}

func TestAnIDThatWasGivenOutTwiceStaysWithTheFirst(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.forget("node add --role relay --name r2 --addr ~14:17443 --pool first")
	d.run("node add --role relay --name r3 --addr ~15:17443 --offline")
	d.refuses("fleet sync", "r3")
	d.run("fleet sync")
	d.refuses("node set --name r3", "no node in service")
	d.run("node add --role relay --name r3 --addr ~15:17443")
	equal(t, "relays in the first's pool", len(exit.Relays(fleet.Account{Pool: "first"}).Ranked), 1)
}

func TestARestoredFolderGivesNoListedNodeNewKeys(t *testing.T) {
	testkit.Slow(t)
	const bulk, first, later = "node bulk --list list --out servers", "e1 exit ~1:17000\nr1 relay ~11:17443\n", "r2 relay ~14:17443\n"
	d, _ := newLiveDesk(t)
	restore := d.backup()
	d.write("list", first+later)
	d.run(bulk)
	keys := d.file("servers/r2.toml").Certificate
	restore()
	d.run(bulk)
	equal(t, "keys", d.file("servers/r2.toml").Certificate, keys)

	d.run("node set --name r2 --addr ~15:17443")
	restore()
	testkit.Check(t, os.RemoveAll("servers"))
	d.run(bulk)
	equal(t, "keys and address", []any{d.file("servers/r2.toml").Certificate, d.file("servers/r2.toml").Addr().String()}, []any{keys, d.prefix + "15:17443"})
}

func TestAListedNodeThatNoExitWasToldOfGetsNoNewKeys(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.write("list", listedR2)
	d.forgetUntold(exit, "r2.toml", bulkOfList, moveR2)
	testkit.Check(t, os.RemoveAll("servers"))
	d.refuses(bulkOfList, "could be relay:3")
	d.write("list", "r2 relay ~15:17443")
	d.run(bulkOfList)
	d.contains("the report", d.said, "Added 0 node(s), making 3")
}

const bulkOfList = "node bulk --list list --out servers"

// forgetListed adds the node in a line of a list, runs commands, and restores the folder as it was before.
func (d *desk) forgetListed(line string, commands ...string) {
	d.Helper()
	d.write("list", line+"\n")
	d.forget(append([]string{bulkOfList}, commands...)...)
}

// addsNone runs the list again, on a folder that has newLiveDesk's nodes in service.
func (d *desk) addsNone() {
	d.Helper()
	d.run(bulkOfList)
	d.contains("the report", d.said, "Added 0 node(s), making 2")
}

const listedR2, moveR2, retireR2 = "r2 relay ~14:17443", "node set --name r2 --addr ~15:17443", "node retire --name r2"

func TestARestoredFolderRevivesNoNodeThatWasAddedMovedAndRetired(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.forgetListed(listedR2, moveR2, retireR2)
	d.addsNone()
}

func TestARestoredFolderWithNoKitRevivesNoNodeThatWasAddedMovedAndRetired(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.forgetListed(listedR2, moveR2, retireR2)
	testkit.Check(t, os.RemoveAll("servers"))
	d.addsNone()

	d.write("list", listedR2+"\nr3 relay ~16:17443\n")
	d.run(bulkOfList)
	d.contains("the report with a new line", d.said, "Added 1 node(s), making 3")
	d.run("node add --role relay --name r2 --addr ~14:17443")
}

func TestAKitThatWasWrittenAfterAMoveRevivesNoNode(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.forgetListed(listedR2, moveR2, bulkOfList, retireR2)
	d.addsNone()
}

func TestALineForAnAddressThatTheBackupMissedRevivesNoNode(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.run("node add --role relay --name r2 --addr ~13:17443")
	d.forget("node set --name r2 --addr ~14:17443", moveR2, retireR2)
	d.write("list", listedR2)
	d.addsNone()
}

func TestANodeThatMovedAndIsRetiredAfterARestoreIsNotRevived(t *testing.T) {
	testkit.Slow(t)
	t.Run("by command", func(t *testing.T) {
		d, _ := newLiveDesk(t)
		d.forgetListed(listedR2, moveR2)
		testkit.Check(t, os.RemoveAll("servers"))
		d.run(retireR2)
		d.addsNone()
	})
	t.Run("by itself", func(t *testing.T) {
		d, exit := newLiveDesk(t)
		d.forgetListed(listedR2 + " --spare ~15:17443")
		relay := d.file("servers/r2.toml")
		exit.Add([][]byte{testkit.Must(relay.Move(relay.Spares()[0])).Record.Signed})
		testkit.Check(t, os.RemoveAll("servers"))
		d.run(retireR2)
		d.addsNone()
	})
}

func TestADrainedExitThatIsRetiredByNameIsNotRevived(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.forgetListed("e2 exit ~2:17000", moveE2, "node drain --name e2", "node retire --name e2")
	testkit.Check(t, os.RemoveAll("servers"))
	d.addsNone()
}

func TestADrainedExitThatIsRetiredAfterARestoreIsNotRevived(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.forgetListed("e2 exit ~2:17000", moveE2, "node drain --name e2")
	testkit.Check(t, os.RemoveAll("servers"))
	d.run("node retire --name e2")
	d.addsNone()
}

func TestADrainOfAnExitThatHasMovedKeepsItsFileGood(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.run(moveE2)
	d.forget("node drain --name e2", "node drain --name e2 --cancel")
	d.run("node set --name e2 --zone ams --out new.toml")
}

func TestARetiredNodesNameServesAnotherMachineInAList(t *testing.T) {
	testkit.Slow(t)
	for name, retire := range map[string]func(*desk){
		"moved, with no restore": func(d *desk) { d.run(moveR2); d.run(retireR2) },
		"unmoved, and restored":  func(d *desk) { d.forget(retireR2) },
	} {
		t.Run(name, func(t *testing.T) {
			d, _ := newLiveDesk(t)
			d.write("list", listedR2)
			d.run(bulkOfList)
			retire(d)
			d.write("list", "r2 relay ~16:17443")
			d.run(bulkOfList)
			d.contains("the report", d.said, "Added 1 node(s), making 3")
		})
	}
}

func TestARestoredFolderKnowsTheLaterMirrorsAndMonitors(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.run("mirror add --url https://old.example:17444/m/ --ip ~20")
	d.forget("mirror remove --url https://old.example:17444/m/", "fleet monitor --out monitor.json", "mirror add --url https://files.example:17444/m/ --ip ~20")
	bob := d.invite("user add --name bob")
	equal(t, "a new link's mirrors", []any{len(bob.Mirrors), bob.Mirrors[0].URL}, []any{1, "https://files.example:17444/m/"})
	equal(t, "the accounts that get a file", maps.Collect(exit.Records().Accounts()), map[fleet.Account]bool{bob.Account: false})
	var m authority.Monitor
	testkit.Check(t, statefile.Load("monitor.json", authority.MonitorVersion, &m))
	d.run(fmt.Sprint("fleet monitor --revoke ", m.ID))
}

func TestCommandsSideBySideDoNotTakeTheFolderForAnOldCopy(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.run("user bulk --count 8 --out all.csv")
	var all sync.WaitGroup
	for _, n := range "12345678" {
		all.Go(func() {
			var said strings.Builder
			if err := d.execute("user revoke --name user"+string(n), io.Discard, &said); err != nil || strings.Contains(said.String(), "latest") {
				t.Error(err, &said)
			}
		})
	}
	all.Wait()
}

func TestAnOfflineChangeToWhatTheBackupHadStillCounts(t *testing.T) {
	d, exit := newLiveDesk(t)
	ada := d.invite("user add --name ada").Account
	d.forget("user set --name ada --quota 5MB --rate 1mbit", "node drain --name e1", "node set --name r1 --pool staff --padding 9 --out later.toml")
	d.run("user set --name ada --quota= --offline")
	d.run("node drain --name e1 --cancel --offline")
	d.run("node set --name r1 --pool= --offline")
	d.run("fleet sync")
	equal(t, "terms", exit.Terms(ada), fleet.Account{ID: ada.ID, RateKbit: 1000})
	equal(t, "the exit's state", exit.State(), fleet.Active)
	equal(t, "the relay's padding", exit.Relays(fleet.Account{}).Ranked[0].Relay.Padding, 9)
}

func TestARestoredFolderKnowsLaterAccountsByName(t *testing.T) {
	d, exit := newLiveDesk(t)
	restore := d.backup()
	ada := d.invite("user add --name ada").Account
	restore()
	d.refuses("user add --name ada", "already an account")
	d.run("user revoke --name ada")
	equal(t, "revoked", exit.Revoked(ada.ID), true)
}

func TestARestoredFolderRevokesOnlyTheLaterAccountsThatAreNamed(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	known := d.invite("user add --name known").Account
	d.run("user add --name again")
	restore := d.backup()
	d.run("user revoke --name again")
	d.run("user bulk --count 100 --out all.csv")
	accounts := map[string]fleet.Account{"known": known, "again": d.invite("user add --name again").Account}
	for _, row := range strings.Fields(d.read("all.csv")) {
		if name, link, _ := strings.Cut(row, ","); strings.HasPrefix(link, fleet.InviteScheme) {
			accounts[name] = testkit.Must(fleet.ParseInvite(link)).Account
		}
	}
	restore()

	d.refuses("user revoke --name user7 --offline", "no account named")
	d.refuses("user revoke --name user7 --name typo", `no account named "typo"`)
	equal(t, "revoked by a command that failed", exit.Revoked(accounts["user7"].ID), false)
	d.run("user revoke --name user7 --name known --name again")
	d.contains("the report", d.said, "Accounts revoked: 3.")
	for name, account := range accounts {
		equal(t, name+" is revoked", exit.Revoked(account.ID), name == "user7" || name == "known" || name == "again")
	}
}

func TestARestoredFolderRevokesALaterAccountThoughItHasGivenTheNameAgain(t *testing.T) {
	d, exit := newLiveDesk(t)
	restore := d.backup()
	first, other := d.invite("user add --name ada").Account, d.invite("user add --name bob").Account
	restore()
	second := d.invite("user add --name ada --offline").Account
	revoked := func() []bool { return []bool{exit.Revoked(first.ID), exit.Revoked(second.ID), exit.Revoked(other.ID)} }
	for range 2 {
		d.refuses("user revoke --name ada", "--namesakes")
		equal(t, "revoked unasked", revoked(), []bool{false, true, false})
	}
	d.run("user revoke --name ada --namesakes")
	equal(t, "revoked on request", revoked(), []bool{true, true, false})
	d.run("user revoke --name ada")
}

func TestNamesakesCannotBeAskedForWithAnInvite(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.write("invite", d.run("user add --name ada"))
	d.refuses("user revoke --invite-file invite --namesakes", "namesakes")
	equal(t, "revoked accounts", strings.Count(d.run("user list"), "revoked"), 0)
}

func TestARestoredFolderFindsANamesakeWhoseExitIsDown(t *testing.T) {
	d, e1 := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	e2, restore := d.startExit("e2"), d.backup()
	first := d.invite("user add --name ada").Account
	d.run("fleet sync") // the last command waited only for the quicker exit
	e2.Close()
	restore()
	d.run("user add --name ada --offline")
	d.run("user revoke --name ada --namesakes")
	equal(t, "revoked", e1.Revoked(first.ID), true)
}

func TestARestoredFolderRevokesALaterAccountTwice(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	restore := d.backup()
	for _, name := range []string{"ada", "bob", "again"} {
		d.run("user add --name " + name)
	}
	d.run("user revoke --name again")
	d.run("user add --name again")
	restore()
	d.run("user revoke --name ada")
	d.run("user revoke --name ada --name bob")
	d.contains("the report", d.said, "Accounts revoked: 1. Revoked before: 1.")
	d.run("user revoke --name again")
	equal(t, "revoked accounts", exit.Records().NumRevoked(), 4)
}

func TestARestoredFolderRevokesALaterAccountThatARecordNamesByName(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	restore := d.backup()
	amended := d.invite("user add --name ada").Account
	d.run("user set --name ada --quota 5MB")
	restore()
	d.run("mirror add --url https://files.example:17444/m/ --ip ~20")
	restore = d.backup()
	enrolled := d.invite("user add --name bob").Account
	restore()
	d.run("user revoke --name ada --name bob")
	equal(t, "revoked", []bool{exit.Revoked(amended.ID), exit.Revoked(enrolled.ID)}, []bool{true, true})
}

func TestARestoredFolderKnowsFromWhereALaterRelaySends(t *testing.T) {
	d, exit := newLiveDesk(t)
	const lines = "e1 exit ~1:17000\nr1 relay ~11:17443\nr2 relay ~21:17443 --machine 192.0.2.9\n"
	restore := d.backup()
	d.write("list", lines)
	d.run("node bulk --list list --out servers")
	restore()
	d.run("node bulk --list list --out elsewhere")
	d.contains("the sources", fmt.Sprint(exit.Records().Settings(3).Settings.Sources.Ranges), "192.0.2.9")
	d.run("node bulk --list list --out servers")
	d.contains("the rules", fmt.Sprint(rulesIn("servers/e1.toml").Trunks), "192.0.2.9")
}

func TestAnOustedExitDoesNotReturnThroughAnotherNodesFile(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	d.forget("node add --role exit --name e2 --addr ~2:17000")
	d.run("node add --role exit --name e3 --addr ~3:17000 --offline")
	d.run("node add --role relay --name r2 --addr ~21:17443 --offline")
	d.refuses("fleet sync", "have been removed: e3")
	exit.Add(ledger.Signed(d.file("r2.toml").Records()))
	equal(t, "the exit's peer", exit.Peers()[0].Addr, d.file("e2.toml").Addr())
	d.run("fleet sync")
	d.run("node set --name e2 --zone ams")
}

func TestADrainSinceTheBackupHidesNoSettings(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.forget("node set --name e1 --memory 1GiB", "node drain --name e1", "node drain --name e1 --cancel")
	d.refuses("node set --name e1 --pool staff", "for relays")
	d.edit("e1.toml", "max-sessions = 0", "max-sessions = 9")
	d.run("node set --name e1 --zone ams")
	equal(t, "settings", []any{d.file("e1.toml").Memory, d.file("e1.toml").MaxSessions}, []any{int64(1 << 30), 9})
}

func TestKeptSettingsAreTheLatestAtHand(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.forgetUntold(exit, "lost.toml", "node set --name e1 --memory 1GiB", "node set --name e1 --zone fra --out lost.toml")
	d.refuses("node set --name e1 --zone ams", "--keep-settings")
	d.run("node set --name e1 --zone ams --keep-settings")
	equal(t, "memory", d.file("e1.toml").Memory, int64(1<<30))
}

func TestARecoveredRelayListensWhereItHasMoved(t *testing.T) {
	d, exit := newLiveDesk(t)
	restore := d.backup()
	d.run("node add --role relay --name r2 --addr ~21:17443 --listen ~21:17443 --spare ~22:17443")
	relay := d.file("r2.toml")
	moved := testkit.Must(relay.Move(relay.Spares()[0]))
	exit.Add([][]byte{moved.Record.Signed})
	restore()
	d.run("node set --name r2 --fingerprint firefox")
	equal(t, "its socket", d.file("r2.toml").BindAddr(), moved.Addr())
}

func TestKeptSettingsUndoNothingThatIsSigned(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.forgetUntold(exit, "lost.toml",
		"node set --name r1 --server-name first.example",
		"node set --name r1 --server-name second.example --behind-proxy --listen 127.0.0.1:8080 --spare= --out lost.toml",
	)
	d.run("node set --name r1 --listen 127.0.0.1:8080 --spare= --keep-settings")
	relay := d.file("r1.toml").Record.Relay
	equal(t, "its name and kinds", []any{relay.ServerName, relay.Proxied()}, []any{"second.example", true})
}

func TestRetiringANodeOfflineSparesTheTrueHolderOfItsID(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.forget("node add --role relay --name r2 --addr ~14:17443")
	d.run("node add --role relay --name r3 --addr ~15:17443 --offline")
	d.run("node retire --name r3 --offline")
	d.run("fleet sync")
	equal(t, "retired", exit.Retired(d.file("r2.toml").ID), false)
}

func TestUsageIsShownThoughTheFolderCannotCatchUp(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	d, exit := newLiveDesk(t)
	d.run("user add --name ada")
	relay := d.file("r1.toml")
	exit.Add([][]byte{testkit.Must(relay.Move(relay.Spares()[0])).Record.Signed})
	testkit.FullDisk(t)
	d.contains("the table", d.run("user usage"), "ada")
	d.contains("the warning", d.said, "could not be brought up to date")
}

func TestANodesNumberIsNotTakenForAnothersName(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.forgetUntold(exit, "relay-2.toml", "node add --role relay --name relay-2 --addr ~14:17443", "node add --role relay --name relay-3 --addr ~15:17443")
	d.refuses("node retire --name relay-3", "no node in service")
	equal(t, "the node with that number is retired", exit.Retired(3), false)
	d.refuses("node add --role relay --name relay:5 --addr ~16:17443", "start with a letter")
}

func TestAFileGivesBackANameOnceThatIsFree(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.forget("node retire --name r1", "node add --role relay --name r1 --addr ~11:17443")
	d.refuses("node set --name r1 --offline", "clashes")
	d.run("fleet sync")
	d.run("node set --name r1 --pool p")
	equal(t, "its id", d.file("r1.toml").ID, 3)
}

func TestANodeIsChangedUnderItsNumberWithItsFile(t *testing.T) {
	d, exit := newLiveDesk(t)
	d.forgetUntold(exit, "r2.toml", "node add --role relay --name r2 --addr ~14:17443")
	d.refuses("node set --name relay:3 --pool p", "copy its file")
	d.run("node set --name relay:3 --out r2.toml --pool p")
	equal(t, "its name and pool", []any{d.file("r2.toml").Name, d.file("r2.toml").Record.Pool}, []any{"r2", "p"})
}

func TestARestoredFolderDropsNoEditInAFileThatItNeverWrote(t *testing.T) {
	testkit.Slow(t)
	d, _ := newLiveDesk(t)
	d.forget("node set --name e1 --memory 1GiB --out served.toml", "node set --name e1 --max-sessions 9")
	d.run("node set --name e1")
	d.write("unedited.toml", d.read("served.toml"))
	d.run("node set --name e1 --out unedited.toml")

	d.edit("served.toml", "allow-smtp = false", "allow-smtp = true")
	d.refuses("node set --name e1 --out served.toml", "allow-smtp")
	d.refuses("node set --name e1 --out served.toml --allow-smtp", "max-sessions")
	d.run("node set --name e1 --out served.toml --allow-smtp --max-sessions 9")
	e1 := d.file("served.toml")
	equal(t, "settings", []any{e1.AllowSMTP, e1.Memory, e1.MaxSessions}, []any{true, int64(1 << 30), 9})
}

func TestABackupWhoseNodesAreOlderThanItsLogIsMended(t *testing.T) {
	d, _ := newLiveDesk(t)
	older := d.read("net/nodes.log")
	d.run("node retire --name r1")
	d.run("node add --role relay --name r2 --addr ~14:17443")
	nodes := d.run("node list")
	testkit.Check(t, os.WriteFile("net/nodes.log", []byte(older), 0o600))
	d.run("fleet sync")
	equal(t, "the nodes", d.run("node list"), nodes)
	testkit.Check(t, os.Remove("net/nodes.log"))
	d.run("fleet sync")
	equal(t, "the nodes, after their file was lost", d.run("node list"), nodes)
}

func TestAFolderFromBeforeTheServiceNeedsAQuorumAtOnce(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.forget("admin add --name shop")
	d.refuses("user add --name ada", "no more than half")
}
