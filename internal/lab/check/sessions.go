package check

import (
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// An outage is a time for which a session had no carrier.
type outage struct {
	// The last carrier was lost no sooner than earliest and no later than latest.
	earliest, latest time.Time
	began            record // the blackout, or failing that the session_waiting
	blackout         span   // zero if there was none
	ended            record // the event that says what became of the session
}

// outages finds each time that the client waited, or was blacked out, or was
// refused, and then learnt its session's fate.
func (c *client) outages() (list []outage) {
	var alive, waiting record // the last sign of life, and the wait since
	for _, r := range c.events {
		switch name := r.Event.Name; name {
		case evWaiting:
			if waiting.Event == nil {
				waiting = r
			}
		case evStarted, evResumed, evFailover, evExpired, evLost:
			if alive.Event != nil && !c.crashed(alive.Time, r.Time) {
				if o, ok := c.outageBefore(r, alive, waiting); ok {
					list = append(list, o)
				}
			}
			alive, waiting = r, record{}
			if name == evExpired || name == evLost {
				alive = record{}
			}
		}
	}
	return list
}

func (c *client) outageBefore(end, alive, waiting record) (outage, bool) {
	o := outage{earliest: alive.Time, latest: end.Time, began: alive, ended: end}
	if waiting.Event != nil {
		// Even an idle client notices within a keep-alive period and 3 s.
		o.earliest = later(alive.Time, waiting.Time.Add(-keepAlive-abandonLimit-notice))
		o.latest, o.began = waiting.Time, waiting
		if busyFrom := waiting.Time.Add(-abandonLimit - notice); c.busyThrough(busyFrom, waiting.Time) {
			o.earliest = later(o.earliest, busyFrom)
		}
	}
	for _, b := range c.blackouts {
		// One that ended unnoticed, before the wait began, is not this outage.
		if !b.by.Fault.OneWay && !b.from.Before(o.earliest) && !b.from.After(o.latest) &&
			(!b.to.Before(o.latest.Add(-notice)) || b.to.Sub(b.from) > expiryLimit) {
			o.earliest, o.latest, o.began, o.blackout = b.from, b.from, b.by, b
			return o, true
		}
	}
	return o, waiting.Event != nil || end.Event.Name == evExpired || end.Event.Name == evLost
}

func (c *client) checkSessions(j *judge) {
	for _, o := range c.outages() {
		both, name := []record{o.began, o.ended}, o.ended.Event.Name
		exitHit := len(c.exitsHit(o.earliest, o.ended.Time)) > 0

		// At most this long had passed when the client learnt the session's fate,
		// and at least that long when it can first have asked.
		atMost := o.ended.Time.Sub(o.earliest)
		atLeast := max(o.ended.Time.Sub(o.latest)-notice, earlier(o.blackout.to, o.ended.Time).Sub(o.blackout.from))
		limit := expiryLimit
		if !c.busyThrough(o.earliest, o.latest) {
			limit += keepAlive
		}

		switch {
		case name == evResumed || name == evFailover:
			j.count(p2Resumes, 1)
			j.measure(p2Resumes, "longest outage survived", atLeast)
			if atLeast > limit {
				j.fail(p2Expires, both, "the session went on after %v with no carrier", round(atLeast))
			} else if name == evResumed && !exitHit {
				c.checkResumedStreams(j, o)
			}
		case name == evExpired:
			j.count(p2Expires, 1)
			j.count(p2Resumes, 1)
			if atMost < resumeWindow {
				j.fail(p2Resumes, both, "the session expired at most %v after losing its last carrier", round(atMost))
			}
			c.checkExpiry(j, o, limit)
		case exitHit: // the third promise's business
		case atMost < resumeWindow:
			j.fail(p2Resumes, both, "the session was dropped at most %v after losing its last carrier, with no exit at fault", round(atMost))
		default:
			j.fail(p2Expires, both, "the session ended in %s, with no session_expired", name)
		}
	}
}

func (c *client) checkResumedStreams(j *judge, o outage) {
	for _, app := range between(c.streams, o.latest, never) {
		dest, known := c.dests[app.Stream.ID]
		if !known || app.Stream.Start.After(o.latest) || dest.Stream.WriteEnd == history.Aborted {
			continue // it was not open, or the destination itself cut it
		}
		reset := app.Stream.ReadEnd == history.Reset && app.Time.Before(o.ended.Time.Add(notice))
		if reset {
			j.fail(p2Streams, []record{o.began, o.ended, app}, "a stream was reset, though its session resumed")
		} else if app.Time.After(o.ended.Time) {
			j.count(p2Streams, 1)
		}
	}
}

func (c *client) checkExpiry(j *judge, o outage, limit time.Duration) {
	expired := o.ended
	closeBy := o.latest.Add(limit + closeLimit)
	for _, app := range between(c.streams, o.latest, never) {
		dest, known := c.dests[app.Stream.ID]
		if app.Stream.Start.After(o.earliest) || !known && app.Stream.Read == 0 {
			continue // one that was never sent may wait for the next session
		}
		if known && dest.Time.After(o.latest) && dest.Stream.ReadEnd != history.FIN {
			j.count(p2Closes, 1)
			if dest.Time.After(closeBy) && len(c.exitsHit(o.earliest, dest.Time)) == 0 {
				j.fail(p2Closes, []record{o.began, dest}, "a destination's connection was still open %v after the last carrier was lost", round(dest.Time.Sub(o.latest)))
			}
		}
		// Only an application that was reading can tell when its stream ended.
		for _, stall := range app.Stream.Stalls {
			if stall.From.Before(expired.Time) && stall.To.After(expired.Time.Add(-notice)) {
				j.count(p2Resets, 1)
				if late := stall.To.Sub(expired.Time); late > closeLimit {
					j.fail(p2Resets, []record{expired, app}, "an application was still waiting %v after the expiry", round(late))
				}
			}
		}
	}

	from := expired.Time
	if o.blackout.to.After(from) {
		from = o.blackout.to
	}
	by := from.Add(restartLimit)
	_, blackedOut := overlapping(c.blackouts, from.Add(time.Nanosecond), by)
	if _, ok := c.firstEvent(expired.Time.Add(-notice), by, evStarted); ok {
		j.count(p2Restarts, 1)
	} else if c.lastSeen.After(by) && !blackedOut && !c.crashed(expired.Time, by) {
		j.fail(p2Restarts, []record{expired}, "no session started in the %v after the network came back", restartLimit)
	}
}

func (c *client) checkFailovers(j *judge) {
	var changed time.Time // when the session last got a new primary
	for _, r := range c.events {
		switch r.Event.Name {
		case evStarted:
			changed = r.Time
		case evFailover:
			changed = r.Time
			j.count(p3Standby, 1)
			c.checkFailoverDials(j, r)
		case evLost:
			// Losing both copies, or the only one before it is copied, is
			// beyond the promise.
			hit := c.exitsHit(r.Time.Add(-expiryLimit-keepAlive), r.Time)
			if len(hit) == 1 && hit[0].from.Sub(changed) > notice {
				j.fail(p3Standby, []record{hit[0].by, r}, "the session was lost when only one exit had failed")
			}
		}
	}
}

// checkFailoverDials judges only a client with no other reason to dial: one
// whose carriers had been left alone for a whole window of the dial limit.
func (c *client) checkFailoverDials(j *judge, failover record) {
	var fault span
	for _, s := range c.exits {
		if s.from.After(fault.from) && s.from.Before(failover.Time) && failover.Time.Sub(s.from) < aftermath {
			fault = s
		}
	}
	if fault.by.Fault == nil {
		return
	}
	j.measure(p3Standby, "slowest failover", failover.Time.Sub(fault.from))
	quietFrom := fault.from.Add(-dialWindow)
	_, unsettled := c.firstEvent(quietFrom, fault.from, evDial, evAbandoned, evClosed)
	_, blackedOut := overlapping(c.blackouts, quietFrom, failover.Time)
	for _, r := range between(c.flows, quietFrom, failover.Time) {
		unsettled = unsettled || r.Flow.What != history.FlowOpen
	}
	dial, dialled := c.firstEvent(fault.from, failover.Time, evDial)
	switch {
	case !dialled:
		j.count(p3NoDial, 1)
	case !unsettled && !blackedOut:
		j.fail(p3NoDial, []record{fault.by, dial, failover}, "the client dialled during a failover, with all its carriers intact")
	}
}

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
