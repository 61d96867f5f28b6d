package entry

import (
	"cmp"
	"slices"
)

// An addition stays in its row for keptFor. Once keptMost later ones are there, it stays only for keptAtLeast.
const (
	keptAtLeast = 24 * 60 * 60 // seconds
	keptFor     = 30 * keptAtLeast
	keptMost    = 32
)

// A carry is the value from which a term's additions start. Old additions are folded into it, and Merge then
// drops their cells, so that a row does not grow with the years. Its cell has value, from and tallied, as uvarints.
type carry struct {
	term  Field
	stamp uint64

	value uint64 // in seconds or bytes
	from  uint64 // the stamp of the setting on which value rests; additions before that are overruled
	// folded has the stamp of each Writer's last addition that is in value. A folder can bring its own
	// long after it made them, but brings them in order, so that none of them is below this unless it was seen.
	// Each is stored as the stamp of an empty cell, so that no merge can lower it.
	folded [2]uint64
	// tallied has the seconds in each of the fourth release's tallies, as far as they are in value.
	tallied [2]uint64
}

func carryField(term Field) Field {
	if term == Quota {
		return quotaCarry
	}
	return expiryCarry
}

func markField(term Field, by Writer) Field {
	if term == Quota {
		return quotaMarks + Field(by)
	}
	return expiryMarks + Field(by)
}

func (s Cells) mark(term Field, by Writer) uint64 {
	c, _ := s.Get(markField(term, by))
	return c.Stamp
}

func (s Cells) carry(term Field) carry {
	c, _ := s.Get(carryField(term))
	k := carry{term: term, stamp: c.Stamp, folded: [2]uint64{s.mark(term, Commands), s.mark(term, Service)}}
	readUvarints(c.Value, &k.value, &k.from, &k.tallied[Commands], &k.tallied[Service])
	return k
}

func (k carry) cells() Cells {
	cells := []Cell{{carryField(k.term), k.stamp, uvarints(k.value, k.from, k.tallied[Commands], k.tallied[Service])}}
	for by, mark := range k.folded {
		if mark > 0 {
			cells = append(cells, Cell{Field: markField(k.term, Writer(by)), Stamp: mark})
		}
	}
	return NewCells(cells...)
}

func (k carry) holds(a Addition) bool { return a.Stamp <= k.folded[a.By] }

// begun returns the carry for the first addition to a value that was written at a stamp.
func (s Cells) begun(term Field, stamp, value uint64) carry {
	k := carry{term: term, stamp: stamp, value: value, from: stamp}
	if term == Expires {
		for by := range k.tallied {
			_, own, _ := s.tally(extenderOf(Writer(by)))
			k.tallied[by] = own.added
		}
	}
	return k
}

// startOf returns a term's carry, with what its writer had not heard of: a setting, or an extension by the fourth release.
func (s Cells) startOf(term Field) carry {
	k := s.carry(term)
	setAt, _, value := s.trace(settingOf(term))
	if setAt > k.from {
		k.value, k.from = number(value)*unitOf(term), setAt
	}
	if term != Expires {
		return k
	}
	for by, known := range k.tallied {
		stamp, own, _ := s.tally(extenderOf(Writer(by)))
		if own.added > known && stamp > setAt {
			k.value = Addition{Term: Expires, Amount: own.added - known, At: secondsAt(stamp)}.onto(k.value)
			k.tallied[by] = own.added
		}
	}
	return k
}

// plus returns the value after some additions, which count in the order of their times.
func (k carry) plus(list []Addition) uint64 {
	value := k.value
	for _, a := range slices.SortedFunc(slices.Values(list), func(a, b Addition) int { return cmp.Compare(a.At, b.At) }) {
		if a.Stamp >= k.from {
			value = a.onto(value)
		}
	}
	return value
}

// foldable returns the first of some additions, which are in the order of their stamps, that need not be kept beside a new one.
func foldable(list []Addition, newest Addition) []Addition {
	n := 0
	for ; n < len(list); n++ {
		age := newest.At - min(newest.At, list[n].At)
		crowded := len(list)-n > keptMost
		if age <= keptAtLeast || age <= keptFor && !crowded {
			break
		}
	}
	for n > 0 && list[n-1].Stamp == list[n].Stamp { // a carry cannot part two with one stamp
		n--
	}
	return list[:n]
}

func (k carry) folding(list []Addition) carry {
	k.value = k.plus(list)
	k.stamp = max(k.stamp+1, k.from)
	for _, a := range list {
		k.folded[a.By] = a.Stamp
		k.stamp = max(k.stamp, a.Stamp)
	}
	return k
}

// hasFolded reports whether c is an addition that the row's carry holds.
func (s Cells) hasFolded(c Cell) bool {
	if c.Field < firstAddition {
		return false
	}
	a := additionIn(c)
	return a.Stamp <= s.mark(a.Term, a.By)
}

// withoutFolded returns the cells but for those additions.
func (s Cells) withoutFolded() Cells {
	if !s.Has(expiryCarry) && !s.Has(quotaCarry) {
		return s
	}
	out := make(Cells, 0, len(s))
	for c := range s.All() {
		if !s.hasFolded(c) {
			out = out.add(c)
		}
	}
	return out
}

// Overruled reports whether the expiry has been set since a command extended it, at about
// some stamp. It is for an extension that has no cell, since it was folded or the fourth release made it.
func (s Cells) Overruled(made uint64) bool {
	own, _ := s.Get(Expires)
	_, tally, _ := s.tally(byCommands)
	k := s.carry(Expires)
	crossed := s.isSum(own) && k.tallied[Commands] < tally.added // so it is startOf that decides, and not mended
	if crossed || k.folded[Commands] > 0 {
		return s.SetAt(Expires) > made
	}
	return s.tallyUndone(made)
}
