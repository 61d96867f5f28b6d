package gossip

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

// happensWithin reports whether happened comes true before d has passed.
func happensWithin(d time.Duration, happened func() bool) bool {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(tickInterval) {
		if happened() {
			return true
		}
	}
	return false
}

func TestAnExitThatIsCutOffTellsNoRevokedAccountOfANewRelay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := newRig(t)
	exits, _ := r.startSplitFleet(new(atomic.Bool))
	revoked := fleet.Account{ID: 7}
	testkit.Must(r.Revoke(revoked.ID))
	exits[0].Add(testkit.Must(r.Entries()))
	cutOff, relay := exits[1], r.add(fleet.RoleRelay)
	cutOff.Add(ledger.Marshal(ledger.ClaimOf(relay.Record, relay.Key)))
	isNew := func(listed *fleet.Record) bool { return listed.Relay.ID == relay.ID }
	if happensWithin(2*newcomerWait, func() bool { return slices.ContainsFunc(cutOff.Relays(revoked).Ranked, isNew) }) {
		t.Error("it tells the revoked account of the new relay")
	}
	cutOff.Add(testkit.Must(r.Entries()))
	r.await("it tells others of the relay, once it has the log", func() bool { return slices.ContainsFunc(cutOff.Relays(fleet.Account{}).Ranked, isNew) })
}

func TestAnExitIsNotReadyWhileARelayHoldsASuspensionThatItLacks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := newRig(t)
	var allowed atomic.Int64
	allowed.Store(math.MaxInt64)
	exits := []*exit{r.startExit(r.addGatedExit(func(netip.Addr) int64 { return allowed.Load() }), "")}
	rl := r.startRelay(r.add(fleet.RoleRelay))
	names := make([]string, 2000) // enough to fill a parcel
	for i := range names {
		names[i] = fmt.Sprint("u", i)
	}
	var accounts []fleet.Account
	testkit.Check(t, r.AddUsers(names, fleet.Account{}, func(_ string, invite *fleet.Invite) error {
		accounts = append(accounts, invite.Account)
		return nil
	}))
	testkit.Check(t, r.Amend(testkit.Must(r.FindUsers(names...)), func(a *fleet.Account) { a.Suspended = true }))
	exits[0].Add(testkit.Must(r.Entries()))
	suspended := func() bool {
		return !slices.ContainsFunc(accounts, func(a fleet.Account) bool { return !exits[0].Terms(a).Suspended })
	}
	r.await("the relay has stored the suspensions", func() bool { return suspended() && rl.parcels() == exits[0].ledger.Carried().Sum() })

	allowed.Store(belowAParcel)
	r.restartEmpty(exits)
	if happensWithin(2*answerLife, exits[0].Ready) && !suspended() {
		t.Error("it is ready without the suspensions")
	}
	allowed.Store(math.MaxInt64)
	r.await("the relay has brought the suspensions", suspended)
}
