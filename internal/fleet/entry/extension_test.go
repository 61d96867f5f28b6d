package entry

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestExtensionsThatCrossBothCountOnce(t *testing.T) {
	expiry := func(row Cells) int64 { return row.Apply(fleet.Account{}, 0).Expires.Unix() }
	set := func(stamp uint64, unix int64) Cell {
		return Cell{Expires, stamp, Term(fleet.Account{Expires: time.Unix(unix, 0)}, Expires)}
	}
	extend := func(row Cells, by Extender, stamp uint64, seconds int64) Cells {
		return row.Merge(NewCells(row.Extension(by, set(stamp, expiry(row)+seconds), uint64(seconds))...))
	}
	for _, stamp := range []uint64{10, 20, 21, 30} {
		row := NewCells(set(Issued, 1000))
		row = extend(row, ByCommands, 20, 100).Merge(extend(row, ByService, stamp, 10))
		for want, got := range map[int64]Cells{1110: row, 1111: extend(row, ByService, 40, 1), 1112: extend(row, ByCommands, 40, 2), 7: row.Merge(NewCells(set(40, 7)))} {
			if expiry(got) != want {
				t.Errorf("with the service's at %d, the expiry is %d, want %d", stamp, expiry(got), want)
			}
		}
	}
}

func TestAnExtensionThatWasOverruledStaysSo(t *testing.T) {
	expiry := func(stamp uint64, unix int64) Cell {
		return Cell{Expires, stamp, Term(fleet.Account{Expires: time.Unix(unix, 0)}, Expires)}
	}
	issued := NewCells(expiry(Issued, 1000))
	folder := issued.Merge(NewCells(issued.Extension(ByCommands, expiry(10, 1365), 365)...))
	folder = folder.Merge(NewCells(folder.Setting([]Cell{expiry(20, 1010)})...))
	paid := NewCells(issued.Extension(ByService, expiry(30, 1030), 30)...)
	if got := folder.Merge(paid).Apply(fleet.Account{}, 0).Expires.Unix(); got != 1040 {
		t.Errorf("the expiry is %d, want 1040", got)
	}
}

func TestAnExtensionFromAnOldViewGivesNoUsedTimeAgain(t *testing.T) {
	expiry := func(row Cells) int64 { return row.Apply(fleet.Account{}, 0).Expires.Unix() }
	cell := func(stamp, unix int64) Cell {
		return Cell{Expires, uint64(stamp), Term(fleet.Account{Expires: time.Unix(unix, 0)}, Expires)}
	}
	extend := func(row Cells, by Extender, now, seconds int64) Cells {
		return row.Merge(NewCells(row.Extension(by, cell(now, max(expiry(row), now)+seconds), uint64(seconds))...))
	}
	issued := NewCells(cell(Issued, 1000))
	paid := extend(extend(issued, ByService, 990, 100), ByService, 1150, 100) // until 1250
	for why, c := range map[string]struct {
		shop     Cells
		at, want int64
	}{
		"within the paid time":     {paid, 1200, 1257},
		"after the paid time":      {paid, 1300, 1307},
		"before a further payment": {extend(paid, ByService, 1240, 100), 1200, 1357},
	} {
		row := c.shop.Merge(extend(issued, ByCommands, c.at, 7))
		if next := extend(row, ByService, c.want-2, 1); expiry(row) != c.want || expiry(next) != c.want+1 {
			t.Errorf("%s, the expiry is %d and then %d, want %d", why, expiry(row), expiry(next), c.want)
		}
	}
}

// expiryCell returns one that is written at a time in Unix seconds.
func expiryCell(at, unix int64) Cell {
	return Cell{Expires, StampAt(uint64(at)*uint64(time.Second)) + 1, Term(fleet.Account{Expires: time.Unix(unix, 0)}, Expires)}
}

func TestAnExtensionThatMissedASettingGivesNoUsedTimeAgain(t *testing.T) {
	issued := NewCells(expiryCell(0, 1000))
	shop := issued.Merge(NewCells(issued.Setting([]Cell{expiryCell(900, 1100)})...))
	shop = shop.Merge(NewCells(shop.Extension(ByService, expiryCell(1090, 1300), 200)...))
	stale := NewCells(issued.Extension(ByCommands, expiryCell(1250, 1257), 7)...)
	if got := shop.Merge(stale).Apply(fleet.Account{}, 0).Expires.Unix(); got != 1307 {
		t.Errorf("the expiry is %d, want 1307", got)
	}
}

func TestACrossedPaymentOfAnEarlierReleaseCountsInFull(t *testing.T) {
	row := NewCells(expiryCell(0, 1000))
	row = row.Merge(NewCells(row.Extension(ByCommands, expiryCell(2000, 2100), 100)...))
	payment := expiryCell(2010, 2130)
	earlier := NewCells(payment, Cell{Field(ByService), payment.Stamp, []byte{30, 100}})
	row = row.Merge(NewCells(row.Extension(ByCommands, expiryCell(2020, 2107), 7)...))
	if got := row.Merge(earlier).Apply(fleet.Account{}, 0).Expires.Unix(); got != 2137 {
		t.Errorf("the expiry is %d, want 2137", got)
	}
}

// expectOneExtensionAfter has a command add 10 s, and repeat that after some steps of a shop that had not heard of it.
func expectOneExtensionAfter(t *testing.T, steps ...string) {
	expiry := func(row Cells) int64 { return row.Apply(fleet.Account{}, 0).Expires.Unix() }
	shop, want := NewCells(expiryCell(0, 1000)), int64(1010)
	command := shop.Merge(NewCells(shop.Extension(ByCommands, expiryCell(1, 1010), 10)...))
	for i, step := range steps {
		switch at := int64(3 + i); step {
		case "hears":
			shop = shop.Merge(command)
		case "sets":
			shop, want = shop.Merge(NewCells(shop.Setting([]Cell{expiryCell(at, 2000)})...)), 2010
		case "ends it":
			shop = shop.Merge(NewCells(shop.Setting([]Cell{expiryCell(at, 500)})...))
		case "renews":
			shop, want = shop.Merge(NewCells(shop.Extension(ByService, expiryCell(at, 2001), 1)...)), 2011
		case "extends":
			shop, want = shop.Merge(NewCells(shop.Extension(ByService, expiryCell(at, expiry(shop)+1), 1)...)), want+1
		}
	}
	row := command.Merge(shop)
	got := expiry(row)
	if row.ExtensionUndone(expiryCell(2, 0).Stamp) {
		got += 10
	}
	if got != want {
		t.Errorf("after the shop %v, a repeat leads to %d, want %d", steps, got, want)
	}
}

func TestARepeatAddsOnlyWhatTheShopHasUndone(t *testing.T) {
	for _, steps := range [][]string{
		{}, {"sets"}, {"extends"}, {"sets", "extends"}, {"extends", "sets"}, {"hears", "extends"}, {"hears", "sets", "extends"}, {"sets", "hears", "extends"},
		{"ends it", "renews"},
	} {
		expectOneExtensionAfter(t, steps...)
	}
}

func TestARepeatAddsNothingThatTheShopHasTakenIntoItsSum(t *testing.T) {
	testkit.KnownIssue(t, "a repeat leads to", "the row no longer says whether the shop heard of the extension before or after its own first one")
	expectOneExtensionAfter(t, "sets", "extends", "hears", "extends")
}
