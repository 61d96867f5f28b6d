package usage

import (
	"encoding/binary"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// An account is reported only while it is watched, and its keepers may be others by the time that they
// are needed. So an exit remembers which of its accounts have a quota, and a keeper now and then fetches their counts.

// limited has the accounts that had a quota at their last session here, or may have had.
type limited struct {
	parts  [Parts]map[fleet.AccountID]struct{}
	stored bool
}

func (l *limited) note(id fleet.AccountID, hasQuota bool) {
	part := &l.parts[id%Parts]
	switch _, had := (*part)[id]; {
	case had == hasQuota:
		return
	case had:
		delete(*part, id)
	case *part == nil:
		*part = map[fleet.AccountID]struct{}{id: {}}
	default:
		(*part)[id] = struct{}{}
	}
	l.stored = false
}

// IDs is accounts as they are stored and sent, in 8 bytes each.
type IDs []byte

func (l *limited) merge(ids IDs) {
	for b := range slices.Chunk(ids[:len(ids)-len(ids)%8], 8) {
		l.note(fleet.AccountID(binary.BigEndian.Uint64(b)), true)
	}
}

// limitedIn forgets idle accounts with no count, which a seized exit may have made up.
func (m *Meter) limitedIn(part int) (ids IDs) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id := range m.limited.parts[part] {
		if _, served := m.parts[part][id]; served || m.elsewhere.counts[id] != nil || m.watched[id].quota > 0 {
			ids = binary.BigEndian.AppendUint64(ids, uint64(id))
		} else {
			delete(m.limited.parts[part], id)
		}
	}
	return ids
}

// presumeQuotasLocked is for a table that came with no word of which accounts have one. Only their next sessions can tell.
func (m *Meter) presumeQuotasLocked(now time.Time) {
	for _, part := range m.parts {
		for id, e := range part {
			if e.at(now).Month > 0 {
				m.limited.note(id, true)
			}
		}
	}
}

// HasKept reports whether Kept could have anything to tell.
func (m *Meter) HasKept() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.limited.parts[:], func(part map[fleet.AccountID]struct{}) bool { return len(part) > 0 })
}

// A Page is some of an exit's own counts. The next begins at the part Next, unless that is Parts.
type Page struct {
	Counts Packed `json:"counts"`
	Next   uint   `json:"next"`
}

// Kept returns the counts that a keeper should have, from one of the Parts on.
func (m *Meter) Kept(now time.Time, keeper Keeper, from uint) Page {
	page := Page{Next: min(from, Parts)}
	for ; page.Next < Parts && len(page.Counts) < heldPage*entrySize; page.Next++ {
		m.mu.Lock()
		for id := range m.limited.parts[page.Next] {
			if !keeper.keeps(id) {
				continue
			}
			if bytes := m.ownLocked(now, id).Month; bytes > 0 {
				page.Counts = page.Counts.with(Entry{Account: id, Month: bytes, hour: hourOf(now)})
			}
		}
		m.mu.Unlock()
	}
	return page
}

// HearKept takes in an exit's Kept counts. It lowers none, since the exit may have just lost some,
// and leaves half of the exit's room for accounts that are in use.
func (m *Meter) HearKept(now time.Time, exit fleet.NodeID, counts Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.elsewhere.at(now)
	for e := range counts.Entries {
		c, bytes := w.find(exit, e.Account), e.at(now).Month
		if c == nil && w.added[exit] < maxUnasked/2 || c != nil && bytes > c.own && bytes >= c.hearsay {
			w.set(exit, exit, e.Account, bytes, true)
		}
	}
}
