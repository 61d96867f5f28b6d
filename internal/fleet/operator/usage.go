package operator

import (
	"context"
	"sync"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/usage"
)

// Usage adds up what the exits have counted for some accounts, or for all if none
// is given. The errors are those of the exits that are left out, by name.
func (o *Operator) Usage(ctx context.Context, ids ...fleet.AccountID) (sums map[fleet.AccountID]usage.Entry, missed map[string]error) {
	sums = map[fleet.AccountID]usage.Entry{}
	var mu sync.Mutex
	add := func(p usage.Packed, err error) error {
		mu.Lock()
		defer mu.Unlock()
		for e := range p.Entries {
			sums[e.Account] = sums[e.Account].Plus(e)
		}
		return err
	}
	errs := o.askExits(func(_ int, c *directory.Client) (err error) {
		if len(ids) > 0 {
			return add(c.UsageOf(ctx, ids))
		}
		for part := uint(0); part < usage.Parts && err == nil; part++ {
			err = add(c.UsagePart(ctx, part))
		}
		return err
	})
	return sums, o.byName(errs)
}

// NumExits returns how many exits are in service.
func (o *Operator) NumExits() int { return len(o.exits) }
