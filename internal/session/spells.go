package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// A resend costs a flight one round trip. On a radio link a few flights in a hundred
// lose more than that to the link's own slow spells, and repair that makes resends
// far rarer still only takes room from everything else.

const (
	// A delay that lasts longer than longestSpell is a neighbour's queue or a new route.
	longestSpell = 2 * time.Second
	// These are the seconds over which the usual round trip and the spells are averaged.
	usualMemory, spellMemory = 5, 20
	// Resends may be as common as spells, up to mostSpellRisk.
	mostSpellRisk = 0.05
)

// spells measures how much of the time the round trip is far above its usual length.
type spells struct {
	usual, share rate.Mean
	at           Time          // of the last sample
	length       time.Duration // of the spell so far
}

// add takes the latest round trip of the quickest path.
func (m *spells) add(now Time, trip time.Duration) {
	// One sample does not speak for the whole of a pause before it.
	step := min(now-m.at, trip)
	m.at = now
	if step <= 0 {
		return
	}
	m.usual.Add(trip.Seconds(), step.Seconds(), usualMemory)
	if trip.Seconds() > 1.5*m.usual.Value {
		m.length += step
		return
	}
	m.share.Weight = spellMemory
	if m.length > 0 && m.length <= longestSpell {
		m.share.Add(1, m.length.Seconds(), spellMemory)
	}
	m.length = 0
	m.share.Add(0, step.Seconds(), spellMemory)
}

// risk returns the chance of a resend that would go unnoticed among the spells.
// A single short one, such as a transfer's start can cause, counts for nothing.
func (m *spells) risk() float64 {
	return min(max(m.share.Value-0.01, 0), mostSpellRisk)
}
