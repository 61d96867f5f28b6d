package sheet

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

var january, february = HourOf(time.Date(2030, 1, 31, 23, 0, 0, 0, time.UTC)), HourOf(time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC))

func unsigned([]byte) []byte { return make([]byte, 64) }

func of(rank uint32, entries []Entry, numbers ...uint32) *Sheet {
	h := Head{Shard: 7, Origin: 1, Signer: 1, Rank: rank}
	for _, n := range numbers {
		h.Cover = h.Cover.Union(Only(Point{9, n}))
	}
	return Sign(h, Merge(entries), unsigned)
}

func TestTheFormat(t *testing.T) {
	const frozen = "01000700010001000000000000000000000002000809700200000000000000090000000000000000000000090000000200000000000000090000000500000000" +
		"00000009000000060000000a3c638d8ac3c2ad34bea189b15e79c99679923cd19b4307f81e826006eccf72e00000000000000000000000000000000000000000" +
		"00000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000ac02000214030101"
	entries := []Entry{{7, 300, Undated, 0}, {7, 20, january, 0}, {7 + 3*Shards, 1, february, 0}}
	if got := hex.EncodeToString(of(2, entries, 0, 1, 5).Bytes()); got != frozen {
		t.Fatalf("wrote %s", got)
	}
	if s := testkit.Must(Parse(testkit.Must(hex.DecodeString(frozen)))); !slices.Equal(slices.Collect(s.Entries), entries) || len(s.Cover) != 2 {
		t.Errorf("read %+v", s)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(of(1, []Entry{{7, 1 << 63, january, 0}, {7, 1 << 63, february, 0}}, 3).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		for e := range s.Entries {
			if ShardOf(e.Account) != s.Shard || e.Bytes > maxBytes || e.Hour > s.Latest {
				t.Errorf("it has %+v", e)
			}
		}
		if set := Settle([]*Head{&s.Head, &s.Head}); len(set.All()) != 1 {
			t.Error("it counts twice")
		}
	})
}

func TestAgeKeepsTotalsAndLastHours(t *testing.T) {
	const idle, busy fleet.AccountID = 7, 7 + Shards
	got := Age([]Entry{{busy, 1, february + 3, 0}, {idle, 20, january, 0}, {busy, 300, january, 0}, {idle, 4000, Undated, 0}, {busy, 5, february, 0}, {idle, 1, january - 900, 0}}, february)
	if want := []Entry{{idle, 4021, Undated, 0}, {idle, 0, january, 0}, {busy, 300, Undated, 0}, {busy, 6, february + 3, 0}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestSheetsCountOnceHoweverTheyOverlap(t *testing.T) {
	// Count n is of 10^n bytes, so each digit of a sum says how often one was counted.
	fold := func(rank uint32, numbers ...uint32) *Sheet {
		var entries []Entry
		for _, n := range numbers {
			entries = append(entries, Entry{7, []uint64{1, 10, 100, 1000}[n], january, 0})
		}
		return of(rank, entries, numbers...)
	}
	table := func(month, earlier uint64) *Sheet {
		return of(0, []Entry{{7, month, january, 0}, {7, earlier, Undated, 0}})
	}
	for name, c := range map[string]struct {
		sheets       []*Sheet
		month, total uint64
		kept         int
	}{
		"apart":                      {[]*Sheet{fold(0, 0), fold(0, 2), fold(0, 2)}, 101, 101, 2},
		"a fold and its inputs":      {[]*Sheet{fold(0, 0), fold(0, 1), fold(1, 0, 1), fold(0, 2)}, 111, 111, 2},
		"a gap is filled":            {[]*Sheet{fold(1, 0, 2), fold(0, 1), fold(2, 0, 1, 2)}, 111, 111, 1},
		"a lost fold comes back":     {[]*Sheet{fold(0, 0), fold(1, 0, 1, 2), fold(1, 1, 2, 3)}, 1111, 1111, 2},
		"no exact sum is left":       {[]*Sheet{fold(1, 0, 1), fold(1, 1, 2), fold(0, 3)}, 1110, 1110, 3},
		"two tables of one exit":     {[]*Sheet{table(400, 5), table(900, 5), table(900, 5)}, 900, 905, 2},
		"a table and another's word": {[]*Sheet{table(400, 7000), table(900, 0)}, 900, 7400, 2},
	} {
		for range 2 {
			slices.Reverse(c.sheets)
			var heads []*Head
			for _, s := range c.sheets {
				heads = append(heads, &s.Head)
			}
			var use Use
			set := Settle(heads)
			testkit.Check(t, set.Sum(func(h *Head) (*Sheet, error) {
				return c.sheets[slices.IndexFunc(c.sheets, func(s *Sheet) bool { return s.ID == h.ID })], nil
			}, func(e Entry) { use.Add(e, january.Month()) }))
			if use != (Use{Period: c.month, Total: c.total, Last: january}) || len(set.All()) != c.kept {
				t.Errorf("%s: %+v in %d sheets", name, use, len(set.All()))
			}
		}
	}
}

func TestLabelsAreReadBackAndAddNothingForAnEarlierRelease(t *testing.T) {
	entries := []Entry{{7, 1, january, 0}, {7, 20, Undated, 1 << 16}, {7, 300, january, 1<<32 - 1}, {7, 4000, february, 1<<32 - 1}, {7 + Shards, 5, january, 0}}
	s := testkit.Must(Parse(of(0, slices.Clone(entries), 0).Bytes()))
	if got := slices.Collect(s.Entries); !slices.Equal(got, entries) {
		t.Errorf("read %v", got)
	}
	var unlabelled Use
	s.decode(func(e Entry) bool {
		unlabelled.Add(e, february.Month())
		return true
	})
	if unlabelled != (Use{Period: 4000, Total: 4326, Last: february}) {
		t.Errorf("an earlier release has %+v", unlabelled)
	}
}

func TestBytesCountOnceThoughOneViewHasDroppedTheirLabel(t *testing.T) {
	var use Use
	for _, e := range higher([]Entry{{7, 50, january, 0}}, []Entry{{7, 20, january, 0}, {7, 30, january, 9}}) {
		use.Add(e, january.Month())
	}
	if use != (Use{50, 50, january, Since{9, 30}}) {
		t.Errorf("got %+v", use)
	}
}
