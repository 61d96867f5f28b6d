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
// drops their cells, so that they take little room. Its cell has value, from and tallied, as uvarints, and then the trail.
//
// Which additions it holds is said by empty cells, which no merge can take back. The service's reach the exits in order,
// so a mark with the stamp of the last is enough. A copy of the folder can bring one at any time, so each of those leaves a stub.
type carry struct {
	term  Field
	stamp uint64

	value uint64 // in seconds or bytes
	from  uint64 // the stamp of the setting on which value rests; additions before that are overruled
	// tallied has the seconds in each of release 0.4's tallies, as far as they are in value.
	tallied [2]uint64
	trail   trail // of the additions that are in value
}

func carryField(term Field) Field {
	if term == Quota {
		return quotaCarry
	}
	return expiryCarry
}

func markField(term Field) Field {
	if term == Quota {
		return quotaMark
	}
	return expiryMark
}

// firstStub is the lowest field of a stub. The bits below it are the first 40 of an addition's key, and whether that is for the quota.
const firstStub Field = 1 << 41

func (a Addition) stub() Field {
	f := firstStub | Field(a.Key>>24<<1)
	if a.Term == Quota {
		f |= 1
	}
	return f
}

// HasStub reports whether a command's addition with the term and key of like has been folded.
func (s Cells) HasStub(like Addition) bool { return like.By == Commands && s.Has(like.stub()) }

// carries reports whether an addition is in its term's carry.
func (s Cells) carries(a Addition) bool {
	if a.By == Commands {
		return s.HasStub(a)
	}
	mark, _ := s.Get(markField(a.Term))
	return a.Stamp <= mark.Stamp
}

func (s Cells) carry(term Field) carry {
	c, _ := s.Get(carryField(term))
	k := carry{term: term, stamp: c.Stamp}
	k.trail = cutUvarints(c.Value, &k.value, &k.from, &k.tallied[Commands], &k.tallied[Service])
	return k
}

func (k carry) cells() Cells {
	value := uvarints(k.value, k.from, k.tallied[Commands], k.tallied[Service])
	return NewCells(Cell{carryField(k.term), k.stamp, append(value, k.trail...)})
}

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

// startOf returns a term's carry, with what its writer had not heard of: a setting, or an extension by release 0.4.
func (s Cells) startOf(term Field) carry {
	k := s.carry(term)
	setAt, _, value := s.trace(settingOf(term))
	if setAt > k.from {
		// If it came so late that additions after it have been folded, they are made again.
		k = carry{term: term, stamp: k.stamp, value: number(value) * unitOf(term), from: setAt, tallied: k.tallied}.holding(k.trail.additions(term))
	}
	if term != Expires {
		return k
	}
	for by, known := range k.tallied {
		stamp, own, _ := s.tally(extenderOf(Writer(by)))
		if own.added > known && stamp > setAt {
			k = k.holding([]Addition{{Term: Expires, Stamp: max(stamp, k.from), Amount: own.added - known, At: secondsAt(stamp)}})
			k.tallied[by] = own.added
		}
	}
	return k
}

// holding returns the carry with some additions in it, but for those that its setting has overruled.
func (k carry) holding(list []Addition) carry {
	counted := slices.DeleteFunc(slices.Clone(list), func(a Addition) bool { return a.Stamp < k.from })
	k.value = k.plus(counted)
	k.trail = newTrail(append(k.trail.additions(k.term), counted...))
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

// folding returns the cells that put some additions, in the order of their stamps, into the carry, beside a new one.
func (k carry) folding(list []Addition, newest Addition) Cells {
	k = k.holding(list)
	// Of two writers that fold at once, the one that knows of more prevails.
	k.stamp = min(max(k.stamp, k.from, list[len(list)-1].Stamp)+uint64(len(list)), newest.Stamp)
	cells := k.cells()
	for _, a := range list {
		held := Cell{Field: markField(k.term), Stamp: a.Stamp}
		if a.By == Commands {
			held = Cell{Field: a.stub()}
		}
		cells = cells.Merge(NewCells(held))
	}
	return cells
}

// hasFolded reports whether c is an addition that the row can do without. The latest always
// stays, even if it repeats a folded one, since it shows that the term's own cell is only a sum.
func (s Cells) hasFolded(c Cell) bool {
	if c.Field < firstAddition {
		return false
	}
	a := additionIn(c)
	own, _ := s.Get(a.Term)
	return a.Stamp < own.Stamp && s.carries(a)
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

// Overruled reports whether the expiry has been set since a command of release 0.4 extended it, at about some stamp.
func (s Cells) Overruled(made uint64) bool {
	own, _ := s.Get(Expires)
	_, tally, _ := s.tally(byCommands)
	k := s.carry(Expires)
	crossed := s.isSum(own) && k.tallied[Commands] < tally.added // so it is startOf that decides, and not mended
	if crossed {
		return s.SetAt(Expires) > made
	}
	return s.tallyUndone(made)
}
