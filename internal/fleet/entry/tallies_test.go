package entry

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// These three write what release 0.4 wrote.

func (s Cells) tallying(by extender, expiry Cell, seconds uint64) []Cell {
	_, own, _ := s.tally(by)
	_, known, _ := s.tally(by.other())
	if old, ok := s.Get(Expires); ok {
		to := number(expiry.Value)
		own.skipped += to - min(to, s.mended(old)+seconds)
	}
	expiry.Stamp += (expiry.Stamp + uint64(by)) % 2
	return append(s.increasing(expiry, seconds), Cell{Field(by), expiry.Stamp, uvarints(own.added+seconds, known.added, own.skipped, known.skipped)})
}

func (s Cells) increasing(sum Cell, more uint64) []Cell {
	_, before, _ := s.trace(increaseOf(sum.Field))
	return []Cell{sum, {increaseOf(sum.Field), sum.Stamp, uvarints(before+more, s.SetAt(sum.Field))}}
}

func (s Cells) settingWithTallies(terms []Cell) []Cell {
	_, commands, _ := s.tally(byCommands)
	_, service, _ := s.tally(byService)
	if terms[0].Field == Expires && commands.added+service.added > 0 {
		terms = append(terms, Cell{overruled, terms[0].Stamp, uvarints(commands.added, service.added)})
	}
	return s.Setting(terms)
}

