package middlebox

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// track finds the packet's flow, or starts one, as a stateful firewall does.
// It returns nil for a packet that belongs to none and cannot begin one.
func (e *Engine) track(now time.Time, p *Packet) *flow {
	f := e.flows[p.Flow]
	opens := p.Dir == Up && (p.SYN || p.Flow.Proto == UDP)
	arrived := now
	if !p.Arrived.IsZero() && p.Arrived.Before(now) {
		arrived = p.Arrived
	}
	e.behind = max(e.behind, now.Sub(arrived))
	asOf := arrived
	if p.Dir == Down {
		asOf = e.allRead(now) // the client's packets come by another socket
	}
	if f != nil && (e.idle(asOf, f) || opens && f.ended) {
		e.forget(now, f, "idle")
		f = nil
	}
	if f == nil {
		if !opens {
			return nil
		}
		f = e.open(now, p.Flow, p.Arrived)
	}
	if p.Dir == Up {
		f.heard = arrived
		if f.quiet && !f.ended && (p.Payload > 0 || p.SYN) {
			f.quiet = false
			e.emit(now, f.event(EventFlowSent))
		}
		split := f.hello.Split
		f.inspect(p)
		if f.hello.Split != split && f.sub.rules.blocks(f) {
			e.review(now, f)
		}
	}
	// A refusal may yet be lost, and then the client's next SYN is the same dial.
	refusal := p.Dir == Down && f.payload[Up] == 0
	if p.RST && !refusal || p.FIN && p.Dir == Up {
		e.end(now, f, "closed")
	}
	return f
}

func (e *Engine) open(now time.Time, key FlowKey, arrived time.Time) *flow {
	e.flowCount++
	f := &flow{
		id:    e.flowCount,
		key:   key,
		sub:   e.subscriber(now, key.Client.Addr()),
		relay: e.relay(key.Relay),
		began: now,
	}
	e.grantAllowance(f)
	e.flows[key], f.sub.flows = f, append(f.sub.flows, f)
	// It may be a flow that has just ended, and must not begin again before that.
	if !arrived.After(f.sub.ended[key]) || arrived.After(now) {
		arrived = now
	}
	e.emit(arrived, f.event(EventFlowStart))
	e.countDial(arrived, f.sub.counted())
	if now.Before(f.sub.counted().punished) {
		f.freeze(Both, forever, "penalty")
	}
	e.review(now, f)
	return f
}

// grantAllowance draws what a flow may pass from now on.
func (e *Engine) grantAllowance(f *flow) {
	f.bytesLeft, f.packetsLeft = e.allowance(f.sub.rules.FreezeBytes), e.allowance(f.sub.rules.FreezePackets)
}

func (e *Engine) allowance(r Range) int64 {
	if r.Max == 0 {
		return unlimited
	}
	return int64(r.Min) + e.rng.Int64N(int64(r.Max-r.Min)+1)
}

func (e *Engine) countDial(now time.Time, s *subscriber) {
	for len(s.dials) > 0 && now.Sub(s.dials[0]) >= DialWindow {
		s.dials = s.dials[1:]
	}
	s.dials = append(s.dials, now)
	slices.SortFunc(s.dials, time.Time.Compare)
	s.stats.Flows++
	s.stats.MostDials = max(s.stats.MostDials, len(s.dials))
	if len(s.dials) > e.policy.DialLimit && e.policy.Penalty > 0 {
		s.punished = now.Add(e.policy.Penalty)
		s.stats.Penalties++
		e.emit(now, Event{Event: EventPenalty, Subscriber: s.id, Until: s.punished})
	}
}

// allRead returns a time from before which no packet still waits in a socket. A flow is not idle
// just because the middlebox is late in reading it. A backlog that is still growing has yet to show in full.
func (e *Engine) allRead(now time.Time) time.Time { return now.Add(-2 * e.behind) }

func (e *Engine) idle(now time.Time, f *flow) bool {
	limit := tcpIdle
	if f.key.Proto == UDP {
		limit = e.policy.UDPIdle
	} else if f.ended {
		limit = tcpLinger
	}
	return limit > 0 && now.Sub(f.heard) > limit
}

func (e *Engine) end(now time.Time, f *flow, cause string) {
	if !f.ended {
		f.ended = true
		f.sub.noteEnd(now, f.key)
		ev := f.event(EventFlowEnd)
		ev.Cause = cause
		e.emit(now, ev)
	}
}

