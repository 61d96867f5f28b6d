package usage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// keeperOf returns a meter that has heard what m, the exit 1, has counted.
func keeperOf(m *Meter) *Meter {
	keeper := new(Meter)
	keeper.Hear(january, 1, []fleet.AccountID{ada.ID}, m.Select(january, []fleet.AccountID{ada.ID}))
	return keeper
}

func TestWhatIsRegainedCountsOnceAndIsStored(t *testing.T) {
	var crashed, m, later Meter
	crashed.Count(january, ada, 900, 0)
	m.Count(january, ada, 400, 0)
	held, dir := keeperOf(&crashed).Held(january, 1)[0], t.TempDir()
	m.Regain(january, 2, held)
	m.Count(january, ada, 5, 0)
	m.Regain(january, 3, held)
	testkit.Check(t, m.Save(january, dir))
	testkit.Check(t, later.Load(january, dir))
	if used, told := later.Used(january, ada.ID), keeperOf(&later).Used(january, ada.ID); used != 905 || told != 905 {
		t.Errorf("used %d, and told of %d", used, told)
	}
	if used := later.Used(january.AddDate(0, 1, 0), ada.ID); used != 0 {
		t.Errorf("used %d in the next month", used)
	}
}

func TestWhatARetiredExitGaveBackIsDroppedForGood(t *testing.T) {
	var m Meter
	m.Count(january, ada, 5, 0)
	m.Regain(january, 2, Packed{}.with(Entry{Account: ada.ID, Month: 900, hour: hourOf(january)}))
	keeper := keeperOf(&m)
	m.Disregard(2)
	keeper.Disregard(2)
	if m.Regain(january, 3, keeper.Held(january, 1)[0]); m.Used(january, ada.ID) != 5 {
		t.Errorf("used %d", m.Used(january, ada.ID))
	}
}

func TestManyCountsAreGivenBackInPages(t *testing.T) {
	var crashed, keeper, m Meter
	for id := range fleet.AccountID(heldPage + 1) {
		crashed.Count(january, fleet.Account{ID: id, QuotaMB: 1}, 1, 0)
	}
	keeper.HearReport(january, 1, crashed.Answer(january, 1, &Query{}))
	pages, size := keeper.Held(january, 1), 0
	for _, page := range pages {
		m.Regain(january, 2, page)
	}
	for part := range uint(Parts) {
		size += len(m.Part(january, part))
	}
	if len(pages) != 2 || size != (heldPage+1)*entrySize {
		t.Errorf("%d pages brought %d entries", len(pages), size/entrySize)
	}
}

func TestAKeepersNextProcessGivesCountsBack(t *testing.T) {
	var wiped Meter
	wiped.Count(january, ada, 900, 0)
	keeper, dir := new(Meter), t.TempDir()
	keeper.Disregard(7)
	keeper.HearReport(january, 1, wiped.Answer(january, 1, &Query{}))
	var handed, loaded Meter
	keeper.Unsaved(january, func(t Tables) { handed.Merge(january, t) })
	testkit.Check(t, keeper.Save(january, dir))
	testkit.Check(t, loaded.Load(january, dir))
	for _, next := range []*Meter{&handed, &loaded} {
		for retired, want := range []uint64{900, 0} { // the second retirement is news
			var m Meter
			next.Disregard(fleet.NodeID(7 + retired))
			if m.Regain(january, 2, next.Held(january, 1)[0]); m.Used(january, ada.ID) != want {
				t.Errorf("used %d, want %d", m.Used(january, ada.ID), want)
			}
		}
	}
}

func TestAKeeperAsksAgainAfterARetirement(t *testing.T) {
	var wiped, m Meter
	wiped.Count(january, ada, 900, 0)
	keeper := keeperOf(&wiped)
	keeper.Disregard(7)
	asked := keeper.Doubted(january, 1)
	keeper.Hear(january, 1, asked, wiped.Select(january, asked))
	if m.Regain(january, 2, keeper.Held(january, 1)[0]); m.Used(january, ada.ID) != 900 || keeper.Doubted(january, 1) != nil {
		t.Errorf("used %d, and still doubts %v", m.Used(january, ada.ID), keeper.Doubted(january, 1))
	}
}