func TestExtensionsThatCrossBothCountOnce(t *testing.T) {
	expiry := func(row Cells) int64 { return row.Apply(fleet.Account{}, 0).Expires.Unix() }
	set := func(stamp uint64, unix int64) Cell {
		return Cell{Expires, stamp, Term(fleet.Account{Expires: time.Unix(unix, 0)}, Expires)}
	}
	extend := func(row Cells, by extender, stamp uint64, seconds int64) Cells {
		return row.Merge(NewCells(row.tallying(by, set(stamp, expiry(row)+seconds), uint64(seconds))...))
	}
	for _, stamp := range []uint64{10, 20, 21, 30} {
		row := NewCells(set(Issued, 1000))
		row = extend(row, byCommands, 20, 100).Merge(extend(row, byService, stamp, 10))
		for want, got := range map[int64]Cells{1110: row, 1111: extend(row, byService, 40, 1), 1112: extend(row, byCommands, 40, 2), 7: row.Merge(NewCells(set(40, 7)))} {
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
	folder := issued.Merge(NewCells(issued.tallying(byCommands, expiry(10, 1365), 365)...))
	folder = folder.Merge(NewCells(folder.settingWithTallies([]Cell{expiry(20, 1010)})...))
	paid := NewCells(issued.tallying(byService, expiry(30, 1030), 30)...)
	if got := folder.Merge(paid).Apply(fleet.Account{}, 0).Expires.Unix(); got != 1040 {
		t.Errorf("the expiry is %d, want 1040", got)
	}
}

func TestAnExtensionFromAnOldViewGivesNoUsedTimeAgain(t *testing.T) {
	expiry := func(row Cells) int64 { return row.Apply(fleet.Account{}, 0).Expires.Unix() }
	cell := func(stamp, unix int64) Cell {
		return Cell{Expires, uint64(stamp), Term(fleet.Account{Expires: time.Unix(unix, 0)}, Expires)}
	}
	extend := func(row Cells, by extender, now, seconds int64) Cells {
		return row.Merge(NewCells(row.tallying(by, cell(now, max(expiry(row), now)+seconds), uint64(seconds))...))
	}
	issued := NewCells(cell(Issued, 1000))
	paid := extend(extend(issued, byService, 990, 100), byService, 1150, 100) // until 1250
	for why, c := range map[string]struct {
		shop     Cells
		at, want int64
	}{
		"within the paid time":     {paid, 1200, 1257},
		"after the paid time":      {paid, 1300, 1307},
		"before a further payment": {extend(paid, byService, 1240, 100), 1200, 1357},
	} {
		row := c.shop.Merge(extend(issued, byCommands, c.at, 7))
		if next := extend(row, byService, c.want-2, 1); expiry(row) != c.want || expiry(next) != c.want+1 {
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
	shop := issued.Merge(NewCells(issued.settingWithTallies([]Cell{expiryCell(900, 1100)})...))
	shop = shop.Merge(NewCells(shop.tallying(byService, expiryCell(1090, 1300), 200)...))
	stale := NewCells(issued.tallying(byCommands, expiryCell(1250, 1257), 7)...)
	if got := shop.Merge(stale).Apply(fleet.Account{}, 0).Expires.Unix(); got != 1307 {
		t.Errorf("the expiry is %d, want 1307", got)
	}
}

func TestACrossedPaymentOfAnEarlierReleaseCountsInFull(t *testing.T) {
	row := NewCells(expiryCell(0, 1000))
	row = row.Merge(NewCells(row.tallying(byCommands, expiryCell(2000, 2100), 100)...))
	payment := expiryCell(2010, 2130)
	earlier := NewCells(payment, Cell{Field(byService), payment.Stamp, []byte{30, 100}})
	row = row.Merge(NewCells(row.tallying(byCommands, expiryCell(2020, 2107), 7)...))
	if got := row.Merge(earlier).Apply(fleet.Account{}, 0).Expires.Unix(); got != 2137 {
		t.Errorf("the expiry is %d, want 2137", got)
	}
}

// expectOneExtensionAfter has a command add 10 s, and repeat that after some steps of a shop that had not heard of it.
func expectOneExtensionAfter(t *testing.T, steps ...string) {
	expiry := func(row Cells) int64 { return row.Apply(fleet.Account{}, 0).Expires.Unix() }
	shop, want := NewCells(expiryCell(0, 1000)), int64(1010)
	command := shop.Merge(NewCells(shop.tallying(byCommands, expiryCell(1, 1010), 10)...))
	for i, step := range steps {
		switch at := int64(3 + i); step {
		case "hears":
			shop = shop.Merge(command)
		case "sets":
			shop, want = shop.Merge(NewCells(shop.settingWithTallies([]Cell{expiryCell(at, 2000)})...)), 2010
		case "ends it":
			shop = shop.Merge(NewCells(shop.settingWithTallies([]Cell{expiryCell(at, 500)})...))
		case "renews":
			shop, want = shop.Merge(NewCells(shop.tallying(byService, expiryCell(at, 2001), 1)...)), 2011
		case "extends":
			shop, want = shop.Merge(NewCells(shop.tallying(byService, expiryCell(at, expiry(shop)+1), 1)...)), want+1
		}
	}
	row := command.Merge(shop)
	got := expiry(row)
	if row.Overruled(expiryCell(2, 0).Stamp) {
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

func TestAnIncreaseDoesNotUndoASettingThatItMissed(t *testing.T) {
	extension := func(by extender) func(Cells, Cell, uint64) []Cell {
		return func(row Cells, sum Cell, more uint64) []Cell { return row.tallying(by, sum, more) }
	}
	for name, kind := range map[string]struct {
		field    Field
		increase func(row Cells, sum Cell, more uint64) []Cell
	}{
		"the quota":                           {Quota, Cells.increasing},
		"the expiry":                          {Expires, Cells.increasing},
		"the expiry that commands extend":     {Expires, extension(byCommands)},
		"the expiry that the service extends": {Expires, extension(byService)},
	} {
		f := kind.field
		value := func(row Cells) uint64 { return number(Term(row.Apply(fleet.Account{}, 0), f)) }
		cell := func(stamp, n uint64) Cell {
			return Cell{f, stamp, Term(fleet.Account{Expires: time.Unix(int64(n), 0), QuotaMB: uint32(n)}, f)}
		}
		set := func(row Cells, stamp, n uint64) Cells {
			return row.Merge(NewCells(row.settingWithTallies([]Cell{cell(stamp, n)})...))
		}
		add := func(row Cells, stamp, n uint64) Cells {
			return row.Merge(NewCells(kind.increase(row, cell(stamp, value(row)+n), n)...))
		}
		common := add(NewCells(cell(Issued, 100)), 10, 20)
		crossed := set(common, 20, 5000).Merge(add(add(common, 30, 1), 40, 2))
		for why, c := range map[string]struct {
			row  Cells
			want uint64
		}{
			"two increases that missed it": {crossed, 5003},
			"a further increase":           {add(crossed, 50, 4), 5007},
			"a further setting":            {set(crossed, 50, 7), 7},
			"an increase that knew of it":  {add(set(common, 20, 5000), 30, 1), 5001},
			"a lower setting":              {set(common, 20, 50).Merge(add(common, 30, 1)), 51},
			"a setting of no limit":        {set(common, 20, 0).Merge(add(common, 30, 1)), 0},
			"a later setting":              {set(common, 40, 5000).Merge(add(common, 30, 1)), 5000},
		} {
			if got := value(c.row); got != c.want {
				t.Errorf("%s after %s is %d, want %d", name, why, got, c.want)
			}
		}
	}
}
