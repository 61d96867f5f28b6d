package names

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestRepeatsAfterEachKindOfRestore(t *testing.T) {
	const names, rounds = 2000, 20
	boot := func(dir string) map[netip.Addr]bool {
		var r Resolver
		r.KeepPlace(dir)
		defer r.Close()
		given := map[netip.Addr]bool{}
		for i := range names {
			given[r.standIns.assign(fmt.Sprint(i, ".test"))] = true
		}
		return given
	}
	totals := map[string]int{}
	count := func(kind string, a, b map[netip.Addr]bool) {
		for addr := range a {
			if b[addr] {
				totals[kind]++
			}
		}
	}
	for range rounds {
		dir, first, second := t.TempDir(), t.TempDir(), t.TempDir()
		boot(dir)
		testkit.Check(t, os.CopyFS(first, os.DirFS(dir)))
		testkit.Check(t, os.CopyFS(second, os.DirFS(dir)))
		saved := testkit.Must(os.ReadFile(filepath.Join(dir, placeFile)))
		lost, restored := boot(dir), boot(first)
		count("a new folder", lost, restored)
		count("the same copy again", restored, boot(second))
		testkit.Check(t, os.WriteFile(filepath.Join(dir, placeFile), saved, 0o600))
		count("in place", lost, boot(dir))
	}
	for kind, total := range totals {
		t.Logf("%s: %d", kind, total/rounds)
	}
}
