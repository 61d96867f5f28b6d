package usage

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func (r *rig) resetAda() fleet.Account {
	terms := fleet.Account{ID: ada.ID, QuotaMB: 1, QuotaIsTotal: true}
	r.locked(func() {
		r.reset = r.reset.Next(time.Now())
		terms.Reset = r.reset
	})
	return terms
}

func (r *rig) expectCharged(terms fleet.Account, bytes uint64, when string) {
	r.Helper()
	for _, e := range r.all() {
		e.Used(terms)
	}
	settle()
	for _, e := range r.all() {
		equal(r.T, when+", an exit's charge", e.Used(terms), bytes)
	}
	equal(r.T, when+", the service's", r.read(ada.ID).Charged(terms, 0), bytes)
	equal(r.T, when+", the operator's", r.uses()[ada.ID].Charged(terms, 0), bytes)
}

func TestAResetGivesBackWhatOnlyADeadExitHadCounted(t *testing.T) {
	withFleet(t, 0, func(r *rig) {
		first := r.start(r.add(), "")
		first.Count(ada.ID, 9000, 0)
		first.close()
		spare := r.start(r.add(), "")
		terms := r.resetAda()
		spare.Count(ada.ID, 20, 0)
		r.expectCharged(terms, 20, "while it is dead")
		r.start(first.self, first.dir)
		r.expectCharged(terms, 20, "once it is back")
		equal(t, "the total", r.read(ada.ID).Total, 9020)
	})
}

func TestEachResetBeginsAPeriodThatOutlivesFolds(t *testing.T) {
	withFleet(t, 5, func(r *rig) {
		keepers, others := r.keepersOf(ada.ID)
		e := r.exit(others[0])
		var terms fleet.Account
		for range 30 {
			e.Count(ada.ID, 100, 0) // which is still pending at the reset
			terms = r.resetAda()
			e.Count(ada.ID, 7, 0)
			time.Sleep(2 * time.Second)
		}
		r.expectCharged(terms, 7, "after many resets")
		e.FoldSoon(sheet.ShardOf(ada.ID))
		r.expectCharged(terms, 7, "after a fold")
		equal(t, "the total", r.read(ada.ID).Total, 30*107)
		if _, bytes := r.exit(keepers[0]).holds(); bytes > 250 {
			t.Errorf("a keeper holds %d bytes", bytes)
		}
	})
}
