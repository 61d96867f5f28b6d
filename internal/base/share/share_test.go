package share

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestTableEvictsFromTheLargestHolder(t *testing.T) {
	table := NewTable[string, int]("joins", 8)
	table.Add("ann", -1)
	table.Add("bob", -2)
	for i := range 100 {
		if victim, evicted := table.Add("hog", i); evicted != (i >= 6) || evicted && victim != i-6 {
			t.Fatalf("adding %d evicted %d, %v", i, victim, evicted)
		}
	}
	if victim, _ := table.Add("cat", -3); victim != 94 {
		t.Errorf("a newcomer evicted %d, want the hog's oldest", victim)
	}
	const want = "joins: 8 of 8, 5 held by hog, 95 dropped, last because of hog"
	if got := table.Report().String(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTablePopsInTurns(t *testing.T) {
	table := NewTable[string, int]("queue", 10)
	for i, id := range []string{"a", "a", "a", "b", "c", "b"} {
		table.Add(id, i)
	}
	table.Add("a", 0) // now its newest
	if !table.Remove(4) || table.Remove(4) {
		t.Error("Remove must succeed once")
	}
	var order []int
	for v, ok := table.Pop(); ok; v, ok = table.Pop() {
		order = append(order, v)
	}
	if want := []int{1, 3, 2, 5, 0}; !slices.Equal(order, want) || len(table.holders) > 0 || table.Used() != 0 {
		t.Errorf("popped %v and left %d holders, want %v and none", order, len(table.holders), want)
	}
}

func TestQuotaLeavesRoomForOthers(t *testing.T) {
	quota := NewQuota[string]("bytes", 1000)
	for _, id := range []string{"first", "second"} {
		for quota.Take(id, 10) {
		}
	}
	if a, b := quota.Held("first"), quota.Held("second"); a != 500 || b != 250 {
		t.Errorf("greedy holders got %d and %d, want 500 and 250", a, b)
	}
	if quota.Take("third", 251) || !quota.Take("third", 250) {
		t.Error("a newcomer may have what is left, and no more")
	}
	quota.Release("first", 9999)
	if r := quota.Report(); r.Used != 500 || r.Drops != 3 || r.Blamed != "first" {
		t.Errorf("got %+v", r)
	}
}

func TestSmallHoldersAreNotNamed(t *testing.T) {
	var registry Registry
	quota := NewQuota[netip.Prefix]("slots", 100)
	registry.Add(quota)
	quota.Take(Source(netip.MustParseAddr("192.0.2.1")), 1)
	if r := registry.Reports()[0]; r.Largest != "" || r.Notable() {
		t.Errorf("got %+v", r)
	}
	quota.Take(Source(netip.MustParseAddr("2001:db8:0:1ff::1")), 60)
	if r := registry.Reports()[0]; r.Largest != "2001:db8:0:100::/56" || !r.Notable() {
		t.Errorf("got %+v", r)
	}
}

func TestAGroupGainsNothingByInventingHolders(t *testing.T) {
	table := NewNested[string, int, int]("hellos", 10)
	table.Add("honest", 1, -1)
	table.Add("honest", 1, -2)
	table.Add("honest", 2, -3)
	for i := range 100 {
		if victim, _ := table.Add("liar", i, i); victim < 0 {
			t.Fatalf("the honest group lost %d", victim)
		}
	}
	if r := table.Report(); r.Largest != "liar" || r.Drops != 93 {
		t.Errorf("got %+v", r)
	}
	if _, ok := table.Pop(func(string) bool { return false }); ok {
		t.Error("a group had its turn that may not")
	}
	var turns []int
	for i := 0; table.Used() > 0; i++ {
		if v, _ := table.Pop(func(string) bool { return true }); v < 0 {
			turns = append(turns, i, v)
		}
	}
	if want := []int{0, -1, 2, -3, 4, -2}; !slices.Equal(turns, want) || len(table.groups)+len(table.groupOf) > 0 {
		t.Errorf("turns and values %v, want %v", turns, want)
	}
}

func TestRatesRefillAndForget(t *testing.T) {
	var rates Rates[string]
	take := func(now time.Duration) (n int) {
		for rates.Allow(now, "ann", time.Second, 3) {
			n++
		}
		return n
	}
	burst, later := take(0), take(2*time.Second)
	rates.Refund("ann", time.Second)
	if refunded := take(2 * time.Second); burst != 3 || later != 2 || refunded != 1 {
		t.Errorf("took %d, %d and %d; want 3, 2 and 1", burst, later, refunded)
	}
	if rates.Sweep(5 * time.Second); len(rates.fullAt) > 0 {
		t.Error("a full bucket is remembered")
	}
}
