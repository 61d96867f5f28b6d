// Package usage counts each account's payload at one exit, and adds what other
// exits have counted for the accounts that have a quota. It knows no destination,
// and keeps times only to the hour.
package usage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// Parts is how many pieces the whole table is fetched in.
const Parts = 32

const (
	fileVersion = 1
	entrySize   = 8 + 8 + 8 + 4 + 2
)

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

// at returns e with Month as it is at now.
func (e Entry) at(now time.Time) Entry {
	if monthOf(e.LastUse()) != monthOf(now) {
		e.Month = 0
	}
	return e
}

// Plus adds another exit's entry for the same account.
func (e Entry) Plus(other Entry) Entry {
	return Entry{cmp.Or(e.Account, other.Account), e.Month + other.Month, e.Total + other.Total, max(e.hour, other.hour), e.Sessions + other.Sessions}
}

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
	mu      sync.Mutex
	parts   [Parts]map[fleet.AccountID]Entry
	unsaved bool
	spent   bool // an account has used up its quota since the last Save
	// elsewhere is what other exits have counted this month, for accounts with a quota.
	elsewhere map[fleet.AccountID]map[fleet.NodeID]uint64
	month     int                      // of elsewhere
	watched   map[fleet.AccountID]bool // those that have a quota and a session here
	// These two are nil until the table is another process's.
	diverted map[fleet.AccountID]Entry
	told     map[fleet.AccountID]uint64
}

func (m *Meter) getLocked(id fleet.AccountID) (Entry, bool) {
	e, ok := m.parts[id%Parts][id]
	return e, ok
}

func (m *Meter) putLocked(e Entry) {
	if m.parts[e.Account%Parts] == nil {
		m.parts[e.Account%Parts] = map[fleet.AccountID]Entry{}
	}
	m.parts[e.Account%Parts][e.Account] = e
}

// Count notes that an account has moved more bytes, and has so many more sessions.
func (m *Meter) Count(now time.Time, a fleet.Account, bytes uint64, sessions int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.countLocked(now, Entry{a.ID, bytes, bytes, uint32(now.Unix() / 3600), uint16(sessions)})
	e, _ := m.getLocked(a.ID)
	if m.watched == nil {
		m.watched = map[fleet.AccountID]bool{}
	}
	if m.watched[a.ID] = true; a.QuotaMB == 0 || e.Sessions+m.diverted[a.ID].Sessions == 0 {
		delete(m.watched, a.ID)
	}
}

func (m *Meter) countLocked(now time.Time, more Entry) {
	if m.diverted != nil {
		m.diverted[more.Account] = more.Plus(m.diverted[more.Account])
	} else {
		m.addLocked(now, more)
	}
}

func (m *Meter) addLocked(now time.Time, more Entry) {
	old, _ := m.getLocked(more.Account)
	e := more.Plus(old.at(now))
	m.putLocked(e)
	m.unsaved = m.unsaved || e != old
}

// Used returns an account's bytes this month, here and as far as is known elsewhere.
func (m *Meter) Used(now time.Time, id fleet.AccountID) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if used, ok := m.told[id]; ok {
		return used
	}
	e, _ := m.getLocked(id)
	used := e.at(now).Month
	if m.month == monthOf(now) {
		for _, n := range m.elsewhere[id] {
			used += n
		}
	}
	return used
}

// Watched returns the accounts about which other exits should be asked.
func (m *Meter) Watched() (ids []fleet.AccountID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id := range m.watched {
		ids = append(ids, id)
	}
	return ids
}

// Hear takes in another exit's answer about the watched accounts.
func (m *Meter) Hear(now time.Time, exit fleet.NodeID, answer Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.month != monthOf(now) {
		m.month, m.elsewhere = monthOf(now), map[fleet.AccountID]map[fleet.NodeID]uint64{}
	}
	for e := range answer.Entries {
		if e = e.at(now); !m.watched[e.Account] || e.Month == 0 {
			continue
		}
		if m.elsewhere[e.Account] == nil {
			m.elsewhere[e.Account] = map[fleet.NodeID]uint64{}
		}
		m.elsewhere[e.Account][exit] = min(e.Month, 1<<52) // so that no sum wraps
	}
}

// Disregard drops what an exit has said. A seized one may have made it up.
func (m *Meter) Disregard(exit fleet.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, counts := range m.elsewhere {
		delete(counts, exit)
	}
}

// Select returns this exit's own entries for some accounts.
func (m *Meter) Select(now time.Time, ids []fleet.AccountID) (p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range ids {
		if e, ok := m.getLocked(id); ok {
			p = p.with(e.at(now))
		}
	}
	return p
}

// Part returns one of the Parts of this exit's own entries.
func (m *Meter) Part(now time.Time, part uint) (p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.parts[part%Parts] {
		p = p.with(e.at(now))
	}
	return p
}

// Load reads what Save wrote, if it ever has.
func (m *Meter) Load(path string) error {
	var p Packed
	if err := statefile.Load(path, fileVersion, &p); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for e := range p.Entries {
		e.Sessions = 0
		m.putLocked(e)
	}
	return nil
}

// Spent notes that an account has used up its quota, which a crash should not undo.
func (m *Meter) Spent() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spent = true
}

// Urgent reports whether Spent has been called since the last Save.
func (m *Meter) Urgent() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.spent
}

// Save stores this exit's own entries, if they have changed.
func (m *Meter) Save(now time.Time, path string) error {
	if !m.setUnsaved(false) {
		return nil
	}
	var p Packed
	for part := range uint(Parts) {
		p = append(p, m.Part(now, part)...)
	}
	err := statefile.Save(path, fileVersion, p)
	if err != nil {
		m.setUnsaved(true)
	}
	return err
}

func (m *Meter) setUnsaved(unsaved bool) (was bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	was, m.unsaved, m.spent = m.unsaved, unsaved, false
	return was
}
