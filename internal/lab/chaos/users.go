package chaos

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"larchway.example/larchway/internal/ctxtime"
	"larchway.example/larchway/internal/lab/load"
)

// patience outlasts any outage, so that a stream's fate is the tunnel's doing.
const patience = 7 * time.Minute

// Play has u do a seeded jumble of activities until ctx ends, with a mean gap
// between them, beside one connection that stays open. Failures are left to the
// history.
func Play(ctx context.Context, u *load.User, gap time.Duration, seed uint64) {
	u.Timeout = patience
	rng := rand.New(rand.NewPCG(seed, 0))
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { u.Chat(ctx, 4*gap, seed) })
	// A person stops clicking when nothing loads.
	slots := make(chan struct{}, 24)
	for ctxtime.Sleep(ctx, time.Duration(rng.ExpFloat64()*float64(gap))) {
		kind, size, seed := rng.IntN(40), 1+rng.Int64N(1<<(10+rng.IntN(10))), rng.Uint64()
		select {
		case slots <- struct{}{}:
			running.Go(func() {
				_ = act(ctx, u, kind, size, seed)
				<-slots
			})
		default:
		}
	}
}

func act(ctx context.Context, u *load.User, kind int, size int64, seed uint64) error {
	switch {
	case kind < 18:
		return u.Fetch(ctx)
	case kind < 19:
		return u.Page(ctx, load.SmallLayout, seed)
	case kind < 23:
		return u.Download(ctx, 2*size)
	case kind < 27:
		return u.Upload(ctx, size)
	case kind < 30:
		return u.Echo(ctx, size/2+1)
	case kind < 34:
		return u.HalfClose(ctx, size/4, time.Duration(seed%30)*time.Second)
	case kind < 37:
		return u.Cut(ctx, size/4, int64(seed%50_000))
	case kind < 38:
		return u.Call(ctx, 6*time.Second)
	}
	// The user gives up.
	ctx, cancel := context.WithTimeout(ctx, time.Duration(seed%600)*time.Millisecond)
	defer cancel()
	if kind < 39 {
		return u.Download(ctx, 500_000)
	}
	return u.Upload(ctx, 200_000)
}

// gapOf makes the load uneven: the first of a hundred users is some forty times
// as busy as the last, and most are idle for most of the time.
func gapOf(user int) time.Duration {
	return time.Second + time.Duration(user%100)*400*time.Millisecond
}
