package check

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// checkRecovery requires a client that no relay answers to spend the dials that it has.
func (c *client) checkRecovery(j *judge) {
	if len(c.events) == 0 || len(c.openings) == 0 {
		return
	}
	for _, s := range c.disconnections {
		c.checkFirstDial(j, s)
		c.checkLaterDials(j, s)
		c.measureWait(j, s)
	}
	for _, s := range c.silences() {
		c.checkLaterDials(j, s)
	}
	// A client that has just started has no carrier either.
	for _, start := range append([]span{{to: c.openings[0].Time, by: c.openings[0].record}}, c.kills...) {
		s := span{start.to.Add(time.Nanosecond), never, start.by}
		if first := c.openingsBetween(start.from.Add(time.Nanosecond), start.to); len(first) > 0 {
			s.from = first[0].Time
		}
		if up, ok := c.firstEvent(start.from, never, evUp); ok {
			s.to = up.Time
		}
		if kill, ok := overlapping(c.kills, s.from, s.to); ok {
			s.to = kill.from
		}
		c.checkLaterDials(j, s)
	}
}

// silences returns the waits that begin with a fault, of which the client may know nothing yet.
// Each goes on until a pause that began before the client did know must be over.
func (c *client) silences() (list []span) {
	faults := slices.Clone(c.blackouts)
	for _, k := range c.carriers {
		hit := slices.Clone(k.freezes)
		for _, s := range c.relays {
			if k.flow != nil && s.by.Fault.Target == k.by.Event.Relay {
				hit = append(hit, s)
			}
		}
		for _, s := range hit {
			if k.covers(s.from) {
				faults = append(faults, span{s.from, earlier(s.to, k.to.Add(dialPause+time.Nanosecond)), s.by})
			}
		}
	}
	slices.SortStableFunc(faults, func(a, b span) int { return a.from.Compare(b.from) })
	for _, s := range slices.CompactFunc(faults, func(a, b span) bool { return a.from.Equal(b.from) }) {
		known, ok := overlapping(c.disconnections, s.from, s.to)
		if ok {
			s.to = earlier(s.to, known.from.Add(dialPause+time.Nanosecond))
		}
		if c.openings[0].Time.Before(s.from) && (!ok || known.from.After(s.from)) {
			list = append(list, s)
		}
	}
	return list
}

func (c *client) checkFirstDial(j *judge, s span) {
	by := s.from.Add(redialLimit)
	if !c.hasRoom(s.from) || c.mayAnswer(s.from, by) || slices.ContainsFunc(c.expiries(s), func(e time.Time) bool { return savesDials(e, by) }) {
		return
	}
	if c.dialled(s.from.Add(-redialLimit), by) {
		j.count(recoveryFirst, 1)
	} else if c.waitedThrough(s, s.from, by) {
		j.failIn(c.hardshipOfWait(s, s.from), recoveryFirst, []record{s.by}, "the client had room, and made no dial within %v of giving up its last carrier", redialLimit)
	}
}

// checkLaterDials fails a wait unless one date of expiry accounts for all its pauses.
func (c *client) checkLaterDials(j *judge, s span) {
	var pause time.Time
	for _, expiry := range c.expiries(s) {
		var kept int
		if pause, kept = c.findPause(s, expiry); pause.IsZero() {
			j.count(recoverySteady, kept)
			return
		}
	}
	j.failIn(c.hardshipOfWait(s, pause), recoverySteady, []record{s.by}, "the client had room and no carrier, and made no dial for %v from %s", dialPause, clock(pause))
}

// findPause looks for dialPause with room and no dial, and counts the stretches that had one.
// A stretch starts with the wait, at a dial, as a flow leaves the count, or so as to end just after expiry.
func (c *client) findPause(s span, expiry time.Time) (pause time.Time, kept int) {
	starts := []time.Time{s.from, expiry.Add(-dialPause + time.Nanosecond)}
	for _, o := range c.openingsBetween(s.from.Add(-roomWindow), s.to) {
		starts = append(starts, o.Time, o.Time.Add(roomWindow))
	}
	slices.SortFunc(starts, time.Time.Compare)
	for _, from := range slices.CompactFunc(starts, time.Time.Equal) {
		to := from.Add(dialPause)
		if from.Before(s.from) || !c.waitedThrough(s, from, to) || !c.hasRoom(from) || c.mayAnswer(from, to) || savesDials(expiry, to) {
			continue
		}
		fills := func(o opening) bool { return !c.hasRoom(o.Time) }
		if c.dialled(from.Add(time.Nanosecond), to) {
			kept++
		} else if !slices.ContainsFunc(c.openingsBetween(from, to), fills) && !c.hasCarrier(to) {
			return from, kept
		}
	}
	return time.Time{}, kept
}

