package usage

import (
	"encoding/json"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAnUpgradeCountsEveryByteOnce(t *testing.T) {
	dir := t.TempDir()
	var old, successor Meter
	old.Count(january, ada, 1, 1)
	old.Divert()
	old.Count(january, ada, 20, 0)
	old.Resume(january) // the first attempt failed

	old.Divert()
	old.Count(january, ada, 300, 0)
	testkit.Check(t, old.Save(january, dir))
	testkit.Check(t, successor.Load(january, dir))
	for range 2 {
		old.Count(january, ada, 2000, 0)
		successor.Add(january, old.TakeDiverted())
	}
	if used := successor.Used(january, ada.ID); used != 4321 {
		t.Errorf("used %d", used)
	}
}

func TestAnUpgradeWhileTheClockIsWrongLosesNoUse(t *testing.T) {
	wrong := january.AddDate(0, 0, 40)
	for _, before := range []uint64{0, 20} { // what is counted by the wrong clock before the upgrade
		dir := t.TempDir()
		var old, successor Meter
		if old.Count(january, ada, 1, 1); before > 0 {
			old.Count(wrong, ada, before, 0)
		}
		old.Divert()
		testkit.Check(t, old.Save(wrong, dir))
		testkit.Check(t, successor.Load(wrong, dir))
		old.Unsaved(wrong, func(sent Tables) {
			var got Tables
			testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(sent)), &got))
			successor.Merge(wrong, got)
		})
		successor.Count(wrong, ada, 300, 0)
		if used := successor.Used(january, ada.ID); used != 301+before {
			t.Errorf("used %d, want %d", used, 301+before)
		}
	}
}
