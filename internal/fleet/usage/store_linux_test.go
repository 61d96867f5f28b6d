package usage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
)

func loaded(t *testing.T, dir string) *Meter {
	m := new(Meter)
	testkit.Check(t, m.Load(january, dir))
	return m
}

func TestUseIsStoredInTheReserveIfNoNewFileCanBe(t *testing.T) {
	dir, m := t.TempDir(), new(Meter)
	Reserve(dir, 0)
	testkit.Check(t, os.Mkdir(filepath.Join(dir, ownFile), 0o700))
	m.Count(january, ada, 20, 1)
	testkit.Check(t, m.Save(january, dir))
	testkit.Check(t, os.Remove(filepath.Join(dir, ownFile)))

	if m = loaded(t, dir); m.Used(january, ada.ID) != 20 {
		t.Fatal("it is lost")
	}
	m.Count(january, ada, 1, 1)
	testkit.Check(t, m.Save(january, dir))
	if used := loaded(t, dir).Used(january, ada.ID); used != 21 {
		t.Errorf("beside an old reserve, used %d", used)
	}
}

func TestUseThatCannotBeStoredIsReportedAndHandedOver(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	dir, old := t.TempDir(), new(Meter)
	old.Count(january, ada, 1, 1)
	testkit.Check(t, old.Save(january, dir))
	free := testkit.FullDisk(t)
	old.Count(january, ada, 20, 0)
	old.Hear(january, 2, old.Watched(january), Packed{}.with(Entry{Account: ada.ID, Month: 300, hour: hourOf(january)}))
	old.Divert()
	err := old.Save(january, dir)
	if free(); err == nil || old.Fault() == nil {
		t.Error("no fault is reported")
	}
	if old.Count(january, ada, 4000, 0); old.Used(january, ada.ID) != 4321 {
		t.Error("no quota holds while the successor starts")
	}
	successor := loaded(t, dir)
	old.Unsaved(january, func(t Tables) { successor.Merge(january, t) })
	successor.Add(january, old.TakeDiverted())
	testkit.Check(t, successor.Save(january, dir))
	if used := loaded(t, dir).Used(january, ada.ID); used != 4321 {
		t.Errorf("used %d", used)
	}
}

func TestALaterVersionIsRefused(t *testing.T) {
	for _, name := range []string{ownFile, heardFile, reserveFile} {
		dir := t.TempDir()
		testkit.Check(t, statefile.Save(filepath.Join(dir, name), fileVersion+1, nil))
		if err := new(Meter).Load(january, dir); !errors.Is(err, statefile.ErrVersion) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
