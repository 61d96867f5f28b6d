package usage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

var (
	january = time.Date(2030, 1, 31, 23, 40, 0, 0, time.UTC)
	ada     = fleet.Account{ID: 7, QuotaMB: 1}
)

func TestAQuotaCountsEveryExitForOneMonth(t *testing.T) {
	var here, there Meter
	there.Count(january, ada, 300, 0)
	there.Count(january, fleet.Account{ID: 8}, 900, 0)
	here.Count(january, ada, 20, 1)
	for range 2 {
		here.Hear(january, 2, here.Watched(january), there.Select(january, []fleet.AccountID{7, 8}))
	}
	if used, unasked := here.Used(january, 7), here.Used(january, 8); used != 320 || unasked != 0 {
		t.Errorf("used %d, and %d for an account that is not watched", used, unasked)
	}
	if here.Disregard(2); here.Used(january, 7) != 20 {
		t.Error("a retired exit's word still counts")
	}
	here.Hear(january, 3, here.Watched(january), there.Select(january, []fleet.AccountID{7}))
	february := january.Add(time.Hour)
	if used := here.Used(february, 7); used != 0 {
		t.Errorf("the next month starts at %d", used)
	}
	if here.Count(february, ada, 5, -1); here.Used(february, 7) != 5 || here.Watched(february.Add(2*linger)) != nil {
		t.Errorf("used %d, watching %v", here.Used(february, 7), here.watched)
	}
}

