package check

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
)

// A carrier is a time for which the client relied on one connection, from its
// carrier_up, and what the middlebox did to that connection.
type carrier struct {
	span
	ended   record // the event that ended it, if one did
	flow    []record
	freezes []span // blackouts included; sorted by their start
	// socketClosed may be later than to, since an abandoned carrier stays open.
	socketClosed time.Time
}

var protoOf = map[string]string{"quic": "udp", "tls": "tcp"}

func (c *client) findCarriers() (list []carrier) {
	type key struct{ relay, proto string }
	flows := map[key][]record{}
	for _, r := range c.flows {
		k := key{r.Flow.Dst, r.Flow.Proto}
		flows[k] = append(flows[k], r)
	}
	open := map[key]int{}
	openedBy := map[key]time.Time{}
	for _, r := range c.events {
		e := r.Event
		if e.Name != evUp && e.Name != evAbandoned && e.Name != evClosed {
			continue
		}
		k := key{e.Relay, protoOf[e.Kind]}
		if i, ok := open[k]; ok {
			list[i].to, list[i].ended = earlier(list[i].to, r.Time), r
			delete(open, k)
		}
		if e.Name == evUp {
			// A connection over TCP keeps its flow, whatever was dialled to its relay while it was silent.
			if e.Reason != "revived" || k.proto != "tcp" {
				openedBy[k] = r.Time
			}
			open[k] = len(list)
			list = append(list, c.newCarrier(r, openedBy[k], flows[k]))
		}
	}
	return list
}

// newCarrier takes the carrier's flow to be the newest that had been opened to its relay by that time.
func (c *client) newCarrier(up record, openedBy time.Time, flows []record) carrier {
	k := carrier{span: span{up.Time, never, up}, socketClosed: never}
	for _, r := range between(c.events, up.Time, never) {
		if e := r.Event; e.Name == evClosed && e.Relay == up.Event.Relay && e.Kind == up.Event.Kind && r.Time.After(up.Time) {
			k.socketClosed = r.Time
			break
		}
	}
	if kill, ok := overlapping(c.kills, up.Time, k.socketClosed); ok {
		k.socketClosed = kill.from
	}
	var opened record
	for _, r := range between(flows, time.Time{}, openedBy) {
		if r.Flow.What == history.FlowOpen {
			opened = r
		}
	}
	for _, r := range between(flows, opened.Time, never) {
		if opened.Flow == nil || r.Flow.Src != opened.Flow.Src || r.Time.After(k.to) {
			continue
		}
		k.flow = append(k.flow, r)
		if r.Flow.What == history.FlowClose {
			k.to = r.Time
		}
	}
	k.freezes = freezesOf(k.flow)
	for _, b := range c.blackouts {
		// A middlebox's account of the flow is the better one: it has each direction's times.
		from := later(b.from, opened.Time)
		if b.overlaps(from, k.to) && !slices.ContainsFunc(k.freezes, func(f span) bool { return f.by.Flow != nil && f.covers(from) }) {
			k.freezes = append(k.freezes, b)
		}
	}
	for _, crash := range c.crashes {
		if crash.from.After(up.Time) {
			k.to = earlier(k.to, crash.from)
		}
	}
	slices.SortFunc(k.freezes, func(a, b span) int { return a.from.Compare(b.from) })
	return k
}

// freezesOf gives each freeze of a flow its length. It lasts until the client can
// have word that it is over: until what it shut is open, and the way down too.
func freezesOf(flow []record) (freezes []span) {
	var upShut, downShut bool
	var awaitUp, awaitDown []int // the freezes that have not ended
	for _, r := range flow {
		shuts := r.Flow.What == history.FlowFreeze
		if !shuts && r.Flow.What != history.FlowThaw {
			continue
		}
		if r.Flow.Dir != "down" {
			upShut = shuts
		}
		if r.Flow.Dir != "up" {
			downShut = shuts
		}
		if shuts {
			if r.Flow.Dir == "down" {
				awaitDown = append(awaitDown, len(freezes))
			} else {
				awaitUp = append(awaitUp, len(freezes))
			}
			freezes = append(freezes, span{r.Time, never, r})
		}
		if !upShut {
			awaitUp, awaitDown = nil, append(awaitDown, awaitUp...)
		}
		if !downShut {
			for _, i := range awaitDown {
				freezes[i].to = r.Time
			}
			awaitDown = nil
		}
	}
	return freezes
}

