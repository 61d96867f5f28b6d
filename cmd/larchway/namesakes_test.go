package main

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// expiredWithNamesake returns an account ada that has expired, and a later one to which a restored folder has given its name.
func expiredWithNamesake(d *desk) (first, second fleet.AccountID) {
	restore := d.backup()
	account := d.invite("user add --name ada --expires 2s").Account
	restore()
	second = d.invite("user add --name ada --offline").Account.ID
	d.run("fleet sync")
	testkit.Eventually(d.T, "the account to expire", func() bool { return account.Expired(time.Now()) })
	return account.ID, second
}

func TestAnExpiredAccountKeepsItsNameOnceItsNamesakeIsRevokedByID(t *testing.T) {
	d, exit := newLiveDesk(t)
	first, second := expiredWithNamesake(d)
	d.run("user revoke --name " + second.String())
	d.refuses("user add --name ada", "already an account")
	d.run("user set --name ada --devices 2")
	d.run("user revoke --name ada")
	equal(t, "revoked", exit.Revoked(first), true)
}

func TestARevocationByNameTellsOfAnExpiredNamesakeAndSparesIt(t *testing.T) {
	d, exit := newLiveDesk(t)
	first, second := expiredWithNamesake(d)
	for range 2 {
		d.refuses("user revoke --name ada", "--namesakes")
	}
	equal(t, "revoked", []bool{exit.Revoked(first), exit.Revoked(second)}, []bool{false, true})
}
