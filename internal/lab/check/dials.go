package check

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// An opening is a flow's first packet, as the middlebox counted it.
type opening struct {
	record
	dial bool // from a new socket; otherwise an old flow has reappeared
	// change is when a NAT made the middlebox forget that old flow, if one did.
	change time.Time
}

func (c *client) findOpenings() (list []opening) {
	type key struct{ proto, src, dst string }
	last := map[key]record{} // each flow's latest opening or close
	for _, r := range c.flows {
		k := key{r.Flow.Proto, r.Flow.Src, r.Flow.Dst}
		if r.Flow.What == history.FlowOpen {
			before, seen := last[k]
			o := opening{record: r, dial: !seen || before.Flow.Cause == "closed" || before.Flow.Cause == "idle" && c.justDialled(r)}
			if seen && before.Flow.Cause == "rebind" {
				o.change = before.Time
			}
			list = append(list, o)
		}
		if r.Flow.What == history.FlowOpen || r.Flow.What == history.FlowClose {
			last[k] = r
		}
	}
	return list
}

// justDialled reports whether the client logged a dial for a flow that opens. A new socket may be given the port of an earlier one.
func (c *client) justDialled(open record) bool {
	return slices.ContainsFunc(between(c.events, open.Time.Add(-dialGap), open.Time), func(r record) bool {
		return r.Event.Name == evDial && r.Event.Relay == open.Flow.Dst
	})
}

// findDisconnections returns each time from the event with which the client gave
// up its last carrier to its next carrier_up, or to its death.
func (c *client) findDisconnections() (list []span) {
	type key struct{ relay, kind string }
	up := map[key]bool{}
	end := func(t time.Time) {
		if n := len(list); n > 0 {
			list[n-1].to = earlier(list[n-1].to, t)
		}
	}
	changes := slices.Clone(c.events)
	for _, kill := range c.kills {
		changes = append(changes, record{Time: kill.from})
	}
	byTime(changes)
	for _, r := range changes {
		e := r.Event
		if e == nil || stops(e) {
			clear(up)
			end(r.Time)
			continue
		}
		switch k := (key{e.Relay, e.Kind}); {
		case e.Name == evUp:
			up[k] = true
			end(r.Time)
		case up[k] && (e.Name == evAbandoned || e.Name == evClosed):
			delete(up, k)
			if len(up) == 0 {
				list = append(list, span{r.Time, never, r})
			}
		}
	}
	return list
}

// checkDials goes by the middlebox's count alone, not by the client's word.
// Every flow counts, and is judged unless the rule for moved flows excuses it.
func (c *client) checkDials(j *judge) {
	var all, own []record // with and without the excused ones
	excused := map[int64]int{}
	var firstExcused time.Time // of the latest change that excused any
	for _, o := range c.openings {
		all = append(all, o.record)
		if change := o.change.UnixNano(); c.excuses(o, excused[change]) {
			excused[change]++
			if excused[change] == 1 {
				firstExcused = o.Time
			}
			j.Excused++
		} else {
			own = append(own, o.record)
			counted := all
			if c.disconnected(o.Time) || o.dial && o.Time.Sub(firstExcused) <= dialGap {
				counted = own
			}
			if !checkLimits(j, counted) {
				continue
			}
		}
		if tooSoon(all) || tooMany(all) {
			j.Forgiven++
		}
	}
}

// disconnected reports whether the client had abandoned its last carrier by then, and had no carrier_up since.
// A restart ends no such time.
func (c *client) disconnected(t time.Time) bool {
	for _, s := range slices.Backward(c.disconnections) {
		if !s.from.After(t) {
			_, up := c.firstEvent(s.to, t, evUp)
			return s.covers(t) || !up
		}
	}
	return false
}

// excuses reports whether no client could have kept an old flow from looking new,
// given how many the same change has excused already.
func (c *client) excuses(o opening, already int) bool {
	most := carrierLimit
	if c.surelyIdle(o.Time) {
		most = 1
	}
	outage, abandoned := overlapping(c.disconnections, o.change, o.Time)
	if abandoned && c.endedBy(outage, o) {
		abandoned, most = false, 1
	}
	return !o.change.IsZero() && o.Time.Sub(o.change) <= natMemory && !abandoned && already < most
}

// endedBy reports whether the change came in that outage, and the old flow's own carrier_up
// had ended it, for good so far, before the flow reappeared.
func (c *client) endedBy(outage span, o opening) bool {
	up, ok := c.firstEvent(outage.to, o.Time, evUp)
	if !ok || !outage.covers(o.change) || !up.Time.Equal(outage.to) || up.Event.Relay != o.Flow.Dst || protoOf[up.Event.Kind] != o.Flow.Proto {
		return false
	}
	return !slices.ContainsFunc(c.disconnections, func(s span) bool { return s.from.After(o.change) && !s.from.After(o.Time) })
}

// surelyIdle reports whether the client had been running for idleBy with no call, and
// no stream but silent ones. A history with none at all does not say.
func (c *client) surelyIdle(t time.Time) bool {
	from := t.Add(-idleBy)
	active := func(r record) bool {
		silences := r.Stream.Silences
		if dest, ok := c.dests[r.Stream.ID]; ok {
			silences = slices.Concat(silences, dest.Stream.Silences)
		}
		return !cmp.Or(r.Stream.Asked, r.Stream.Start).After(t) && !slices.ContainsFunc(silences, func(s history.Span) bool {
			return !s.From.After(from) && s.To.After(t)
		})
	}
	return len(c.streams)+len(c.calls) > 0 && c.openings[0].Time.Before(from) && !c.killed(from, t) &&
		!slices.ContainsFunc(between(c.streams, from, never), active) &&
		!slices.ContainsFunc(between(c.calls, from, never), func(r record) bool { return !r.Datagrams.Start.After(t) })
}

// checkLimits reports whether the last of some flows kept both.
func checkLimits(j *judge, flows []record) bool {
	n := len(flows)
	took := func(flows []record) time.Duration { return flows[len(flows)-1].Time.Sub(flows[0].Time) }
	if n > 1 {
		j.count(p5Apart, 1)
	}
	if tooSoon(flows) {
		j.fail(p5Apart, flows[n-2:], "two new connections were %v apart", took(flows[n-2:]))
	}
	if n > dialLimit {
		j.count(p5Six, 1)
	}
	if tooMany(flows) {
		seven := flows[n-dialLimit-1:]
		j.fail(p5Six, seven, "%d new connections in %v", len(seven), took(seven))
	}
	return !tooSoon(flows) && !tooMany(flows)
}

func tooSoon(flows []record) bool { return within(flows, 2, dialGap) }
func tooMany(flows []record) bool { return within(flows, dialLimit+1, dialWindow) }

// within reports whether the last n flows came in under d.
func within(flows []record, n int, d time.Duration) bool {
	return len(flows) >= n && flows[len(flows)-1].Time.Sub(flows[len(flows)-n].Time) < d
}
