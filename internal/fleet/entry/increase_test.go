package entry

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
)

func TestAnIncreaseDoesNotUndoASettingThatItMissed(t *testing.T) {
	extension := func(by Extender) func(Cells, Cell, uint64) []Cell {
		return func(row Cells, sum Cell, more uint64) []Cell { return row.Extension(by, sum, more) }
	}
	for name, kind := range map[string]struct {
		field    Field
		increase func(row Cells, sum Cell, more uint64) []Cell
	}{
		"the quota":                           {Quota, Cells.Increase},
		"the expiry":                          {Expires, Cells.Increase},
		"the expiry that commands extend":     {Expires, extension(ByCommands)},
		"the expiry that the service extends": {Expires, extension(ByService)},
	} {
		f := kind.field
		value := func(row Cells) uint64 { return number(Term(row.Apply(fleet.Account{}, 0), f)) }
		cell := func(stamp, n uint64) Cell {
			return Cell{f, stamp, Term(fleet.Account{Expires: time.Unix(int64(n), 0), QuotaMB: uint32(n)}, f)}
		}
		set := func(row Cells, stamp, n uint64) Cells {
			return row.Merge(NewCells(row.Setting([]Cell{cell(stamp, n)})...))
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
