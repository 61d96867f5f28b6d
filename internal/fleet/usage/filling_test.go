package usage

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func TestAKeeperVouchesForNoSumThatItHasYetToBeGiven(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		const accounts, bytes = 40, 1000
		for id := range fleet.AccountID(accounts) {
			r.exit(1).Count(1+id, bytes, 0)
		}
		settle()
		watch := func(after string) {
			vouched := map[fleet.AccountID]int{}
			for range 200 {
				clear(vouched)
				for _, e := range r.all() {
					for id := range fleet.AccountID(accounts) {
						if sum, whole := e.SumOf(1 + id); whole && sum.Total != bytes {
							r.Fatalf("after %s, exit %d vouches for %d bytes", after, e.self, sum.Total)
						} else if whole {
							vouched[id]++
						}
					}
				}
				time.Sleep(100 * time.Millisecond)
			}
			for id := range fleet.AccountID(accounts) {
				if vouched[id] < 2 {
					r.Fatalf("20 s after %s, %d exits vouch for an account", after, vouched[id])
				}
			}
		}
		r.exit(2).crash()
		r.start(2, "")
		watch("a lost disk")

		third, fourth := r.add(), r.add()
		r.start(third, "")
		r.start(fourth, "")
		watch("two new exits")

		r.exit(1).crash()
		r.exit(2).crash()
		r.start(2, "")
		watch("a lost disk while another exit is down")
	})
}

func TestTheLastKeeperVouchesOnlyForADiskThatHadBeenFilled(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		r.exit(2).Count(ada.ID, 1000, 0)
		settle()
		r.exit(2).crash()
		for _, dir := range []string{r.exit(1).dir, ""} {
			r.exit(1).crash()
			r.start(1, dir)
			settle()
			if sum, whole := r.exit(1).SumOf(ada.ID); whole != (dir != "") || whole && sum.Total != 1000 {
				r.Errorf("with the disk %q it has %d bytes, and vouches: %v", dir, sum.Total, whole)
			}
		}
	})
}

func TestAKeeperThatWasAwayVouchesForNoOldCount(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		settle()
		dir := r.exit(1).dir
		r.exit(1).crash()
		r.exit(2).Count(ada.ID, 1000, 0)
		time.Sleep(10 * time.Minute)
		r.exit(2).crash()
		r.start(1, dir)
		settle()
		if sum, whole := r.exit(1).SumOf(ada.ID); whole && sum.Total != 1000 {
			r.Errorf("it vouches for %d bytes", sum.Total)
		}
	})
}

func TestAKeeperThatWasPausedVouchesOnlyOnceItHasCaughtUp(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		expect := func(when string, e *exit, want bool) {
			if sum, whole := e.SumOf(ada.ID); whole != want || whole && sum.Total != 1000 {
				r.Errorf("%s it has %d bytes, and vouches: %v", when, sum.Total, whole)
			}
		}
		settle()
		paused, other := r.exit(1), r.exit(2)
		paused.stop()
		other.Count(ada.ID, 1000, 0)
		time.Sleep(time.Minute)
		other.crash()
		expect("before its first tick", paused, false)
		paused.run()
		settle()
		expect("after the pause", paused, false)
		paused.close()
		restarted := r.start(1, paused.dir)
		settle()
		expect("after a quick restart", restarted, false)
		r.start(2, other.dir)
		settle()
		expect("with the other exit back", restarted, true)
	})
}

func TestAKeeperThatWasCutOffVouchesForNoOldCount(t *testing.T) { expectNoOldCountAfterACut(t, false) }

func TestAKeeperThatWasCutOffWithHalfOfTheRelaysVouchesForNoOldCount(t *testing.T) {
	testkit.KnownIssue(t, `it vouches for 0 bytes`, "an exit that was cut off together with half of the relays gives its old count, if the account's other keepers go down before the cut ends")
	expectNoOldCountAfterACut(t, true)
}

func expectNoOldCountAfterACut(t *testing.T, keepsRelays bool) {
	withFleet(t, 2, func(r *rig) {
		settle()
		r.locked(func() { r.keepsRelays = keepsRelays })
		r.setCut(1, true)
		r.exit(2).Count(ada.ID, 1000, 0)
		time.Sleep(time.Minute)
		r.exit(2).crash()
		r.setCut(1, false)
		settle()
		if sum, whole := r.exit(1).SumOf(ada.ID); whole && sum.Total != 1000 {
			r.Errorf("it vouches for %d bytes", sum.Total)
		}
	})
}

func TestKeepersThatComeBackTogetherVouchForNoOldCount(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("one is wiped: ", wiped), func(t *testing.T) {
			withFleet(t, 3, func(r *rig) {
				settle()
				exits := r.all()
				exits[0].crash()
				exits[1].crash()
				exits[2].Count(ada.ID, 1000, 0)
				settle()
				if exits[2].crash(); wiped {
					exits[1].dir = r.TempDir()
				}
				for _, back := range []int{2, 2, 3} {
					for _, e := range exits[:back] {
						r.start(e.self, e.dir)
					}
					settle()
					for _, e := range r.all() {
						if sum, whole := e.SumOf(ada.ID); whole != (back == 3) || whole && sum.Total != 1000 {
							r.Errorf("with %d back, exit %d has %d bytes, and vouches: %v", back, e.self, sum.Total, whole)
						}
						e.crash()
					}
				}
			})
		})
	}
}

