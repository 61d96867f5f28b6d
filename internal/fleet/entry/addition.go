package entry

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// An expiry or a quota is set outright, or added to. Each addition is a cell of its own, in a field that is made of
// its caller's key. So additions that cross all count, and one that is made twice counts once. Readers start from the
// latest setting, and apply the additions that came after it. See journal/additions.md.
//
// An addition also writes the sum that its writer knew in the term's own field, under the same stamp.
// That tells readers to look for additions, and it is what an exit of release 0.4 obeys.

// A Writer is the kind of program that makes an addition.
type Writer uint8

// The writers.
const (
	Commands Writer = iota
	Service
)

// An Addition is seconds for Expires, or bytes for Quota. Its cell is laid out as
//
//	field: 1 | key (53 bits) | whether it is for the quota (1 bit) | writer (1 bit)
//	value: amount | at | check, each a uvarint
type Addition struct {
	Term   Field
	By     Writer
	Key    uint64 // a hash, of which the first 53 bits count
	Stamp  uint64
	Amount uint64
	At     uint64 // in Unix seconds; an expiry that has passed by then is extended from then
	Check  uint64 // tells a repeat from another change that was given the same key
}

const (
	firstAddition Field = 1 << 55
	writerBit     Field = 1
	quotaBit      Field = 2

	megabyte = 1_000_000
)

func (a Addition) field() Field {
	f := firstAddition | Field(a.Key>>11<<2) | Field(a.By)
	if a.Term == Quota {
		f |= quotaBit
	}
	return f
}

func (a Addition) cell() Cell { return Cell{a.field(), a.Stamp, uvarints(a.Amount, a.At, a.Check)} }

func additionIn(c Cell) Addition {
	a := Addition{Term: Expires, By: Writer(c.Field & writerBit), Key: uint64(c.Field) >> 2 << 11, Stamp: c.Stamp}
	if c.Field&quotaBit != 0 {
		a.Term = Quota
	}
	readUvarints(c.Value, &a.Amount, &a.At, &a.Check)
	return a
}

// onto returns a limit with a added. Zero stands for no limit.
func (a Addition) onto(limit uint64) uint64 {
	if limit != 0 && a.Term == Expires {
		limit = max(limit, a.At)
	}
	return raised(limit, a.Amount)
}

// Addition returns the one that has the term, writer and key of like.
func (s Cells) Addition(like Addition) (Addition, bool) {
	c, ok := s.Get(like.field())
	return additionIn(c), ok
}

// Counts reports whether one of the row's additions counts by itself. If not, it has been overruled, or release 0.4 has taken it into a sum.
func (s Cells) Counts(a Addition) bool {
	own, _ := s.Get(a.Term)
	return s.isSum(own) && a.Stamp >= s.startOf(a.Term).from
}

// additions returns those to a term that its carry does not hold, by rising stamp.
func (s Cells) additions(term Field) (list []Addition) {
	for c := range s.All() {
		if c.Field < firstAddition {
			continue
		}
		if a := additionIn(c); a.Term == term && !s.carries(a) {
			list = append(list, a)
		}
	}
	slices.SortStableFunc(list, func(a, b Addition) int { return cmp.Compare(a.Stamp, b.Stamp) })
	return list
}

// isSum reports whether a term's own cell was written with an addition.
func (s Cells) isSum(own Cell) bool {
	for c := range s.All() {
		if c.Field >= firstAddition && c.Stamp == own.Stamp && additionIn(c).Term == own.Field {
			return true
		}
	}
	return false
}

// limit returns the expiry in Unix seconds or the quota in bytes, given that term's own cell.
func (s Cells) limit(own Cell) uint64 {
	if !s.isSum(own) {
		return s.mended(own) * unitOf(own.Field)
	}
	return s.startOf(own.Field).plus(s.additions(own.Field))
}

// unitOf returns what one stands for in a term's own cell.
func unitOf(term Field) uint64 {
	if term == Quota {
		return megabyte
	}
	return 1
}

// inUnits returns a limit as its term's own cell has it, rounded up.
func inUnits(term Field, limit uint64) uint64 {
	unit := unitOf(term)
	return min((limit+unit-1)/unit, math.MaxUint32)
}

// ToppedUp returns the quota to the byte if it has been added to since it was set, and otherwise zero.
func (s Cells) ToppedUp() uint64 {
	if own, ok := s.Get(Quota); ok && s.isSum(own) {
		return s.limit(own)
	}
	return 0
}

// Add returns the cells that make an addition, in place of any with its key. Its stamp must be above that of
// the term's own cell. The term has the value exact, which for a quota may be finer than a setting can say.
// Only a writer that has heard of every confirmed change may set tidy, which folds old additions into the carry.
func (s Cells) Add(a Addition, exact uint64, tidy bool) Cells {
	own, _ := s.Get(a.Term)
	changes := NewCells(a.cell())
	if !s.isSum(own) {
		changes = changes.Merge(s.begun(a.Term, own.Stamp, exact).cells())
	}
	after := s.Merge(changes)
	k := after.startOf(a.Term)
	list := after.additions(a.Term)
	if old := foldable(list, a); tidy && len(old) > 0 {
		changes = changes.Merge(k.folding(old, a))
	}
	return changes.Merge(NewCells(Cell{a.Term, a.Stamp, bigEndian(inUnits(a.Term, k.plus(list)))}))
}

// settingOf returns the field that has a term's latest outright setting. Its value is
// the total of release 0.4's increases that the writer knew of (uvarint), and then the term's.
func settingOf(term Field) Field {
	if term == Quota {
		return quotaSetting
	}
	return expirySetting
}

// SetAt returns the stamp of a term's latest outright setting, or zero.
func (s Cells) SetAt(term Field) uint64 {
	c, _ := s.Get(settingOf(term))
	return c.Stamp
}

// Basis returns the stamp of the value from which a term's additions start, whether that was set or issued.
func (s Cells) Basis(term Field) uint64 {
	if own, _ := s.Get(term); !s.isSum(own) {
		return max(s.SetAt(term), own.Stamp, Issued)
	}
	return max(s.SetAt(term), Issued)
}

// Setting returns the cells to write for terms that are set outright.
func (s Cells) Setting(terms []Cell) []Cell {
	for _, c := range terms {
		if c.Field == Expires || c.Field == Quota {
			_, known, _ := s.trace(increaseOf(c.Field))
			terms = append(terms, Cell{settingOf(c.Field), c.Stamp, append(binary.AppendUvarint(nil, known), c.Value...)})
		}
	}
	return terms
}

func raised(limit, more uint64) uint64 {
	if limit == 0 {
		return 0
	}
	return limit + more
}
