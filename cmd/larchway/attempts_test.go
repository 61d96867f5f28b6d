package main

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// newDeskWithItsExitDown has an account ada that expires on 1 January 2090.
func newDeskWithItsExitDown(t *testing.T) *desk {
	d := newDesk(t)
	d.run("node add --role exit --name e1 --addr ~1:17000")
	d.run("node add --role relay --name r1 --addr ~2:443 --offline")
	d.run("user add --name ada --expires 2090-01-01 --offline")
	return d
}

func TestAnExtensionThatFailedCanBeRepeated(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.refuses("user set --name ada --extend 30d", "no exit has been told")
	d.startExit("e1")
	d.run("user set --name ada --extend 30d")
	d.contains("after the repeat", d.run("user list"), "2090-01-31")
	d.run("user set --name ada --extend 30d")
	d.contains("after a second payment", d.run("user list"), "2090-03-02")
}

func TestOneAccountsNewExpiryHasNoOtherExtendedTwice(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.run("user add --name bob --expires 2090-01-01")
	d.write("paid", "ada\nbob\n")
	d.refuses("user set --names-file paid --extend 30d", "no exit has been told")
	d.startExit("e1")
	d.run("user set --name bob --expires 2091-01-01")
	d.run("user set --names-file paid --extend 30d")
	if list := d.run("user list"); strings.Contains(list, "2090-03-02") {
		t.Error("ada was extended twice")
	} else {
		d.contains("ada's expiry", list, "2090-01-31")
		d.contains("bob's expiry", list, "2091-01-31")
	}
}

func TestARepeatThatFailsTooExtendsNoAccountTwice(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.run("user add --name bob --expires 2090-01-01")
	const extension = "user set --name ada --name bob --extend 30d"
	d.refuses(extension, "no exit has been told")
	d.run("user set --name bob --expires 2091-01-01 --offline")
	d.refuses(extension, "no exit has been told")
	d.startExit("e1")
	d.run(extension)
	d.contains("ada's expiry", d.run("user list"), "2090-01-31")
	d.contains("bob's expiry", d.run("user list"), "2091-01-31")
}

func TestARepeatExtendsAnAccountWhoseNewExpiryAnEarlierRepeatHadNotHeardOf(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.run("user add --name bob --expires 2090-01-01")
	const extension = "user set --name ada --name bob --extend 30d"
	d.refuses(extension, "no exit has been told")
	testkit.Check(t, os.CopyFS("shop", os.DirFS("net")))
	shop := testkit.Must(authority.Open("shop"))
	defer shop.Close()
	testkit.Check(t, shop.Amend(testkit.Must(shop.FindUsers("ada")), func(a *fleet.Account) { a.Expires = time.Date(2092, 1, 1, 0, 0, 0, 0, time.UTC) }))
	d.run("user set --name bob --expires 2091-01-01 --offline")
	d.refuses(extension, "no exit has been told")
	testkit.Must(d.startExit("e1").Records().Add(testkit.Must(shop.Entries())...))
	d.run(extension)
	d.contains("ada's expiry", d.run("user list"), "2092-01-31")
	d.contains("bob's expiry", d.run("user list"), "2091-01-31")
}

func TestARepeatFollowsANewExpiryOfWhichItHasNotHeard(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.refuses("user set --name ada --extend 30d", "no exit has been told")
	testkit.Check(t, os.CopyFS("shop", os.DirFS("net")))
	shop := testkit.Must(authority.Open("shop"))
	defer shop.Close()
	testkit.Check(t, shop.Amend(testkit.Must(shop.FindUsers("ada")), func(a *fleet.Account) { a.Expires = time.Date(2092, 1, 1, 0, 0, 0, 0, time.UTC) }))
	d.run("user set --name ada --extend 30d --offline")
	testkit.Must(d.startExit("e1").Records().Add(testkit.Must(shop.Entries())...))
	d.run("fleet sync")
	d.contains("its expiry", d.run("user list"), "2092-01-31")
}

func TestTwoPaymentsThatBothFailCountAsTwo(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.refuses("user set --name ada --extend 30d --key first", "no exit has been told")
	d.refuses("user set --name ada --extend 30d --key second", "no exit has been told")
	d.startExit("e1")
	d.run("fleet sync")
	d.contains("after both", d.run("user list"), "2090-03-02")
	d.run("user set --name ada --extend 30d --key first")
	d.contains("a late repeat", d.said, "no more time")
	d.refuses("user set --name ada --extend 1d --key second", "another change")
	d.refuses("user set --name ada --quota 1GB --key third", "goes with --extend")
	d.contains("in the end", d.run("user list"), "2090-03-02")
}