func (s *subscriber) noteEnd(now time.Time, key FlowKey) {
	const longestWait = time.Minute // of a packet in a socket
	if s.ended == nil {
		s.ended = map[FlowKey]time.Time{}
	}
	maps.DeleteFunc(s.ended, func(_ FlowKey, at time.Time) bool { return now.Sub(at) > longestWait })
	s.ended[key] = now
}

func (e *Engine) forget(now time.Time, f *flow, cause string) {
	e.end(now, f, cause)
	delete(e.flows, f.key)
	f.sub.flows = slices.DeleteFunc(f.sub.flows, func(o *flow) bool { return o == f })
}

// Tracks reports whether the engine still knows a flow.
func (e *Engine) Tracks(key FlowKey) bool { return e.flows[key] != nil }

func (e *Engine) sweep(now time.Time) {
	for _, r := range e.relayList {
		r.recent /= 2
	}
	for _, f := range e.flowsWhere(func(f *flow) bool {
		f.recent /= 2
		return e.idle(e.allRead(now), f)
	}) {
		e.forget(now, f, "idle")
	}
}

func (f *flow) freeze(dirs Dirs, until time.Time, cause string) {
	f.frozen.set(dirs, until)
	f.frozenBy = cause
}

// stoppage returns what keeps a flow from passing in one direction, if anything does.
func (e *Engine) stoppage(now time.Time, f *flow, d Dir) (cause string) {
	switch {
	case now.Before(f.relay.burned):
		return string(CauseBurned)
	case f.sub.rules.blocks(f):
		return string(CauseBlocked)
	case f.reset:
		return string(CauseReset)
	case f.frozen.covers(now, d):
		return f.frozenBy
	case f.sub.blackout.covers(now, d):
		return string(CauseBlackout)
	case f.held.covers(now, d):
		return string(FaultHold)
	}
	return ""
}

// review logs the directions of a flow that have shut or opened. Causes overlap,
// so it goes by the result: for each direction, the two always alternate. A hold's
// packets pass when it ends, whatever has shut the flow since, so that is a moment's thaw.
func (e *Engine) review(now time.Time, f *flow) {
	if f.ended {
		return
	}
	var opened, closed [2]bool
	frozen := f.event(EventFlowFrozen)
	for d, was := range f.shut {
		cause := e.stoppage(now, f, Dir(d))
		f.shut[d] = cause != ""
		released := f.releasing(now, Dir(d))
		f.releases[d] = slices.DeleteFunc(f.releases[d], func(at time.Time) bool { return !now.Before(at) })
		opened[d], closed[d] = was && (released || !f.shut[d]), f.shut[d] && (released || !was)
		if closed[d] {
			frozen.Cause = cmp.Or(frozen.Cause, cause)
		}
	}
	if opened[Up] || opened[Down] {
		f.quiet = f.quiet && (f.shut[Up] || f.shut[Down])
		e.emit(now, f.event(EventFlowThawed).lasting(dirsOf(opened), forever))
	}
	if closed[Up] || closed[Down] {
		f.quiet = true
		e.emit(now, frozen.lasting(dirsOf(closed), forever))
	}
}

func (f *flow) releasing(now time.Time, d Dir) bool {
	return len(f.releases[d]) > 0 && !now.Before(f.releases[d][0])
}

// reviewFor is reviewAll for a fault that concerns only one subscriber, unless
// that is nil. Thousands of those may end within seconds, and no packet moves
// while the flows are searched.
func (e *Engine) reviewFor(now time.Time, only *subscriber) {
	if only == nil {
		e.reviewAll(now)
		return
	}
	e.reviewBlackout(now, only)
	for _, f := range only.flows {
		e.review(now, f)
	}
}

func (e *Engine) reviewBlackout(now time.Time, s *subscriber) {
	if s.dark && !s.blackout.active(now) {
		s.dark = false
		e.emit(now, Event{Event: EventBlackoutOver, Subscriber: s.id})
	}
}

// reviewAll logs the effects of a fault's start or end.
func (e *Engine) reviewAll(now time.Time) {
	for _, r := range e.relayList {
		if r.dark && !now.Before(r.burned) {
			r.dark = false
			e.emit(now, Event{Event: EventBurnOver, Relay: r.addr})
		}
	}
	for _, s := range e.subscriberList {
		e.reviewBlackout(now, s)
	}
	for _, f := range e.flowsWhere(func(f *flow) bool {
		return f.shut != [2]bool{e.stoppage(now, f, Up) != "", e.stoppage(now, f, Down) != ""} || f.releasing(now, Up) || f.releasing(now, Down)
	}) {
		e.review(now, f)
	}
}
