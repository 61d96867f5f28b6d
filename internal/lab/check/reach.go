package check

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// checkReach times a stall in which the primary ran, and every relay to which the
// client had a carrier was cut off from it. Another relay or the standby must end that wait.
func (c *client) checkReach(j *judge, app record, stall history.Span) {
	cuts := c.hit(c.primaries, stall.From, stall.To, func(f *history.Fault) bool { return f.Relay != "" })
	if len(cuts) == 0 || c.anySession(app.Stream.Start, stall.To, evDraining) {
		return
	}
	starts := []time.Time{stall.From}
	for _, s := range cuts {
		starts = append(starts, later(stall.From, s.from))
	}
	slices.SortFunc(starts, time.Time.Compare)
	for _, from := range starts {
		primary := termBefore(c.primaries, from)
		carriers, healed := c.cutOff(cuts, from)
		to := earlier(earlier(stall.To, primary.to), healed)
		if len(carriers) == 0 || primary.exit == 0 || !to.After(from) || c.primaryHit(from, to, ofProcess) {
			continue
		}
		// The client can act only through a relay that answers, and only if it has somewhere to go.
		by := earlier(to, from.Add(reachLimit))
		standby := termBefore(c.standbys, from)
		i := slices.IndexFunc(carriers, func(k carrier) bool {
			_, frozen := overlapping(k.freezes, from, by)
			return k.flow != nil && !frozen && c.passes(k, by) && !c.relayDown(k, from, by)
		})
		if i < 0 || c.crashed(from, by) || standby.exit == 0 || len(c.hit([]term{standby}, standby.from, by, anyFault)) > 0 {
			continue
		}
		j.count(p3Reach, 1)
		j.measure(p3Reach, "longest wait", to.Sub(from))
		if to.After(by) {
			j.fail(p3Reach, []record{carriers[i].by, app}, "a stream waited %v from %s for a primary that its relays could not reach", round(to.Sub(from)), clock(from))
		}
		return
	}
}

// cutOff returns the carriers that were up at t if one of the cuts hit each, and when the first of those healed.
func (c *client) cutOff(cuts []span, t time.Time) (carriers []carrier, healed time.Time) {
	healed = never
	for _, k := range c.carriers {
		if !k.covers(t) {
			continue
		}
		i := slices.IndexFunc(cuts, func(s span) bool { return s.by.Fault.Relay == k.by.Event.Relay && s.covers(t) })
		if i < 0 {
			return nil, t
		}
		carriers, healed = append(carriers, k), earlier(healed, cuts[i].to)
	}
	return carriers, healed
}
