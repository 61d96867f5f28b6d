package middlebox

import "time"

// track finds the packet's flow, or starts one, as a stateful firewall does.
// It returns nil for a packet that belongs to none and cannot begin one.
func (e *Engine) track(now time.Time, p *Packet) *flow {
	f := e.flows[p.Flow]
	opens := p.Dir == Up && (p.SYN || p.Flow.Proto == UDP)
	if f != nil && (e.idle(now, f) || opens && f.ended) {
		e.forget(now, f, "idle")
		f = nil
	}
	if f == nil {
		if !opens {
			return nil
		}
		f = e.open(now, p.Flow)
	}
	if p.Dir == Up {
		f.heard = now
		if f.quiet && !f.ended && (p.Payload > 0 || p.SYN) {
			f.quiet = false
			e.emit(now, f.event(EventFlowSent))
		}
	}
	// A refusal may yet be lost, and then the client's next SYN is the same dial.
	refusal := p.Dir == Down && f.payload[Up] == 0
	if p.RST && !refusal || p.FIN && p.Dir == Up {
		e.end(now, f, "closed")
	}
	return f
}

func (e *Engine) open(now time.Time, key FlowKey) *flow {
	e.flowCount++
	f := &flow{
		id:          e.flowCount,
		key:         key,
		sub:         e.subscriber(now, key.Client.Addr()),
		relay:       e.relay(key.Relay),
		began:       now,
		bytesLeft:   e.allowance(e.policy.FreezeBytes),
		packetsLeft: e.allowance(e.policy.FreezePackets),
	}
	e.flows[key] = f
	e.emit(now, f.event(EventFlowStart))
	e.countDial(now, f.sub)
	if now.Before(f.sub.punished) {
		f.freeze(Both, forever, "penalty")
	}
	e.review(now, f)
	return f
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
	s.stats.Flows++
	s.stats.MostDials = max(s.stats.MostDials, len(s.dials))
	if len(s.dials) > e.policy.DialLimit && e.policy.Penalty > 0 {
		s.punished = now.Add(e.policy.Penalty)
		s.stats.Penalties++
		e.emit(now, Event{Event: EventPenalty, Subscriber: s.id, Until: s.punished})
	}
}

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
		ev := f.event(EventFlowEnd)
		ev.Cause = cause
		e.emit(now, ev)
	}
}

func (e *Engine) forget(now time.Time, f *flow, cause string) {
	e.end(now, f, cause)
	delete(e.flows, f.key)
}

// Tracks reports whether the engine still knows a flow.
func (e *Engine) Tracks(key FlowKey) bool { return e.flows[key] != nil }

func (e *Engine) sweep(now time.Time) {
	for _, r := range e.relayList {
		r.recent /= 2
	}
	for _, f := range e.flowsWhere(func(f *flow) bool {
		f.recent /= 2
		return e.idle(now, f)
	}) {
		e.forget(now, f, "idle")
	}
}

func (f *flow) freeze(dirs Dirs, until time.Time, cause string) {
	f.frozen.set(dirs, until)
	f.frozenBy = cause
}

// stoppage returns what keeps a flow from passing, if anything does, and in
// which directions.
func (e *Engine) stoppage(now time.Time, f *flow) (cause string, dirs Dirs) {
	switch {
	case now.Before(f.relay.burned):
		return string(CauseBurned), Both
	case f.key.Proto == UDP && e.policy.BlockUDP:
		return string(CauseBlocked), Both
	case f.reset:
		return string(CauseReset), Both
	case f.frozen.active(now):
		return f.frozenBy, f.frozen.dirs(now)
	case f.sub.blackout.active(now):
		return string(CauseBlackout), f.sub.blackout.dirs(now)
	case f.held.active(now):
		return string(FaultHold), f.held.dirs(now)
	}
	return "", Both
}

// shut returns the directions in which nothing passes, for all causes together.
func (e *Engine) shut(now time.Time, f *flow) (shut [2]bool) {
	cause, dirs := e.stoppage(now, f)
	for _, d := range []Dir{Up, Down} {
		shut[d] = cause != "" && dirs.has(d) || f.sub.blackout.covers(now, d) || f.held.covers(now, d)
	}
	return shut
}

// review logs a flow's freezing or thawing. Causes overlap, so it goes by the
// result: in the log the two always alternate. If one direction opens after
// the other has been shut, that is a new freeze.
func (e *Engine) review(now time.Time, f *flow) {
	cause, dirs := e.stoppage(now, f)
	shut := e.shut(now, f)
	if f.stopped {
		f.shut = [2]bool{f.shut[Up] && shut[Up], f.shut[Down] && shut[Down]}
	}
	if f.stopped && !f.ended && cause != "" && f.shut == [2]bool{} {
		f.stopped = false
		e.emit(now, f.event(EventFlowThawed))
	}
	if f.ended || f.stopped == (cause != "") {
		return
	}
	f.stopped, f.quiet = !f.stopped, !f.stopped
	ev := f.event(EventFlowThawed)
	if f.stopped {
		f.shut = shut
		ev.Event, ev.Cause, ev.Dir = EventFlowFrozen, cause, dirs.String()
	}
	e.emit(now, ev)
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
		if s.dark && !s.blackout.active(now) {
			s.dark = false
			e.emit(now, Event{Event: EventBlackoutOver, Subscriber: s.id})
		}
	}
	for _, f := range e.flowsWhere(func(f *flow) bool {
		cause, _ := e.stoppage(now, f)
		return f.stopped || cause != ""
	}) {
		e.review(now, f)
	}
}
