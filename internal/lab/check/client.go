package check

import (
	"slices"
	"sort"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
)

// never is later than anything in a history.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// A span is a stretch of time, and the record that began it.
type span struct {
	from, to time.Time
	by       record
}

func (s span) covers(t time.Time) bool          { return !t.Before(s.from) && !t.After(s.to) }
func (s span) overlaps(from, to time.Time) bool { return !s.from.After(to) && !s.to.Before(from) }

func overlapping(spans []span, from, to time.Time) (span, bool) {
	for _, s := range spans {
		if s.overlaps(from, to) {
			return s, true
		}
	}
	return span{}, false
}

func orNever(t time.Time) time.Time {
	if t.IsZero() {
		return never
	}
	return t
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func byTime(list []record) {
	slices.SortStableFunc(list, func(a, b record) int { return a.Time.Compare(b.Time) })
}

// faults are the faults that the rules care about, from start to end.
type faults struct {
	blackouts []span
	exits     []span // an exit was killed, paused or cut off
	relays    []span // a relay was
	crashes   []span // the client was
	throttles []span
	lateness  []span // of the client's links, by no doing of its own
	wipes     []span
	revoked   []span // the client's account was
	changes   []span // of the network's loss, delay or rate, and the time to adapt
}

func faultsOf(list []record) (f faults) {
	byTime(list)
	for _, r := range list {
		var spans *[]span
		switch {
		case r.Fault.Kind == history.ClockStep: // which harms no process
			continue
		case r.Fault.Kind == history.Blackout:
			spans = &f.blackouts
		case r.Fault.Kind == history.Revoke:
			spans = &f.revoked
		case r.Fault.Kind == history.Throttle:
			spans = &f.throttles
		case r.Fault.Kind == history.LinkLate:
			spans = &f.lateness
		case strings.HasPrefix(r.Fault.Detail, "set ") && !strings.HasPrefix(r.Fault.Detail, "set relay."):
			f.changes = append(f.changes, span{r.Time, r.Time.Add(adapt), r})
			continue
		case r.Fault.Kind == history.Wipe: // of a node that a kill has stopped already
			f.wipes = append(f.wipes, span{r.Time, r.Time, r})
			continue
		case r.Fault.Role == "relay":
			spans = &f.relays
		case r.Fault.Role == "exit" || r.Fault.Role == "" && r.Fault.Kind == history.Partition:
			spans = &f.exits
		case r.Fault.Role == "client":
			spans = &f.crashes
		default:
			continue
		}
		if !r.Fault.Over {
			*spans = append(*spans, span{r.Time, orNever(r.Fault.Until), r})
			continue
		}
		for i, s := range *spans {
			// A restart ends whatever else was done to the process, but not to its network.
			restarted := r.Fault.Kind == history.Kill && s.by.Fault.Kind != history.Partition
			if (s.by.Fault.Kind == r.Fault.Kind || restarted) && s.by.Fault.Target == r.Fault.Target {
				(*spans)[i].to = earlier(s.to, r.Time)
			}
		}
	}
	for i, s := range f.crashes {
		if s.to.Equal(never) { // a kill whose restart went unrecorded
			f.crashes[i].to = s.from.Add(aftermath)
		}
	}
	return f
}

// A client is one subscriber's records, arranged for the rules.
type client struct {
	records // each list sorted by time
	faults
	dests    map[uint64]record
	busy     []span // when the session was certainly not idle; sorted and disjoint
	carriers []carrier
	openings []opening
	// disconnections run from giving up the last carrier to the next carrier_up.
	disconnections []span
	// oldEvents are those of draining sessions, which are kept out of events.
	oldEvents           []record
	kills               []span // the crashes that were not pauses
	primaries, standbys []term
	lastSeen            time.Time // the client was running at least until then
}

func newClient(recs records, shared faults, dests map[uint64]record) *client {
	own := faultsOf(recs.faults)
	c := &client{records: recs, dests: dests, faults: faults{
		blackouts: join(own.blackouts, shared.blackouts),
		exits:     join(own.exits, shared.exits),
		relays:    shared.relays,
		crashes:   join(own.crashes, shared.crashes),
		throttles: join(own.throttles, shared.throttles),
		lateness:  own.lateness,
		wipes:     own.wipes,
		revoked:   own.revoked,
		changes:   join(own.changes, shared.changes),
	}}
	byTime(c.flows)
	for _, list := range [][]record{c.streams, c.calls, c.events} {
		byTime(list)
		if len(list) > 0 {
			c.lastSeen = later(c.lastSeen, list[len(list)-1].Time)
		}
	}
	c.events = nil
	for _, r := range recs.events {
		if r.Event.Draining {
			c.oldEvents = append(c.oldEvents, r)
		} else {
			c.events = append(c.events, r)
		}
	}
	c.kills = slices.DeleteFunc(slices.Clone(c.crashes), func(s span) bool { return s.by.Fault.Kind == history.Pause })
	c.primaries, c.standbys = c.findTerms()
	c.busy = c.busySpans(never)
	c.carriers, c.openings, c.disconnections = c.findCarriers(), c.findOpenings(), c.findDisconnections()
	return c
}

// join avoids a copy of the shared faults for each of many clients.
func join(own, shared []span) []span {
	if len(own) == 0 {
		return shared
	}
	return slices.Concat(own, shared)
}

// busySpans returns when the streams and calls that began before then were certainly in use.
func (c *client) busySpans(before time.Time) []span {
	// A second's margin covers the time between an application and the client.
	const busyFor = idleAfter - time.Second
	var spans []span
	for _, r := range c.calls {
		if r.Datagrams.Start.Before(before) {
			spans = append(spans, span{from: r.Datagrams.Start, to: r.Time})
		}
	}
	for _, r := range c.streams {
		s := r.Stream
		if !s.Start.Before(before) {
			continue
		}
		spans = append(spans, span{from: s.Start, to: s.Start.Add(busyFor)})
		// These kinds never pause, so they were moving except in their stalls.
		if kind := load.Kind(s.Kind); kind == load.Download || kind == load.Upload || kind == load.Segment {
			from := s.Start
			for _, stall := range s.Stalls {
				spans = append(spans, span{from: from, to: stall.From.Add(busyFor)})
				from = stall.To
			}
			spans = append(spans, span{from: from, to: r.Time})
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return a.from.Compare(b.from) })
	merged := spans[:0]
	for _, s := range spans {
		if n := len(merged); n > 0 && merged[n-1].covers(s.from) {
			merged[n-1].to = later(merged[n-1].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// busyThrough reports whether the session was certainly in use for all that time.
func (c *client) busyThrough(from, to time.Time) bool {
	i := sort.Search(len(c.busy), func(i int) bool { return !c.busy[i].to.Before(to) })
	return i < len(c.busy) && c.busy[i].covers(from)
}

// busyBefore is busyThrough, for the session that a drain left behind.
func (c *client) busyBefore(drain, from, to time.Time) bool {
	return slices.ContainsFunc(c.busySpans(drain), func(s span) bool { return s.covers(from) && s.covers(to) })
}

// between returns the part of a sorted list that is dated from from to to.
func between(list []record, from, to time.Time) []record {
	list = list[sort.Search(len(list), func(i int) bool { return !list[i].Time.Before(from) }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].Time.After(to) })]
}

// firstEvent returns the earliest event in that time that has one of the names.
func (c *client) firstEvent(from, to time.Time, names ...string) (record, bool) {
	for _, r := range between(c.events, from, to) {
		if slices.Contains(names, r.Event.Name) {
			return r, true
		}
	}
	return record{}, false
}

// anySession reports whether the session, or an old one that is draining, logged
// one of the names in that time.
func (c *client) anySession(from, to time.Time, names ...string) bool {
	named := func(r record) bool { return slices.Contains(names, r.Event.Name) }
	return slices.ContainsFunc(between(c.events, from, to), named) || slices.ContainsFunc(between(c.oldEvents, from, to), named)
}

// lastEvent returns the latest event up to a time that has one of the names.
func (c *client) lastEvent(to time.Time, names ...string) (record, bool) {
	for _, r := range slices.Backward(between(c.events, time.Time{}, to)) {
		if slices.Contains(names, r.Event.Name) {
			return r, true
		}
	}
	return record{}, false
}

// crashed reports whether the client itself was killed or paused in that time.
func (c *client) crashed(from, to time.Time) bool {
	_, ok := overlapping(c.crashes, from, to)
	return ok
}

// killed is like crashed, but a pause does not count: it ends no stream.
func (c *client) killed(from, to time.Time) bool {
	_, ok := overlapping(c.kills, from, to)
	return ok
}