func TestTheLastKeeperVouchesAfterAPauseInWhichNothingWasCounted(t *testing.T) {
	testkit.KnownIssue(t, `it does not vouch`, "after a pause of an account's last running keeper, its use cannot be read until the others are back")
	withFleet(t, 2, func(r *rig) {
		settle()
		r.exit(2).crash()
		last := r.exit(1)
		last.stop()
		settle()
		last.run()
		settle()
		if _, whole := last.SumOf(ada.ID); !whole {
			r.Error("it does not vouch")
		}
	})
}

func TestAKeeperVouchesForNoSumWhileTheMonthTurns(t *testing.T) {
	withFleet(t, 1, func(r *rig) {
		e := r.exit(1)
		e.Count(ada.ID, 1000, 0)
		settle()
		e.stop()
		defer e.Abandon()
		january := e.today.Load().period
		time.Sleep(time.Until(january.To.Time()))

		slow := &e.holdings[sheet.ShardOf(ada.ID)].mu // which holds up the recount, as a disk would
		slow.Lock()
		go e.advance()
		for e.today.Load().period == january {
			runtime.Gosched()
		}
		if sum, whole := e.SumOf(ada.ID); whole || sum.Period != 0 || sum.Total != 1000 {
			r.Errorf("during the recount it has %+v, and vouches: %v", sum, whole)
		}
		slow.Unlock()
		synctest.Wait()
		if sum, whole := e.SumOf(ada.ID); !whole || sum.Period != 0 || sum.Total != 1000 {
			r.Errorf("afterwards it has %+v, and vouches: %v", sum, whole)
		}
	})
}

