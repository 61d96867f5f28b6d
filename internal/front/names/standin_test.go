package names

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func restart(t *testing.T, path string, key byte) *standIns {
	names := new(standIns)
	testkit.Check(t, names.keepIn(path, bytes.Repeat([]byte{key}, 32)))
	t.Cleanup(names.close)
	return names
}

func TestNoStandInIsGivenOutTwice(t *testing.T) {
	testkit.Slow(t)
	path, given := filepath.Join(t.TempDir(), "names"), map[netip.Addr]bool{}
	// Among so many, addresses that were drawn at random would meet often, and the usual ones run out.
	for _, key := range []byte{1, 1, 2, 2} {
		names := restart(t, path, key)
		for range 20_000 {
			addr := names.assign(fmt.Sprint(len(given), ".test"))
			if given[addr] {
				t.Fatalf("%v was given out again, after %d", addr, len(given))
			}
			given[addr] = true
		}
		names.close()
	}
}

func TestAUsualAddressServesAgainOnlyAfterADaysRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "names")
		names, given := new(standIns), map[netip.Addr]bool{}
		const usual = 256 * 254
		for i := range usual {
			given[names.assign(fmt.Sprint(i, ".test"))] = true
		}
		testkit.Check(t, names.keepIn(path, make([]byte, 32)))
		names.close()
		time.Sleep(23 * time.Hour)
		names = restart(t, path, 0)
		spare := names.assign("late.test")
		if len(given) != usual || given[usualRange.Addr()] || !spareRange.Contains(spare) {
			t.Fatalf("after %d addresses came %v", len(given), spare)
		}
		time.Sleep(26 * time.Hour)
		if addr := names.assign("late.test"); !given[addr] {
			t.Errorf("two days later it is at %v", addr)
		}
		if name, _ := names.lookUp(spare); name != "late.test" {
			t.Errorf("its earlier address leads to %q", name)
		}
	})
}

// The file was written by release 0.3, under a key of ones.
func TestAnEarlierReleasesStandInsStillLeadToTheirNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	testkit.Check(t, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/names-v3")), 0o600))
	for range 2 {
		names := restart(t, path, 1)
		if addr := names.assign("kept.test"); !usualRange.Contains(addr) {
			t.Errorf("a guest with Windows is given %v", addr)
		}
		if name, _ := names.lookUp(netip.MustParseAddr("246.40.215.186")); name != "kept.test" {
			t.Errorf("the earlier address leads to %q", name)
		}
		names.close()
	}
}

func TestStandInsAreBoundedAndKeepNamesInUse(t *testing.T) {
	var names standIns
	kept := names.assign("kept.test")
	for i := range 10 * maxNames {
		name := fmt.Sprint(i, ".test")
		addr := names.assign(name)
		if got, _ := names.lookUp(addr); got != name || !IsStandIn(addr) {
			t.Fatalf("%s has %v, which leads to %q", name, addr, got)
		}
		if got, _ := names.lookUp(kept); got != "kept.test" {
			t.Fatalf("after %d names, the one in use leads to %q", i, got)
		}
	}
	if n := names.used.Len(); n > maxNames {
		t.Fatalf("%d names are held", n)
	}
}

