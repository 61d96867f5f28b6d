package usage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func TestOnlyKeepersHoldWhatWasHandedOver(t *testing.T) {
	withFleet(t, 6, func(r *rig) {
		for _, e := range r.all() {
			e.Count(ada.ID, 100, 0)
		}
		r.expect(600, "at first")
		keepers, _ := r.keepersOf(ada.ID)
		for _, e := range r.all() {
			if sheets, _ := e.holds(); slices.Contains(keepers, e.self) != (sheets > 0) {
				r.Errorf("exit %d holds %d sheets, and the keepers are %v", e.self, sheets, keepers)
			}
		}
		time.Sleep(2 * watchTicks * tickEvery)
		var before, after int
		r.locked(func() { before = r.calls })
		time.Sleep(time.Minute)
		if r.locked(func() { after = r.calls }); after != before {
			r.Errorf("an idle fleet made %d calls", after-before)
		}
	})
}

func TestAnExitLearnsAtOnceThatANewcomerIsSpent(t *testing.T) {
	withFleet(t, 5, func(r *rig) {
		_, others := r.keepersOf(ada.ID)
		first, next := r.exit(others[0]), r.exit(others[1])
		first.Count(ada.ID, ada.Quota(), 0)
		settle()
		var told atomic.Int32
		next.OnNews(func(id fleet.AccountID) { told.Add(int32(id)) })
		next.Used(ada)
		if time.Sleep(time.Millisecond); told.Load() != int32(ada.ID) {
			r.Errorf("it was told %d", told.Load())
		}
		if time.Sleep(10 * time.Minute); next.Used(ada) != ada.Quota() {
			r.Error("it has forgotten")
		}
	})
}

func TestUseOutlivesEveryExitThatEverHadIt(t *testing.T) {
	testkit.Slow(t)
	for _, size := range []int{2, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withFleet(t, size, func(r *rig) {
				r.exit(1).Count(ada.ID, 900, 0)
				settle()
				r.exit(1).crash()
				r.start(1, "")
				r.expect(900, "after a wipe")
				for id := fleet.NodeID(size); id > 0; id-- {
					r.start(r.add(), "")
					r.retire(id, false)
					r.expect(900, "after exit %d was replaced", id)
				}
			})
		})
	}
}

func TestAnOldDiskCountsNothingTwiceAndForgivesNothing(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		var backups []string
		var total uint64
		count := func() {
			for range manySheets + 2 { // so that some are folded
				r.exit(1).Count(ada.ID, 10, 0)
				total += 10
				time.Sleep(2 * tickEvery)
			}
		}
		for range 3 {
			count()
			backups = append(backups, r.exit(1).backup())
		}
		for i, dir := range []string{"", backups[0], backups[2], backups[1], ""} {
			r.exit(1).crash()
			r.start(1, dir)
			count()
			r.expect(total, "with disk %d", i)
		}
	})
}

func TestAQuotaHoldsThoughItsKeepersAreDownOrHaveNeverStarted(t *testing.T) {
	withFleet(t, 3, func(r *rig) {
		r.exit(1).Count(ada.ID, 5, 0)
		settle()
		for keepers, _ := r.keepersOf(ada.ID); slices.Min(keepers) <= 3; keepers, _ = r.keepersOf(ada.ID) {
			r.add()
		}
		r.exit(2).Count(ada.ID, 60, 0)
		r.exit(3).Count(ada.ID, 700, 0)
		r.expect(765, "with no keeper")
		keepers, _ := r.keepersOf(ada.ID)
		for _, id := range keepers {
			r.start(id, "")
		}
		r.expect(765, "once they run")
		if sheets, _ := r.exit(1).holds(); sheets > 0 {
			r.Errorf("a former keeper still holds %d sheets", sheets)
		}
	})
}

