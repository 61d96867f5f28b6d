package operator

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet/directory"
)

const (
	// stragglerWait is how long Pull waits for the other exits once it has all that one
	// knows which has caught up. An exit that is down must not hold up every command.
	stragglerWait = 500 * time.Millisecond
	// hurriedWait replaces it for commands on accounts, which scripts run by the thousand.
	hurriedWait = 40 * time.Millisecond
	// Such a command calls firstFew exits, since a handshake with each of sixty would take most of its time.
	// It calls the others too if none of those has done what is asked within widenAfter.
	firstFew, widenAfter = 4, 300 * time.Millisecond
	// quorumWait is how long the rest of a quorum is waited for, once one exit has answered.
	quorumWait = 3 * time.Second
)

// ErrNotAwaited is the error of an exit that was not called, or had yet to answer when others had.
var ErrNotAwaited = errors.New("it was not waited for")

// Hurry has Pull, Survey and Publish call only a few exits at first, leaving out those that an earlier
// call missed. Once one has done what is asked, they wait only briefly for the others.
func (o *Operator) Hurry(missed map[string]error) { o.grace, o.missed = hurriedWait, missed }

type uncutKey struct{}

// uncut returns the context of a call in askUntilEnough as it was given to that.
func uncut(ctx context.Context) context.Context { return ctx.Value(uncutKey{}).(context.Context) }

// askUntilEnough is askExits, but once a call has succeeded and says that it is enough, the others have only a grace.
// That is at least as long again as the first took, since the operator's line may be slow. With no grace it waits for all.
// The grace begins only once a quorum has succeeded.
func (o *Operator) askUntilEnough(whole context.Context, grace time.Duration, ask func(ctx context.Context, i int, c *directory.Client) (enough bool, err error)) []error {
	ctx, cancel := context.WithCancelCause(context.WithValue(whole, uncutKey{}, whole))
	defer cancel(nil)
	cut := func() { cancel(ErrNotAwaited) }
	first, began := o.firstToCall(), time.Now()
	widen := time.NewTimer(widenAfter)
	defer widen.Stop()
	var mu sync.Mutex
	awaited, succeeded, widened := len(first), 0, make(chan struct{})
	go func() {
		select {
		case <-widen.C:
			close(widened)
		case <-ctx.Done():
		}
	}()
	return o.askExits(func(i int, c *directory.Client) (err error) {
		if !first[i] {
			select {
			case <-widened:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		enough, err := ask(ctx, i, c)
		mu.Lock()
		defer mu.Unlock()
		if enough && err == nil && grace > 0 {
			widen.Stop()
			succeeded++
			if succeeded == o.quorum() {
				time.AfterFunc(min(max(grace, time.Since(began)), stragglerWait), cut)
			} else if succeeded == 1 {
				time.AfterFunc(max(quorumWait, 4*time.Since(began)), cut)
			}
		}
		if first[i] {
			awaited--
		}
		if awaited == 0 && succeeded > 0 {
			cut()
		} else if awaited == 0 {
			widen.Reset(0)
		}
		if err != nil && errors.Is(context.Cause(ctx), ErrNotAwaited) {
			return ErrNotAwaited
		}
		return err
	})
}

// quorum is how many exits a command tries to reach. The accounts service reads and writes at half of them, so more than half includes one of those.
func (o *Operator) quorum() int {
	if o.service {
		return len(o.exits)/2 + 1
	}
	return 1
}

// HeardQuorum reports whether a call that missed some exits has still reached a quorum.
func (o *Operator) HeardQuorum(missed map[string]error) bool {
	return len(o.exits)-len(missed) >= o.quorum()
}

// firstToCall returns indexes into o.exits.
func (o *Operator) firstToCall() map[int]bool {
	first := map[int]bool{}
	for _, i := range rand.Perm(len(o.exits)) {
		if o.grace == 0 || o.service || len(first) < firstFew && o.missed[o.exits[i].Name] == nil {
			first[i] = true
		}
	}
	return first
}
