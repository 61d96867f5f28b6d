package entry

// Of two additions with one key the later holds. So a writer that has heard neither of an addition nor of the setting
// which overruled it brings the addition back by repeating it. The first writer that holds both versions of the row
// takes the repeat back: it makes the addition once more, with nothing to add.

// Remade, as an addition's Check, says that its writer means it to count again after a setting that it has missed.
const Remade = 0

// Revived returns the additions that count only because such a repeat has brought them back.
func (vs Versions) Revived() (revived []Addition) {
	if len(vs) < 2 {
		return nil
	}
	row := vs.Merged()
	for _, term := range []Field{Expires, Quota} {
		for _, a := range row.additions(term) {
			if a.Amount > 0 && a.Check != Remade && row.Counts(a) && vs.overruledAt(a) > vs.knownTo(a) {
				revived = append(revived, a)
			}
		}
	}
	return revived
}

// overruledAt returns the stamp of the latest setting beside which a version has an earlier addition with the key of a, that does not count.
func (vs Versions) overruledAt(a Addition) (stamp uint64) {
	for _, v := range vs {
		setAt := v.Cells.SetAt(a.Term)
		if first, found := v.Cells.Addition(a); found && (first.Stamp < setAt || first.Amount == 0) {
			stamp = max(stamp, setAt)
		}
	}
	return stamp
}

// knownTo returns the stamp of the latest setting in the versions that have a itself.
func (vs Versions) knownTo(a Addition) (stamp uint64) {
	for _, v := range vs {
		if own, found := v.Cells.Addition(a); found && own.Stamp == a.Stamp {
			stamp = max(stamp, v.Cells.SetAt(a.Term))
		}
	}
	return stamp
}

// TakeBack returns the cells that leave an addition's key in the row, and its amount out.
func (s Cells) TakeBack(a Addition) Cells {
	own, _ := s.Get(a.Term)
	a.Stamp, a.Amount, a.At = own.Stamp+1, 0, 0
	return s.Add(a, 0, false)
}
