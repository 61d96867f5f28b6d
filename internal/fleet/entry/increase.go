package entry

import (
	"encoding/binary"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// An expiry or a quota is either set outright or increased. An increase is written as a sum, so it would undo a setting that
// its writer had not heard of. Each of the two therefore leaves a trace in a field of its own, from which readers mend that.
//
//	setting:  all the increases that it knew of (uvarint) | its value
//	increase: all the increases so far (uvarint) | the stamp of the setting that it knew of (uvarint)

const firstTrace = Field(ByService) + 1

// tracesOf returns the fields of a term's latest setting and its latest increase, if it has those.
func tracesOf(term Field) (setting, increase Field, ok bool) {
	if term == Quota {
		return firstTrace + 2, firstTrace + 3, true
	}
	return firstTrace, firstTrace + 1, term == Expires
}

func (s Cells) trace(f Field) (stamp, increases uint64, rest []byte) {
	c, _ := s.Get(f)
	increases, n := binary.Uvarint(c.Value)
	return c.Stamp, increases, c.Value[max(n, 0):]
}

// ExpirySet returns the stamp of the expiry's latest outright setting, or zero.
func (s Cells) ExpirySet() uint64 {
	setting, _, _ := tracesOf(Expires)
	c, _ := s.Get(setting)
	return c.Stamp
}

// ExtensionUndone reports whether a setting of the expiry has undone a command's extension, which was made by some stamp.
func (s Cells) ExtensionUndone(made uint64) bool {
	_, increase, _ := tracesOf(Expires)
	increasedAt, _, basis := s.trace(increase)
	setAt := s.ExpirySet()
	if setAt > increasedAt {
		return true
	}
	knew, _ := binary.Uvarint(basis)
	if by, ok := s.extenderAt(increasedAt); ok && by == ByService && knew >= setAt {
		if own, missed := s.crossed(by); missed.added > 0 && missed.beyond(own.skipped) == missed.added { // so mended adds it all the same
			return false
		}
	}
	return setAt > made
}

// Setting returns the cells to write for terms that are set outright.
func (s Cells) Setting(terms []Cell) []Cell {
	for _, c := range terms {
		if setting, increase, ok := tracesOf(c.Field); ok {
			_, known, _ := s.trace(increase)
			terms = append(terms, Cell{setting, c.Stamp, append(binary.AppendUvarint(nil, known), c.Value...)})
		}
		if c.Field == Expires {
			terms = append(terms, s.overruling(c.Stamp)...)
		}
	}
	return terms
}

// Increase returns the cells to write for a sum that adds so much to the row's expiry or quota.
func (s Cells) Increase(sum Cell, more uint64) []Cell {
	setting, increase, _ := tracesOf(sum.Field)
	basis, _, _ := s.trace(setting)
	_, before, _ := s.trace(increase)
	return []Cell{sum, {increase, sum.Stamp, binary.AppendUvarint(binary.AppendUvarint(nil, before+more), basis)}}
}

// mended returns the value of an expiry's or a quota's cell. If that is an increase which
// missed a setting, it is that setting with the increases that the setting missed.
func (s Cells) mended(c Cell) uint64 {
	var own, other gain
	by, extended := s.extenderAt(c.Stamp)
	if extended = extended && c.Field == Expires; extended {
		own, other = s.crossed(by)
	}
	setting, increase, _ := tracesOf(c.Field)
	increasedAt, all, basis := s.trace(increase)
	setAt, known, value := s.trace(setting)
	if knew, _ := binary.Uvarint(basis); increasedAt != c.Stamp || setAt <= knew {
		return raised(number(c.Value), other.beyond(own.skipped))
	}
	from := number(value)
	own = gain{added: all - min(all, known)}
	if now := c.Stamp * fleet.RevisionStep / uint64(time.Second); c.Field == Expires {
		own.skipped = now - min(now, from) // an extension of one that has passed counts from its own time
	}
	if extended {
		if seconds, ok := s.addedSince(setAt, by); ok {
			own.added = seconds
			other.added, _ = s.addedSince(setAt, by.other())
		}
	}
	return raised(from, own.skipped+own.added+other.beyond(own.skipped))
}

// raised adds to a limit, where zero stands for none.
func raised(limit, more uint64) uint64 {
	if limit == 0 {
		return 0
	}
	return limit + more
}

func number(value []byte) (n uint64) {
	for _, b := range value {
		n = n<<8 | uint64(b)
	}
	return n
}
