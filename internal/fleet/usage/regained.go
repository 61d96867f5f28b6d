package usage

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// An exit that has crashed, or has an old disk, knows less of its own counts than it had
// told the others. Its word replaces theirs, so each gives back what it has before it asks again.
//
// The exit keeps what it lacked as each teller's hearsay, and so drops it if those are
// retired. Others may have heard the sum meanwhile, which is why only current counts are given back.
// The rest are asked for again.

// here stands for this exit among the counts. No node has that id.
const here fleet.NodeID = 0

// heldPage is how many entries are given back at a time.
const heldPage = 8192

// Held returns an exit's current counts, in one page at least.
func (m *Meter) Held(now time.Time, exit fleet.NodeID) []Packed {
	m.mu.Lock()
	defer m.mu.Unlock()
	w, pages := m.elsewhere.at(now), []Packed{nil}
	for id := range w.counts {
		if c := w.find(exit, id); c != nil && c.current {
			if len(pages[len(pages)-1]) == heldPage*entrySize {
				pages = append(pages, nil)
			}
			pages[len(pages)-1] = pages[len(pages)-1].with(Entry{Account: id, Month: c.own, hour: hourOf(now)})
		}
	}
	return pages
}

// Doubted returns a page of the accounts whose counts by an exit are not current.
func (m *Meter) Doubted(now time.Time, exit fleet.NodeID) (ids []fleet.AccountID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.elsewhere.at(now)
	if !w.doubted[exit] {
		return nil
	}
	for id := range w.counts {
		if c := w.find(exit, id); c != nil && !c.current && c.own > 0 {
			if ids = append(ids, id); len(ids) == heldPage {
				break
			}
		}
	}
	if ids == nil {
		delete(w.doubted, exit)
		w.unsaved = true
	}
	return ids
}

// Trust is what a copy of the tables needs, to tell which of its counts are current.
type Trust struct {
	Retired []fleet.NodeID `json:"retired"` // the exits that have been disregarded
	Current []fleet.NodeID `json:"current"` // those all of whose counts are
	// Base has the entries to which what was regained is added, as they were when that was copied.
	Base Packed `json:"base,omitempty"`
}

// Regain raises this exit's counts to those that teller has Held.
func (m *Meter) Regain(now time.Time, teller fleet.NodeID, held Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.elsewhere.at(now)
	for e := range held.Entries {
		told, regained := e.at(now).Month, m.regainedLocked(now, e.Account).Month
		counted := m.ownLocked(now, e.Account).Month - regained
		// What an earlier process regained, teller may only have heard from it.
		echo := slices.ContainsFunc(w.counts[e.Account], func(c count) bool { return c.exit == here && !c.current })
		if told <= counted || echo && told <= counted+regained || w.added[teller] >= maxUnasked {
			continue
		}
		w.set(teller, here, e.Account, told-counted, false)
		w.givenBack(teller, e.Account).current, m.urgent = !echo, true
		m.limited.note(e.Account, true)
	}
}

func (w *elsewhere) givenBack(teller fleet.NodeID, id fleet.AccountID) *count {
	if i := slices.IndexFunc(w.counts[id], func(c count) bool { return c.exit == here && c.teller == teller }); i >= 0 {
		return &w.counts[id][i]
	}
	return nil
}

// regainedLocked returns what an account's entry lacks, or zero. All that is known of its time is the month.
func (m *Meter) regainedLocked(now time.Time, id fleet.AccountID) Entry {
	var most uint64
	for _, c := range m.elsewhere.at(now).counts[id] {
		if c.exit == here {
			most = max(most, c.hearsay)
		}
	}
	if most == 0 {
		return Entry{}
	}
	year, month, _ := now.UTC().Date()
	return Entry{Account: id, Month: most, Total: most, hour: hourOf(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC))}
}

// rebaseLocked follows the loading of a table that may not be the one to which the regained counts
// were added. What one from a backup has beyond that is what had been lost, and must not count twice.
func (m *Meter) rebaseLocked(now time.Time, base Packed) {
	w := m.elsewhere.at(now)
	for e := range base.Entries {
		loaded := m.parts[e.Account%Parts][e.Account]
		if loaded.hour > e.hour { // no backup's, but an earlier release's, which left the base as it was
			continue
		}
		was, is := e.at(now).Month, loaded.at(now).Month
		for i, c := range w.counts[e.Account] {
			if c.exit == here && is > was {
				w.counts[e.Account][i].hearsay, w.unsaved = c.hearsay-min(c.hearsay, is-was), true
			}
		}
	}
}
