package check

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// A term is a time for which one exit was a session's primary, or its standby.
// Its exit is zero if there was none or the log does not say, and then a fault
// at any exit concerns it.
type term struct {
	span
	exit uint16
	// since is when the exit may first have had the session. It is before from if
	// the client was paused until then, with the news waiting in its socket.
	since time.Time
}

// findTerms returns the client's primaries and its standbys. Each list is in
// order and covers all time.
func (c *client) findTerms() (primaries, standbys []term) {
	begin := func(list []term, r record, exit uint16) []term {
		if n := len(list); n > 0 {
			list[n-1].to = r.Time
		}
		m := term{span{r.Time, never, r}, exit, r.Time}
		for _, s := range c.crashes {
			if s.by.Fault.Kind == history.Pause && s.overlaps(r.Time.Add(-signalTime), r.Time) {
				m.since = s.from
			}
		}
		return append(list, m)
	}
	changes := []record{{}}
	for _, kill := range c.kills {
		changes = append(changes, record{Time: kill.from})
	}
	for _, r := range c.events {
		if slices.Contains([]string{evStarted, evFailover, evExpired, evLost, evDraining, evStandby, evNoStandby}, r.Event.Name) {
			changes = append(changes, r)
		}
	}
	byTime(changes)
	for _, r := range changes {
		switch e := r.Event; {
		case e == nil || e.Name == evExpired || e.Name == evLost || e.Name == evDraining:
			primaries, standbys = begin(primaries, r, 0), begin(standbys, r, 0)
		case e.Name == evStandby:
			standbys = begin(standbys, r, e.Exit)
		case e.Name == evNoStandby:
			standbys = begin(standbys, r, 0)
		default:
			primaries, standbys = begin(primaries, r, e.Exit), begin(standbys, r, 0)
		}
	}
	return primaries, standbys
}

// termBefore returns the term that was running just before t.
func termBefore(terms []term, t time.Time) term {
	i, _ := slices.BinarySearchFunc(terms, t, func(m term, t time.Time) int { return m.from.Compare(t) })
	return terms[max(i-1, 0)]
}

func (m term) hitBy(s span) bool {
	f := s.by.Fault
	return m.exit == 0 || len(f.Exits) == 0 || slices.Contains(f.Exits, m.exit)
}

func (s span) isCrash() bool {
	return s.by.Fault.Kind == history.Kill || s.by.Fault.Kind == history.PowerLoss
}

// felt returns the time in which a fault can explain what befalls a term.
func (m term) felt(s span) span {
	switch {
	case m.exit == 0 || len(s.by.Fault.Exits) == 0:
		s.to = s.to.Add(aftermath)
	case s.isCrash() && !s.from.Before(m.since) && !s.from.After(m.to):
		s.to = never // a restart does not bring the session back
	default:
		s.to = s.to.Add(notice)
	}
	return s
}

// hit returns the faults that were felt in that time by one of the terms, among
// those that pass the filter.
func (c *client) hit(terms []term, from, to time.Time, filter func(*history.Fault) bool) (list []span) {
	for _, m := range terms {
		if !m.from.Before(to) || !m.to.After(from) {
			continue
		}
		for _, s := range c.exits {
			if m.hitBy(s) && filter(s.by.Fault) && m.felt(s).overlaps(later(from, m.from), earlier(to, m.to)) {
				list = append(list, s)
			}
		}
	}
	return list
}

// These tell faults apart. A partition that names no exit could be any of them.
func anyFault(*history.Fault) bool         { return true }
func ofProcess(f *history.Fault) bool      { return f.Kind != history.Partition || len(f.Exits) == 0 }
func hidesFromRelay(f *history.Fault) bool { return ofProcess(f) || f.Relay != "" }
func stopsCopies(f *history.Fault) bool    { return f.Relay == "" }

func (c *client) primaryHit(from, to time.Time, filter func(*history.Fault) bool) bool {
	return len(c.hit(c.primaries, from, to, filter)) > 0
}

