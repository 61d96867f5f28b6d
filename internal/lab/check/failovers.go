package check

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

func (c *client) checkFailovers(j *judge) {
	for _, m := range c.primaries {
		c.checkTakeoverComes(j, m)
	}
	for _, r := range c.events {
		switch r.Event.Name {
		case evFailover:
			j.count(p3Standby, 1)
			m := termBefore(c.primaries, r.Time)
			c.checkNeeded(j, m, r)
			c.checkFailoverDials(j, m, r)
		case evLost:
			c.checkLoss(j, r)
		}
	}
}

// checkNeeded requires a fault that can have hidden the old primary from the client.
func (c *client) checkNeeded(j *judge, old term, failover record) {
	// The decision is for good, and an outage or a sleep may come between it and the event.
	from := failover.Time.Add(-time.Nanosecond)
	if waiting, ok := c.lastEvent(from, evWaiting, evResumed, evStarted); ok && waiting.Event.Name == evWaiting {
		from = waiting.Time.Add(-abandonLimit)
	}
	if sleep, ok := overlapping(c.crashes, from.Add(-notice), failover.Time); ok && sleep.by.Fault.Kind == history.Pause {
		from = earlier(from, sleep.from)
	}
	hides := func(s span) bool {
		if s.isCrash() || old.exit == 0 || len(s.by.Fault.Exits) == 0 {
			return true
		}
		if _, bypassed := c.delivering(earlier(from, s.to), failover.Time); bypassed && s.by.Fault.Relay != "" {
			return false
		}
		felt := old.felt(s)
		return !c.deafThrough(felt.from, earlier(felt.to, failover.Time)) && !c.sleptThrough(felt) && !c.isBlip(old, s)
	}
	j.count(p3Needed, 1)
	if !slices.ContainsFunc(c.hit([]term{old}, from, failover.Time, hidesFromRelay), hides) {
		j.fail(p3Needed, []record{failover}, "the session failed over from a healthy exit")
	}
}

// isBlip reports whether s was over within blip, together with any fault of the same exit that came near it.
func (c *client) isBlip(m term, s span) bool {
	whole := s
	for _, other := range c.exits {
		if m.hitBy(other) && other.overlaps(s.from.Add(-blip), s.to.Add(blip)) {
			whole.from, whole.to = earlier(whole.from, other.from), later(whole.to, other.to)
		}
	}
	return whole.to.Sub(whole.from) < blip
}

// deafThrough reports whether the middlebox let no relay answer the client in all that time.
func (c *client) deafThrough(from, to time.Time) bool {
	thawed := func(r record) bool { return c.mayAnswer(r.Time.Add(time.Nanosecond), to) }
	return len(c.flows) > 0 && !c.mayAnswer(from, to) && !slices.ContainsFunc(between(c.flows, from, to), thawed)
}

// sleptThrough reports whether the client was paused from before s until after it.
func (c *client) sleptThrough(s span) bool {
	return slices.ContainsFunc(c.crashes, func(sleep span) bool {
		return sleep.by.Fault.Kind == history.Pause && sleep.covers(s.from.Add(-signalTime)) && sleep.covers(s.to)
	})
}

// checkLoss allows the loss of both copies, or of the only one before it is copied.
func (c *client) checkLoss(j *judge, lost record) {
	primary, standby := termBefore(c.primaries, lost.Time), termBefore(c.standbys, lost.Time)
	hit := c.hit([]term{primary}, lost.Time.Add(-expiryLimit-keepAlive), lost.Time, hidesFromRelay)
	if len(hit) == 0 {
		return // with no fault, it is the second promise's business
	}
	if !slices.ContainsFunc(hit, span.endsProcess) {
		j.fail(p3Standby, []record{hit[0].by, lost}, "the session was lost, though its exit never ended")
		return
	}
	if standby.exit != 0 {
		touched := c.hit([]term{standby}, standby.from, lost.Time, anyFault)
		// An outage can hold the news of a standby back, but its primary sent it before crashing.
		// Of the faults that were over when the news came, only a crash can have cost the copy.
		if i := slices.IndexFunc(hit, func(s span) bool { return s.isCrash() && s.from.After(primary.from) }); i >= 0 {
			standby.from = earlier(standby.from, hit[i].from)
		}
		crashes := slices.DeleteFunc(c.hit([]term{standby}, standby.from, lost.Time, anyFault), func(s span) bool { return !s.isCrash() })
		if !slices.ContainsFunc(append(touched, crashes...), func(s span) bool {
			return c.costsCopy(s, primary, lost.Time) || c.costsNextCopy(s, primary, lost.Time)
		}) {
			j.fail(p3Standby, []record{standby.by, hit[0].by, lost}, "the session was lost, though its standby was untouched or had recovered")
		}
		return
	}
	// It had no standby, and should have had one if no other exit was at fault.
	all := c.hit([]term{standby}, hit[0].from.Add(-notice), lost.Time, anyFault)
	alone := !slices.ContainsFunc(all, func(s span) bool { return s.by.Fault.Target != hit[0].by.Fault.Target })
	if _, heard := c.delivering(primary.from, primary.from.Add(notice)); alone && heard && hit[0].from.Sub(primary.from) > notice {
		j.fail(p3Standby, []record{hit[0].by, lost}, "the session was lost when only one exit had failed")
	}
}

