package device

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func restart(t *testing.T, path string, key byte) *standIns {
	names := new(standIns)
	testkit.Check(t, names.keepIn(path, bytes.Repeat([]byte{key}, 32)))
	t.Cleanup(names.close)
	return names
}

func TestNoStandInIsGivenOutTwice(t *testing.T) {
	path, given := filepath.Join(t.TempDir(), "names"), map[netip.Addr]bool{}
	// Among so many, addresses that were drawn at random would meet ten times.
	for _, key := range []byte{1, 1, 2, 2} {
		names := restart(t, path, key)
		for range 13_000 {
			addr := names.assign(fmt.Sprint(len(given), ".test"))
			if given[addr] {
				t.Fatalf("%v was given out again, after %d", addr, len(given))
			}
			given[addr] = true
		}
		names.close()
	}
}

func TestAStandInSaysNothingOfItsName(t *testing.T) {
	var a, b standIns
	if a.assign("one.test") == b.assign("one.test") && a.assign("two.test") == b.assign("two.test") {
		t.Error("anyone can work a stand-in out")
	}
}

func TestNamesAreTakenOverAndThenReadOnlyWithTheKey(t *testing.T) {
	path, old := filepath.Join(t.TempDir(), "names"), netip.MustParseAddr("243.17.5.9")
	testkit.Check(t, os.WriteFile(path, []byte("243.17.5.9 old.test\n241.0.0.1 torn.te"), 0o600)) // as the last release wrote it
	first := restart(t, path, 1)
	added := first.assign("new.test")
	first.close()
	if text := testkit.Must(os.ReadFile(path)); bytes.Contains(text, []byte(".test")) {
		t.Errorf("the file shows a name:\n%s", text)
	}
	second := restart(t, path, 1)
	for addr, want := range map[netip.Addr]string{old: "old.test", added: "new.test", netip.MustParseAddr("241.0.0.1"): ""} {
		if name, _ := second.lookUp(addr); name != want {
			t.Errorf("%v leads to %q, want %q", addr, name, want)
		}
	}
	second.close()
	if n := restart(t, path, 2).used.Len(); n != 0 {
		t.Errorf("%d names were read without the key", n)
	}
}

func TestAStandInThatIsInUseOutlastsARestartAtAnyMoment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	names := restart(t, path, 1)
	kept := names.assign("kept.test")
	for i := range 3 * maxNames {
		names.assign(fmt.Sprint(i, ".test"))
		if i%(maxNames+maxNames/4) == 0 {
			names.close()
			names = restart(t, path, 1)
		}
		if name, _ := names.lookUp(kept); name != "kept.test" {
			t.Fatalf("after %d names it leads to %q", i, name)
		}
	}
}
