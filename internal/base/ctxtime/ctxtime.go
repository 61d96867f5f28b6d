// Package ctxtime waits for the clock unless a context ends first.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for d to pass or ctx to end, and reports whether ctx goes on.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep with a time.
func SleepUntil(ctx context.Context, t time.Time) bool { return Sleep(ctx, time.Until(t)) }
