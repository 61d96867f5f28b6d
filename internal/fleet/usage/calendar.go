package usage

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	// A clock that moves by less than smallStep has not jumped.
	smallStep = time.Minute
	// A jump into another month that no other exit confirms or denies is believed after loneWait.
	loneWait = time.Hour
	// An exit that was stopped for less than shortStop believes its clock at once. For as long
	// after a jump, it keeps the dates of earlier months, in case the clock comes back.
	shortStop = 48 * time.Hour

	monthLength = 31 * 24 * time.Hour
)

// A calendar says which month it is. A wrong month would lift quotas, so when the system's clock jumps into
// another one, the calendar runs on from where it was until most exits agree. It does no I/O.
type calendar struct {
	now      time.Time
	jumped   sheet.Hour    // where it came to at its last jump into another month
	believed time.Duration // how long it has gone without one
	disputed time.Duration // how long the system's clock has shown another month
}

// newCalendar starts from what an earlier run stored, or else from the system's clock.
func newCalendar(wall time.Time, last, jumped sheet.Hour) calendar {
	if last == sheet.Undated {
		return calendar{now: wall}
	}
	c := calendar{now: last.Time(), jumped: jumped, believed: shortStop}
	if stop := wall.Sub(c.now); stop >= 0 && stop < shortStop {
		c.now = wall
	}
	return c
}

// advance takes the system's clock, the time that has truly passed since the last call, and other exits' clocks.
func (c *calendar) advance(wall time.Time, passed time.Duration, others []time.Time) {
	steady := c.now.Add(passed)
	if wall.Sub(steady).Abs() < smallStep || monthOf(wall) == monthOf(steady) {
		steady = wall
	}
	votes, next := map[sheet.Period]int{}, steady
	clocks := append([]time.Time{wall}, others...)
	for _, t := range clocks {
		votes[monthOf(t)]++
	}
	for _, t := range clocks {
		if n := votes[monthOf(t)]; n > 1 && n > votes[monthOf(next)] {
			next = t
		}
	}
	c.disputed += passed
	if votes[monthOf(next)] == 0 && c.disputed >= c.patience(wall) {
		next = wall
	}
	c.now = next
	if next.Sub(steady).Abs() > shortStop {
		c.jumped, c.believed = sheet.HourOf(next), 0
	}
	if monthOf(wall) == monthOf(next) {
		c.believed, c.disputed = c.believed+passed, 0
	}
}

// patience is how long the system's clock must show another month before it is believed with no other exit's word.
// Bytes that are dated too late can be told from others and moved back, but those that are dated too early cannot.
// So a settled clock that goes back is doubted for longer, unless it may be returning from a jump.
func (c *calendar) patience(wall time.Time) time.Duration {
	if wall.Before(c.now) && c.believed >= loneWait && !c.jumpedWithin(monthLength) {
		return shortStop
	}
	return min(loneWait, c.believed)
}

func (c *calendar) jumpedWithin(d time.Duration) bool {
	since := c.now.Sub(c.jumped.Time())
	return c.jumped != sheet.Undated && since >= 0 && since < d
}

// corrected reports whether the calendar has lately jumped to a month that no clock is beyond.
// Bytes with a later date were then counted by a wrong clock.
func (c *calendar) corrected(others []time.Time) bool {
	end := monthOf(c.now).To.Time()
	return c.disputed == 0 && c.jumpedWithin(shortStop) && !slices.ContainsFunc(others, end.Before)
}

// past returns the hour before which bytes surely belong to a month that is over.
func (c *calendar) past(others []time.Time) sheet.Hour {
	if c.disputed > 0 || c.jumpedWithin(shortStop) {
		return sheet.Undated
	}
	from := monthOf(c.now).From
	for _, t := range others {
		from = min(from, monthOf(t).From)
	}
	return from
}

func monthOf(t time.Time) sheet.Period { return sheet.HourOf(t).Month() }
