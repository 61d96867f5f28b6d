package usage

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// read asks every exit that runs, as the accounts service does.
func (r *rig) read(id fleet.AccountID) (sum Holding) {
	exits := r.all()
	for _, e := range exits {
		held, _ := e.SumOf(id)
		sum = sum.Max(held)
	}
	sum.Behind = sum.Behind || len(exits) < len(wire{rig: r}.Exits())
	return sum
}

// manyAccounts are in nearly every arrangement of a few keepers.
const manyAccounts = 40

// watch fails if a read within 30 s is too high, or is too low and not called a bound. It returns how many are exact in the end.
func (r *rig) watch(bytes uint64, when string) (exact int) {
	r.Helper()
	for range 100 {
		exact = 0
		for id := range fleet.AccountID(manyAccounts) {
			if sum := r.read(1 + id); sum.Total > bytes || sum.Total < bytes && !sum.Behind {
				r.Fatalf("%s, a read gives %+v, want %d", when, sum, bytes)
			} else if !sum.Behind {
				exact++
			}
		}
		time.Sleep(300 * time.Millisecond)
	}
	return exact
}

// Each round counts at an exit while some others are down or cut off, and then brings all back, one of them wiped, or adds more.
func TestAReadIsRightOrIsCalledABound(t *testing.T) {
	for seed := range uint64(8) {
		t.Run("", func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			withFleet(t, 2+int(seed%4), func(r *rig) {
				var total uint64
				for range 3 {
					exits := r.all()
					random.Shuffle(len(exits), func(i, j int) { exits[i], exits[j] = exits[j], exits[i] })
					serving, away := exits[0], exits[1:2+random.IntN(len(exits)-1)]
					for _, e := range away {
						e.crash()
					}
					r.setCut(serving.self, random.IntN(2) == 0)
					for id := range fleet.AccountID(manyAccounts) {
						serving.Count(1+id, 1000, 0)
					}
					total += 1000
					settle()
					serving.crash()
					if random.IntN(2) == 0 && len(exits) <= keepersPerShard {
						away[0].dir = "" // the exit that has served holds all too
					}
					for _, e := range away {
						r.start(e.self, e.dir)
					}
					for range random.IntN(2) {
						r.start(r.add(), "")
					}
					r.watch(total, "while the exit that has served is down")
					r.setCut(serving.self, true)
					r.start(serving.self, serving.dir)
					r.watch(total, "while it is cut off")
					r.setCut(serving.self, false)
					if exact := r.watch(total, "once it is back"); exact != manyAccounts {
						r.Fatalf("in a sound fleet, %d reads of %d are exact", exact, manyAccounts)
					}
				}
			})
		})
	}
}

// Here every exit runs during the reads, so only what the exits say themselves can make one a bound.
func TestAReadIsRightOrIsCalledABoundAsExitsReturn(t *testing.T) {
	type absence struct{ leave, comeBack func(*rig, *exit) }
	crash := func(_ *rig, e *exit) { e.crash() }
	absences := map[string]absence{
		"paused":  {func(_ *rig, e *exit) { e.stop() }, func(_ *rig, e *exit) { e.run() }},
		"cut off": {func(r *rig, e *exit) { r.setCut(e.self, true) }, func(r *rig, e *exit) { r.setCut(e.self, false) }},
		"crashed": {crash, func(r *rig, e *exit) { r.start(e.self, e.dir) }},
		"wiped":   {crash, func(r *rig, e *exit) { r.start(e.self, "") }},
	}
	for name, a := range absences {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				withFleet(t, size, func(r *rig) {
					serving, away := r.exit(3), []*exit{r.exit(1), r.exit(2)}
					count := func() {
						for id := range fleet.AccountID(manyAccounts) {
							serving.Count(1+id, 1000, 0)
						}
						time.Sleep(time.Minute)
					}
					count()
					for _, e := range away {
						a.leave(r, e)
					}
					count()
					r.setCut(serving.self, true)
					for _, e := range away {
						a.comeBack(r, e)
					}
					r.watch(2000, "while the exit that has served is cut off")
					r.setCut(serving.self, false)
					if exact := r.watch(2000, "once all have met"); exact != manyAccounts {
						r.Fatalf("in a sound fleet, %d reads of %d are exact", exact, manyAccounts)
					}
				})
			})
		}
	}
}

func TestASumIsABoundUntilItIsWorkedOutForTheNewMonth(t *testing.T) {
	withFleet(t, 1, func(r *rig) {
		e := r.exit(1)
		e.Count(ada.ID, 1000, 0)
		settle()
		e.stop()
		defer e.Abandon()
		february := e.today.Load().period.To.Month()
		time.Sleep(time.Until(february.From.Time()))
		e.today.Store(&today{hour: february.From, period: february})
		if sum, _ := e.SumOf(ada.ID); !sum.Behind || sum.Period != 0 || sum.Total != 1000 {
			r.Errorf("before the recount it has %+v", sum)
		}
		_ = e.recount(sheet.ShardOf(ada.ID), february)
		if sum, _ := e.SumOf(ada.ID); sum.Behind || sum.Period != 0 || sum.Total != 1000 {
			r.Errorf("afterwards it has %+v", sum)
		}
	})
}