// delivering returns a carrier that was up and untouched for all that time.
func (c *client) delivering(from, to time.Time) (carrier, bool) {
	for _, k := range c.carriers {
		if c.delivers(k, from, to) {
			return k, true
		}
	}
	return carrier{}, false
}

func (c *client) delivers(k carrier, from, to time.Time) bool {
	_, frozen := overlapping(k.freezes, from, to)
	return k.flow != nil && k.covers(from) && k.covers(to) && !frozen && !c.relayHit(k, from, to)
}

// relayHit reports whether k's relay was down in that time, or cut off from the primary.
func (c *client) relayHit(k carrier, from, to time.Time) bool {
	return c.relayDown(k, from, to) || c.primaryHit(from, to, func(f *history.Fault) bool { return f.Relay == k.by.Event.Relay })
}

func (c *client) relayDown(k carrier, from, to time.Time) bool {
	return slices.ContainsFunc(c.relays, func(s span) bool { return s.by.Fault.Target == k.by.Event.Relay && s.overlaps(from, to) })
}

// passes reports whether k's flow, or one that took its place, was open both ways to a relay that knew it.
func (c *client) passes(k carrier, t time.Time) bool {
	first := k.flow[0]
	var latest []record
	for _, r := range between(c.flows, first.Time, t) {
		if f := r.Flow; f.Src == first.Flow.Src && f.Dst == first.Flow.Dst && f.Proto == first.Flow.Proto {
			if f.What == history.FlowOpen {
				latest = nil
			}
			latest = append(latest, r)
		}
	}
	if len(latest) == 0 || latest[len(latest)-1].Flow.What == history.FlowClose {
		return false
	}
	_, frozen := overlapping(freezesOf(latest), t, t)
	_, dark := overlapping(c.blackouts, t, t)
	return !frozen && !dark && !slices.ContainsFunc(c.relays, func(s span) bool {
		// A relay that has restarted knows the carrier no more, unless it was back in time to answer the dial.
		return s.by.Fault.Target == first.Flow.Dst && (s.covers(t) && s.by.Fault.Kind == history.Pause || s.isCrash() && s.overlaps(earlier(k.from, t), t))
	})
}

// waitsForExit reports whether an exit's fault explains why a stream stood still.
func (c *client) waitsForExit(app record, from, to time.Time) bool {
	return c.primaryHit(from, to, func(f *history.Fault) bool { return ofProcess(f) && f.Kind != history.Stop }) ||
		c.turnedAway(app, from, to) ||
		// A stream stays with a draining exit after the client has turned to another.
		c.anySession(app.Stream.Start, to, evDraining) && len(c.hit([]term{{span: span{to: never}}}, from, to, anyFault)) > 0 ||
		// With no standby nothing is confirmed, and a long upload waits.
		app.Stream.Wrote > uploadFloor && len(c.hit(c.standbys, from, to, stopsCopies)) > 0
}

// turnedAway reports whether a stream has had no session by from, because the exits were full.
func (c *client) turnedAway(app record, from, to time.Time) bool {
	full, ok := c.lastEvent(to, evFull)
	if !ok || c.anySession(earlier(full.Time, app.Stream.Start), from, evStarted) {
		return false
	}
	before, had := c.lastEvent(app.Stream.Start, evStarted, evFailover, evDraining, evExpired, evLost)
	return !had || before.Event.Name != evStarted && before.Event.Name != evFailover
}

