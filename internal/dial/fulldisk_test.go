package dial

import (
	"errors"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAFullDiskReleasesNoDial(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	dir := t.TempDir()
	f := open(t, dir)
	testkit.Check(t, f.SaveGate(Count{Ages: []time.Duration{}}))
	testkit.FullDisk(t)
	if err := f.SaveGate(Count{Ages: make([]time.Duration, Limit)}); !errors.Is(err, ErrUnsaved) {
		t.Errorf("saving: %v", err)
	}
	f.Close()
	if g, _ := open(t, dir).LoadGate(atZero); g.Opens(0, 0) != Window {
		t.Errorf("the next process may dial at %v", g.Opens(0, 0))
	}
}
