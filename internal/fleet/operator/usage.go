package operator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// Use is what one account has used over the whole fleet. Its Period is the calendar month.
type Use struct {
	sheet.Use
	Sessions int
	// AtLeast says that there may be more, since some exit has not answered or is behind in handing its counts over.
	AtLeast bool
}

// fewAccounts are asked for by id. For more, the exits' whole tables cost less.
const fewAccounts = 10_000

// Usage returns the use of some accounts, or of all that have any if none is given. The errors are
// those of the exits that did not answer, by name. Others keep copies of what those have counted.
func (o *Operator) Usage(ctx context.Context, ids ...fleet.AccountID) (uses map[fleet.AccountID]Use, missed map[string]error) {
	return o.usage(ctx, ids, true)
}

// Glance is Usage without the sessions, and without the counts of the last seconds. No exit waits for another.
func (o *Operator) Glance(ctx context.Context, ids ...fleet.AccountID) map[fleet.AccountID]Use {
	uses, _ := o.usage(ctx, ids, false) // each use says whether an exit is missing
	return uses
}

func (o *Operator) usage(ctx context.Context, ids []fleet.AccountID, publish bool) (uses map[fleet.AccountID]Use, missed map[string]error) {
	var asked usage.Query
	if len(ids) <= fewAccounts {
		asked.Accounts = ids
	}
	var behind [sheet.Shards]bool
	uses = map[fleet.AccountID]Use{}
	var mu sync.Mutex
	unpublished := o.askExits(func(_ int, c *directory.Client) error {
		if !publish {
			return nil
		}
		published, err := c.PublishUse(ctx, asked)
		mu.Lock()
		defer mu.Unlock()
		for id, n := range published.Sessions {
			uses[id] = Use{Use: sheet.Use{Last: sheet.HourOf(time.Now())}, Sessions: uses[id].Sessions + n}
		}
		return err
	})
	// Every exit is asked, since a shard's earlier keepers have it until its new ones do.
	errs := o.askExits(func(i int, c *directory.Client) error {
		for q := asked; unpublished[i] == nil && q.From < sheet.Shards; {
			report, err := c.ReportUse(ctx, q)
			if err != nil {
				return err
			} else if report.Next <= q.From {
				return errors.New("the exit's reply makes no progress")
			}
			mu.Lock()
			for id, use := range report.All {
				uses[id] = Use{Use: use.Max(uses[id].Use), Sessions: uses[id].Sessions}
			}
			for _, s := range report.Behind {
				behind[s%sheet.Shards] = true
			}
			mu.Unlock()
			q.From = report.Next
		}
		return unpublished[i]
	})
	missed = o.byName(errs)
	for _, id := range slices.AppendSeq(slices.Clone(ids), maps.Keys(uses)) {
		use := uses[id]
		use.AtLeast = len(missed) > 0 || behind[sheet.ShardOf(id)]
		uses[id] = use
	}
	return uses, missed
}

// HandOverUse has the exits that answer give their keepers all the counts that those lack, so that any one
// exit can be retired with no loss. It reports false if they have not finished when ctx ends.
func (o *Operator) HandOverUse(ctx context.Context) bool {
	errs := make([]error, len(o.exits))
	for {
		var unfinished atomic.Bool
		errs = o.askExits(func(i int, c *directory.Client) error {
			if errs[i] != nil {
				return errs[i]
			}
			published, err := c.PublishUse(ctx, usage.Query{Retiring: true})
			unfinished.CompareAndSwap(false, published.Unfinished)
			return err
		})
		if ctx.Err() != nil || !unfinished.Load() || !ctxtime.Sleep(ctx, handOverGap) {
			return ctx.Err() == nil
		}
	}
}

// handOverGap lets keepers that had no room write to their disks.
const handOverGap = 500 * time.Millisecond

// NumExits returns how many exits are in service.
func (o *Operator) NumExits() int { return len(o.exits) }