func TestStandInsOutlastARestart(t *testing.T) {
	testkit.Slow(t)
	path := filepath.Join(t.TempDir(), "names")
	var before, after standIns
	testkit.Check(t, before.keepIn(path, make([]byte, 32)))
	kept := before.assign("kept.test")
	for i := range 10 * maxNames {
		before.assign(fmt.Sprint(i, ".test"))
		before.lookUp(kept)
	}
	lateName := fmt.Sprint(10*maxNames-960, ".test")
	late := before.assign(lateName)
	if n := strings.Count(string(testkit.Must(os.ReadFile(path))), "\n"); n > maxLines+3 {
		t.Errorf("the file has %d lines", n)
	}
	before.close()
	testkit.Check(t, after.keepIn(path, make([]byte, 32)))
	defer after.close()
	for addr, want := range map[netip.Addr]string{kept: "kept.test", late: lateName} {
		if name, _ := after.lookUp(addr); name != want {
			t.Errorf("%v leads to %q, want %s", addr, name, want)
		}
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
	testkit.Check(t, os.WriteFile(path, []byte("243.17.5.9 old.test\n241.0.0.1 torn.te"), 0o600)) // as release 0.3 wrote it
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
	testkit.Slow(t)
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

func TestTheMachinesOwnAddressIsNoStandIn(t *testing.T) {
	r, free := new(Resolver), netip.MustParseAddr("198.19.7.7")
	var own []netip.Prefix
	for addr := usualRange.Addr(); usualRange.Contains(addr); addr = addr.Next() {
		if addr != free {
			own = append(own, netip.PrefixFrom(addr, 32))
		}
	}
	r.Withhold(own...)
	if first, second := r.standIns.assign("a.test"), r.standIns.assign("b.test"); first != free || !spareRange.Contains(second) {
		t.Errorf("%v and %v were given out", first, second)
	}
}

func TestNoStandInIsOnAGuestsOwnLink(t *testing.T) {
	for _, text := range []string{"198.19.200.1/17", "198.18.0.1/15"} {
		r, subnet := new(Resolver), netip.MustParsePrefix(text)
		r.Withhold(subnet, netip.MustParsePrefix("10.0.0.1/8"))
		for i, addr := 0, (netip.Addr{}); !spareRange.Contains(addr); i++ {
			if addr = r.standIns.assign(fmt.Sprint(i, ".test")); subnet.Contains(addr) {
				t.Fatalf("%v is on the link %v", addr, subnet)
			}
		}
	}
}

// A router's guests keep their addresses while it reboots, and so do a phone's apps while the tunnel's is restarted.
func TestARunThatKnowsNoNamesGivesOutNoAddressOfTheLast(t *testing.T) {
	dir, given := t.TempDir(), map[netip.Addr]bool{}
	for _, count := range []int{3000, 1, 254, 255, 0, 3000} {
		r := new(Resolver)
		r.KeepPlace(dir)
		for range count {
			addr := r.standIns.assign(fmt.Sprint(len(given), ".test"))
			if given[addr] {
				t.Fatalf("%v now leads to another name", addr)
			}
			given[addr] = true
		}
		r.Close()
	}
}

// repeatsAfterARestore returns how many addresses two runs from one copy of a folder both give out.
func repeatsAfterARestore(t *testing.T, names int) int {
	dir, image, given := t.TempDir(), t.TempDir(), map[netip.Addr]bool{}
	boot := func(dir string) {
		var r Resolver
		r.KeepPlace(dir)
		defer r.Close()
		for i := range names {
			given[r.standIns.assign(fmt.Sprint(i, ".test"))] = true
		}
	}
	boot(dir)
	testkit.Check(t, os.CopyFS(image, os.DirFS(dir)))
	boot(dir)
	boot(image)
	return 3*names - len(given)
}

// Chance repeats one in 32,000.
func TestARestoredStateFolderRepeatsAStandInOnlyByChance(t *testing.T) {
	if repeatsAfterARestore(t, 1)+repeatsAfterARestore(t, 1) == 2 {
		t.Error("the first address now leads to another name")
	}
}

func TestARestoredStateFolderRepeatsNoStandIn(t *testing.T) {
	testkit.KnownIssue(t, `lead to another name`, "after a client's state folder is put back from a copy, a stand-in that a guest kept, for a name with a rule or a slow look-up, can by chance lead to another site")
	testkit.Slow(t)
	// Whole blocks repeat, so one restore can be 500 off the mean of about 2,000.
	const ceiling, restores = 2600, 12
	total := 0
	for range restores {
		total += repeatsAfterARestore(t, 8000)
	}
	if n := total / restores; n > ceiling {
		t.Errorf("%d repeats are more than chance", n)
	} else if n > 0 {
		t.Errorf("%d addresses now lead to another name", n)
	}
}

func TestARouterGivesItsGuestsNothingThatARestoreCanRepeat(t *testing.T) {
	r := &Resolver{LANs: nowhere{}, Exit: &internet{hosts: "*"}}
	if got := meaning(t, r, "site.test"); got != "192.0.2.1" {
		t.Errorf("the site has a stand-in for %s", got)
	}
}

func TestASubnetThatHasGoneIsNoLongerWithheld(t *testing.T) {
	r := new(Resolver)
	r.Withhold(usualRange, usualRange)
	r.standIns.assign("a.test")
	if r.Withhold(); !usualRange.Contains(r.standIns.assign("a.test")) {
		t.Error("a guest with Windows still reaches no name")
	}
}
