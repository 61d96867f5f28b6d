package usage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAnApplicationWaitsOnlyForADeviceThatIsSilent(t *testing.T) {
	testkit.Slow(t)
	for _, c := range []struct {
		other       string
		limit       int
		lost, waits bool
	}{{"answers", 1, true, false}, {"answers", 2, false, false}, {"has left", 1, false, false}, {"has crashed", 1, false, true}} {
		t.Run(c.other, func(t *testing.T) {
			withFleet(t, 5, func(r *rig) {
				_, others := r.keepersOf(ada.ID)
				first, second := r.exit(others[0]), r.exit(others[1])
				older := Seat{ID: 2, Since: time.Now().UnixMilli(), Exit: first.self, Vacant: c.other == "has left"}
				if c.other == "answers" {
					first.OnNews(func(fleet.AccountID) {
						answered := older
						_, answered.Until = older.Contest(first.others(older), c.limit)
						first.Sit(ada.ID, answered)
					})
				}
				first.Used(ada)
				first.Sit(ada.ID, older)
				time.Sleep(3100 * time.Millisecond) // just after the first exit has asked the keepers

				began := time.Now()
				lost, settled := second.apply(c.limit)
				if took := time.Since(began); !settled || lost != c.lost || took > SeatWait/4 != c.waits {
					t.Errorf("with a limit of %d and a device that %s: settled %t and lost %t after %v", c.limit, c.other, settled, lost, took)
				}
			})
		})
	}
}

func (m *Meter) others(s Seat) []Seat {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.othersLocked(ada.ID, s)
}

// A seat that held would keep its client out for SeatLease after a crash.
func TestASeatHoldsOnlyAgainstADeviceTooMany(t *testing.T) {
	var m Meter
	first, second := Seat{ID: 2, Since: 1000}, Seat{ID: 4, Since: 3000}
	m.Apply(ada.ID, Seat{ID: first.ID, Since: 2000}, 1) // a late copy of its Hello
	if _, until := first.Contest(m.Sit(ada.ID, first), 1); until != 0 {
		t.Error("it holds against its own application")
	}
	m.Apply(ada.ID, second, 2)
	m.Sit(ada.ID, second)
	if _, until := first.Contest(m.Sit(ada.ID, first), 2); until != 0 {
		t.Error("it holds against a device for which there is room")
	}
}

// apply asks for a seat as an exit does for a Hello.
func (m *Meter) apply(limit int) (lost, settled bool) {
	m.Used(ada)
	for began := time.Now(); !settled && time.Since(began) < 2*SeatWait; time.Sleep(10 * time.Millisecond) {
		lost, settled = m.Apply(ada.ID, Seat{ID: 4, Since: time.Now().UnixMilli()}, limit)
	}
	return lost, settled
}

func TestAKeeperThatHasJustStartedAdmitsNoDeviceTooMany(t *testing.T) {
	withFleet(t, 2, func(r *rig) {
		keepers, _ := r.keepersOf(ada.ID)
		first, now := r.exit(keepers[0]), time.Now()
		first.Used(ada)
		first.Sit(ada.ID, Seat{ID: 2, Since: now.UnixMilli(), Until: now.Add(SeatLease).UnixMilli()})
		time.Sleep(5100 * time.Millisecond)
		if lost, _ := r.exit(keepers[1]).upgrade(func() {}).apply(1); !lost {
			t.Error("it was admitted")
		}
	})
}

func TestAnApplicationWaitsAgainForANewRival(t *testing.T) {
	var m Meter
	m.Apply(ada.ID, Seat{ID: 4, Since: 1000}, 1)
	m.Sit(ada.ID, Seat{ID: 2, Since: 5000})
	if _, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 9000}, 1); settled {
		t.Error("the rival had no time to answer")
	}
}

func TestOnlyOneOfTwoDevicesThatStartTogetherIsAdmitted(t *testing.T) {
	var m Meter
	m.Apply(ada.ID, Seat{ID: 2, Since: 1000}, 1)
	if lost, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 1001}, 1); settled && !lost {
		t.Error("both were")
	}
}