func (c *client) checkFailovers(j *judge) {
	for _, m := range c.primaries {
		c.checkTakeoverComes(j, m)
	}
	for _, r := range c.events {
		switch r.Event.Name {
		case evFailover:
			j.count(p3Standby, 1)
			j.count(p3Needed, 1)
			m := termBefore(c.primaries, r.Time)
			// The decision is for good, and an outage or a sleep may come between it and the event.
			from := r.Time.Add(-notice)
			if waiting, ok := c.lastEvent(r.Time, evWaiting, evResumed, evStarted); ok && waiting.Event.Name == evWaiting {
				from = waiting.Time.Add(-notice)
			}
			if sleep, ok := overlapping(c.crashes, from, r.Time); ok && sleep.by.Fault.Kind == history.Pause {
				from = earlier(from, sleep.from.Add(-notice))
			}
			noticed := func(s span) bool { return !c.sleptThrough(m.felt(s)) }
			if !slices.ContainsFunc(c.hit([]term{m}, from, r.Time, hidesFromRelay), noticed) {
				j.fail(p3Needed, []record{r}, "the session failed over from a healthy exit")
			}
			c.checkFailoverDials(j, m, r)
		case evLost:
			c.checkLoss(j, r)
		}
	}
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
// it lasted into the search for one, or the primary was in no state to make another.
func (c *client) costsCopy(s span, primary term, lost time.Time) bool {
	if s.overlaps(lost.Add(-searchLimit-notice), lost) {
		return true
	}
	return stopsCopies(s.by.Fault) && slices.ContainsFunc(c.hit([]term{primary}, s.to, s.to.Add(notice), ofProcess), func(p span) bool {
		return s.isCrash() || !p.isCrash() || p.from.After(s.from) // once the primary is dead, only a crash harms the copy
	})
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
// whose carriers had been left alone for a whole window of the dial limit.
func (c *client) checkFailoverDials(j *judge, old term, failover record) {
	var fault span
	for _, s := range c.hit([]term{old}, failover.Time.Add(-time.Nanosecond), failover.Time, ofProcess) {
		if s.from.After(fault.from) && failover.Time.Sub(s.from) < aftermath {
			fault = s
		}
	}
	if fault.by.Fault == nil {
		return
	}
	quietFrom := fault.from.Add(-dialWindow)
	_, unsettled := c.firstEvent(quietFrom, fault.from, evDial, evAbandoned, evClosed)
	_, blackedOut := overlapping(c.blackouts, quietFrom, failover.Time)
	for _, r := range between(c.flows, quietFrom, failover.Time) {
		unsettled = unsettled || r.Flow.What != history.FlowOpen
	}
	for _, k := range c.carriers {
		unsettled = unsettled || k.covers(fault.from) && c.relayHit(k, quietFrom, failover.Time)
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
	if j.count(p3NoDial, 1); dialled {
		j.fail(p3NoDial, []record{fault.by, dial, failover}, "the client dialled during a failover, with all its carriers intact")
	}
}

// addsSpare reports whether a dial made up for a missing carrier before the client
// could know of the fault. Such a dial may fall due at any moment.
func (c *client) addsSpare(fault time.Time, dial record) bool {
	const unaware = 1200 * time.Millisecond // a quiet session's gap between probes, and a round trip
	up := 0
	for _, k := range c.carriers {
		if k.covers(fault) {
			up++
		}
	}
	_, noticed := c.firstEvent(fault, dial.Time, evAbandoned, evClosed, evWaiting)
	return up < carrierLimit && !noticed && dial.Time.Sub(fault) <= unaware
}

// checkCopied looks for a confirm that no standby can have held: one for a stream
// whose whole life passed with no standby, or with the standby dead or paused.
// A new standby counts only once the client knows of it, and so has logged it.
func (c *client) checkCopied(j *judge, app, reset record) {
	from, to := app.Stream.Start, reset.Time
	if c.anySession(from, to, evStandby, evDraining) || termBefore(c.primaries, from).exit == 0 {
		return
	}
	standby := termBefore(c.standbys, from)
	cause := standby.by
	if standby.exit != 0 {
		i := slices.IndexFunc(c.exits, func(s span) bool {
			return (s.isCrash() || s.by.Fault.Kind == history.Pause) && slices.Contains(s.by.Fault.Exits, standby.exit) &&
				s.covers(from.Add(-signalTime)) && s.covers(to)
		})
		if i < 0 {
			return
		}
		cause = c.exits[i].by
	}
	j.count(p3Copied, 1)
	if n := reset.Event.UpConfirmed; n > 0 {
		j.fail(p3Copied, []record{cause, app, reset}, "%d bytes were confirmed while no standby could hold them", n)
	}
}