func TestAWipedKeeperIsGivenTheSheetsThatHaveOnlyJustCome(t *testing.T) {
	withFleet(t, 3, func(r *rig) {
		settle()
		r.exit(1).Count(ada.ID, 1000, 0)
		r.exit(1).Sync(r.Context())
		r.exit(1).crash()
		wiped := r.start(1, "")
		for range 100 {
			if sum, whole := wiped.SumOf(ada.ID); whole && sum.Total != 1000 {
				r.Fatalf("it vouches for %d bytes", sum.Total)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAWipedKeeperThatKnewOfNoOtherExitAtFirstIsFilledAnew(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		r.exit(1).Count(ada.ID, 1000, 0)
		settle()
		r.exit(1).crash()
		r.exit(2).crash()
		r.locked(func() { r.exits = r.exits[:1] })
		wiped := r.open(1, "", false)
		defer wiped.Abandon()
		wiped.advance()
		r.locked(func() { r.exits = r.exits[:2] })
		wiped.advance()
		if sum, whole := wiped.SumOf(ada.ID); whole {
			r.Errorf("it vouches for %d bytes", sum.Total)
		}
	})
}

func TestTwoWipedKeepersVouchForNothingWhileTheThirdIsDown(t *testing.T) {
	expectNoCountOfTwoWiped(t, false)
}

func TestTwoWipedKeepersVouchForNothingThoughTheRelaysAreWipedToo(t *testing.T) {
	testkit.KnownIssue(t, `it vouches for 0 bytes`, "if no node that runs has kept its disk, a dead exit looks like one that has never started")
	expectNoCountOfTwoWiped(t, true)
}

func expectNoCountOfTwoWiped(t *testing.T, relaysToo bool) {
	withFleet(t, 3, func(r *rig) {
		r.exit(3).Count(ada.ID, 1000, 0)
		settle()
		for _, e := range r.all() {
			e.crash()
		}
		if relaysToo {
			r.locked(func() { r.started = nil })
		}
		r.start(1, "")
		r.start(2, "")
		settle()
		if sum, whole := r.exit(1).SumOf(ada.ID); whole && sum.Total != 1000 {
			r.Errorf("it vouches for %d bytes", sum.Total)
		}
	})
}

// manyAccounts are in nearly every arrangement of a few keepers.
const manyAccounts = 300

func (e *exit) countForMany(bytes uint64) {
	for id := range fleet.AccountID(manyAccounts) {
		e.Count(1+id, bytes, 0)
	}
}

// vouchedOfMany returns for how many of those accounts some exit vouches, which must be for so many bytes.
func (r *rig) vouchedOfMany(bytes uint64) int {
	r.Helper()
	settle()
	vouched := map[fleet.AccountID]bool{}
	for _, e := range r.all() {
		for id := range fleet.AccountID(manyAccounts) {
			if sum, whole := e.SumOf(1 + id); whole && sum.Total != bytes {
				r.Fatalf("exit %d vouches for %d bytes, want %d", e.self, sum.Total, bytes)
			} else if whole {
				vouched[id] = true
			}
		}
	}
	return len(vouched)
}

func (r *rig) expectAllVouched(bytes uint64, when string) {
	r.Helper()
	if n := r.vouchedOfMany(bytes); n != manyAccounts {
		r.Errorf("%s, %d accounts of %d are vouched for", when, n, manyAccounts)
	}
}

func TestNoKeeperVouchesWhileTheExitThatServedAloneIsDown(t *testing.T) {
	for _, c := range []struct{ exits, added int }{{1, 3}, {2, 2}, {5, 0}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			withFleet(t, c.exits, func(r *rig) {
				settle()
				alone, others := r.exit(1), r.all()[1:]
				for _, e := range others {
					e.crash()
				}
				alone.countForMany(1000)
				settle()
				alone.crash()
				for _, e := range others {
					r.start(e.self, e.dir)
				}
				for range c.added {
					r.start(r.add(), "")
				}
				r.vouchedOfMany(1000)
				r.start(1, alone.dir)
				r.expectAllVouched(1000, "once it is back")
			})
		})
	}
}

func TestWipedKeepersWaitToHearOfTheOtherExits(t *testing.T) {
	for known := 1; known <= 2; known++ {
		t.Run(fmt.Sprint("their files name ", known), func(t *testing.T) {
			withFleet(t, 3, func(r *rig) {
				r.exit(3).countForMany(1000)
				settle()
				for _, e := range r.all() {
					e.crash()
				}
				r.locked(func() { r.exits, r.behind = r.exits[:known], true })
				for id := range fleet.NodeID(known) {
					r.start(1+id, "")
				}
				settle()
				r.locked(func() { r.exits, r.behind = r.exits[:3], false })
				r.vouchedOfMany(1000)
			})
		})
	}
}

func TestAnExitThatHasNeverStartedHoldsUpNoCount(t *testing.T) {
	withFleet(t, 0, func(r *rig) {
		r.add()
		for range 3 {
			r.start(r.add(), "")
		}
		r.exit(2).countForMany(1000)
		r.expectAllVouched(1000, "in a new network")
		away := r.exit(2)
		away.crash()
		settle()
		r.start(2, away.dir)
		for range 3 {
			r.start(r.add(), "")
		}
		r.expectAllVouched(1000, "after an absence and growth")
	})
}

func TestAnExitMayHaveStartedWhileAllOthersWereAway(t *testing.T) {
	for _, exits := range []int{1, 2, 3, 4} {
		t.Run(fmt.Sprint(exits), func(t *testing.T) {
			withFleet(t, exits, func(r *rig) {
				if exits == 3 { // these never get to vouch before they go
					r.locked(func() { r.behind = true })
					for _, e := range r.all() {
						e.crash()
						r.start(e.self, "")
					}
				}
				settle()
				spare, away := r.add(), r.all()
				for _, e := range away {
					e.crash()
				}
				r.start(spare, "").countForMany(1000)
				settle()
				r.exit(spare).crash()
				r.locked(func() { r.started, r.behind = r.started[:exits], false }) // the relays that it had are down too
				for _, e := range away {
					r.start(e.self, e.dir)
				}
				r.start(r.add(), "")
				r.vouchedOfMany(1000)
			})
		})
	}
}

func TestKeepersThatWereAwayVouchForNothingWhileTheirStandInsAreDown(t *testing.T) {
	withFleet(t, 6, func(r *rig) {
		settle()
		keepers, others := r.keepersOf(ada.ID)
		var away []*exit
		for _, id := range keepers {
			away = append(away, r.exit(id))
			r.exit(id).crash()
		}
		r.exit(others[0]).Count(ada.ID, 1000, 0)
		settle()
		for _, id := range others {
			if sheets, _ := r.exit(id).holds(); sheets > 0 {
				r.exit(id).crash()
			}
		}
		if len(r.all()) == 0 {
			r.Fatal("no exit has stayed")
		}
		for _, e := range away {
			r.start(e.self, e.dir)
		}
		settle()
		if sum, whole := r.exit(keepers[0]).SumOf(ada.ID); whole && sum.Total != 1000 {
			r.Errorf("it vouches for %d bytes", sum.Total)
		}
	})
}

func TestADeadExitHoldsUpOnlyTheCountsThatItKeeps(t *testing.T) {
	for _, change := range []string{"are added", "have been away"} {
		t.Run("the keepers "+change, func(t *testing.T) {
			withFleet(t, 6, func(r *rig) {
				r.exit(1).Count(ada.ID, 1000, 0)
				settle()
				keepers, others := r.keepersOf(ada.ID)
				if change == "are added" {
					r.exit(keepers[0]).crash()
					for ; slices.Min(keepers) <= 6; keepers, _ = r.keepersOf(ada.ID) {
						r.start(r.add(), "")
					}
				} else {
					r.exit(others[0]).crash()
					var dirs []string
					for _, id := range keepers {
						dirs = append(dirs, r.exit(id).dir)
						r.exit(id).crash()
					}
					settle()
					for i, id := range keepers {
						r.start(id, dirs[i])
					}
				}
				settle()
				if sum, whole := r.exit(keepers[0]).SumOf(ada.ID); !whole || sum.Total != 1000 {
					r.Errorf("it has %d bytes, and vouches: %v", sum.Total, whole)
				}
			})
		})
	}
}
