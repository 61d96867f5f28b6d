package usage

import (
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