// startDevices has a device apply at each of some exits in turn, and returns how many were admitted and
// the longest wait. Each client is 100 ms from its exit, and answers every roll call.
func startDevices(at []*Meter, exits []fleet.NodeID, gap time.Duration, limit int) (admitted int, longest time.Duration) {
	const poll, roundTrip = 10 * time.Millisecond, 200 * time.Millisecond
	seats, settled := make([]Seat, len(at)), make([]bool, len(at))
	for began := time.Now(); time.Since(began) < 2*claimLife; time.Sleep(poll) {
		for i, m := range at {
			s, now, waited := &seats[i], time.Now(), time.Since(began)-time.Duration(i)*gap
			if !settled[i] && waited >= 0 {
				m.Used(ada)
				seat, lost := Seat{ID: uint64(100 - 2*i), Since: now.UnixMilli(), Exit: exits[i]}, false
				if lost, settled[i] = m.Apply(ada.ID, seat, limit); settled[i] && !lost {
					seat.Since += roundTrip.Milliseconds()
					*s, admitted = seat, admitted+1
				}
				longest = max(longest, waited)
			} else if s.ID != 0 && now.UnixMilli() >= s.Since {
				_, until := s.Contest(m.others(*s), limit)
				s.Until = max(s.Until, until)
				m.Sit(ada.ID, *s)
			}
		}
	}
	return admitted, longest
}

func TestDevicesThatStartTogetherAtAnyExitsFillTheLimitExactly(t *testing.T) {
	testkit.Slow(t)
	for _, places := range [][]int{{0, 0}, {0, 1}, {0, 3}, {3, 4}, {0, 1, 2}, {2, 3, 4}} { // the first three are the keepers
		for _, gap := range []time.Duration{0, 100 * time.Millisecond} {
			for limit := 1; limit <= 2; limit++ {
				t.Run(fmt.Sprint(places, gap, limit), func(t *testing.T) {
					withFleet(t, 5, func(r *rig) {
						keepers, others := r.keepersOf(ada.ID)
						var at []*Meter
						var exits []fleet.NodeID
						for _, place := range places {
							e := r.exit(slices.Concat(keepers, others)[place])
							at, exits = append(at, &e.Meter), append(exits, e.self)
						}
						time.Sleep(5100 * time.Millisecond)
						admitted, longest := startDevices(at, exits, gap, limit)
						if admitted != limit || longest >= SeatWait || limit == len(places) && longest >= refusalWait {
							t.Errorf("%d were admitted, and one waited %v", admitted, longest)
						}
					})
				})
			}
		}
	}
}

func TestAnApplicationThatCameToNothingHoldsUpNobodyForLong(t *testing.T) {
	var crashed, refused Meter
	crashed.Apply(ada.ID, Seat{ID: 2, Since: 1000}, 1)
	if lost, settled := crashed.Apply(ada.ID, Seat{ID: 4, Since: 1000 + claimLife.Milliseconds()}, 1); lost || !settled {
		t.Error("a client that never took its seat still keeps another waiting")
	}
	refused.Sit(ada.ID, Seat{ID: 2, Since: 1000, Until: 30000})
	refused.Apply(ada.ID, Seat{ID: 4, Since: 5000}, 1)
	refused.Sit(ada.ID, Seat{ID: 2, Since: 1000, Vacant: true})
	if lost, settled := refused.Apply(ada.ID, Seat{ID: 6, Since: 5500}, 1); lost || !settled {
		t.Error("a device that moves waits for one that was refused")
	}
}

func TestADeviceKeepsItsPlaceWhileItChangesExits(t *testing.T) {
	expectAPlaceKeptFor(t, time.Second)
}

func TestADeviceOfAnEarlierReleaseKeepsItsPlaceThoughItIsSlowToChangeExits(t *testing.T) {
	testkit.KnownLimit(t, `had been refused took it after 1\.7\d*s`, "a client of an earlier release that is slow to change exits can lose its place to another device")
	expectAPlaceKeptFor(t, 3*time.Second)
}

func TestADeviceKeepsItsPlaceThoughItIsSlowToChangeExits(t *testing.T) {
	expectAPlaceHeldThroughAMove(t, Seat{ID: 4, Device: 8, WasRefused: true})
}

func TestADeviceKeepsItsPlaceFromAClientOfAnEarlierRelease(t *testing.T) {
	expectAPlaceHeldThroughAMove(t, Seat{ID: 4})
}

