package exit

import (
	"slices"
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/upgrade"
)

func TestAHeadGivesUpASeatThatHasLeftItsOlderProcess(t *testing.T) {
	t.Parallel()
	const account fleet.AccountID = 7
	r := newRig(t, nil)
	head, next := r.exits[0], r.exits[1]
	o := &older{x: head, link: linkTo(t, func(upgrade.Kind, []byte) error { return nil })}
	olders := &head.family.olders
	olders.mu.Lock()
	olders.all = map[*older]olderReport{o: {}}
	olders.mu.Unlock()
	defer o.Ended(false)
	seat := usage.Seat{ID: 2, Since: 1000, Exit: head.node.ID}
	o.hear(olderReport{Devices: usage.Seats{account: {seat}}})
	o.hear(olderReport{})

	seat.Exit, seat.Until = next.node.ID, 5000
	next.fleet.Usage().Used(fleet.Account{ID: account})
	next.fleet.Usage().Sit(account, seat)
	eventually(t, "the head to hear the new primary", func() bool {
		return slices.Contains(head.fleet.Usage().SitFor(account, nil), seat)
	})
}
