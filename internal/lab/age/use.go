package age

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	// accountsAtOnce bounds the memory that ageing takes.
	accountsAtOnce = 50_000
	// Accounts are unequal. With this spread of the logarithm, the busiest tenth has two fifths of the sessions.
	spread = 1.0
	// meanSession is the mean bytes of a session.
	meanSession = 100e6
)

// keepers are the exits' own counting code, calling each other in memory.
type keepers struct {
	ids   []fleet.NodeID
	byID  map[fleet.NodeID]*usage.Keeper
	shift time.Duration // of their clock
}

type asSeenBy struct {
	*keepers
	self fleet.NodeID
}

func (k *keepers) Exits() []fleet.NodeID          { return k.ids }
func (k *keepers) ResetOf(fleet.AccountID) uint32 { return 0 }
func (k *keepers) HoldOf(fleet.AccountID) uint32  { return 0 }
func (k *keepers) Seized() []fleet.NodeID         { return nil }
func (k *keepers) Revoked(fleet.AccountID) bool   { return false }

func (k asSeenBy) Call(_ context.Context, exit fleet.NodeID, r *usage.Request) (*usage.Reply, error) {
	return k.byID[exit].Serve(k.self, r)
}

// now has no monotonic reading, so that a change of shift passes for time that has gone by.
func (k *keepers) now() time.Time { return time.Now().Round(0).Add(k.shift) }

func (k *keepers) each(f func(fleet.NodeID, *usage.Keeper)) {
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for id, keeper := range k.byID {
		all.Go(func() error {
			f(id, keeper)
			return nil
		})
	}
	_ = all.Wait()
}

// use has every exit count all the earlier months' use in the last of them, and then this month's. It returns the bytes of each.
func use(ctx context.Context, o Options, exits []Exit, accounts []fleet.AccountID) (month, earlier uint64, err error) {
	k := &keepers{byID: map[fleet.NodeID]*usage.Keeper{}}
	k.shift = time.Until(sheet.HourOf(time.Now()).Month().From.Time()) - 24*time.Hour
	for _, e := range exits {
		k.ids = append(k.ids, e.node.ID)
	}
	defer func() {
		for _, keeper := range k.byID {
			err = errors.Join(err, keeper.Fault())
			keeper.Abandon() // each round has ended with all stored
		}
	}()
	for _, e := range exits {
		keeper, err := usage.Open(usage.Config{
			Dir: e.StateDir, Identity: e.node.Identity, Fleet: asSeenBy{k, e.node.ID}, Log: slog.New(slog.DiscardHandler), Now: k.now,
		})
		if err != nil {
			return 0, 0, err
		}
		k.byID[e.node.ID] = keeper
	}
	var byShard [sheet.Shards][]fleet.AccountID
	for _, id := range accounts {
		byShard[sheet.ShardOf(id)] = append(byShard[sheet.ShardOf(id)], id)
	}
	if o.Months > 1 {
		earlier = k.round(ctx, &byShard, o.Sessions*float64(o.Months-1), o.Seed)
	}
	k.shift = 0
	month = k.round(ctx, &byShard, o.Sessions, o.Seed+1)
	return month, earlier, ctx.Err()
}

// round gives the accounts a mean number of sessions each, at exits chosen at random, and returns their bytes.
func (k *keepers) round(ctx context.Context, byShard *[sheet.Shards][]fleet.AccountID, sessions float64, seed uint64) (total uint64) {
	sync := func(times int) {
		for range times {
			k.each(func(_ fleet.NodeID, keeper *usage.Keeper) { keeper.Sync(ctx) })
		}
	}
	sync(2) // so that all agree on the month
	for from := 0; from < sheet.Shards && ctx.Err() == nil; {
		to, n := from, 0
		for ; to < sheet.Shards && n < accountsAtOnce; to++ {
			n += len(byShard[to])
		}
		var sum atomic.Uint64
		k.each(func(exit fleet.NodeID, keeper *usage.Keeper) {
			random := rand.New(rand.NewPCG(seed, uint64(exit)<<16|uint64(from)))
			for s := from; s < to; s++ {
				for _, id := range byShard[s] {
					mean := sessions * weight(id) / float64(len(k.ids))
					if visited := -math.Expm1(-mean); random.Float64() < visited {
						bytes := uint64(mean / visited * meanSession * random.ExpFloat64())
						keeper.Count(id, bytes, 0)
						sum.Add(bytes)
					}
				}
				keeper.FoldSoon(sheet.Shard(s))
			}
		})
		sync(2) // the second finds the sheets stored, and drops them
		total, from = total+sum.Load(), to
	}
	return total
}

// weight is how busy an account is. Its mean is one.
func weight(id fleet.AccountID) float64 {
	uniform := (float64(uint64(id)*0x9e3779b97f4a7c15>>12) + 0.5) / (1 << 52)
	return math.Exp(spread*math.Sqrt2*math.Erfinv(2*uniform-1) - spread*spread/2)
}