func TestNoPaymentThatFailsWithNoKeyIsDroppedUnsaid(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	const extension = "user set --name ada --extend 30d"
	d.refuses(extension, "no exit has been told")
	d.refuses(extension, "has stored no second extension")
	d.startExit("e1")
	d.run("fleet sync")
	d.contains("the sync", d.said, `"ada" by 30d was run 2 times with no key, and counts once`)
	d.contains("after it", d.run("user list"), "2090-01-31")
	d.run(extension)
	d.contains("after the second payment", d.run("user list"), "2090-03-02")
}

func TestTheAdviceOnPaymentsWithNoKeyCountsEachOnce(t *testing.T) {
	const extension = "user set --name ada --extend 30d"
	for finish, want := range map[string]string{"fleet sync": "2090-04-01", extension: "2090-05-01"} {
		t.Run(finish, func(t *testing.T) {
			d := newDeskWithItsExitDown(t)
			d.refuses(extension, "For another payment, add --key")
			d.refuses(extension, "-run-2")
			d.refuses(extension, "-run-3")
			d.startExit("e1")
			d.run(finish)
			lines := regexp.MustCompile(`(?m)^ +larchway user set net (.*-run-\d)$`).FindAllStringSubmatch(d.said, -1)
			for range 2 { // as after both a run's error and the closing warning
				for _, line := range lines {
					d.run("user set " + line[1])
				}
			}
			d.contains("after the lines that it gave", d.run("user list"), want)
		})
	}
}

func TestAKeyIsKnownToAFolderThatIsRestored(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.startExit("e1")
	const line = "user set --name ada --extend 1mo --key payment"
	d.forget(line)
	d.run(line + " --offline")
	d.run(line)
	d.contains("its expiry", d.run("user list"), "2090-02-01")
}

func TestWhatComesBetweenAnExtensionThatFailedAndTheNext(t *testing.T) {
	for between, want := range map[string]string{
		"fleet sync": "2090-03-02",
		"user set --name ada --expires 2091-01-01": "2091-01-31",
		"user set --name ada --extend 1d":          "2090-02-01",
		"user set --name ada --quota 1GB":          "2090-01-31",
	} {
		t.Run(between, func(t *testing.T) {
			d := newDeskWithItsExitDown(t)
			d.refuses("user set --name ada --extend 30d", "no exit has been told")
			d.startExit("e1")
			d.run(between)
			d.run("user set --name ada --extend 30d")
			d.contains("its expiry", d.run("user list"), want)
		})
	}
}

func TestOnlyAChangeWhoseCommandHasFailedIsTakenOver(t *testing.T) {
	newDesk(t)
	a := testkit.Must(authority.Open("net"))
	defer a.Close()
	changes := 0
	begin := func() *authority.Attempts {
		at := new(authority.Attempts)
		testkit.Must(a.Once(at, "a payment", func() error { changes++; return nil }))
		return at
	}
	first, second := begin(), begin()
	equal(t, "the changes of two commands at once", changes, 2)
	failure := errors.New("no exit answers")
	_, _ = first.End(failure), second.End(failure)
	testkit.Check(t, errors.Join(begin().End(nil), begin().End(nil)))
	equal(t, "after their repeats", changes, 2)

	_ = a.Batch(func() error { return begin().End(failure) })
	changes = 0
	testkit.Check(t, begin().End(nil))
	equal(t, "the changes after one that was not committed", changes, 1)
}

func TestTheRepeatOfAKeysRevocationEndsNoNewerKey(t *testing.T) {
	d := newDeskWithItsExitDown(t)
	d.startExit("e1")
	d.run("key add --name shop --out old.key")
	d.run("admin add --name bot")
	d.run("node add --role exit --name e2 --addr ~3:17000")
	d.refuses("key revoke --name shop", "its latest changes may be missing")
	d.run("fleet sync") // with as few exits
	d.refuses("key add --name shop --out new.key", "has not finished")
	d.run("key add --name other --out other.key")
	d.startExit("e2")
	d.run("key revoke --name shop")
	d.run("key add --name shop --out new.key")
	equal(t, "the keys that are revoked", strings.Count(d.run("key list"), "revoked"), 1)
}
