package egress

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/fleet"
)

const (
	// A session may dial this much without waiting, which covers a heavy page.
	ownBurst, ownPerSecond = 16, 20
	// What goes beyond that, in all sessions together, takes turns at this rate for
	// each four cores. A dial and its first reply cost up to half a millisecond.
	sharedBurst, sharedPerSecond = 100, 1000
)

// Dials paces one account's connections. Without it, a few sessions that each
// open hundreds at once put seconds of work ahead of everybody else's request.
// The zero value is ready to use.
type Dials struct {
	Account fleet.AccountID

	once sync.Once
	own  *rate.Limiter
	// turn lets one of the session's dials at a time queue at the shared limiter,
	// so that a session waits behind other sessions, not behind all their dials.
	turn sync.Mutex
}

func newSharedDials() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(sharedPerSecond*max(1, runtime.GOMAXPROCS(0)/4)), sharedBurst)
}

// await returns when a dial may start, or with an error if ctx ends first.
func (d *Dials) await(ctx context.Context, shared *rate.Limiter) error {
	d.once.Do(func() { d.own = rate.NewLimiter(ownPerSecond, ownBurst) })
	if d.own.Allow() {
		return nil
	}
	d.turn.Lock()
	defer d.turn.Unlock()
	return shared.Wait(ctx)
}