// costsCopy reports whether a standby's fault can have left the client with no copy to find:
// the primary had no time to make another between that and its own death.
func (c *client) costsCopy(s span, primary term, lost time.Time) bool {
	if !stopsCopies(s.by.Fault) || s.from.After(lost) {
		return false
	}
	sound := s.to // from when the primary could have made one
	for _, p := range c.hit([]term{primary}, s.from, lost, stopsCopies) {
		if p.from.After(sound.Add(notice)) {
			break
		} else if p.endsProcess() {
			return s.endsProcess() || p.from.After(s.from) // once the primary is dead, only a crash harms the copy
		}
		sound = later(sound, p.to)
	}
	return false
}

// costsNextCopy reports whether a standby's fault can have moved the copy, unknown
// to the client, to an exit whose own fault then cost it.
func (c *client) costsNextCopy(s span, primary term, lost time.Time) bool {
	if _, told := c.delivering(s.to, s.to.Add(notice)); told || !stopsCopies(s.by.Fault) {
		return false
	}
	return slices.ContainsFunc(c.exits, func(next span) bool {
		return next.overlaps(s.from, lost) && !slices.Equal(next.by.Fault.Exits, []uint16{primary.exit}) && c.costsCopy(next, primary, lost)
	})
}

// checkTakeoverComes requires a session to leave a dead or paused primary, if it
// has a stream to send, a carrier and an untouched standby.
func (c *client) checkTakeoverComes(j *judge, m term) {
	for _, s := range c.exits {
		if m.exit == 0 || !m.covers(s.from) || !slices.Contains(s.by.Fault.Exits, m.exit) || !s.isCrash() && s.by.Fault.Kind != history.Pause {
			continue
		}
		for _, app := range between(c.streams, s.from, never) {
			from := app.Stream.Start
			by := from.Add(takeoverLimit)
			if from.Before(s.from) || by.After(m.to) || by.After(app.Time) || by.After(s.to) && !s.isCrash() {
				continue
			}
			standby := termBefore(c.standbys, by)
			if _, ok := c.delivering(from, by); ok && standby.exit != 0 && len(c.hit([]term{standby}, standby.from, by, anyFault)) == 0 {
				j.fail(p3Standby, []record{s.by, app}, "a stream waited %v on a dead primary, with a carrier and a standby to hand", takeoverLimit)
				return
			}
		}
	}
}

// checkFailoverDials judges only a client with no other reason to dial: one
// whose carriers had been left alone for a whole window of the dial limit, or that had all four.
func (c *client) checkFailoverDials(j *judge, old term, failover record) {
	var fault span
	for _, s := range c.hit([]term{old}, failover.Time.Add(-time.Nanosecond), failover.Time, hidesFromRelay) {
		if s.from.After(fault.from) && failover.Time.Sub(s.from) < aftermath {
			fault = s
		}
	}
	if fault.by.Fault == nil {
		return
	}
	quietFrom := fault.from.Add(-dialWindow)
	if c.carriersAt(fault.from) == carrierLimit {
		quietFrom = fault.from.Add(-notice)
	}
	_, unsettled := c.firstEvent(quietFrom, fault.from, evDial, evAbandoned, evClosed)
	_, blackedOut := overlapping(c.blackouts, quietFrom, failover.Time)
	for _, r := range between(c.flows, quietFrom, failover.Time) {
		unsettled = unsettled || r.Flow.What != history.FlowOpen
	}
	for _, k := range c.carriers {
		unsettled = unsettled || k.covers(fault.from) && c.relayDown(k, quietFrom, failover.Time)
	}
	if _, ok := c.delivering(fault.from, failover.Time); ok && c.busyThrough(fault.from, failover.Time) {
		j.measure(p3Standby, "slowest failover of a busy session", failover.Time.Sub(fault.from))
	}
	if unsettled || blackedOut || c.crashed(quietFrom, failover.Time) {
		return // no dial would be held against it, so it is no case
	}
	dial, dialled := c.firstEvent(fault.from, failover.Time, evDial)
	if dialled && c.addsSpare(fault.from, dial) {
		if dial, dialled = c.firstEvent(dial.Time.Add(time.Nanosecond), failover.Time, evDial); !dialled {
			return // this failover shows nothing either way
		}
	}
	j.count(p3NoDial, 1)
	if dialled {
		j.fail(p3NoDial, []record{fault.by, dial, failover}, "the client dialled during a failover, with all its carriers intact")
	}
}

// addsSpare reports whether a dial made up for a missing carrier before the client
// could know of the fault. Such a dial may fall due at any moment.
func (c *client) addsSpare(fault time.Time, dial record) bool {
	const unaware = 1200 * time.Millisecond // a quiet session's gap between probes, and a round trip
	_, noticed := c.firstEvent(fault, dial.Time, evAbandoned, evClosed, evWaiting)
	return c.carriersAt(fault) < carrierLimit && !noticed && dial.Time.Sub(fault) <= unaware
}

func (c *client) carriersAt(t time.Time) (up int) {
	for _, k := range c.carriers {
		if k.covers(t) {
			up++
		}
	}
	return up
}
