package visits

import (
	"reflect"
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
)

func at(second int64) time.Time { return time.Unix(second, 0).UTC() }

func TestABookIsBoundedAndKeepsItsLatestAccounts(t *testing.T) {
	var b Book
	b.Met(1, at(1), "v5 linux")
	for id := range fleet.AccountID(5 * perPage) {
		b.Heard(id+2, at(2))
		if id%(perPage/2) == 0 {
			b.Heard(1, at(3))
		}
	}
	if n := len(b.recent) + len(b.older); n > 2*perPage || b.Report(2).LastContact != nil {
		t.Errorf("it has %d entries, or the oldest", n)
	}
	for id := range fleet.AccountID(perPage) {
		if b.Report(5*perPage+1-id).LastContact == nil {
			t.Fatalf("it lacks the account that came %d from last", id)
		}
	}
	if r := b.Report(1); r.Client != "v5 linux" {
		t.Errorf("an account that keeps coming has %+v", r)
	}
}

func TestReportsMergeAlikeInEitherOrder(t *testing.T) {
	var a, b Book
	a.Met(1, at(10), "v4\x1b[2J")
	a.Refused(1, Refusal{at(30), "too many", true})
	b.Met(1, at(5), "v3")
	b.Refused(1, Refusal{at(20), "expired", false})
	first, second := a.Report(1), b.Report(1)
	first.AddDevice(Device{"x", "", at(12), at(40)})
	second.AddDevice(Device{"x", "v3", at(5), at(11)})
	second.AddDevice(Device{"y", "v2", at(1), at(9)})
	want := Report{new(at(40)), "v4?[2J", 10_000, &Refusal{at(30), "too many", true}, []Device{{"y", "v2", at(1), at(9)}, {"x", "v3", at(5), at(40)}}}
	for _, order := range [][]Report{{first, second}, {second, first}} {
		var got Report
		got.Merge(order[0])
		got.Merge(order[1])
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
