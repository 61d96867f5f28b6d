package entry

import (
	"math/rand/v2"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// A sale is an extension by some seconds at a time.
type sale struct{ at, seconds int64 }

// afterSales returns a function that gives the expiry once a setting arrives after all of some sales, and what it would be had that come at once.
func afterSales(sales []sale) func(setAt, expiry int64) (got, want int64) {
	issued := NewCells(expiryCell(0, 10*day))
	row := issued
	for _, s := range sales {
		row = extended(row, Service, s.at, s.seconds)
	}
	return func(setAt, expiry int64) (got, want int64) {
		want = expiry
		for _, s := range sales {
			if s.at > setAt {
				want = max(want, s.at) + s.seconds
			}
		}
		return expiryOf(row.Merge(NewCells(issued.Setting([]Cell{expiryCell(setAt, expiry)})...))), want
	}
}

func TestALateSettingTakesItsPlaceAmongFoldedAdditions(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		sales := make([]sale, 1+random.IntN(3*maxSteps))
		var now int64
		for i := range sales {
			now += 2 * (1 + random.Int64N(20*day)) // even, and the setting's time is odd
			sales[i] = sale{now, 1 + random.Int64N(40*day)}
		}
		setAt := random.Int64N(now) | 1
		got, want := afterSales(sales)(setAt, setAt+random.Int64N(90*day))
		if got < want || got > want && len(sales) <= maxSteps {
			t.Errorf("seed %d: after %d extensions, the expiry is %d s off", seed, len(sales), got-want)
		}
	}
}

func TestALateSettingOfTheQuotaIsToppedUp(t *testing.T) {
	issued := NewCells(Cell{Quota, Issued, bigEndian(9)})
	row := issued
	for i, bytes := range []uint64{1, 10, 100, 1000} {
		at := int64(i+1) * 40 * day
		a := Addition{Term: Quota, By: Service, Key: bytes << 11, Stamp: expiryCell(at, 0).Stamp, Amount: bytes, At: uint64(at)}
		row = row.Merge(row.Add(a, 9*megabyte, true))
	}
	late := NewCells(issued.Setting([]Cell{{Quota, expiryCell(50*day, 0).Stamp, bigEndian(2)}})...)
	if got := row.Merge(late).ToppedUp(); got != 2*megabyte+1110 {
		t.Errorf("the quota is %d bytes", got)
	}
}

func TestALateSettingOverrulesEveryEarlierAdditionOfABusyAccount(t *testing.T) {
	const hour, hours = day / 24, 60 * 24
	var sales []sale
	for i := range int64(hours) {
		sales = append(sales, sale{(i + 1) * hour, 1})
	}
	setLate := afterSales(sales)
	var worst int64 // in per cent of those since the setting
	for late := int64(48); late < hours; late++ {
		got, want := setLate((hours-late)*hour+1, 3e9)
		if got < want {
			t.Fatalf("a setting that is %d hours late takes %d s away", late, want-got)
		}
		worst = max(worst, 100*(got-want)/late)
	}
	testkit.KnownIssue(t, `up to ([12]?\d|30)% more$`, "a setting that comes after over 32 additions have been folded can leave some from just before it")
	if worst > 0 {
		t.Errorf("the account keeps up to %d%% more", worst)
	}
}
