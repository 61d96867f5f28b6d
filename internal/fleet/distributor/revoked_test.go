package distributor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

func TestTheFileOfAnAccountThatIsRevokedDuringAStopIsEmptied(t *testing.T) {
	config, dir := Config{MirrorDir: "m", Cells: cells.Defaults}, t.TempDir()
	ada := fleet.Account{ID: 7, Link: fleet.Link{1}}
	c := newCore(config, state{}, rand.NewPCG(1, 1))
	c.setAccounts(0, []fleet.Account{ada}, 0)
	testkit.Check(t, c.snapshot().save(dir))

	c = newCore(config, testkit.Must(loadState(dir)), rand.NewPCG(1, 1))
	c.setAccounts(0, nil, len(c.IDs))
	fileOf := func(a fleet.Account) string { return fleet.MirrorKeyOf([32]byte{7}, a).Path() }
	var emptied string
	for account, out := range (files{&Distributor{core: c}}).Accounts() {
		if out {
			emptied = fileOf(account)
		}
	}
	if emptied != fileOf(ada) {
		t.Errorf("the writer is told to empty %q, but the account's file is %q", emptied, fileOf(ada))
	}
}

// replaceAccount ends the only account of a full network, and returns its address and a newcomer's.
func replaceAccount(t *testing.T, prepare func(*world)) (old, next fleet.CellAddress) {
	w := newWorldOf(t, 1, size{0, 1, 1})
	w.enrolInTurn(1)
	old = w.users[0].list.Addresses[0]
	prepare(w)
	w.users = nil
	w.introduce()
	w.run(time.Minute)
	w.restart(w.core.snapshot())
	w.run(time.Minute)
	if w.core.Addresses[old.Addr] == nil {
		t.Error("the address was closed before its place was needed")
	}
	w.users = []*user{{id: 9, heard: w.now}}
	w.introduce()
	if w.run(2 * time.Minute); w.unserved() > 0 {
		t.Fatal("the newcomer has no address")
	}
	return old, w.users[0].list.Addresses[0]
}

func TestANewcomerIsNotGivenARevokedAccountsAddress(t *testing.T) {
	for _, slots := range []int{1, 4} {
		if old, next := replaceAccount(t, func(w *world) { w.relays[0].slots = slots }); old.Addr == next.Addr {
			t.Errorf("with room for %d, both were given %v", slots, old.Addr)
		}
	}
}

func TestANewcomerWaitsForAnAddressThatNoRevokedAccountKnows(t *testing.T) {
	for _, staying := range []int{0, 1} { // the address is left empty, or goes on serving its cell
		w := newWorldOf(t, 1, size{0, 1, 2})
		w.enrolInTurn(2 + staying) // the first counts as older, and has an address of its own
		known, next := w.users[1].list.Addresses[0].Addr, w.relays[0].next
		w.relays[0].next = 255 // it has no more spares
		w.users = slices.Delete(w.users, 1, 2)
		w.introduce()
		w.run(time.Minute)
		newcomer := &user{id: 9}
		w.users = append(w.users, newcomer)
		w.introduce()
		w.run(4 * time.Minute)
		if list := w.mirror(newcomer); len(list.Addresses) > 0 {
			t.Fatalf("with %d staying, it is given %v", staying, list.Addresses[0].Addr)
		}
		w.relays[0].next, w.relays[0].slots = next, 3
		w.run(4 * time.Minute)
		if list := w.mirror(newcomer); len(list.Addresses) == 0 || list.Addresses[0].Addr == known {
			t.Errorf("with %d staying and a new spare, it has %v", staying, list.Addresses)
		}
	}
}

func TestAnExpiryCostsNoAddress(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		old, next := replaceAccount(t, func(w *world) {
			w.expired = []fleet.Account{{ID: w.users[0].id, Expires: time.Unix(0, int64(w.now))}}
			if stopped {
				w.core = newCore(w.core.config, w.core.snapshot(), rand.NewPCG(1, 1))
			} else {
				w.core.accounts[0] = w.expired[0]
			}
		})
		if old.Addr != next.Addr {
			t.Errorf("%v was opened in place of %v; the service was stopped: %v", next.Addr, old.Addr, stopped)
		}
	}
}