func TestTheStoredFormat(t *testing.T) {
	const frozen = `{"version":1,"data":"AAAAAAAAAAcAAAAAAAAAFAAAAAAAAAAUAAgJbwAB"}` + "\n"
	path := filepath.Join(t.TempDir(), "usage.json")
	var before, after Meter
	before.Count(january, ada, 20, 1)
	testkit.Check(t, before.Save(january, filepath.Dir(path)))
	if got := string(testkit.Must(os.ReadFile(path))); got != frozen {
		t.Errorf("wrote %s", got)
	}
	testkit.Check(t, after.Load(january, filepath.Dir(path)))
	got := slices.Collect(after.Part(january, 7).Entries)
	if len(got) != 1 || got[0].Month != 20 || got[0].Sessions != 0 || !got[0].LastUse().Equal(january.Truncate(time.Hour)) {
		t.Errorf("read %+v", got)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add([]byte(Packed{}.with(Entry{Account: ada.ID, Month: 1<<64 - 1, hour: uint32(january.Unix() / 3600)})))
	f.Fuzz(func(t *testing.T, answer []byte) {
		var m Meter
		m.Count(january, ada, 5, 1)
		m.HearReport(january, 2, Report{2: answer, 3: answer})
		if m.Hear(january, 2, m.Watched(january), answer); m.Used(january, ada.ID) < 5 {
			t.Error("another exit's answer lowered the count")
		}
	})
}

func TestAClockThatIsWrongForAWhileLosesNoUse(t *testing.T) {
	for _, days := range []int{40, -40, -20_000} {
		var m Meter
		m.Count(january, ada, 1, 1)
		m.Count(january.AddDate(0, 0, days), ada, 20, 0)
		if m.Count(january, ada, 300, 0); m.Used(january, ada.ID) != 321 {
			t.Errorf("wrong by %d days: used %d", days, m.Used(january, ada.ID))
		}
		march := january.AddDate(0, 0, 40)
		if m.Count(march, ada, 5, 0); m.Used(march, ada.ID) != 5 {
			t.Errorf("wrong by %d days: a later month begins at %d", days, m.Used(march, ada.ID))
		}
	}
}

func TestAClockThatFallsBackIntoTheLastMonthNeitherAddsNorForgivesUse(t *testing.T) {
	var m Meter
	first := time.Date(january.Year(), time.February, 1, 0, 0, 0, 0, time.UTC)
	m.Count(january, ada, 7000, 1)
	m.Count(first.Add(-time.Second), ada, 0, 0)
	for range 2 {
		second, before := first.AddDate(0, 0, 1), m.Used(first.AddDate(0, 0, 1), ada.ID)
		m.Count(second, ada, 300, 0)
		for i, now := range []time.Time{second.AddDate(0, 0, -3), second} {
			if m.Count(now, ada, 1, 0); m.Used(now, ada.ID) != before+301+uint64(i) {
				t.Errorf("on %s it has used %d", now.Format(time.DateOnly), m.Used(now, ada.ID))
			}
		}
	}
}

func TestAFastClockThatIsSetRightAtAMonthsEndForgivesNoUse(t *testing.T) {
	var m Meter
	first := time.Date(january.Year(), time.February, 1, 0, 0, 0, 0, time.UTC)
	m.Count(first.Add(-time.Minute), ada, 7000, 1)
	m.Count(first.Add(time.Minute), ada, 300, 0)
	right := first.Add(-2 * time.Hour)
	if m.Count(right, ada, 1, 0); m.Used(right, ada.ID) != 7301 {
		t.Errorf("it has used %d", m.Used(right, ada.ID))
	}
}

func TestAMonthThatAFastClockShowedEarlyStillBeginsAtZero(t *testing.T) {
	first := time.Date(january.Year(), time.February, 1, 0, 0, 0, 0, time.UTC)
	for _, shown := range []time.Duration{20 * time.Second, 10 * time.Minute, 90 * time.Minute} {
		var m Meter
		m.Count(first.Add(shown), ada, 1, 1)
		m.Count(first.Add(-28*time.Minute), ada, 7000, 0)
		if m.Count(first, ada, 300, 0); m.Used(first, ada.ID) != 300 {
			t.Errorf("after a clock that showed %v of the month, it has used %d", shown, m.Used(first, ada.ID))
		}
	}
}

// restart returns the meter of an exit's next run.
func restart(t *testing.T, m *Meter, dir string, stopped, started time.Time) *Meter {
	next := new(Meter)
	testkit.Check(t, m.Save(stopped, dir))
	testkit.Check(t, next.Load(started, dir))
	return next
}

func TestARestartWhileTheClockIsWrongLosesNoUse(t *testing.T) {
	for _, days := range []int{40, -40, -20_000} {
		wrong := january.AddDate(0, 0, days)
		for name, clocks := range map[string][2]time.Time{"throughout": {wrong, wrong}, "from the start": {january, wrong}, "until the start": {wrong, january}} {
			m, dir := new(Meter), t.TempDir()
			m.Count(january, ada, 1, 0)
			m.Count(clocks[0], ada, 20, 0)
			m = restart(t, m, dir, clocks[0], clocks[1])
			m.Count(clocks[1], ada, 300, 0)
			for range 2 {
				if used := m.Used(january, ada.ID); used != 321 {
					t.Errorf("wrong by %d days, %s: used %d", days, name, used)
				}
				m = restart(t, m, dir, january, january)
			}
		}
	}
}

func TestARestartCarriesNoUseIntoTheNextMonth(t *testing.T) {
	first := time.Date(january.Year(), time.February, 1, 0, 0, 0, 0, time.UTC)
	for _, shown := range []time.Time{january, first.Add(10 * time.Minute), first.AddDate(0, 0, 9)} {
		m, dir := new(Meter), t.TempDir()
		m.Count(january, ada, 1, 0)
		m.Count(shown, ada, 20, 0)
		m.Count(january, ada, 7000, 0)
		m = restart(t, m, dir, first.Add(-time.Minute), first)
		m.Count(first, ada, 300, 0)
		if m = restart(t, m, dir, first, first.Add(time.Hour)); m.Used(first.Add(time.Hour), ada.ID) != 300 {
			t.Errorf("after a clock that showed %v, it has used %d", shown, m.Used(first.Add(time.Hour), ada.ID))
		}
	}
}

func TestAClockThatFallsBackToTheLastMonthsEndForgivesNoUse(t *testing.T) {
	var m Meter
	later := january.AddDate(0, 0, 20)
	m.Count(january.Add(19*time.Minute), ada, 7000, 0) // the month's last minute
	m.Count(later, ada, 300, 0)
	if m.Count(january, ada, 1, 0); m.Used(later, ada.ID) != 301 {
		t.Errorf("it has used %d", m.Used(later, ada.ID))
	}
}
