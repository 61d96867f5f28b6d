package relay

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/fleet/directory"
)

const (
	// moveGap stays clear of the gap on which the exits insist.
	moveGap = directory.MoveGap + 3*time.Second
	// An address that no client has reached says nothing of the censor: the way to
	// the whole machine may be cut. The first is given up after idleMoveGap, and
	// each further one in a row takes four times as long.
	idleMoveGap = 30 * time.Minute
	// After a failure the wait doubles from firstRetry.
	firstRetry = 10 * time.Second
	maxRetry   = time.Hour
)

// A pace keeps a relay from spending addresses faster than they can help.
type pace struct {
	budget *rate.Limiter
	moved  time.Time // zero until this process has moved
	idle   int       // addresses in a row that were left unused
	served bool      // at the last allow

	failure error
	failed  time.Time
	retry   time.Duration
}

func newPace(perDay int) pace {
	return pace{budget: rate.NewLimiter(rate.Every(24*time.Hour/time.Duration(perDay)), max(perDay/4, 1))}
}

// allow returns nil if a burned relay may try to move now, and else why not.
func (p *pace) allow(now time.Time, served bool) error {
	p.served = served || p.moved.IsZero()
	switch since := now.Sub(p.moved); {
	case p.failure != nil && now.Sub(p.failed) < p.retry:
		return p.failure
	case since < moveGap:
		return errors.New("it has only just moved")
	case !p.served && since < idleMoveGap<<(2*min(p.idle, 4)):
		return errors.New("no client has reached its new address either, so it waits before it spends another")
	case p.budget.TokensAt(now) < 1:
		return errors.New("it has made as many moves as moves-per-day allows")
	}
	return nil
}

// tried notes the outcome of an attempt that allow let through. A failure is
// charged too, since a hook may have bought an address all the same.
func (p *pace) tried(now time.Time, err error) {
	p.budget.AllowN(now, 1)
	if p.failure = err; err != nil {
		p.failed, p.retry = now, min(max(2*p.retry, firstRetry), maxRetry)
		return
	}
	if p.idle++; p.served {
		p.idle = 0
	}
	p.moved, p.retry = now, 0
}
