package service

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/usage"
)

func TestAnAccountWithNoKeeperFailsOnlyTheJobsThatNeedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kept, unkept fleet.AccountID = 1, 2
		e := &exit{queue: make(chan *delivery, maxQueued)}
		defer close(e.queue)
		go func() {
			for d := range e.queue {
				d.receipts <- receipt{from: e, sums: directory.Sums{kept: {}}}
			}
		}()
		began := time.Now()
		sums, err := storeAtHalf(t.Context(), []*exit{e}, directory.Store{Ask: []fleet.AccountID{kept, unkept}}, []fleet.AccountID{kept})
		if took := time.Since(began); took > keeperWait {
			t.Errorf("it waited %v for a count that no job needs", took)
		}
		for id, want := range map[fleet.AccountID]error{kept: nil, unkept: ErrUnavailable} {
			j := &job{needs: []fleet.AccountID{id}, done: make(chan struct{})}
			if j.finish(sums, err); !errors.Is(j.err, want) {
				t.Errorf("the job for account %d: %v, want %v", id, j.err, want)
			}
		}
	})
}

func TestAReadIsALowerBoundUnlessEveryExitAnswers(t *testing.T) {
	for delay, want := range map[time.Duration]usage.Holding{
		readWait / 2: {Sum: usage.Sum{Total: 9}},
		readWait * 2: {Sum: usage.Sum{Total: 5}, Behind: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			answering := func(after time.Duration, total uint64) *exit {
				e := &exit{queue: make(chan *delivery, 1)}
				go func() {
					d := <-e.queue
					time.Sleep(after)
					d.receipts <- receipt{from: e, sums: directory.Sums{1: {Sum: usage.Sum{Total: total}}}}
				}()
				return e
			}
			ids := []fleet.AccountID{1}
			sums, err := storeAtHalf(t.Context(), []*exit{answering(0, 5), answering(0, 5), answering(delay, 9)}, directory.Store{Ask: ids}, ids)
			if err != nil || sums[1] != want {
				t.Errorf("with an exit that takes %v: %+v, %v", delay, sums[1], err)
			}
			time.Sleep(delay)
		})
	}
}

func TestAChangeWaitsForASecondDiskUnlessThatHasBeenFailing(t *testing.T) {
	const slow = 2 * time.Second
	for fault, want := range map[error]time.Duration{nil: slow, errFarBehind: 0} {
		synctest.Test(t, func(t *testing.T) {
			storing := func(after time.Duration) *exit {
				e := &exit{Client: new(directory.Client), queue: make(chan *delivery, 1)}
				go func() {
					d := <-e.queue
					time.Sleep(after)
					d.receipts <- receipt{from: e}
				}()
				return e
			}
			exits, began := []*exit{storing(0), storing(slow)}, time.Now()
			exits[1].note(fault)
			_, err := storeAtHalf(t.Context(), exits, directory.Store{Entries: [][]byte{{1}}}, nil)
			if took := time.Since(began); err != nil || took != want {
				t.Errorf("beside an exit with the fault %v it took %v: %v", fault, took, err)
			}
			time.Sleep(slow)
		})
	}
}
