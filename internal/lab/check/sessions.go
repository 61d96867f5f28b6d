package check

import (
	"slices"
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
	slept            bool   // the client was paused in it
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
		case evDraining:
			alive, waiting = record{}, record{}
		case evStarted, evResumed, evFailover, evExpired, evLost:
			_, revoked := overlapping(c.revoked, r.Time, r.Time)
			if alive.Event != nil && !c.killed(alive.Time, r.Time) && !revoked {
				if o, ok := c.outageBefore(c.fate(alive, waiting, r), alive, waiting); ok {
					list = append(list, c.withSleep(o, alive))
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

// fate returns the event that says what became of a session that waited. That is the next one, unless
// a link to another account has begun a second session, beside which the first goes on as an old one.
func (c *client) fate(alive, waiting, next record) record {
	if next.Event.Name != evStarted || waiting.Event == nil {
		return next
	}
	since := between(c.events, alive.Time, next.Time)
	i := slices.IndexFunc(since, func(r record) bool { return r.Event.Name == evRelays && r.Event.Reason == "new link" })
	if i < 0 {
		return next
	}
	for _, r := range between(c.oldEvents, since[i].Time, never) {
		if r.Event.Name == evResumed || slices.Contains(sessionEnds, r.Event.Name) {
			return r
		}
	}
	return next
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

// withSleep allows for a pause of the client, which hides when an outage began or ended.
func (c *client) withSleep(o outage, alive record) outage {
	if sleep, ok := overlapping(c.crashes, o.earliest.Add(-notice), o.ended.Time); ok && o.ended.Event.Name != evLost {
		o.slept = true
		o.earliest = earlier(o.earliest, later(alive.Time, sleep.from.Add(-keepAlive-abandonLimit-notice)))
	}
	return o
}

func (c *client) checkSessions(j *judge) {
	for _, o := range c.outages() {
		both, name := []record{o.began, o.ended}, o.ended.Event.Name
		exitHit := c.primaryHit(o.earliest, o.ended.Time, hidesFromRelay)

		// At most this long had passed when the client learnt the session's fate,
		// and at least that long when it can first have asked.
		atMost := o.ended.Time.Sub(o.earliest)
		limit := expiryLimit
		if !c.busyThrough(o.earliest, o.latest) {
			limit += keepAlive
		}
		lost := c.lastCarried(o, limit)
		dark := o.blackout
		if b, ok := overlapping(c.blackouts, lost, lost); ok && dark.from.IsZero() && !b.by.Fault.OneWay {
			dark = b
		}
		atLeast := max(c.asked(o).Sub(lost), earlier(dark.to, o.ended.Time).Sub(later(dark.from, lost)))

		switch {
		case o.slept && (name != evExpired || atMost >= resumeWindow): // only an early expiry is sure to show
		case name == evResumed || name == evFailover:
			j.count(p2Resumes, 1)
			j.measure(p2Resumes, "longest outage survived", atLeast)
			if due := lost.Add(limit); atLeast > limit && (!c.waitedForExit(due) || c.asked(o).Sub(due) > expiryLimit) {
				j.fail(p2Expires, both, "the session went on after %v with no carrier", round(atLeast))
			} else if name == evResumed {
				c.countResumedStreams(j, o)
			}
		case name == evExpired:
			j.count(p2Expires, 1)
			j.count(p2Resumes, 1)
			if atMost < resumeWindow {
				j.fail(p2Resumes, both, "the session expired at most %v after losing its last carrier", round(atMost))
			} else if k, ok := c.cameInTime(o); ok {
				j.fail(p2Resumes, append(both, k.by), "the session expired, though a carrier was up %v after it lost its last", round(k.from.Sub(o.earliest)))
			}
			if !o.slept {
				c.checkExpiry(j, o, lost, limit)
			}
		case exitHit: // the third promise's business
		case atMost < resumeWindow:
			j.fail(p2Resumes, both, "the session was dropped at most %v after losing its last carrier, with no exit at fault", round(atMost))
		default:
			j.fail(p2Expires, both, "the session ended in %s, with no session_expired", name)
		}
	}
}

// waitedForExit reports whether the client had long had a working carrier by t, and lacked only its primary.
func (c *client) waitedForExit(t time.Time) bool {
	since := t.Add(-3 * notice)
	_, dark := overlapping(c.blackouts, since, t)
	return !dark && slices.ContainsFunc(c.carriers, func(k carrier) bool {
		return k.flow != nil && k.from.Before(since) && k.intactUntil(t).Equal(t) && !c.relayDown(k, since, t) && c.primaryHit(t, t, k.hiddenBy)
	})
}

// hiddenBy reports whether a fault of an exit keeps it from hearing k.
func (k carrier) hiddenBy(f *history.Fault) bool {
	return f.Kind == history.Pause || f.Relay == k.by.Event.Relay
}

// cameInTime returns a carrier that came up within the five minutes, and then had
// an open way to a running exit that held the session.
func (c *client) cameInTime(o outage) (carrier, bool) {
	for _, k := range c.carriers {
		if k.flow == nil || !k.from.After(o.latest) || k.from.Sub(o.earliest) > resumeWindow {
			continue
		}
		to := earlier(k.from.Add(notice), o.ended.Time)
		if _, frozen := overlapping(k.freezes, k.from, to); frozen || !c.passes(k, to) || c.relayDown(k, k.from, to) {
			continue
		}
		inTheWay := func(f *history.Fault) bool { return ofProcess(f) || f.Relay == k.by.Event.Relay }
		standby := termBefore(c.standbys, k.from)
		standsBy := standby.exit != 0 && len(c.hit([]term{standby}, standby.from, to, anyFault)) == 0
		if standsBy || !c.primaryHit(k.from, to, inTheWay) {
			return k, true
		}
	}
	return carrier{}, false
}

// lastCarried returns the latest time at which the session can have lost its last
// carrier. One that came up in time and froze at once was a carrier too: the exit may
// have heard the client through it, and the client no answer.
func (c *client) lastCarried(o outage, limit time.Duration) time.Time {
	lost := c.carriedThroughPause(o, limit)
	for _, k := range c.carriers {
		if !k.from.After(lost) || k.from.Sub(lost) > limit {
			continue
		}
		i := slices.IndexFunc(k.freezes, func(f span) bool { return f.from.After(k.from) })
		if i < 0 {
			continue
		}
		froze := k.freezes[i].from
		if froze.Before(o.ended.Time) && c.counts(k, froze, o) {
			lost = froze
		}
	}
	return lost
}

// counts reports whether k, which brought no answer before it froze, was a carrier all the same.
// One that stood for a while was, if the primary was paused or its relay could not reach it.
func (c *client) counts(k carrier, froze time.Time, o outage) bool {
	if froze.Sub(k.from) < notice {
		return c.mayHaveReached(k, froze, o)
	}
	return c.primaryHit(k.from, k.from, k.hiddenBy)
}

// carriedThroughPause returns o.latest, unless the client waited with its carriers intact for a primary
// that was paused or cut off from all their relays. Then it lost them only in the last blackout that began
// during that fault, on a link that was up, or as they failed before it.
func (c *client) carriedThroughPause(o outage, limit time.Duration) time.Time {
	for _, b := range slices.Backward(c.blackouts) {
		if slices.ContainsFunc(c.blackouts, func(other span) bool { return other.covers(b.from.Add(-notice)) }) {
			continue
		}
		hidden := func(by func(*history.Fault) bool) bool {
			return slices.ContainsFunc(c.exits, func(s span) bool {
				f := s.by.Fault
				return by(f) && slices.Contains(f.Exits, termBefore(c.primaries, o.latest).exit) && s.covers(o.latest) && s.covers(b.from)
			})
		}
		intact := func(k carrier) bool { return k.from.Before(b.from) && k.intactUntil(b.from).Equal(b.from) }
		reaches := func(k carrier) bool {
			return intact(k) && !hidden(func(f *history.Fault) bool { return f.Relay != "" && f.Relay == k.by.Event.Relay })
		}
		paused := hidden(func(f *history.Fault) bool { return f.Kind == history.Pause })
		cutOff := slices.ContainsFunc(c.carriers, intact) && !slices.ContainsFunc(c.carriers, reaches)
		if o.blackout.from.IsZero() && b.from.After(o.latest) && b.from.Sub(o.latest) < limit && (paused || cutOff) {
			return later(o.latest, c.lastIntact(b.from))
		}
	}
	return o.latest
}

// lastIntact returns the last time, up to t, at which some carrier was up and not frozen.
func (c *client) lastIntact(t time.Time) (last time.Time) {
	for _, k := range c.carriers {
		if end := k.intactUntil(t); k.from.Before(end) {
			last = later(last, end)
		}
	}
	return last
}

// intactUntil returns t, or when k was closed or frozen if it is so at t.
func (k carrier) intactUntil(t time.Time) time.Time {
	end := earlier(k.to, t)
	if f, frozen := overlapping(k.freezes, end, end); frozen {
		return f.from
	}
	return end
}

// mayHaveReached reports whether an exit that could keep the session may have heard
// the client through k before it froze. Only the primary can keep one that resumed.
func (c *client) mayHaveReached(k carrier, froze time.Time, o outage) bool {
	reached := func(terms []term) bool {
		return !slices.ContainsFunc(c.exits, func(s span) bool {
			f := s.by.Fault
			return (s.isCrash() || f.Relay == k.by.Event.Relay && !f.Outward) && slices.Contains(f.Exits, termBefore(terms, k.from).exit) &&
				s.covers(k.from.Add(-notice)) && s.covers(froze.Add(notice))
		})
	}
	return reached(c.primaries) || o.ended.Event.Name != evResumed && reached(c.standbys)
}

// asked returns when the exit must have heard the client again. That is just before
// the answer, unless a carrier came up to a relay that could reach the exit and not
// hear it. Even then the answer is due within one more resume window.
func (c *client) asked(o outage) time.Time {
	answered := o.ended.Time.Add(-notice)
	for _, k := range c.carriers {
		cut := func(outward bool) bool {
			return c.primaryHit(k.from, k.from.Add(notice), func(f *history.Fault) bool {
				return f.Relay == k.by.Event.Relay && f.Outward == outward
			})
		}
		if k.from.After(o.latest) && k.from.Before(answered) && answered.Sub(k.from) < resumeWindow && cut(true) && !cut(false) {
			return k.from
		}
	}
	return answered
}

func (c *client) countResumedStreams(j *judge, o outage) {
	for _, app := range between(c.streams, o.ended.Time, never) {
		if dest, ok := c.dests[app.Stream.ID]; ok && dest.Stream.Start.Before(o.latest) {
			j.count(p2Streams, 1)
		}
	}
}

// checkUnbroken requires a cause for every reset of a stream that had reached its
// destination. No fault of a carrier, a relay or a standby is one.
func (c *client) checkUnbroken(j *judge, resets map[*history.Stream]*history.Event) {
	if len(c.events) == 0 {
		return
	}
	for _, app := range c.streams {
		dest, known := c.dests[app.Stream.ID]
		if app.Stream.ReadEnd != history.Reset || !known || dest.Stream.ReadEnd == history.Aborted || dest.Stream.WriteEnd == history.Aborted {
			continue
		}
		from, to := app.Stream.Start, app.Time.Add(notice)
		_, ended := c.firstEvent(from, to, sessionEnds...)
		if !ended && !c.replaced(dest.Stream.Start, to) && !c.drained(app, resets[app.Stream]) && !c.killed(from, app.Time) {
			j.fail(p2Streams, []record{app, dest}, "a stream was reset, though neither end cut it and its session went on")
		}
	}
}

// sessionEnds are the events that reset all of a session's streams.
var sessionEnds = []string{evFailover, evExpired, evLost, evRefused}

// replaced reports whether a session began in that time with no word of why, which breaks P2.expires.
// The one that follows exit_draining takes no stream from the old.
func (c *client) replaced(from, to time.Time) bool {
	return slices.ContainsFunc(between(c.events, from, to), func(r record) bool {
		if r.Event.Name != evStarted {
			return false
		}
		before, _ := c.lastEvent(r.Time.Add(-time.Nanosecond), evStarted, evDraining)
		return before.Event == nil || before.Event.Name != evDraining
	})
}

// drained reports whether a stream stayed with a draining exit, and then that session
// ended, or it was reset because that exit really stopped or crashed. Its reset may be nil.
func (c *client) drained(app record, reset *history.Event) bool {
	to := app.Time.Add(notice)
	drain, ok := c.firstEvent(app.Stream.Start, to, evDraining)
	if !ok {
		return false
	}
	ends := func(r record) bool { return slices.Contains(sessionEnds, r.Event.Name) }
	exit := termBefore(c.primaries, drain.Time)
	exit.to = never
	hits := c.hit([]term{exit}, app.Stream.Start, to, ofProcess)
	return slices.ContainsFunc(between(c.oldEvents, drain.Time, to), ends) ||
		reset != nil && (reset.Reason == "drained" && len(hits) > 0 || reset.Reason == evFailover && slices.ContainsFunc(hits, span.endsProcess))
}

// expiryOf returns when app's own session expired, given when the newest did. One on
// a draining exit may first look for its final offsets, for as long as the manual allows.
func (c *client) expiryOf(app record, newest time.Time) time.Time {
	if drain, ok := c.firstEvent(app.Stream.Start, newest, evDraining); ok {
		for _, r := range between(c.oldEvents, drain.Time, newest.Add(searchLimit)) {
			if r.Event.Name == evExpired || r.Event.Name == evLost {
				return later(r.Time, newest) // any further end is another session's
			}
		}
	}
	return newest
}

func (c *client) checkExpiry(j *judge, o outage, lost time.Time, limit time.Duration) {
	expired := o.ended
	for _, app := range between(c.streams, o.latest, never) {
		dest, known := c.dests[app.Stream.ID]
		if app.Stream.Start.After(o.earliest) || !known && app.Stream.Read == 0 || known && dest.Stream.Start.After(expired.Time) {
			continue // one that was never sent may wait for the next session
		}
		if known && dest.Time.After(o.latest) && dest.Stream.ReadEnd != history.FIN {
			j.count(p2Closes, 1)
			limit := limit
			if drain, ok := c.firstEvent(app.Stream.Start, o.latest, evDraining); ok && !c.busyBefore(drain.Time, o.earliest, o.latest) {
				limit = expiryLimit + keepAlive // its own session was idle beside a busy new one
			}
			closeBy := later(o.latest.Add(limit), earlier(lost.Add(limit), expired.Time)).Add(closeLimit)
			if c.primaryHit(o.earliest, closeBy, hidesFromRelay) {
				closeBy = closeBy.Add(expiryLimit) // the exit cannot tell whether the client had a carrier in the cut
			}
			if dest.Time.After(closeBy) && !c.primaryHit(o.earliest, dest.Time, ofProcess) {
				j.fail(p2Closes, []record{o.began, dest}, "a destination's connection was still open %v after the last carrier was lost", round(dest.Time.Sub(o.latest)))
			}
		}
		// Only an application that was reading can tell when its stream ended.
		for _, stall := range app.Stream.Stalls {
			if stall.From.Before(expired.Time) && stall.To.After(expired.Time.Add(-notice)) {
				j.count(p2Resets, 1)
				if late := stall.To.Sub(c.expiryOf(app, expired.Time)); late > closeLimit {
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

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
