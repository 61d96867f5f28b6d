package authority

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestARepeatFromAnOlderCopyBringsBackNothingThatWasOverruled(t *testing.T) {
	a, set := newNetwork(t, 1), time.Unix(4e9, 0).UTC()
	testkit.Must(a.AddUser("ada", fleet.Account{Expires: set.Add(-time.Hour), QuotaMB: 5}))
	ada := func(in *Authority) User { return testkit.Must(in.FindUsers("ada"))[0] }
	pay := func(in *Authority, key string) bool {
		return testkit.Must(in.Apply(ada(in), Change{Seconds: 1000, Bytes: 1e6, Text: "1000s"}, key))
	}
	backups := []*Authority{copyOf(t, a), copyOf(t, a)}
	pay(a, "refunded")
	testkit.Check(t, a.Amend([]User{ada(a)}, func(terms *fleet.Account) { terms.Expires, terms.QuotaMB = set, 10 }))
	exit := atAnExit(a)
	for i, restored := range backups {
		pay(restored, "refunded")
		pay(restored, string(rune('a'+i))) // a new payment, which does count
		pull(restored, exit)
		if pay(restored, "refunded") {
			t.Error("its key is forgotten")
		}
		testkit.Must(exit.Add(testkit.Must(restored.Entries())...))
		pull(a, exit)
		for _, got := range []fleet.Account{ada(restored).Account, ada(a).Account, exit.Terms(fleet.Account{ID: ada(a).ID})} {
			if added := got.Expires.Sub(set); added != time.Duration(i+1)*1000*time.Second || int(got.QuotaMB) != 11+i {
				t.Errorf("after %d new payments it has gained %s, and has %d MB", i+1, added, got.QuotaMB)
			}
		}
	}
}