func TestASeizedExitsWordIsDroppedAndNoOthers(t *testing.T) {
	withFleet(t, 5, func(r *rig) {
		keepers, others := r.keepersOf(ada.ID)
		thief, honest := r.exit(keepers[0]), r.exit(others[0])
		honest.Count(ada.ID, 900, 0)
		thief.Count(ada.ID, 5_000_000, 0)
		r.expect(5_000_900, "before the retirement")

		// It can sign nothing in another's name, and what it signs covers nothing of another's.
		all := sheet.Cover{{To: sheet.Point{Run: 1<<64 - 1}}}
		head := sheet.Head{Shard: sheet.ShardOf(ada.ID), Origin: honest.self, Signer: honest.self, Cover: all}
		for name, by := range map[string]*fleet.Identity{
			"its own key": thief.config.Identity, "a relay's": identity(authority, fleet.RoleRelay, honest.self),
			"another network's": identity(fleet.NewSigner([32]byte{2}), fleet.RoleExit, honest.self),
		} {
			for _, key := range [][]byte{by.Leaf(), honest.config.Identity.Leaf()} {
				head.Key = sheet.KeyIDOf(key)
				forged := Bundle{Sheets: [][]byte{sheet.Sign(head, nil, by.SignUse).Bytes()}, Leaves: [][]byte{key}}
				if _, err := r.exit(keepers[1]).Serve(thief.self, &Request{Bundle: forged}); err == nil {
					r.Errorf("a sheet was taken that was signed with %s", name)
				}
			}
		}
		hearsay := []sheet.Entry{{Account: ada.ID, Bytes: 1e9, Hour: sheet.HourOf(time.Now())}}
		testkit.Check(r, thief.hold(false, thief.signed(sheet.Head{Shard: head.Shard, Origin: honest.self}, hearsay)))
		settle()
		stale := r.exit(keepers[1]).backup()
		r.retire(thief.self, true)
		time.Sleep(2 * tickEvery)
		r.expect(900, "after the retirement")
		r.exit(keepers[1]).crash()
		r.start(keepers[1], stale)
		r.expect(900, "after an old disk has come back")
	})
}

func TestAnExitsLieCountsUntilItIsRetiredAsSeized(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		r.exit(2).Count(ada.ID, 5, 0)
		r.exit(1).Count(ada.ID, ada.Quota(), 0) // with nothing from ada's client
		r.expect(ada.Quota()+5, "after a lie")
		r.retire(1, true)
		time.Sleep(2 * tickEvery)
		r.expect(5, "after the retirement")
	})
}

func TestALoneExitStoresItsUseAgainIfItsFolderIsEmptied(t *testing.T) {
	withFleet(t, 1, func(r *rig) {
		e := r.exit(1)
		e.Count(ada.ID, 900, 0)
		settle()
		testkit.Check(r, os.RemoveAll(e.dir))
		e.Count(ada.ID, 20, 0)
		settle()
		e.crash()
		r.start(1, e.dir)
		r.expect(920, "after a crash")
	})
}

func TestAnExitCannotFillAnothersDisk(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		thief, victim := r.exit(1), r.exit(2)
		var b Bundle
		for n := range uint32(maxSignedSheets + 10) {
			s := thief.signed(sheet.Head{Origin: fleet.NodeID(n + 5)}, nil)
			thief.keys.pack(&b, s.Key, s.Bytes())
		}
		reply := testkit.Must(victim.Serve(1, &Request{Bundle: b}))
		if sheets, _ := victim.holds(); sheets != maxSignedSheets || reply.Fates[len(reply.Fates)-1] != refused {
			r.Errorf("it holds %d sheets", sheets)
		}
	})
}

func TestAnUpgradeCountsEveryByteOnce(t *testing.T) {
	for _, size := range []int{1, 4} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withFleet(t, size, func(r *rig) {
				e := r.exit(1)
				for round := uint64(1); round <= 3; round++ {
					e.Used(ada)
					e.Count(ada.ID, 1, 0)
					e = e.upgrade(func() {
						e.Count(ada.ID, 20, 0)
						time.Sleep(5 * time.Second) // so that this is in a sheet, and not on the disk
						if e.Count(ada.ID, 300, 0); e.Used(ada) != 321*round {
							r.Errorf("while the successor starts, it knows of %d", e.Used(ada))
						}
					})
					r.expect(321*round, "after upgrade %d", round)
				}
				e.Lend()
				e.Count(ada.ID, 4000, 0)
				e.Reclaim()
				settle()
				e.crash()
				r.start(1, e.dir)
				r.expect(4963, "after one that failed, and a crash")
			})
		})
	}
}

