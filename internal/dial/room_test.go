package dial

import (
	"net/netip"
	"testing"
	"time"
)

func TestAnInheritedFlowHoldsItsPlaceButDoesNotPutOffThePromise(t *testing.T) {
	const s = time.Second
	ages := []time.Duration{50 * s, 40 * s, 30 * s, 20 * s, 10 * s, 5 * s}
	for flows, want := range map[int]Time{5: 0, 6: Window - 50*s} {
		g := Count{Ages: ages[:flows], Inherited: ages[4:flows]}.Restore(0, 0)
		if got := g.room(0); got != want {
			t.Errorf("with four dials among %d flows there is room at %v, want %v", flows, got, want)
		}
	}
}

func TestASecondChangeOfRouteLeavesTheFirstExplained(t *testing.T) {
	const s = time.Second
	b := NewBudget(0, Gate{}, func() {})
	u := &b.Uplink
	for flow := range mostOpen { // an idle session's flows, silent since the machine's address went
		u.past = append(u.past, span{flow: flow, address: netip.MustParseAddr("192.0.2.1"), verified: s, first: 2 * s, last: 3 * s, unexcusedAt: 3 * s})
	}
	u.Rerouted(4 * s)
	u.nat(0).address, u.nat(0).changed = netip.MustParseAddr("198.51.100.1"), 5*s
	u.Rerouted(25 * s)
	if free := b.binding(25 * s).Free(25 * s); free != Limit {
		t.Errorf("the first network's flows leave the promised dial %d places", free)
	}
}