// expectAPlaceHeldThroughAMove has another device ask throughout a move of two minutes, in which the old session answers roll calls.
func expectAPlaceHeldThroughAMove(t *testing.T, extra Seat) {
	var m Meter
	old, now := Seat{ID: 2, Device: 7, Since: 1000, Vacant: true, Kept: true}, int64(9000)
	for ; now < 129_000; now += 10 {
		_, until := old.Contest(m.Sit(ada.ID, old), 1)
		old.Until, extra.Since = max(old.Until, until), now
		if lost, settled := m.Apply(ada.ID, extra, 1); settled && !lost {
			t.Fatalf("another device took it after %v", time.Duration(now-9000)*time.Millisecond)
		}
	}
	next := Seat{ID: 6, Device: old.Device, Follows: old.ID, Since: now}
	if lost, settled := m.Apply(ada.ID, next, 1); lost || !settled {
		t.Errorf("for its next session, lost is %t, and settled %t", lost, settled)
	}
	next.Since = old.Since
	if lost, _ := next.Contest(m.Sit(ada.ID, next), 1); lost {
		t.Error("its next session lost to its last")
	}
}

func TestADevicesSessionsCountAsOne(t *testing.T) {
	for name, device := range map[string]uint64{"the last names its device": 7, "the last is at an exit of an earlier release": 0} {
		last := Seat{ID: 2, Device: device, Since: 1000, Until: 30000}
		next := Seat{ID: 6, Device: 7, Follows: last.ID, Since: 1000, Until: 30000}
		second := Seat{ID: 4, Device: 8, Since: 2000}
		if lost, _ := next.Contest([]Seat{last}, 1); lost {
			t.Errorf("when %s, it keeps the next out", name)
		}
		if lost, _ := second.Contest([]Seat{last, next}, 2); lost {
			t.Errorf("when %s, the two fill a limit of two", name)
		}
		if lost, _ := second.Contest([]Seat{last, next}, 1); !lost {
			t.Errorf("when %s, the two leave room under a limit of one", name)
		}
	}
}

func TestANewcomerWaitsForTheNextSessionOfADeviceThatHasLeftItsLast(t *testing.T) {
	var m Meter
	m.Apply(ada.ID, Seat{ID: 6, Device: 7, Follows: 2, Since: 5000}, 1)
	m.Sit(ada.ID, Seat{ID: 2, Device: 7, Since: 1000, Vacant: true})
	if _, settled := m.Apply(ada.ID, Seat{ID: 4, Device: 8, Since: 5100}, 1); settled {
		t.Error("it did not wait")
	}
}

func meterWithAPlaceJustLeft() *Meter {
	m := new(Meter)
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000, Until: 30000})
	m.Apply(ada.ID, Seat{ID: 4, Since: 5000}, 1)
	m.Apply(ada.ID, Seat{ID: 4, Since: 5000 + refusalWait.Milliseconds()}, 1)
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000, Until: 30000, Vacant: true}) // its exit has told it to leave
	return m
}

func expectAPlaceKeptFor(t *testing.T, move time.Duration) {
	m, now := meterWithAPlaceJustLeft(), int64(9000)
	for ; now < 9000+move.Milliseconds(); now += 10 {
		if lost, settled := m.Apply(ada.ID, Seat{ID: 4, Since: now, WasRefused: true}, 1); settled && !lost {
			t.Errorf("a device that had been refused took it after %v", time.Duration(now-9000)*time.Millisecond)
			return
		}
	}
	if lost, settled := m.Apply(ada.ID, Seat{ID: 6, Since: now}, 1); lost || !settled {
		t.Errorf("for its next session, lost is %t, and settled %t", lost, settled)
	}
}

func TestADeviceKeepsItsPlaceThoughItLeavesBeforeItHasAnswered(t *testing.T) {
	var m Meter
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000})
	m.Apply(ada.ID, Seat{ID: 4, Since: 5000, WasRefused: true}, 1)
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000, Vacant: true})
	if lost, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 5100, WasRefused: true}, 1); settled && !lost {
		t.Error("a device that had been refused took it")
	}
}

func TestAnApplicationThatWasRefusedHereHidesNoLaterOneElsewhere(t *testing.T) {
	m, next := meterWithAPlaceJustLeft(), Seat{ID: 6, Since: 9000}
	m.hearSeats(Seats{ada.ID: {Seat{ID: 4, Since: 12000, Exit: 2}.application()}}, fromItsExit)
	if _, until := next.Contest(m.Sit(ada.ID, next), 1); until < 12000 {
		t.Error("the session here is not asked to answer it")
	}
}

