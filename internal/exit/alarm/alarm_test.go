package alarm

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type clock struct{ origin time.Time }

func (c clock) Now() Time                               { return time.Since(c.origin) }
func (clock) AfterFunc(d time.Duration, f func()) Timer { return time.AfterFunc(d, f) }

func TestAlarmsRingOnceAndOnTime(t *testing.T) {
	for alarms, leeway := range map[int]time.Duration{crowd / 2: 0, 20 * crowd: tick} {
		synctest.Test(t, func(t *testing.T) {
			c, rng := clock{time.Now()}, rand.New(rand.NewPCG(1, 2))
			b := New(c, 2)
			want, got := make([]Time, alarms), make([][]Time, alarms)
			for i := range alarms {
				a := &Alarm{Ring: func() { got[i] = append(got[i], c.Now()) }}
				for range 2 {
					want[i] = Time(1 + rng.Int64N(int64(time.Second)))
					b.Set(a, 0, want[i], rng.IntN(2) == 0)
				}
				if i%5 == 0 {
					b.Stop(a)
					want[i] = never
				}
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			for i, due := range want {
				if due == never && got[i] == nil {
					continue
				}
				if len(got[i]) != 1 || got[i][0] < due || got[i][0]-due > leeway {
					t.Fatalf("of %d alarms, one for %v rang at %v", alarms, due, got[i])
				}
			}
		})
	}
}

func TestBulkGivesWayButDoesNotStarve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 2 * bulkTurn
		b := New(clock{time.Now()}, 1)
		var order []bool
		for _, bulk := range []bool{true, false} {
			for range each {
				b.Set(&Alarm{Ring: func() { order = append(order, bulk) }}, 0, time.Second, bulk)
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if first := slices.Index(order, true); len(order) != 2*each || first >= bulkTurn || slices.Contains(order[each+3:], false) {
			t.Errorf("which were bulk: %v", order)
		}
	})
}

func TestSlowAlarmsBringHelpUpToTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, alarms = 3, 10
		b := New(clock{time.Now()}, limit)
		var (
			mu                  sync.Mutex
			ringing, most, rung int
		)
		count := func(n int) {
			mu.Lock()
			defer mu.Unlock()
			ringing += n
			most, rung = max(most, ringing), rung+max(n, 0)
		}
		for range alarms {
			b.Set(&Alarm{Ring: func() { count(1); time.Sleep(time.Second); count(-1) }}, 0, time.Second, false)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if most != limit || rung != alarms {
			t.Errorf("%d rang, and at most %d at once", rung, most)
		}
	})
}

func TestBulkRestsOnlyWhileManyAlarmsAreLate(t *testing.T) {
	var b Bell
	now := Time(0)
	play := func(perReview int, late time.Duration) time.Duration {
		for end := now + 2*time.Second; now < end; now += reviewEvery / Time(perReview) {
			b.strain.note(now, now-late)
		}
		return b.Rest()
	}
	for _, c := range []struct {
		what       string
		perReview  int
		late, want time.Duration
	}{
		{"a busy exit", 10 * crowd, tick, 0},
		{"a few sessions on a slow machine", crowd / 2, 2 * lateAfter, 0},
		{"overload", 10 * crowd, 2 * lateAfter, maxRest},
		{"recovery", 10 * crowd, tick, 0},
		{"starvation", 2, 2 * reviewEvery, maxRest},
	} {
		if got := play(c.perReview, c.late); got != c.want {
			t.Errorf("%s: bulk rests for %v, want %v", c.what, got, c.want)
		}
	}
}
