package distributor

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/directory"
)

// inWorlds runs a story on one seed, or on many with LARCHWAY_LONG.
func inWorlds(t *testing.T, story func(*testing.T, *world)) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed > 0 {
				testkit.Long(t)
			}
			story(t, newWorld(t, seed))
		})
	}
}

func (w *world) expect(mostOpened, mostWrong int, except ...*user) {
	w.t.Helper()
	if w.unserved(except...) > 0 || w.opened > mostOpened || w.wronglyLost() > mostWrong {
		w.t.Errorf("%d accounts are not served; %d addresses were opened, and %d that work were given up", w.unserved(except...), w.opened, w.wronglyLost())
	}
}

func TestInformersAreLeftAlone(t *testing.T) {
	for _, spared := range []bool{false, true} {
		t.Run(fmt.Sprint("spared ", spared), func(t *testing.T) {
			inWorlds(t, func(t *testing.T, w *world) {
				informers := w.users[:4]
				for _, u := range informers {
					u.spared = spared
				}
				w.besiege(20*time.Minute, informers...)
				w.run(5 * time.Minute)
				if w.expect(80, 0, informers...); !w.core.summary().Besieged {
					t.Error("relays would go on moving")
				}
			})
		})
	}
}

func TestABurnOfEveryAddressIsMended(t *testing.T) {
	inWorlds(t, func(_ *testing.T, w *world) {
		w.burnAll()
		w.run(20 * time.Minute)
		w.expect(60, 0)
		if slices.ContainsFunc(w.users, func(u *user) bool { return u.longestSilence > 5*time.Minute }) {
			w.t.Error("a session expired")
		}
	})
}

func TestAnOutageCostsOnlyAFewScouts(t *testing.T) {
	testkit.Slow(t)
	inWorlds(t, func(t *testing.T, w *world) {
		w.ownBlocked = true
		old, liars := maps.Clone(w.core.Addresses), w.users[:8]
		for _, u := range w.users {
			if u.offline = !slices.Contains(liars, u); !u.offline {
				u.spared, u.lie = true, fleet.Unreachable
			}
		}
		if w.run(40 * time.Minute); !w.core.summary().Outage {
			t.Error("the outage is not reported")
		}
		for _, u := range w.users {
			u.offline, u.lie = false, fleet.Untried
		}
		w.run(3 * time.Minute)
		// Until the silence shows, two liars can condemn an address that they share, as they could by burning it.
		maps.DeleteFunc(old, func(addr netip.AddrPort, _ *address) bool { return w.core.Addresses[addr] != nil })
		const scouts = 10
		if w.expect(scouts+3*len(old), scouts+len(old)); len(old) > len(liars)/2 {
			t.Errorf("%d addresses of cells were given up", len(old))
		}
	})
}

func TestUsersWhoVanishCostNothing(t *testing.T) {
	testkit.Slow(t)
	inWorlds(t, func(_ *testing.T, w *world) {
		w.ownBlocked = true
		for _, u := range w.users[:90] {
			u.offline = true
		}
		w.run(15 * time.Minute)
		w.expect(0, 0)
	})
}

func TestACrashIsNoBurn(t *testing.T) {
	inWorlds(t, func(_ *testing.T, w *world) {
		for _, down := range []time.Duration{tick, time.Minute, 5 * time.Minute} {
			for _, r := range w.relays[:4] {
				r.down, r.status.Run, r.status.Tries, r.status.Echo = true, r.status.Run+1, 0, 0
			}
			lost := 0
			if w.run(down); down > goneAfter {
				lost = 4 * 4 // those of relays that stay away are replaced
				w.expect(lost, 0)
			}
			for _, r := range w.relays {
				r.down = false
			}
			w.run(time.Minute)
			w.expect(lost, 0)
		}
	})
}

func TestTheFewRelaysThatAreLeftServeEveryone(t *testing.T) {
	inWorlds(t, func(_ *testing.T, w *world) {
		for _, r := range w.relays[:9] {
			r.down = true
		}
		w.run(20 * time.Minute)
		w.expect(3*4, 0)
	})
}

func TestSparesThatAWipedRelayOffersAgainAreNotCharged(t *testing.T) {
	w := newWorld(t, 1)
	for _, r := range w.relays {
		for host := range byte(9) {
			w.core.Lost[netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(r.id), r.next + 1 + host}), 443)] = w.now
		}
		r.status = directory.CellStatus{Run: 2, Healthy: true}
	}
	before := len(w.core.bought)
	if w.run(5 * time.Minute); w.unserved() > 0 || len(w.core.bought)-before != len(w.core.Addresses) {
		t.Errorf("%d accounts are not served, and %d addresses were charged for %d", w.unserved(), len(w.core.bought)-before, len(w.core.Addresses))
	}
}

func TestFlowsThatAreCutCostNoAddress(t *testing.T) {
	inWorlds(t, func(_ *testing.T, w *world) {
		for _, u := range w.users {
			u.givenUp = []fleet.CellTag{u.list.Addresses[0].Tag}
		}
		w.run(10 * time.Minute)
		w.expect(0, 0)
	})
}

