package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

const (
	// keeperWait is how long a second keeper's figure is waited for, since the first may have been cut off from some counts.
	keeperWait = 200 * time.Millisecond
	// readWait is how long a read waits for all exits, so that its counts need not be lower bounds.
	readWait = time.Second
	// An exit gets up to maxMerged batches in one call. One that is maxQueued behind gets the rest from its peers.
	maxMerged, maxQueued = 8, 64

	checkEvery = 2 * time.Second
)

var (
	errFarBehind = errors.New("an exit is far behind")
	errNoKeeper  = errors.New("no exit that keeps the account's use answers; start the exits that are down, or retire them")
)

// An exit is the way to one that is in service.
type exit struct {
	*directory.Client
	queue   chan *delivery
	polls   chan poll
	stop    context.CancelFunc
	calling atomic.Int64          // when the call under way began, in Unix nanoseconds, or zero
	fault   atomic.Pointer[error] // of the last call

	checked time.Time // when check last called it; guarded by evening

	evening atomic.Bool
	gives   atomic.Bool  // the last exchange of differences succeeded
	evenIn  atomic.Value // the life of the database in which that last got all that the exit had
}

// A delivery is one batch on its way to all exits.
type delivery struct {
	directory.Store
	receipts chan receipt // has room for every exit's
}

type receipt struct {
	from *exit
	sums directory.Sums
	err  error
}

func (e *exit) note(err error) {
	if err == nil {
		e.fault.Store(nil)
	} else {
		e.fault.Store(new(fmt.Errorf("exit %d: %w", e.Exit.ID, err)))
	}
}

// prompt reports whether the exit is likely to answer within so long.
func (e *exit) prompt(within time.Duration) bool {
	began := e.calling.Load()
	return e.fault.Load() == nil && (began == 0 || time.Since(time.Unix(0, began)) < within)
}

func (e *exit) deliverAll(ctx context.Context) {
	defer e.Close()
	for some := takeSome(ctx, e.queue, maxMerged); some != nil; some = takeSome(ctx, e.queue, maxMerged) {
		order := directory.Store{Writer: some[len(some)-1].Writer}
		for _, d := range some {
			order.Entries, order.Ask = append(order.Entries, d.Entries...), append(order.Ask, d.Ask...)
			order.Ends = append(order.Ends, d.Ends...)
		}
		e.calling.Store(time.Now().UnixNano())
		sums, err := e.Store(ctx, order)
		e.calling.Store(0)
		e.note(err)
		for _, d := range some {
			d.receipts <- receipt{e, sums, err}
		}
	}
}

// checkReach fails if fewer than half of the exits pass a test.
func checkReach(exits []*exit, test func(*exit) bool) error {
	if len(exits) > 0 && !reachOf(exits, test).half() {
		_, cause := faults(exits)
		return unavailable(tooFew(exits, cause))
	}
	return nil
}

// check finds out whether the exit can store. It may answer other calls with a full disk.
func (e *exit) check(ctx context.Context) error {
	if e.fault.Load() == nil && time.Since(e.checked) < checkEvery {
		return nil
	}
	_, err := e.Store(ctx, directory.Store{})
	e.checked = time.Now()
	return err
}

// answers reports whether the exit has answered its last call. One that cannot store still grants leases.
func (e *exit) answers() bool {
	fault := e.fault.Load()
	return fault == nil || errors.Is(*fault, directory.ErrRefused)
}

func (e *exit) tookLastCall() bool { return e.fault.Load() == nil }

// isHeard reports whether the database gets what the exit is told, though that may be unable to store it.
func (e *exit) isHeard() bool { return e.tookLastCall() || e.answers() && e.gives.Load() }

func reachOf(exits []*exit, test func(*exit) bool) reach {
	r := reach{of: len(exits)}
	for _, e := range exits {
		if test(e) {
			r.have++
		}
	}
	return r
}