func TestStateGrowsNeitherWithRunsNorWithMonths(t *testing.T) {
	testkit.Slow(t)
	withFleet(t, 1, func(r *rig) {
		e, gone := r.exit(1), ada.ID+sheet.Shards
		e.Count(gone, 1, 0)
		r.locked(func() { r.revoked = gone })
		const runs = 120
		for range runs {
			e.Count(ada.ID, 10, 0)
			e.close()
			time.Sleep(40 * time.Hour)
			e = r.start(1, e.dir)
			time.Sleep(tickEvery)
			if sheets, bytes := e.holds(); sheets > manySheets+1 || bytes > 3600 { // two folds with the most spans, and eleven counts
				r.Fatalf("on %s it holds %d sheets of %d bytes", time.Now().Format(time.DateOnly), sheets, bytes)
			}
		}
		thisMonth := uint64(time.Since(monthOf(time.Now()).From.Time())/(40*time.Hour)) * 10
		if uses := r.uses(); len(uses) != 1 || uses[ada.ID].Total != 10*runs || uses[ada.ID].Period != thisMonth {
			r.Errorf("the uses are %+v, want %d this month", uses, thisMonth)
		}
	})
}

// A fold no longer tells its earliest runs apart, so it seems to cover a new run whose clock is among them.
func TestARunWhoseClockIsBehindAnEarlierOnesStillCounts(t *testing.T) {
	testkit.Slow(t)
	for _, keeps := range []bool{true, false} {
		t.Run(fmt.Sprint(keeps), func(t *testing.T) {
			withFleet(t, 4, func(r *rig) {
				keepers, others := r.keepersOf(ada.ID)
				e := r.exit(map[bool]fleet.NodeID{true: keepers[0], false: others[0]}[keeps])
				const runs = 3 * keptSpans
				for range runs {
					e.Count(ada.ID, 10, 0)
					time.Sleep(3 * time.Second)
					e.close()
					e = r.start(e.self, e.dir)
				}
				e.crash()
				r.locked(func() { r.skew[e.self] = -(3*runs - 10) * time.Second })
				r.start(e.self, "").Count(ada.ID, 7, 0)
				r.expect(10*runs+7, "in the end")
			})
		})
	}
}

func TestAMonthBeginsAtZeroAndTheTotalStays(t *testing.T) {
	withFleet(t, 4, func(r *rig) {
		dirs := map[fleet.NodeID]string{}
		for _, e := range r.all() {
			e.close()
			dirs[e.self] = e.dir
		}
		time.Sleep(time.Until(monthOf(time.Now()).To.Time()) - time.Minute)
		for id, dir := range dirs {
			r.start(id, dir).Count(ada.ID, 250, 0)
		}
		r.expect(1000, "in January")
		time.Sleep(time.Minute)
		r.exit(1).Count(ada.ID, 5, 0)
		if r.expect(5, "in February"); r.uses()[ada.ID].Total != 1005 {
			r.Errorf("the operator is told %+v", r.uses())
		}
	})
}

func TestARestartWhileTheClockIsWrongLosesNoUse(t *testing.T) {
	testkit.Slow(t)
	for _, size := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withFleet(t, size, func(r *rig) {
				e, total := r.exit(1), uint64(0)
				for _, days := range []time.Duration{0, 40, -40, 0, -20_000, 40} {
					e.close()
					r.locked(func() { r.skew[1] = days * 24 * time.Hour })
					e = r.start(1, e.dir)
					e.Count(ada.ID, 20, 0)
					e = e.upgrade(func() { e.Count(ada.ID, 300, 0) })
					total += 320
					r.expect(total, "wrong by %d days", days)
				}
			})
		})
	}
}