func TestALiarCostsLittle(t *testing.T) {
	testkit.Slow(t)
	for _, lie := range []fleet.Use{fleet.Unreachable, fleet.Freezing} {
		t.Run(fmt.Sprint("use ", lie), func(t *testing.T) {
			inWorlds(t, func(_ *testing.T, w *world) {
				// Nobody else in its cells is there to refute it.
				liar := w.users[0]
				for _, a := range w.core.table.Addresses(0) {
					for _, member := range w.core.table.Members(a) {
						w.users[member].offline = member != 0
					}
				}
				liar.lie = lie
				w.run(15 * time.Minute)
				w.expect(0, 0)
			})
		})
	}
}

func TestAddressesThatFreezeAreReplacedUnlessAllDo(t *testing.T) {
	testkit.Slow(t)
	inWorlds(t, func(t *testing.T, w *world) {
		w.freezing = func(netip.AddrPort) bool { return true }
		if w.run(10 * time.Minute); w.opened > 0 || len(w.core.Lost) > 0 {
			t.Errorf("while all froze, %d addresses were opened and %d given up", w.opened, len(w.core.Lost))
		}
		w.freezing = func(addr netip.AddrPort) bool { return addr.Addr().As4()[2]%2 == 0 }
		w.run(15 * time.Minute)
		w.expect(12, 0)
	})
}

func TestTheBudgetHoldsAcrossARestart(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		dir := t.TempDir()
		testkit.Check(t, errors.Join(w.core.snapshot().save(dir), saveBudget(dir, w.core.bought)))
		config, before := w.core.config, w.users[0].list.Addresses
		config.PerDay = len(w.core.bought) + 5
		w.core = newCore(config, testkit.Must(loadState(dir)), rand.NewPCG(1, 1))
		w.core.bought = testkit.Must(loadBudget(dir, w.now))
		w.introduce()
		w.run(time.Minute)
		if w.expect(0, 0); w.users[0].list.Addresses[0].Relay != before[0].Relay {
			t.Error("an account has another address after the restart")
		}
		if w.besiege(5*time.Minute, w.users[:8]...); w.opened != 5 {
			t.Errorf("%d addresses were opened, with 5 left", w.opened)
		}

		testkit.Check(t, os.Truncate(filepath.Join(dir, stateFile), 100))
		if _, err := loadState(dir); !errors.Is(err, statefile.ErrDamaged) {
			t.Errorf("a file that was cut short: %v", err)
		}
	})
}

func TestAServiceWithAnEmptyDiskUsesTheAddressesThatAreOpen(t *testing.T) {
	inWorlds(t, func(_ *testing.T, w *world) {
		w.restart(state{})
		w.run(2 * time.Minute)
		w.expect(0, 0)
	})
}

func TestARelayServesOnlyWhereItHasLeave(t *testing.T) {
	w := newWorld(t, 1)
	r, victim := w.relays[0], netip.MustParseAddrPort("192.0.2.1:443")
	r.status.Open = append(r.status.Open,
		directory.OpenAddress{Entry: fleet.Relay{ID: r.id, Addr: victim, ServerName: "example.org"}, Leave: r.leave},
		w.relays[1].status.Open[0])
	if w.run(time.Minute); w.core.Addresses[victim] != nil || w.core.Addresses[w.relays[1].status.Open[0].Entry.Addr].Entry.ID != 1 || len(r.status.Open) > 4 {
		t.Errorf("the relay serves %+v", r.status.Open)
	}
}

func TestAnAddressThatFreezesStaysOpenForThoseWhoStillHaveIt(t *testing.T) {
	w := newWorld(t, 1)
	frozen := w.relays[0].status.Open[0].Entry
	w.freezing = func(addr netip.AddrPort) bool { return addr == frozen.Addr }
	for _, open := range []bool{true, false} {
		if w.run(time.Minute); w.core.Addresses[frozen.Addr] != nil || lists(w.relays[0].status, frozen) != open {
			t.Errorf("it should be given up, and open: %t", open)
		}
	}
}

func TestAnAddressThatComesBackReturnsToItsCell(t *testing.T) {
	w := newWorldOf(t, 1, size{20, 4, 2})
	former := map[netip.AddrPort][]cells.Account{}
	for addr, a := range w.core.Addresses {
		if members := w.core.table.Members(a.Number); a.Entry.ID == w.relays[0].id && len(members) > 0 {
			former[addr] = slices.Clone(members)
		}
	}
	w.relays[0].down = true
	w.run(2 * goneAfter)
	for addr, a := range w.core.Addresses {
		if members := w.core.table.Members(a.Number); len(members) > 0 {
			former[addr] = slices.Clone(members)
		}
	}
	w.restart(w.core.snapshot())
	w.relays[0].down = false
	w.run(time.Minute)
	for addr, members := range former {
		if now := w.core.table.Members(w.core.Addresses[addr].Number); !slices.Equal(slices.Sorted(slices.Values(now)), slices.Sorted(slices.Values(members))) {
			t.Errorf("%s has the accounts %v, and had %v", addr, now, members)
		}
	}
}
