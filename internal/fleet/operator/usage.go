package operator

import (
	"context"
	"maps"
	"slices"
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

// UsedBeside returns the accounts that have used an exit which answers, and that are in the same
// part of its table as one of ids. It does not ask the exits that skip names.
func (o *Operator) UsedBeside(ctx context.Context, ids []fleet.AccountID, skip map[string]error) []fleet.AccountID {
	parts, used := map[uint]bool{}, map[fleet.AccountID]bool{}
	for _, id := range ids {
		parts[uint(id%usage.Parts)] = true
	}
	var mu sync.Mutex
	o.askExits(func(i int, c *directory.Client) error {
		if _, skipped := skip[o.exits[i].Name]; skipped {
			return nil
		}
		for part := range parts {
			p, err := c.UsagePart(ctx, part)
			if err != nil {
				return err
			}
			mu.Lock()
			for e := range p.Entries {
				used[e.Account] = true
			}
			mu.Unlock()
		}
		return nil
	})
	return slices.Collect(maps.Keys(used))
}

// NumExits returns how many exits are in service.
func (o *Operator) NumExits() int { return len(o.exits) }
