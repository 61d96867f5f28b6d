package dial

import (
	"os"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// An emptied folder looks like a new client's, which must not wait a minute for its first dial.
func TestTheCountOutlivesItsFolder(t *testing.T) {
	testkit.KnownIssue(t, `dials are free`, "a client whose state folder is emptied forgets its dials, and can make six more in the same minute")
	dir := t.TempDir()
	f, err := OpenFolder(dir)
	testkit.Check(t, err)
	testkit.Check(t, f.SaveGate(new(SpentGate(0)).Count(0)))
	testkit.Check(t, f.Close())
	testkit.Check(t, os.RemoveAll(dir))

	f, err = OpenFolder(dir)
	testkit.Check(t, err)
	defer f.Close()
	if g, _ := f.LoadGate(atZero); g.Free(0) > 0 {
		t.Errorf("%d dials are free", g.Free(0))
	}
}
