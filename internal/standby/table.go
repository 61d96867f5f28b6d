package standby

import (
	"cmp"
	"slices"

	"larchway.example/larchway/internal/join"
)

// table holds one entry for each stream, in rising order. Unlike a map it
// iterates the same way each time, and costs nothing when empty.
type table []join.Final

func (t table) find(stream uint64) (int, bool) {
	return slices.BinarySearchFunc(t, stream, func(f join.Final, id uint64) int { return cmp.Compare(f.Stream, id) })
}

// raise merges f into its stream's entry, which only ever grows, and returns
// the entry and whether it changed.
func (t *table) raise(f join.Final) (join.Final, bool) {
	i, ok := t.find(f.Stream)
	if !ok {
		*t = slices.Insert(*t, i, f)
		return f, true
	}
	old := (*t)[i]
	if f.Delivered < old.Delivered {
		return old, false
	}
	f.End = f.End || old.End
	f.Exact = f.Exact || old.Exact && f.Delivered == old.Delivered
	(*t)[i] = f
	return f, f != old
}

func (t *table) raiseAll(finals []join.Final) {
	for _, f := range finals {
		t.raise(f)
	}
}

func (t *table) remove(stream uint64) bool {
	i, ok := t.find(stream)
	if ok {
		*t = slices.Delete(*t, i, i+1)
		if len(*t) == 0 {
			*t = nil
		}
	}
	return ok
}

// from returns a copy of the entries for this stream and later ones.
func (t table) from(stream uint64) []join.Final {
	i, _ := t.find(stream)
	return append([]join.Final(nil), t[i:]...)
}
