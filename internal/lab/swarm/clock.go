package swarm

import (
	"context"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
)

// A clock tells the time since a run's start.
type clock struct{ start time.Time }

func (c clock) now() time.Duration              { return time.Since(c.start) }
func (c clock) of(t time.Time) time.Duration    { return t.Sub(c.start) }
func (c clock) date(at time.Duration) time.Time { return c.start.Add(at) }

// sleepUntil reports whether ctx is still alive at that time.
func (c clock) sleepUntil(ctx context.Context, at time.Duration) bool {
	return ctxtime.Sleep(ctx, at-c.now())
}
