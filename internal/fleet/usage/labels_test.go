package usage

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func (r *rig) holdAda(label uint32) { r.locked(func() { r.hold = label }) }

func TestOnlyUseUnderAHoldMarksItAndTheMarkOutlivesFoldsAndRestarts(t *testing.T) {
	withFleet(t, 5, func(r *rig) {
		keepers, others := r.keepersOf(ada.ID)
		e, terms := r.exit(others[0]), r.resetAda()
		for hold := uint32(1); hold <= 30; hold++ {
			before := Labels{terms.Reset.Label(), hold - 1}
			r.holdAda(hold)
			e.CountUnder(before, ada.ID, 10, 0)
			e.Count(ada.ID, 0, 1)
			time.Sleep(2 * time.Second)
		}
		settle()
		equal(t, "the mark with no use since the last hold", r.read(ada.ID).Marked, 0)
		e.Count(ada.ID, 7, 0)
		settle()
		e.FoldSoon(sheet.ShardOf(ada.ID))
		r.expectCharged(terms, 307, "after a fold")
		for _, old := range r.all() {
			old.close()
			r.start(old.self, old.dir)
		}
		equal(t, "the mark", r.read(ada.ID).Marked, 30)
		if _, bytes := r.exit(keepers[0]).holds(); bytes > 250 {
			t.Errorf("a keeper holds %d bytes", bytes)
		}
	})
}

func TestAnOlderProcessPassesOnTheLabelsUnderWhichItCounted(t *testing.T) {
	withFleet(t, 1, func(r *rig) {
		var older Meter
		older.CountUnder(Labels{}, ada.ID, 900, 0)
		terms := r.resetAda()
		r.holdAda(5)
		r.exit(1).CountFor(older.TakePending())
		r.expectCharged(terms, 0, "for earlier bytes")
		equal(t, "the mark for those", r.read(ada.ID).Marked, 0)
		older.CountUnder(Labels{terms.Reset.Label(), 5}, ada.ID, 20, 0)
		r.exit(1).CountFor(older.TakePending())
		r.expectCharged(terms, 20, "for later ones")
		equal(t, "the mark for those", r.read(ada.ID).Marked, 5)
	})
}