func TestCountsThatTwoKeepersGaveBackOutliveEither(t *testing.T) {
	var wiped Meter
	wiped.Count(january, ada, 900, 0)
	held := keeperOf(&wiped).Held(january, 1)[0]
	for _, order := range [][2]fleet.NodeID{{2, 3}, {3, 2}} {
		var m, restarted Meter
		dir := t.TempDir()
		m.Regain(january, 2, held)
		m.Regain(january, 3, held)
		testkit.Check(t, m.Save(january, dir))
		testkit.Check(t, restarted.Load(january, dir))
		for _, m := range []*Meter{&m, &restarted} {
			both := m.Used(january, ada.ID)
			m.Disregard(order[0])
			one := m.Used(january, ada.ID)
			if m.Disregard(order[1]); both != 900 || one != 900 || m.Used(january, ada.ID) != 0 {
				t.Errorf("used %d with both keepers, %d with one, and %d with none", both, one, m.Used(january, ada.ID))
			}
		}
	}
}

func TestARestartPutsNoKeepersNameToAnothersWord(t *testing.T) {
	var m, restarted Meter
	m.Regain(january, 2, Packed{}.with(Entry{Account: ada.ID, Month: 900, hour: hourOf(january)}))
	keeper, dir := keeperOf(&m), t.TempDir()
	testkit.Check(t, m.Save(january, dir))
	testkit.Check(t, restarted.Load(january, dir))
	restarted.Regain(january, 3, keeper.Held(january, 1)[0])
	if restarted.Disregard(2); restarted.Used(january, ada.ID) != 0 {
		t.Errorf("used %d", restarted.Used(january, ada.ID))
	}
}

func TestUseThatWasGivenBackOutlivesAllWhoGaveIt(t *testing.T) {
	testkit.KnownIssue(t, "an exit that has lost its disk forgives the use from before that, once every exit that gave it back is retired")
	var wiped, m Meter
	wiped.Count(january, ada, 900, 0)
	m.Regain(january, 2, keeperOf(&wiped).Held(january, 1)[0])
	if m.Disregard(2); m.Used(january, ada.ID) != 900 {
		t.Errorf("used %d", m.Used(january, ada.ID))
	}
}

func TestABackupThatIsPutBackAfterAWipeCountsOnce(t *testing.T) {
	for _, backedUp := range []uint64{400, 900} {
		for _, since := range []uint64{0, 5} {
			var lost, m Meter
			backup, dir := t.TempDir(), t.TempDir()
			lost.Count(january, ada, backedUp, 0)
			testkit.Check(t, lost.Save(january, backup))
			lost.Count(january, ada, 900-backedUp, 0)
			m.Regain(january, 2, keeperOf(&lost).Held(january, 1)[0])
			testkit.Check(t, m.Save(january, dir))
			m.Count(january, ada, since, 0)
			next := restart(t, &m, dir, january, january)
			testkit.Check(t, os.Rename(filepath.Join(backup, ownFile), filepath.Join(dir, ownFile)))
			for run := range 3 { // the first began before the backup was put back
				if used := next.Used(january, ada.ID); used != 900+since {
					t.Errorf("with %d backed up and %d since, run %d has %d", backedUp, since, run, used)
				}
				next = restart(t, next, dir, january, january)
			}
		}
	}
}

// usedAfter has a wiped exit regain 900 bytes and count 300 after d, of which store keeps only its own table.
func usedAfter(t *testing.T, d time.Duration, store func(dir string, own Packed) error) uint64 {
	var lost, m, next Meter
	dir, wiped := t.TempDir(), january.Add(-24*time.Hour)
	at := wiped.Add(d)
	lost.Count(wiped, ada, 900, 0)
	m.Regain(wiped, 2, keeperOf(&lost).Held(wiped, 1)[0])
	Reserve(dir, 0)
	testkit.Check(t, m.Save(wiped, dir))
	m.Count(at, ada, 300, 0)
	testkit.Check(t, store(dir, m.table(int(ada.ID%Parts))))
	testkit.Check(t, next.Load(at, dir))
	return next.Used(at, ada.ID)
}

func TestUseSinceAWipeIsNotTakenForABackups(t *testing.T) {
	onAFullDisk := func(dir string, own Packed) error { return fillReserve(filepath.Join(dir, reserveFile), own) }
	if used := usedAfter(t, 0, onAFullDisk); used != 1200 {
		t.Errorf("after a full disk it has %d", used)
	}
	if used := usedAfter(t, time.Hour, saveOwn); used != 1200 {
		t.Errorf("after an earlier release it has %d", used)
	}
}

func TestUseUnderAnEarlierReleaseJustAfterAWipeIsKept(t *testing.T) {
	testkit.KnownIssue(t, "a wiped exit that is put back to an earlier release and upgraded again forgives use of the hour in which it went back")
	if used := usedAfter(t, 0, saveOwn); used != 1200 {
		t.Errorf("it has %d", used)
	}
}