// measureWait times a disconnection from the freeze that caused it. One in a blackout says nothing of the client.
func (c *client) measureWait(j *judge, s span) {
	to := earlier(s.to, c.lastSeen)
	if _, dark := overlapping(c.blackouts, s.from, to); dark || c.crashed(s.from, to) {
		return
	}
	for _, k := range c.carriers {
		if freeze, ok := overlapping(k.freezes, s.from, s.from); ok && k.ended.Event == s.by.Event {
			j.measure(recoveryFirst, "longest wait from a fault to a carrier, blackouts apart", to.Sub(freeze.from))
		}
	}
}

// hasCarrier reports whether the client relied on a carrier that worked. An idle one can miss a short freeze altogether.
func (c *client) hasCarrier(t time.Time) bool {
	return slices.ContainsFunc(c.carriers, func(k carrier) bool { return k.flow != nil && k.covers(t) && c.passes(k, t) })
}

// waitedThrough reports whether the client ran, with no carrier, for all of that part of s.
func (c *client) waitedThrough(s span, from, to time.Time) bool {
	return to.Before(s.to) && to.Before(c.lastSeen) && !c.crashed(from, to)
}

func (c *client) openingsBetween(from, to time.Time) []opening {
	at := func(o opening, t time.Time) int { return o.Time.Compare(t) }
	i, _ := slices.BinarySearchFunc(c.openings, from, at)
	n, _ := slices.BinarySearchFunc(c.openings[i:], to.Add(time.Nanosecond), at)
	return c.openings[i : i+n]
}

// hasRoom goes by the middlebox's count. But a client that has lost its own count
// can keep P5 only by taking it to be full.
func (c *client) hasRoom(t time.Time) bool {
	ignorant := func(kill span) bool {
		_, wiped := overlapping(c.wipes, kill.from, kill.to)
		return wiped && kill.overlaps(t.Add(-dialWindow), t)
	}
	return len(c.openingsBetween(t.Add(-roomWindow+time.Nanosecond), t)) < roomLimit && !slices.ContainsFunc(c.kills, ignorant)
}

func (c *client) dialled(from, to time.Time) bool {
	return slices.ContainsFunc(c.openingsBetween(from, to), func(o opening) bool { return o.dial })
}

// savesDials reports whether a dial that is due then may be kept back.
func savesDials(expiry, due time.Time) bool {
	return span{from: expiry.Add(-savingTime), to: expiry}.covers(due)
}

// expiries returns the earliest and latest dates that P2 allows for an expiry in
// that wait. With no session to expire there is only the zero time.
func (c *client) expiries(s span) []time.Time {
	list := []time.Time{{}}
	lost := func(t time.Time) { list = append(list, t.Add(resumeWindow), t.Add(expiryLimit)) }
	if s.by.Event != nil {
		lost(s.from)
	}
	// A carrier that came and went may not have reached the exit.
	if last, ok := c.lastEvent(s.from, evWaiting, evResumed, evStarted, evFailover, evExpired, evLost); ok && last.Event.Name == evWaiting {
		lost(last.Time)
	}
	// A client that slept lost its carriers before it could say so.
	if sleep, ok := overlapping(c.crashes, s.from.Add(-abandonLimit), s.from); ok && sleep.by.Fault.Kind == history.Pause {
		lost(sleep.from)
	}
	return list
}

// mayAnswer reports whether, at some moment of that time, the client had a socket that
// a relay could answer: one whose carrier was given up for its exit's silence, or for a queue.
func (c *client) mayAnswer(from, to time.Time) bool {
	return slices.ContainsFunc(c.carriers, func(k carrier) bool {
		if k.flow == nil || k.from.After(to) || k.socketClosed.Before(from) {
			return false
		}
		moments := []time.Time{later(from, k.from)}
		for _, r := range between(c.flows, from, to) {
			moments = append(moments, r.Time, r.Time.Add(time.Nanosecond)) // a freeze covers the moment of its thaw
		}
		for _, s := range c.relays {
			moments = append(moments, s.to.Add(time.Nanosecond))
		}
		return slices.ContainsFunc(moments, func(t time.Time) bool {
			return span{from: later(from, k.from), to: to}.covers(t) && t.Before(k.socketClosed) && c.passes(k, t)
		})
	})
}
