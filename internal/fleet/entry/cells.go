package entry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// A Field names a cell within its row. Readers keep and merge fields that they do not know.
type Field uint64

// FirstSealed is the lowest field whose value only the authority can read.
// Nodes keep only the stamps of such cells in memory.
const FirstSealed Field = 64

// isSealed is false for additions, which exits must read.
func (f Field) isSealed() bool { return FirstSealed <= f && f < firstAddition }

// A Cell is one value, and when it was set. Of two cells of one field, the one with the later stamp holds.
type Cell struct {
	Field Field
	Stamp uint64
	Value []byte
}

func (c Cell) compare(o Cell) int {
	if c.Stamp != o.Stamp || c.Field.isSealed() {
		return cmp.Compare(c.Stamp, o.Stamp)
	}
	return bytes.Compare(c.Value, o.Value)
}

// Cells are those of one row, by rising field. Each is laid out as
//
//	field (uvarint) | stamp (uvarint) | length (uvarint) | value
type Cells []byte

// NewCells encodes cells of different fields, in any order.
func NewCells(cells ...Cell) (out Cells) {
	slices.SortFunc(cells, func(a, b Cell) int { return cmp.Compare(a.Field, b.Field) })
	for _, c := range cells {
		out = out.add(c)
	}
	return out
}

func (s Cells) add(c Cell) Cells {
	return AppendPrefixed(binary.AppendUvarint(binary.AppendUvarint(s, uint64(c.Field)), c.Stamp), c.Value)
}

// cut returns the first cell and the others. It is not ok at the end, or if s is malformed.
func (s Cells) cut() (c Cell, rest Cells, ok bool) {
	field, n := binary.Uvarint(s)
	if n <= 0 {
		return c, s, false
	}
	stamp, m := binary.Uvarint(s[n:])
	if m <= 0 {
		return c, s, false
	}
	value, rest, ok := CutPrefixed(s[n+m:])
	return Cell{Field(field), stamp, value}, rest, ok
}

func (s Cells) valid() bool {
	for least := Field(0); len(s) > 0; {
		c, rest, ok := s.cut()
		if !ok || c.Field < least {
			return false
		}
		s, least = rest, c.Field+1
	}
	return true
}

// All yields the cells. Their values point into s.
func (s Cells) All() iter.Seq[Cell] {
	return func(yield func(Cell) bool) {
		for c, rest, ok := s.cut(); ok && yield(c); {
			c, rest, ok = rest.cut()
		}
	}
}

// Get returns the cell of a field.
func (s Cells) Get(f Field) (Cell, bool) {
	for c := range s.All() {
		if c.Field == f {
			return c, true
		}
	}
	return Cell{}, false
}

// Merge returns the later cell of each field, but for additions that have been folded.
// The result does not depend on the order or the number of merges.
func (s Cells) Merge(other Cells) Cells {
	if len(s) == 0 {
		return other
	} else if len(other) == 0 {
		return s
	}
	out := make(Cells, 0, len(s)+len(other))
	for {
		a, restA, okA := s.cut()
		b, restB, okB := other.cut()
		switch {
		case !okA || !okB:
			return append(append(out, s...), other...).withoutFolded()
		case a.Field < b.Field:
			out, s = out.add(a), restA
		case a.Field > b.Field:
			out, other = out.add(b), restB
		case a.compare(b) >= 0:
			out, s, other = out.add(a), restA, restB
		default:
			out, s, other = out.add(b), restA, restB
		}
	}
}

// Covers reports whether merging other into s would change nothing.
func (s Cells) Covers(other Cells) bool {
	a, rest, ok := s.cut()
	for b := range other.All() {
		for ok && a.Field < b.Field {
			a, rest, ok = rest.cut()
		}
		has := ok && a.Field == b.Field && a.compare(b) >= 0
		if !has && !s.hasFolded(b) {
			return false
		}
	}
	return true
}

// AppendUnsealed appends the cells to dst, with no values in the sealed ones.
func (s Cells) AppendUnsealed(dst Cells) Cells {
	for c := range s.All() {
		if c.Field.isSealed() {
			c.Value = nil
		}
		dst = dst.add(c)
	}
	return dst
}

// AppendPrefixed appends p after its length, which is a uvarint.
func AppendPrefixed(dst, p []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(p))), p...)
}

// CutPrefixed undoes AppendPrefixed at the start of s.
func CutPrefixed(s []byte) (p, rest []byte, ok bool) {
	size, n := binary.Uvarint(s)
	if n <= 0 || size > uint64(len(s)-n) {
		return nil, s, false
	}
	end := n + int(size)
	return s[n:end:end], s[end:], true
}
