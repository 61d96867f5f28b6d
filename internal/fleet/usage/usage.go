// Package usage counts each account's payload at one exit, and adds what other
// exits have counted for the accounts that have a quota (elsewhere.go). It knows
// no destination, and stores times only to the hour.
package usage

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// Parts is how many pieces the whole table is fetched in.
const Parts = 32

const entrySize = 8 + 8 + 8 + 4 + 2

// An Entry is one account's use.
type Entry struct {
	Account  fleet.AccountID
	Month    uint64 // bytes both ways in the calendar month of LastUse, in UTC
	Total    uint64
	hour     uint32 // of the last use, from 1970
	Sessions uint16 // live now
}

// LastUse returns the hour in which the account last had a session.
func (e Entry) LastUse() time.Time { return time.Unix(int64(e.hour)*3600, 0).UTC() }

// at returns e as it is at now. One from the future is by a clock that was wrong, or is.
func (e Entry) at(now time.Time) Entry {
	if monthOf(e.LastUse()) < monthOf(now) {
		e.Month = 0
	}
	e.hour = min(e.hour, hourOf(now))
	return e
}

// Plus adds another exit's entry for the same account.
func (e Entry) Plus(other Entry) Entry {
	return Entry{cmp.Or(e.Account, other.Account), e.Month + other.Month, e.Total + other.Total, max(e.hour, other.hour), e.Sessions + other.Sessions}
}

func hourOf(t time.Time) uint32 { return uint32(t.Unix() / 3600) }

func monthOf(t time.Time) int { return t.UTC().Year()*12 + int(t.UTC().Month()) }

// Packed is entries as they are stored and sent: account (8), month (8), total (8),
// hour (4) and sessions (2) each.
type Packed []byte

func (p Packed) with(e Entry) Packed {
	for _, n := range []uint64{uint64(e.Account), e.Month, e.Total} {
		p = binary.BigEndian.AppendUint64(p, n)
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(p, e.hour), e.Sessions)
}

// Entries yields the whole entries in p.
func (p Packed) Entries(yield func(Entry) bool) {
	be := binary.BigEndian
	for b := range slices.Chunk(p[:len(p)-len(p)%entrySize], entrySize) {
		if !yield(Entry{fleet.AccountID(be.Uint64(b)), be.Uint64(b[8:]), be.Uint64(b[16:]), be.Uint32(b[24:]), be.Uint16(b[28:])}) {
			return
		}
	}
}

// A Meter is one exit's table. It has an entry for each account that the exit has
// served, so only the authority can make it grow. The zero value is empty, and it
// is safe for concurrent use.
type Meter struct {
	mu    sync.Mutex
	parts [Parts]map[fleet.AccountID]Entry
	// left has each entry as it was before its month last changed. If the clock comes
	// back there, it was only wrong for a while.
	left      map[fleet.AccountID]Entry
	month     int               // that the clock last showed
	lastIn    map[int]time.Time // the minute that it last showed in each
	elsewhere elsewhere
	watched   map[fleet.AccountID]watch
	limited   limited
	retired   []fleet.NodeID // the exits that have been disregarded

	unsaved bool  // the table has changed since the last Save
	urgent  bool  // an account has used up its quota since then
	fault   error // of the last Save

	leftUnsaved bool
	savedMinute time.Time // the last that is in the clockFile; only Save touches it

	// These two are nil until the table is another process's.
	diverted map[fleet.AccountID]Entry
	told     map[fleet.AccountID]uint64
}

func (m *Meter) putLocked(e Entry) {
	if m.parts[e.Account%Parts] == nil {
		m.parts[e.Account%Parts] = map[fleet.AccountID]Entry{}
	}
	m.parts[e.Account%Parts][e.Account] = e
}

// ownLocked returns all that this exit has counted for an account, or zero.
func (m *Meter) ownLocked(now time.Time, id fleet.AccountID) Entry {
	m.followClockLocked(now)
	return m.parts[id%Parts][id].at(now).Plus(m.diverted[id].at(now)).Plus(m.regainedLocked(now, id))
}

// Count notes that an account has moved more bytes, and has so many more sessions.
func (m *Meter) Count(now time.Time, a fleet.Account, bytes uint64, sessions int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.countLocked(now, Entry{a.ID, bytes, bytes, hourOf(now), uint16(sessions)})
	m.watchLocked(now, a)
}

func (m *Meter) countLocked(now time.Time, more Entry) {
	if m.diverted != nil {
		m.diverted[more.Account] = more.Plus(m.diverted[more.Account].at(now))
	} else {
		m.addLocked(now, more)
	}
}

func (m *Meter) addLocked(now time.Time, more Entry) {
	m.followClockLocked(now)
	old := m.parts[more.Account%Parts][more.Account]
	e := more.at(now).Plus(old.at(now))
	if old.Month > 0 && monthOf(old.LastUse()) != monthOf(now) {
		m.leaveLocked(old)
	}
	e.hour = hourOf(now)
	m.putLocked(e)
	m.unsaved = m.unsaved || e != old
}

// Used returns an account's bytes this month, here and as far as is known elsewhere.
func (m *Meter) Used(now time.Time, id fleet.AccountID) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.usedLocked(now, id)
}

func (m *Meter) usedLocked(now time.Time, id fleet.AccountID) uint64 {
	if used, ok := m.told[id]; ok {
		return used + m.diverted[id].at(now).Month
	}
	used := m.ownLocked(now, id).Month
	for _, c := range m.elsewhere.at(now).counts[id] {
		if c.exit != here {
			used += max(c.own, c.hearsay)
		}
	}
	return used
}

// Select returns this exit's own entries for some accounts.
func (m *Meter) Select(now time.Time, ids []fleet.AccountID) (p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range ids {
		if e := m.ownLocked(now, id); e != (Entry{}) {
			p = p.with(e)
		}
	}
	return p
}

// Part returns one of the Parts of this exit's own entries.
func (m *Meter) Part(now time.Time, part uint) (p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	listed := map[fleet.AccountID]bool{}
	for _, ids := range []iter.Seq[fleet.AccountID]{maps.Keys(m.parts[part%Parts]), maps.Keys(m.diverted), maps.Keys(m.elsewhere.at(now).counts)} {
		for id := range ids {
			if uint(id%Parts) != part%Parts || listed[id] {
				continue
			}
			if e := m.ownLocked(now, id); e != (Entry{}) {
				p, listed[id] = p.with(e), true
			}
		}
	}
	return p
}
