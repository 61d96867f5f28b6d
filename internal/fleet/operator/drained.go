package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
)

// CanDrain reports whether an exit answers, and another would take its sessions.
func (s Survey) CanDrain(name string) bool {
	return slices.ContainsFunc(s.Exits, func(e ExitState) bool { return e.Name == name && e.answered() }) &&
		slices.ContainsFunc(s.Exits, func(e ExitState) bool { return e.Name != name && e.answered() && !e.Load.Draining })
}

// AnswersBesides reports whether any exit but one answers.
func (s Survey) AnswersBesides(name string) bool {
	return slices.ContainsFunc(s.Exits, func(e ExitState) bool { return e.Name != name && e.answered() })
}

// AwaitDrained returns once an exit says that it is draining and has no session.
// It tells progress of each new count.
func (o *Operator) AwaitDrained(ctx context.Context, name string, progress func(sessions int)) error {
	const askEvery, patience = time.Second, 30 * time.Second
	for last, heard := 0, time.Now(); ; {
		exits := o.Survey(ctx).Exits
		i := slices.IndexFunc(exits, func(e ExitState) bool { return e.Name == name })
		if i < 0 {
			return fmt.Errorf("%s is not an exit in service", name)
		}
		switch e := exits[i]; {
		case e.Load.Draining && e.Load.Sessions == 0:
			return nil
		case e.Load.Draining:
			if heard = time.Now(); e.Load.Sessions != last {
				last = e.Load.Sessions
				progress(last)
			}
		case time.Since(heard) < patience:
		case e.Error != "":
			return fmt.Errorf("%s has not answered for %v: %s", name, patience, e.Error)
		default:
			return fmt.Errorf("%s is not draining", name)
		}
		if !ctxtime.Sleep(ctx, askEvery) {
			return fmt.Errorf("%s is still draining: %w", name, ctx.Err())
		}
	}
}
