package egress

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/share"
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
	turn turn
	// usersTurns likewise let one of each user's dials queue for turn. The values are turns.
	usersTurns sync.Map
}

// A turn is a lock that is given in the order of asking.
type turn chan struct{}

// take reports false if ctx ends first.
func (t turn) take(ctx context.Context) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (t turn) end() { <-t }

func newSharedDials() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(sharedPerSecond*max(1, runtime.GOMAXPROCS(0)/4)), sharedBurst)
}

// await returns when a dial may start, or with an error if ctx ends first.
func (d *Dials) await(ctx context.Context, user share.User, shared *rate.Limiter) error {
	d.once.Do(func() { d.own, d.turn = rate.NewLimiter(ownPerSecond, ownBurst), make(turn, 1) })
	if d.own.Allow() {
		return nil
	}
	usersTurn, _ := d.usersTurns.LoadOrStore(user, make(turn, 1))
	for _, t := range [...]turn{usersTurn.(turn), d.turn} {
		if !t.take(ctx) {
			return ctx.Err()
		}
		defer t.end()
	}
	return shared.Wait(ctx)
}