func TestADamagedStoreIsFilledAgain(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		e := r.exit(1)
		e.Count(ada.ID, 900, 0)
		settle()
		for i, damage := range []func([]byte) []byte{
			func(b []byte) []byte { return b[:5000] },
			func(b []byte) []byte { return nil },
			func(b []byte) []byte { clear(b[2*os.Getpagesize():]); return b },
			func(b []byte) []byte { // the count itself
				for i := range len(b) - 3 {
					if string(b[i:i+3]) == "\x01\x84\x07" {
						b[i+2]++
					}
				}
				return b
			},
		} {
			e.close()
			path := testkit.Must(filepath.Glob(filepath.Join(e.dir, "usage-*.db")))[0]
			testkit.Check(r, os.WriteFile(path, damage(testkit.Must(os.ReadFile(path))), 0o600))
			e = r.start(1, e.dir)
			r.expect(900, "after damage %d", i)
			if sheets, _ := e.holds(); sheets != 1 || e.Fault() != nil {
				r.Errorf("after damage %d it holds %d sheets, with the fault %v", i, sheets, e.Fault())
			}
		}
	})
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// Each round has one fault at up to two exits, while all count. An exit loses its memory or its disk
// only once it has had the seconds to hand over, so that the exact sums are known.
func TestNoFaultForgivesUseOrCountsItTwice(t *testing.T) {
	seeds := testkit.Seeds(4, 1)
	if testkit.IsLong() {
		seeds = 40
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFleet(t, 2+seed%5, func(r *rig) { faultsAtRandom(r, rand.New(rand.NewPCG(uint64(seed), 0))) })
		})
	}
}

func faultsAtRandom(r *rig, random *rand.Rand) {
	want, backups := map[fleet.AccountID]uint64{}, []string{""}
	work := func() {
		for range 1 + random.IntN(2*manySheets) {
			for _, e := range r.all() {
				// Few shards, with a few busy accounts and many others.
				id, bytes := fleet.AccountID(1+random.IntN(3)+sheet.Shards*random.IntN(1<<random.IntN(12))), random.Uint64N(1000)+1
				want[id] += bytes
				if e.Count(id, bytes, 0); e.Used(fleet.Account{ID: id, QuotaMB: 1000}) > want[id] {
					r.Fatalf("exit %d counts some of account %d twice", e.self, id)
				}
			}
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
	}
	for round := range 14 {
		all := r.all()
		victims := all[:min(len(all)-1, 1+random.IntN(2))]
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		backups = append(backups, all[len(all)-1].backup())
		fault := random.IntN(6)
		for _, e := range victims {
			switch fault {
			case 0:
				r.setCut(e.self, true)
			case 1:
				e.upgrade(work)
			case 2:
				e.close()
			case 3, 4:
				time.Sleep(4 * time.Second)
				e.crash()
			case 5:
				time.Sleep(4 * time.Second)
				r.start(r.add(), "")
				r.retire(e.self, false)
			}
		}
		work()
		for _, e := range victims {
			switch r.setCut(e.self, false); fault {
			case 2, 3:
				r.start(e.self, e.dir)
			case 4: // with an empty disk, an old one, or an old one of another exit's
				dir := backups[random.IntN(len(backups))]
				if dir != "" {
					dir = r.copyOf(dir)
				}
				r.start(e.self, dir)
			}
		}
		work()
		settle()
		uses := r.uses()
		for id, bytes := range want {
			keepers, _ := r.keepersOf(id)
			for _, keeper := range keepers {
				if used := r.exit(keeper).Used(fleet.Account{ID: id, QuotaMB: 1000}); used != bytes || uses[id].Total != bytes {
					r.Fatalf("after round %d, with fault %d: account %d has used %d; keeper %d says %d, and the operator is told %+v", round, fault, id, bytes, keeper, used, uses[id])
				}
			}
		}
	}
}