func TestADeviceThatWasRefusedGetsAPlaceThatStaysFree(t *testing.T) {
	m := meterWithAPlaceJustLeft()
	m.Apply(ada.ID, Seat{ID: 4, Since: 9000, WasRefused: true}, 1)
	for range 2 {
		if lost, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 9000 + SeatWait.Milliseconds(), WasRefused: true}, 1); lost || !settled {
			t.Errorf("lost is %t, and settled %t", lost, settled)
		}
	}
}

func TestADeviceIsNotRefusedForTheSeatThatItHasJustLeft(t *testing.T) {
	var m Meter
	last := Seat{ID: 2, Since: 1000, Until: 30000}
	m.Sit(ada.ID, last)
	if _, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 5000}, 1); settled {
		t.Error("it was refused before the news could come")
	}
	last.Vacant = true
	m.Sit(ada.ID, last)
	if lost, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 5100}, 1); lost || !settled {
		t.Errorf("lost is %t, and settled %t", lost, settled)
	}
}

func TestAFormerPrimaryHearsWhatTheNextSaysOfASeat(t *testing.T) {
	var m Meter
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000})
	m.Cede(ada.ID, Seat{ID: 2, Since: 1000})
	m.hearSeats(Seats{ada.ID: {{ID: 2, Since: 2000, Until: 30000}}}, fromAKeeper)
	m.Apply(ada.ID, Seat{ID: 4, Since: 5000}, 1)
	if lost, _ := m.Apply(ada.ID, Seat{ID: 4, Since: 5000 + refusalWait.Milliseconds()}, 1); !lost {
		t.Error("a device too many can start here")
	}
}

func TestAnOlderProcessHearsADeviceThatAsksAgain(t *testing.T) {
	withFleet(t, 1, func(r *rig) {
		older, own := r.exit(1), Seat{ID: 2, Since: 1000}
		older.Sit(ada.ID, own)
		older.hearSeats(Seats{ada.ID: {Seat{ID: 4, Since: 2000}.application()}}, fromItsExit)
		older.upgrade(func() {})
		for i := range int64(2 * maxSeats) { // at first under the id that it had, and then under new ones
			again := Seat{ID: uint64(4 + 2*i), Since: 50_000 + i}.application()
			older.SetSeats(Seats{ada.ID: {own, again}})
			if _, until := own.Contest(older.Sit(ada.ID, own), 1); until < again.Since+SeatLease.Milliseconds() {
				t.Fatalf("its session does not answer application %d", i)
			}
		}
	})
}

func TestAnApplicationThatWasRefusedWaitsAgainForTheSeatThatRefusedIt(t *testing.T) {
	var m Meter
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000, Until: 40_000})
	m.Apply(ada.ID, Seat{ID: 4, Since: 10_000}, 1)
	if lost, _ := m.Apply(ada.ID, Seat{ID: 4, Since: 11_000}, 1); !lost {
		t.Fatal("it was not refused")
	}
	m.Sit(ada.ID, Seat{ID: 2, Since: 1000}) // as after a failover
	if _, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 25_000}, 1); settled {
		t.Error("the other device had no time to answer")
	}
	if lost, settled := m.Apply(ada.ID, Seat{ID: 4, Since: 27_000}, 1); lost || !settled {
		t.Error("it waits on for a device that is silent")
	}
}

func TestAKeepersLaterWordOfASeatOutranksTheOldWordOfItsExit(t *testing.T) {
	var m Meter
	was, is := Seat{ID: 2, Since: 1000, Exit: 1}, Seat{ID: 2, Since: 1000, Exit: 5}
	hear := func(s Seat, d distance) Seat {
		m.hearSeats(Seats{ada.ID: {s}}, d)
		return m.others(Seat{ID: 4})[0]
	}
	hear(was, fromItsExit)
	m.tick()
	m.tick()
	equal(t, "its exit after a failover", hear(is, fromAKeeper).Exit, is.Exit)
	hear(is, fromItsExit)
	equal(t, "its exit after a keeper's late answer", hear(was, fromAKeeper).Exit, is.Exit)
	answered := is
	answered.Until = 9000 // which its exit has not told this one, since that was only a stand-in
	equal(t, "the seat once its client has answered", hear(answered, fromAKeeper), answered)
}
