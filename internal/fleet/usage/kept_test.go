package usage

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// sweep has a keeper of all accounts fetch what m, the exit 1, has counted.
func sweep(now time.Time, keeper, m *Meter) (pages int) {
	for page := (Page{}); page.Next < Parts; pages++ {
		page = m.Kept(now, Keeper{}, page.Next)
		keeper.HearKept(now, 1, page.Counts)
	}
	return pages
}

func TestAnExitRemembersWhichAccountsHaveAQuota(t *testing.T) {
	var m, handed, loaded, earlier Meter
	dir, free := t.TempDir(), fleet.Account{ID: 8}
	m.Count(january, ada, 900, 0)
	m.Count(january, fleet.Account{ID: free.ID, QuotaMB: 1}, 20, 0)
	m.Count(january, free, 30, 0)
	m.Unsaved(january, func(sent Tables) {
		var got Tables
		testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(sent)), &got))
		handed.Merge(january, got)
	})
	testkit.Check(t, m.Save(january, dir))
	testkit.Check(t, loaded.Load(january, dir))
	testkit.Check(t, os.Remove(filepath.Join(dir, quotaFile)))
	testkit.Check(t, earlier.Load(january, dir))
	for next, want := range map[*Meter]uint64{&m: 0, &handed: 0, &loaded: 0, &earlier: 50} {
		var keeper Meter
		if sweep(january, &keeper, next); keeper.Used(january, ada.ID) != 900 || keeper.Used(january, free.ID) != want {
			t.Errorf("the keeper has %d and %d, want 900 and %d", keeper.Used(january, ada.ID), keeper.Used(january, free.ID), want)
		}
	}
}

func TestAnExitWithNoQuotasHasNothingToBeKept(t *testing.T) {
	var m, loaded Meter
	dir := t.TempDir()
	testkit.Check(t, m.Load(january, dir))
	m.Count(january, fleet.Account{ID: 8}, 30, 0)
	testkit.Check(t, m.Save(january, dir))
	if testkit.Check(t, loaded.Load(january, dir)); loaded.HasKept() {
		t.Error("a restart made it tell of an account with no quota")
	}
}

func TestASweepLowersNoCountAndBringsNoneOfLastMonth(t *testing.T) {
	var before, crashed Meter
	before.Count(january, ada, 900, 0)
	crashed.Count(january, ada, 400, 0)
	keeper, february := keeperOf(&before), january.Add(time.Hour)
	if sweep(january, keeper, &crashed); keeper.Used(january, ada.ID) != 900 {
		t.Errorf("the keeper has %d", keeper.Used(january, ada.ID))
	}
	if keeper.HearKept(february, 1, before.Kept(january, Keeper{}, 0).Counts); keeper.Used(february, ada.ID) != 0 {
		t.Errorf("the next month starts at %d", keeper.Used(february, ada.ID))
	}
}

func TestCountsThatWereGivenBackReachANewKeeper(t *testing.T) {
	var before, wiped, keeper Meter
	before.Count(january, ada, 900, 0)
	wiped.Regain(january, 2, keeperOf(&before).Held(january, 1)[0])
	if sweep(january, &keeper, &wiped); keeper.Used(january, ada.ID) != 900 {
		t.Errorf("the keeper has %d", keeper.Used(january, ada.ID))
	}
}

func TestIdleAccountsComeInPagesAndLeaveRoomForThoseInUse(t *testing.T) {
	var m, keeper, busy Meter
	for id := range fleet.AccountID(maxUnasked) {
		m.Count(january, fleet.Account{ID: 100 + id, QuotaMB: 1}, 1, 0)
	}
	if pages := sweep(january, &keeper, &m); pages != Parts || len(keeper.elsewhere.counts) != maxUnasked/2 {
		t.Errorf("%d pages brought %d counts", pages, len(keeper.elsewhere.counts))
	}
	busy.Count(january, ada, 900, 0)
	if keeper.HearReport(january, 1, busy.Answer(january, 1, &Query{})); keeper.Used(january, ada.ID) != 900 {
		t.Error("no room for an account that is in use")
	}
}
