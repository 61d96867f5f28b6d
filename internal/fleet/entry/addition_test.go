package entry

import (
	"math/rand/v2"
	"testing"

	"larchway.example/larchway/internal/fleet"
)

const day = 24 * 60 * 60

func expiryOf(row Cells) int64 { return max(row.Apply(fleet.Account{}, 0).Expires.Unix(), 0) }

// extended returns a row after a writer that is up to date has added seconds at a time.
func extended(row Cells, by Writer, at, seconds int64) Cells {
	a := Addition{Term: Expires, By: by, Key: rand.Uint64(), Stamp: expiryCell(at, 0).Stamp, Amount: uint64(seconds), At: uint64(at)}
	return row.Merge(row.Add(a, uint64(expiryOf(row)), true))
}

func TestAnAdditionCountsFromItsOwnTimeOnceTheExpiryHasPassed(t *testing.T) {
	issued := NewCells(expiryCell(0, 1000))
	paid := extended(extended(issued, Service, 990, 100), Service, 1150, 100) // until 1250
	for at, want := range map[int64]int64{995: 1250, 1200: 1257, 1300: 1307} {
		if got := expiryOf(paid.Merge(extended(issued, Commands, at, 7))); got != want {
			t.Errorf("after 7 s from an old folder at %d, the expiry is %d, want %d", at, got, want)
		}
	}
}

func TestAnAdditionGivesNoLimitToAnAccountWhoseLimitWasLifted(t *testing.T) {
	issued := NewCells(expiryCell(0, 1000))
	lifted := NewCells(issued.Setting([]Cell{expiryCell(10, 0)})...)
	if got := expiryOf(lifted.Merge(extended(issued, Service, 20, 5))); got != 0 {
		t.Errorf("the expiry is %d", got)
	}
}

func TestARowDoesNotGrowWithItsAdditions(t *testing.T) {
	for every, most := range map[int64]int{31 * day: 330, day / 24: 870} {
		first := NewCells(expiryCell(0, 3e9))
		row, late := first, extended(first, Commands, 1, 7)
		const fullTrail, longerNumbers = 100, 40 // by then the trail has all its steps, and only their varints can grow
		settled := 0
		for i := range int64(500) {
			before := row
			if row = extended(row, Service, (i+1)*every, 1); !row.Covers(before) || before.Covers(row) {
				t.Fatalf("addition %d does not outdate the row before it", i)
			}
			if i <= fullTrail && every > day {
				settled = len(row)
			} else if settled > 0 && len(row) > settled+longerNumbers {
				t.Fatalf("after addition %d the row has %d bytes, and it had %d when its trail was full", i, len(row), settled)
			}
			if sum, _ := row.Get(Expires); number(sum.Value) != uint64(3e9+i+1) {
				t.Fatalf("after addition %d, an exit of release 0.4 reads %d", i, number(sum.Value))
			}
		}
		if got := expiryOf(row.Merge(late)); got != 3e9+507 || len(row) > most {
			t.Errorf("with one every %d s, the row has %d bytes and has gained %d s", every, len(row), got-3e9)
		}
		t.Logf("with one every %d s, the row has %d bytes", every, len(row))
	}
}

func TestAStaleFoldersNewExpiryBringsNoFoldedAdditionBack(t *testing.T) {
	issued := NewCells(expiryCell(0, 3e9))
	first := extended(issued, Service, 1, 1)
	folded := extended(first, Service, 40*day, 1)
	stale := issued.Merge(NewCells(issued.Setting([]Cell{expiryCell(41*day, 4e9)})...))
	merged := folded.Merge(extended(stale, Commands, 42*day, 1))
	if !merged.Covers(first) {
		t.Error("a holder that has the first entry would keep it, and others have dropped it")
	}
}

func TestTopUpsThatCrossAddUpToTheByte(t *testing.T) {
	issued := NewCells(Cell{Quota, Issued, bigEndian(2)})
	topUp := func(key, bytes uint64) Cells {
		return issued.Add(Addition{Term: Quota, By: Service, Key: key << 11, Stamp: 10 + key, Amount: bytes}, 1_500_000, true)
	}
	row := issued.Merge(topUp(1, 400_000)).Merge(topUp(2, 100_001)).Merge(topUp(1, 400_000))
	if megabytes := row.Apply(fleet.Account{}, 0).QuotaMB; row.ToppedUp() != 2_000_001 || megabytes != 3 {
		t.Errorf("the quota is %d bytes, and %d MB", row.ToppedUp(), megabytes)
	}
}
