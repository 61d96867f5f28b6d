package usage

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// wrongClock is how long a clock may be in another month at no loss.
const wrongClock = 48 * time.Hour

// fastClock is how far a clock may be put back when it is set right. A wrong time zone makes less.
const fastClock = 24 * time.Hour

// followClockLocked gives the entries their month's use again, if the clock has come back to about where it left that
// month. Anywhere else in it, the month has truly come, or has truly ended and the clock is wrong now.
func (m *Meter) followClockLocked(now time.Time) {
	month, minute := monthOf(now), now.Truncate(time.Minute)
	if m.lastIn == nil {
		m.lastIn = map[int]time.Time{}
	}
	last, was := m.lastIn[month], m.month
	if m.month, m.lastIn[month] = month, minute; month == was {
		return
	}
	// A clock that runs on into a month, to before where it left it, was wrong when it was there.
	away, ranOn := minute.Sub(last), month > was && minute.Sub(m.lastIn[was]) < time.Hour
	leftAtOnce := monthOf(last.Add(-time.Minute)) != month // so there is no before
	returned := (!ranOn || away >= 0 && !leftAtOnce) && away > -fastClock && away < wrongClock
	ranOut := monthOf(last.Add(time.Minute)) != month // so it may be only now that the clock is wrong
	for id, left := range m.left {
		if monthOf(left.LastUse()) != month {
			continue
		}
		delete(m.left, id)
		if m.leftUnsaved = true; returned {
			e := m.parts[id%Parts][id]
			if ranOut && e.Month > 0 && monthOf(e.LastUse()) != month {
				m.leaveLocked(e)
			}
			e.Month, e.hour, m.unsaved = left.Month+e.Total-left.Total, hourOf(now), true
			m.putLocked(e)
		}
	}
}

// A Clock is the months that a meter's clock has shown.
type Clock struct {
	Month  int               `json:"month"`
	LastIn map[int]time.Time `json:"last_in"`
}

// bequeathClockLocked returns, in pieces, what a successor needs in case the clock is wrong.
func (m *Meter) bequeathClockLocked() (pieces []Tables) {
	for page := range slices.Chunk(m.leftLocked(), heldPage*entrySize) {
		pieces = append(pieces, Tables{Left: page})
	}
	return append(pieces, Tables{Clock: &Clock{m.month, maps.Clone(m.lastIn)}})
}

func (m *Meter) leftLocked() (left Packed) {
	for _, e := range m.left {
		left = left.with(e)
	}
	return left
}

// saveClock stores the same for the next run, whose clock may be wrong from its start. What fails is tried again.
func (m *Meter) saveClock(dir string) {
	m.mu.Lock()
	clock, changed := Clock{m.month, maps.Clone(m.lastIn)}, m.leftUnsaved
	var left Packed
	if m.leftUnsaved = false; changed {
		left = m.leftLocked()
	}
	m.mu.Unlock()
	if changed && statefile.Save(filepath.Join(dir, leftFile), fileVersion, left) != nil {
		m.mu.Lock()
		m.leftUnsaved = true
		m.mu.Unlock()
	}
	if minute := clock.LastIn[clock.Month]; !minute.Equal(m.savedMinute) && statefile.Save(filepath.Join(dir, clockFile), fileVersion, clock) == nil {
		m.savedMinute = minute
	}
}

func (m *Meter) inheritClockLocked(left Packed, clock *Clock) {
	for e := range left.Entries {
		if m.parts[e.Account%Parts][e.Account].Total >= e.Total { // unless its file was damaged
			m.leaveLocked(e)
		}
	}
	if clock != nil {
		m.month, m.lastIn = clock.Month, clock.LastIn
	}
}

func (m *Meter) leaveLocked(e Entry) {
	if m.left == nil {
		m.left = map[fleet.AccountID]Entry{}
	}
	m.left[e.Account], m.leftUnsaved = e, true
}
