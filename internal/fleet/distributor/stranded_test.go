package distributor

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/entry"
)

func (w *world) expectNoExpiry(users []*user) {
	w.t.Helper()
	for _, u := range users {
		if u.longestSilence > 5*time.Minute {
			w.t.Errorf("account %d was cut off for %v", u.id, u.longestSilence)
		}
	}
}

// Otherwise it could be lent as a lifeline, and a burn by one of its party would convict the borrower.
func TestAFormerScoutCountsAsKnownToItsParty(t *testing.T) {
	w := newWorld(t, 1)
	w.setOffline(true)
	w.run(3 * time.Minute)
	parties := map[*address]int{}
	for _, a := range w.core.Addresses {
		if a.Number == 0 {
			parties[a] = len(a.asked)
		}
	}
	w.setOffline(false)
	if w.run(time.Minute); len(parties) != scoutsAtOnce {
		t.Fatalf("%d scouts were sent", len(parties))
	}
	for a, party := range parties {
		if told, members := w.core.table.State().Cells[a.Number].Told, len(w.core.table.Members(a.Number)); told < party+members {
			t.Errorf("%s counts as known to %d accounts, with a party of %d and %d members", a.Entry.Addr, told, party, members)
		}
	}
}

// expectAtMostExpired is the ceiling of a test that is expected to fail.
func (w *world) expectAtMostExpired(most int, users []*user) {
	w.t.Helper()
	expired := 0
	for _, u := range users {
		if u.longestSilence > 5*time.Minute {
			expired++
		}
	}
	if expired > most {
		w.t.Errorf("%d sessions expired, and the ceiling is %d", expired, most)
	}
}

func TestNoSessionExpiresThoughMoreAreCutOffThanCanBeLentAnAddress(t *testing.T) {
	testkit.KnownLimit(t, `was cut off for`, "sessions expire if informers cut off more at once than there are addresses to lend")
	w := newWorld(t, 1)
	w.core.config.PerDay = len(w.core.bought) + 40
	w.besiege(6*time.Minute, w.users[:20]...)
	w.expectNoExpiry(w.users[20:])
	w.expectAtMostExpired(2, w.users[20:]) // one of the hundred does
}

func TestAnAccountThatGetsNoLifelineStillGetsACell(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newWorld(t, seed)
		w.core.config.PerDay = len(w.core.bought) + 70
		w.besiege(12*time.Minute, w.users[:20]...)
		w.expectNoExpiry(w.users[20:])
	}
}

func TestNoSessionExpiresInASiegeOnANetworksFirstDay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newWorldOf(t, seed, size{1, 4, 4})
		for id := range fleet.AccountID(30) {
			w.users = append(w.users, &user{id: 1 + id})
		}
		w.introduce()
		w.run(time.Minute)
		w.besiege(6*time.Minute, w.users[30])
		w.expectNoExpiry(w.users[:30])
	}
}

func TestNoLifelineIsBoughtWithoutAMirror(t *testing.T) {
	w := newWorldOf(t, 1, size{3, 4, 4})
	w.core.config.MirrorDir = ""
	w.setOffline(true)
	w.run(6 * time.Minute)
	w.expect(0, 0)
}

func TestALifelineIsLentThroughAShortAddress(t *testing.T) {
	w := newWorldOf(t, 1, size{3, 4, 4})
	w.core.config.MirrorDir, w.core.hasPages = "", true
	w.run(time.Minute)
	w.burnAll()
	w.run(6 * time.Minute)
	w.expectNoExpiry(w.users)
}

func TestAShortAddressHasItsAccountsScoutAndNoStrangerHasAList(t *testing.T) {
	w := newWorld(t, 1)
	w.setOffline(true)
	w.run(3 * time.Minute)
	d, scouting := &Distributor{core: w.core, began: time.Now(), version: entry.ID{1}}, 0
	for a, id := range w.core.IDs {
		if len(d.Filed(id).Addresses) > len(w.core.table.Addresses(cells.Account(a))) {
			scouting++
		}
	}
	if scouting == 0 {
		t.Error("no account is told of a scout")
	}
	if list := d.Filed(1 << 40); len(list.Addresses) > 0 {
		t.Errorf("an unknown account is told of %v", list.Addresses)
	}
}

func TestOneBurnOfEveryAddressMakesNobodyASuspect(t *testing.T) {
	w := newWorldOf(t, 1, size{3, 4, 4})
	w.core.config.Cells.Probation = day
	absences["restarted"](w, tick)
	for range 2 {
		w.run(time.Minute)
		w.burnAll()
		w.run(15 * time.Minute)
	}
	w.expectNoExpiry(w.users)
}

func TestADeadRelaysAccountsShareAnAddressIfThereIsNoRoom(t *testing.T) {
	t.Parallel()
	for _, n := range []size{{2, 2, 1}, {7, 3, 1}, {12, 2, 1}} {
		for _, age := range []time.Duration{0, 20 * time.Minute} {
			for dead := range n.relays - 1 { // the first account counts as older, so the others need a relay besides its own
				w := newWorldOf(t, 1, size{0, n.relays, n.slots})
				w.enrolInTurn(n.accounts)
				w.run(age + 2*tick)
				w.relays[dead].down = true
				w.run(7 * time.Minute)
				if w.expectNoExpiry(w.users); t.Failed() {
					t.Fatalf("%+v, after %v, relay %d", n, age, dead)
				}
			}
		}
	}
}

func TestNewcomersAreServedThoughOnlyAnOlderCellIsLeft(t *testing.T) {
	testkit.KnownLimit(t, `was cut off for`, "if a relay dies and the others have no room, its accounts get no address while all the cells that are left hold older accounts")
	w := newWorldOf(t, 1, size{0, 2, 1})
	w.enrolInTurn(2)
	w.relays[1].down = true
	w.run(7 * time.Minute)
	w.expectNoExpiry(w.users)
	w.expectAtMostExpired(0, w.users[:1]) // the older account loses nothing
}

// enrolInTurn adds accounts whose links name only cells.
func (w *world) enrolInTurn(accounts int) {
	w.hidden = true
	for id := range fleet.AccountID(accounts) {
		w.users = append(w.users, &user{id: id, heard: w.now})
		w.introduce()
		w.run(4 * tick)
		w.users[id].list = w.mirror(w.users[id])
	}
}