func (c *client) checkCarriers(j *judge) {
	var up []carrier
	for _, k := range c.carriers {
		c.checkAbandonment(j, k)

		j.count(carriersFour, 1)
		up = append(slices.DeleteFunc(up, func(o carrier) bool { return !o.to.After(k.from) }), k)
		if len(up) > carrierLimit {
			var evidence []record
			for _, o := range up {
				evidence = append(evidence, o.by)
			}
			j.fail(carriersFour, evidence, "%d carriers were up at once", len(up))
		}
	}
	for _, app := range c.streams {
		if load.Kind(app.Stream.Kind) != load.HalfClose { // its origin waits on purpose
			for _, stall := range app.Stream.Stalls {
				for _, standstill := range c.standstills(app, stall) {
					c.checkStall(j, app, standstill)
				}
				c.checkReach(j, app, stall)
			}
		}
	}
}

// checkAbandonment judges the first freeze of k that lasted long enough to count.
func (c *client) checkAbandonment(j *judge, k carrier) {
	for _, freeze := range k.freezes {
		// A carrier can freeze just before its last handshake packet arrives.
		start, evidence := later(freeze.from, k.from), []record{freeze.by}
		if !freeze.overlaps(k.from, k.to) {
			continue
		}
		if !c.busyThrough(start, start.Add(abandonLimit)) {
			sent := slices.IndexFunc(k.flow, func(r record) bool { return r.Flow.What == history.FlowSent && !r.Time.Before(freeze.from) })
			if sent < 0 {
				continue
			}
			start, evidence = later(start, k.flow[sent].Time), append(evidence, k.flow[sent])
		}
		deadline := start.Add(abandonLimit)
		if _, ok := c.delivering(start, start.Add(stallLimit)); ok && c.busyThrough(start, start.Add(stallLimit)) {
			j.count(p4Progress, 1)
		}
		switch ended := k.ended.Event != nil && k.ended.Time.Equal(k.to); {
		case ended && !k.to.After(deadline):
			j.count(p4Abandon, 1)
			j.measure(p4Abandon, "slowest", k.to.Sub(start))
		case earlier(earlier(freeze.to, k.to), c.lastSeen).Before(deadline):
			continue // it thawed or closed, or the run ended, before the time was up
		case k.ended.Event != nil:
			j.fail(p4Abandon, append(evidence, k.ended), "the carrier to %s was given up after %v", k.by.Event.Relay, round(k.ended.Time.Sub(start)))
		default:
			j.fail(p4Abandon, append(evidence, k.by), "the carrier to %s was never abandoned", k.by.Event.Relay)
		}
		return
	}
}

// checkStall looks for stallLimit of a stall through which a carrier delivered.
// Such a stretch starts with the stall, with a carrier, or with a thaw.
func (c *client) checkStall(j *judge, app record, stall history.Span) {
	const longest = "longest stall beside a working carrier"
	starts := []time.Time{stall.From}
	if stall.Length() > stallLimit {
		for _, k := range c.carriers {
			starts = append(starts, k.from)
			for _, f := range k.freezes {
				starts = append(starts, f.to.Add(time.Nanosecond))
			}
		}
		if admitted, ok := c.firstEvent(stall.From, stall.To, evStarted); ok && c.turnedAway(app, stall.From, admitted.Time) {
			starts = append(starts, admitted.Time.Add(time.Nanosecond))
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	for _, from := range starts {
		to := from.Add(stallLimit)
		if from.Before(stall.From) || !to.Before(stall.To) || c.waitsForExit(app, from, to) {
			continue
		}
		if k, ok := c.delivering(from, to); ok {
			j.measure(p4Progress, longest, stall.To.Sub(from))
			j.failIn(c.hardshipOfStall(from, to), p4Progress, []record{k.by, app}, "a stream got nothing for %v from %s, though the carrier to %s was untouched from %s for at least %v",
				round(stall.Length()), clock(stall.From), k.by.Event.Relay, clock(from), stallLimit)
			return
		}
	}
	if _, ok := c.delivering(stall.From, stall.To); ok && !c.waitsForExit(app, stall.From, stall.To) {
		j.measure(p4Progress, longest, stall.Length())
	}
}

func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }
