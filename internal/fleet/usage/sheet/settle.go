package sheet

import (
	"cmp"
	"slices"
)

// A Set is the sheets of one exit in one shard that still count. They are all Inherited, or none is.
type Set struct {
	// Apart have no count in common, so they are added up.
	Apart []*Head
	// Overlapping each have some count in common with those, and some that they lack. Among sheets that are not
	// Inherited, that takes an exit which lost its disk and then folded while its last fold was out of reach.
	Overlapping []*Head
}

// All returns the set's sheets.
func (s Set) All() []*Head { return slices.Concat(s.Apart, s.Overlapping) }

// Settle drops the sheets that others cover. The result does not depend on the order of heads, which it changes.
func Settle(heads []*Head) (s Set) {
	// A fold comes before all that went into it.
	slices.SortFunc(heads, func(a, b *Head) int {
		return cmp.Or(b.Cover.End().Compare(a.Cover.End()), cmp.Compare(b.Rank, a.Rank), cmp.Compare(a.ID, b.ID))
	})
	var covered Cover
	for _, h := range slices.CompactFunc(heads, func(a, b *Head) bool { return a.ID == b.ID }) {
		if overlap(covered, h) && len(s.Apart) > 0 {
			s.Overlapping = append(s.Overlapping, h)
		} else {
			s.Apart, covered = append(s.Apart, h), covered.Union(h.Cover)
		}
	}
	s.Overlapping = slices.DeleteFunc(s.Overlapping, func(h *Head) bool { return !h.Inherited() && covered.Contains(h.Cover) })
	return s
}

func overlap(c Cover, h *Head) bool { return h.Inherited() || c.Overlaps(h.Cover) }

// Sum passes on entries that add up to the set's use, in no order. Where sheets overlap it takes, for each
// account, the highest sum of sheets that are apart. That may leave bytes out, but it counts none twice.
func (s Set) Sum(read func(*Head) (*Sheet, error), add func(Entry)) error {
	each := func(heads []*Head, add func(Entry)) error {
		for _, h := range heads {
			whole, err := read(h)
			if err != nil {
				return err
			}
			for e := range whole.Entries {
				add(e)
			}
		}
		return nil
	}
	if len(s.Overlapping) == 0 {
		return each(s.Apart, add)
	}
	choices := [][]*Head{s.Apart}
	for _, h := range s.Overlapping {
		choices = append(choices, append(slices.DeleteFunc(slices.Clone(s.Apart), func(a *Head) bool { return overlap(a.Cover, h) }), h))
	}
	var best []Entry
	for _, heads := range choices {
		var entries []Entry
		if err := each(heads, func(e Entry) { entries = append(entries, e) }); err != nil {
			return err
		}
		best = higher(best, Merge(entries))
	}
	for _, e := range best {
		add(e)
	}
	return nil
}

// higher combines two merged views of the same use. Each account gets the higher of each of its figures.
func higher(a, b []Entry) (out []Entry) {
	for len(a) > 0 && len(b) > 0 {
		account := min(a[0].Account, b[0].Account)
		var views [2][]Entry
		var latest Hour
		for i, rest := range []*[]Entry{&a, &b} {
			n := 0
			for ; n < len(*rest) && (*rest)[n].Account == account; n++ {
				latest = max(latest, (*rest)[n].Hour)
			}
			views[i], *rest = (*rest)[:n], (*rest)[n:]
		}
		var most Use
		for _, view := range views {
			var u Use
			for _, e := range view {
				u.Add(e, latest.Month())
			}
			most = most.Max(u)
		}
		out = append(out, most.entries(account)...)
	}
	return slices.Concat(out, a, b)
}
