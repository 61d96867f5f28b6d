package chaos

import (
	"context"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/schedule"
)

// patience outlasts any outage, so that a stream's fate is the tunnel's doing.
const patience = 7 * time.Minute

// play has u do the user's activities until ctx ends. Failures are left to the history.
func play(ctx context.Context, u *load.User, user schedule.User) {
	u.Timeout = patience
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { u.Chat(ctx, user.ChatGap(), user.Seed) })
	slots := make(chan struct{}, schedule.MostAtOnce)
	for a := range user.Activities() {
		if !ctxtime.Sleep(ctx, a.After) {
			return
		}
		select {
		case slots <- struct{}{}:
			running.Go(func() {
				_ = act(ctx, u, a)
				<-slots
			})
		default:
		}
	}
}

func act(ctx context.Context, u *load.User, a schedule.Activity) error {
	if a.GiveUp > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.GiveUp)
		defer cancel()
	}
	switch a.Kind {
	case load.Page:
		return u.Page(ctx, load.SmallLayout, a.Seed)
	case load.Download:
		return u.Download(ctx, a.Down)
	case load.Upload:
		return u.Upload(ctx, a.Up)
	case load.Echo:
		return u.Echo(ctx, a.Up)
	case load.HalfClose:
		return u.HalfClose(ctx, a.Up, a.Length)
	case load.Cut:
		return u.Cut(ctx, a.Up, a.Down)
	case schedule.Call:
		return u.Call(ctx, a.Length)
	}
	return u.Fetch(ctx)
}