func faults(exits []*exit) (n int, last error) {
	for _, e := range exits {
		if fault := e.fault.Load(); fault != nil {
			n, last = n+1, *fault
		}
	}
	return n, last
}

func tooFew(exits []*exit, cause error) error {
	return fmt.Errorf("fewer than half of the %d exits take its changes: %w", len(exits), cause)
}

// storeAtHalf gives an order to all exits, and returns once half of them have stored it and the accounts' keepers have answered.
// It waits for more than half unless the rest have been failing, since half of two exits is one disk.
// If some use is needed, it also waits a little for the other exits, and longer for a keeper that is down.
// The sums leave out an account for which none answers. They are Behind unless every exit has answered.
func storeAtHalf(ctx context.Context, exits []*exit, order directory.Store, needed []fleet.AccountID) (directory.Sums, error) {
	for end := time.Now().Add(storeLimit); ; order.Entries, order.Ends = nil, nil {
		sums, err := storeOnce(ctx, exits, order, len(needed) > 0)
		if !errors.Is(err, errNoKeeper) {
			return sums, err
		} else if !lacksAny(sums, needed) || time.Now().After(end) || !ctxtime.Sleep(ctx, keeperWait) {
			return sums, nil
		}
	}
}

func lacksAny(sums directory.Sums, ids []fleet.AccountID) bool {
	return slices.ContainsFunc(ids, func(id fleet.AccountID) bool { _, known := sums[id]; return !known })
}

// send gives an order to all exits, and waits for none.
func send(exits []*exit, order directory.Store) *delivery {
	d := &delivery{order, make(chan receipt, len(exits))}
	for _, e := range exits {
		select {
		case e.queue <- d:
		default:
			d.receipts <- receipt{from: e, err: errFarBehind}
		}
	}
	return d
}

func storeOnce(ctx context.Context, exits []*exit, order directory.Store, isRead bool) (directory.Sums, error) {
	d := send(exits, order)
	sums, answers, awaited := directory.Sums{}, map[fleet.AccountID]int{}, slices.Clone(exits)
	answered := func(times int) bool {
		return !slices.ContainsFunc(order.Ask, func(id fleet.AccountID) bool { return answers[id] < times })
	}
	wait := keeperWait
	if isRead {
		wait = readWait
	}
	isPrompt := func(e *exit) bool { return e.prompt(wait) }
	limit := time.After(storeLimit)
	for stored, patience := (reach{of: len(exits)}), time.After(wait); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-limit:
			return nil, tooFew(exits, context.DeadlineExceeded)
		case <-patience:
			patience = nil
		case r := <-d.receipts:
			awaited = slices.DeleteFunc(awaited, func(e *exit) bool { return e == r.from })
			if r.err == nil {
				stored.have++
			} else if !stored.plus(len(awaited)).half() {
				return nil, tooFew(exits, r.err)
			}
			for id, sum := range r.sums {
				if earlier, ok := sums[id]; ok {
					sum = earlier.Max(sum)
				}
				sums[id], answers[id] = sum, answers[id]+1
			}
		}
		failing, _ := faults(awaited)
		wantsCopy := len(order.Entries) > 0 && !stored.most() && failing < len(awaited)
		if !stored.half() || wantsCopy {
			continue
		}
		waitsOn := patience != nil && slices.ContainsFunc(awaited, isPrompt) && (isRead || !answered(2))
		if answered(1) && !waitsOn {
			return bounded(sums, !stored.all()), nil
		} else if failing == len(awaited) {
			return bounded(sums, !stored.all()), errNoKeeper
		}
	}
}

// bounded marks all sums as lower bounds if some exit is missing, since that may hold counts that no other has.
func bounded(sums directory.Sums, missing bool) directory.Sums {
	for id, sum := range sums {
		sum.Behind = sum.Behind || missing
		sums[id] = sum
	}
	return sums
}

// storeLimit allows for one call that fails slowly, and the next.
const storeLimit = 7 * time.Second
