package main

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
)

func TestARepeatUnderAKeyChangesNoOtherTermAndNoLaterAccount(t *testing.T) {
	d, exit := newLiveDesk(t)
	const payment = "user set --name ada --extend 30d --devices 5 --key payment-1"
	first := d.invite("user add --name ada --expires 2090-01-01").Account
	d.run(payment)
	d.run("user set --name ada --devices 1")
	d.run(payment)
	equal(t, "devices", exit.Terms(fleet.Account{ID: first.ID}).Devices, 1)

	d.run("user revoke --name ada")
	second := d.invite("user add --name ada --expires 2090-01-01").Account
	d.run(payment)
	equal(t, "the later account's expiry", exit.Terms(second).Expires.Format(time.DateOnly), "2090-01-01")
}
