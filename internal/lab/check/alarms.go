package check

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// A client could keep the 3 s by abandoning every carrier all the time. The design
// forbids that: at 30% loss a false alarm is rare, and none may cost a dial. Only
// quic carriers are judged, since a healthy TCP connection does fall silent.

const (
	// alarmLimit false alarms, each over notice after the last, may come in an alarmWindow.
	alarmLimit, alarmWindow = 2, 5 * time.Minute
	// adapt is how long a client may take to learn that its network has changed.
	adapt = 15 * time.Second
	// forcedAfter is how long before an alarm the link must have begun to hold every answer by itself, to have forced it.
	forcedAfter = 2 * time.Second
)

func (c *client) checkAlarms(j *judge) {
	var alarms []record
	for _, k := range c.carriers {
		if k.flow == nil || k.by.Event.Kind != "quic" {
			continue
		}
		j.count(carriersHealthy, 1)
		j.count(carriersKept, 1)
		e := k.ended
		if e.Event == nil || e.Event.Name != evAbandoned || !e.Time.Equal(k.to) || !c.untouched(k, e.Time.Add(-notice), e.Time) {
			continue
		}
		if closed, ok := c.closedUnrevived(e); ok && c.untouched(k, e.Time, closed.Time) {
			j.fail(carriersKept, []record{e, closed}, "the healthy carrier to %s was abandoned, and closed %v later", e.Event.Relay, round(closed.Time.Sub(e.Time)))
		}
		j.FalseAlarms++
		if c.linkForced(k, e.Time) {
			j.ForcedAlarms++
			continue
		}
		alarms = append(alarms, e)
	}
	byTime(alarms)
	var recent []record
	for _, e := range alarms {
		if n := len(recent); n > 0 && e.Time.Sub(recent[n-1].Time) <= notice {
			continue // one fade can take all the carriers
		}
		recent = append(slices.Clone(between(recent, e.Time.Add(-alarmWindow), never)), e)
		if len(recent) > alarmLimit {
			j.fail(carriersHealthy, recent, "healthy carriers were abandoned %d times in %v", len(recent), round(e.Time.Sub(recent[0].Time)))
		}
	}
}

// linkForced reports whether k's link was so late before an alarm that no client could have told it from a freeze.
func (c *client) linkForced(k carrier, alarm time.Time) bool {
	source, err := netip.ParseAddrPort(k.flow[0].Flow.Src)
	if err != nil {
		return false
	}
	return slices.ContainsFunc(c.lateness, func(late span) bool {
		unanswerable := !late.from.After(alarm.Add(-forcedAfter)) && !late.to.Before(alarm)
		return unanswerable && late.by.Fault.Target == source.Addr().String()
	})
}

// closedUnrevived returns the event with which the client gave up an abandoned carrier's socket.
func (c *client) closedUnrevived(abandoned record) (record, bool) {
	for _, r := range between(c.events, abandoned.Time, never) {
		if e := r.Event; e.Relay == abandoned.Event.Relay && (e.Name == evUp || e.Name == evClosed) {
			return r, e.Name == evClosed && !stops(e)
		}
	}
	return record{}, false
}

// stops reports whether a carrier was closed because the client will dial no more.
func stops(e *history.Event) bool {
	return e.Name == evClosed && (e.Reason == "closed" || e.Reason == "revoked")
}

// untouched reports whether nothing that a history shows can have silenced k in that time.
func (c *client) untouched(k carrier, from, to time.Time) bool {
	relay := k.by.Event.Relay
	hit := func(spans []span) bool {
		return slices.ContainsFunc(spans, func(s span) bool { return s.overlaps(from, to) })
	}
	throttled := func(s span) bool { return s.by.Fault.Target == relay && s.overlaps(from, to) }
	// A relay that has restarted knows the carrier no more.
	restarted := func(s span) bool {
		return s.by.Fault.Target == relay && s.by.Fault.Kind != history.Pause && s.overlaps(k.flow[0].Time, to)
	}
	// A client that has moved keeps its flows silent until it may pay for them.
	moved := func(r record) bool { return r.Flow.Cause == "move" || r.Flow.Cause == "rebind" }
	ended := func(r record) bool { return r.Flow.What == history.FlowClose && !r.Time.After(to) }
	// A draining session's exit is not among the terms, so then any exit's fault counts.
	anyExit := c.anySession(from.Add(-2*aftermath), to, evDraining) && hit(c.exits)

	return !hit(k.freezes) && !hit(c.blackouts) && !hit(c.changes) && !slices.ContainsFunc(c.throttles, throttled) &&
		!slices.ContainsFunc(k.flow, ended) && !slices.ContainsFunc(between(c.flows, from.Add(-adapt), to), moved) &&
		!slices.ContainsFunc(c.relays, restarted) && !c.relayHit(k, from, to) &&
		!c.crashed(from, to) && !c.primaryHit(from, to, hidesFromRelay) && !anyExit
}
