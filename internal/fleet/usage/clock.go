package usage

import "time"

// wrongClockHours is how long a clock may be in another month at no loss.
const wrongClockHours = 48

// fastClockHours is how far a clock may be put back when it is set right. A wrong time zone makes less.
const fastClockHours = 24

// followClockLocked gives the entries their month's use again, if the clock has come back to about where it left that
// month. Anywhere else in it, the month has truly come, or has truly ended and the clock is wrong now.
func (m *Meter) followClockLocked(now time.Time) {
	month, hour := monthOf(now), hourOf(now)
	if m.lastIn == nil {
		m.lastIn = map[int]uint32{}
	}
	last, was := m.lastIn[month], m.month
	if m.month, m.lastIn[month] = month, hour; month == was {
		return
	}
	for id, left := range m.left {
		if monthOf(left.LastUse()) != month {
			continue
		}
		delete(m.left, id)
		if e := m.parts[id%Parts][id]; last < hour+fastClockHours && hour < last+wrongClockHours {
			e.Month, e.hour, m.unsaved = left.Month+e.Total-left.Total, hour, true
			m.putLocked(e)
		}
	}
}
