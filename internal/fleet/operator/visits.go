package operator

import (
	"context"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/visits"
)

// Visits returns what the exits have seen of an account, and the errors of those that did not say, by name.
func (o *Operator) Visits(ctx context.Context, id fleet.AccountID) (all visits.Report, missed map[string]error) {
	reports := make([]visits.Report, len(o.exits))
	errs := o.askExits(func(i int, c *directory.Client) (err error) {
		reports[i], err = c.Visits(ctx, id)
		return err
	})
	for _, report := range reports {
		all.Merge(report)
	}
	return all, o.byName(errs)
}
