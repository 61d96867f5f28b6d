package distributor

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// whileAway has users say goodbye, and come back after something has happened.
func (w *world) whileAway(users []*user, happen func()) {
	for _, u := range users {
		u.offline, u.left = true, true
	}
	w.run(3 * time.Minute)
	happen()
	for _, u := range users {
		u.offline, u.left = false, false
	}
}

func TestABurnInItsUsersAbsenceIsFoundWhereLinksNameOnlyCells(t *testing.T) {
	w := newWorldOf(t, 1, size{20, 10, 5})
	w.hidden = true
	absent := w.users[0]
	old := absent.list.Addresses
	w.whileAway(w.users[:1], func() {
		w.blocked = func(addr netip.AddrPort) bool {
			return slices.ContainsFunc(old, func(a fleet.CellAddress) bool { return a.Addr == addr })
		}
	})
	absent.left = true // it gets no session, so no exit can tell of it
	w.run(15 * time.Minute)
	w.expect(2*len(old), 0)
}

func TestABurnOfEveryAddressIsMendedThoughNobodyHadASession(t *testing.T) {
	testkit.KnownIssue(t, `accounts are not served; 0 addresses were opened`, "a burn of every address is not mended if no account had a session at the time")
	w := newWorldOf(t, 1, size{3, 4, 4})
	w.whileAway(w.users, func() {
		w.run(3 * time.Minute)
		w.burnAll()
	})
	w.run(time.Hour)
	w.expect(16, 0)
	if with := w.core.table.Census(); with[0] > 0 {
		t.Errorf("%d accounts have had their addresses taken away", with[0])
	}
}
