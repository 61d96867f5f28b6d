package exit

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

const (
	// moveGap is the mean time between two sessions' notices. Each move is four
	// handshakes, so this is under a core's work even if one exit gets them all.
	moveGap = 2 * time.Millisecond
	// moveTime is how long a client with no open stream has to start its next
	// session and say goodbye before the exit leaves.
	moveTime = 3 * time.Second

	// A stream whose time is up is reset between two requests, if it comes to
	// such a pause within pauseWait. A pause is pauseLength of silence after a reply.
	pauseWait   = 3 * time.Second
	pauseLength = 250 * time.Millisecond
	// resetTime is how long the last resets have to arrive.
	resetTime = 3 * time.Second

	// lastCall is the notice that an exit gives when its clients have nowhere else to go.
	lastCall = 3 * time.Second

	// handOverTime is how long other exits have to find another standby, or to hear of a last copy.
	handOverTime = 500 * time.Millisecond
	stepEvery    = 100 * time.Millisecond
)

// A departure is an exit's wish to be rid of its sessions. Each is told at a
// time of its own, and its streams have the whole of grace from then.
type departure struct {
	start  session.Time
	spread time.Duration // by then after start, all have been told
	grace  time.Duration // session.Never if the operator has set no deadline
}

// depart returns a departure that starts now. An operator who allows little
// time is in a hurry, so spreading adds a quarter to it at most.
func (x *Exit) depart(grace time.Duration) *departure {
	return &departure{x.now(), min(time.Duration(x.stats.sessions.Load())*moveGap, grace/4), grace}
}

func (x *Exit) draining() bool { return x.departure.Load() != nil }

// stopping is draining as the operator and the other exits see it.
func (x *Exit) stopping() bool { return x.draining() || x.lingering.Load() }

// setDraining applies the operator's record, which does not undo a Drain.
func (x *Exit) setDraining(on bool) {
	switch d := x.departure.Load(); {
	case on && d == nil:
		x.departure.CompareAndSwap(nil, x.depart(session.Never))
	case !on && d != nil && d.grace == session.Never:
		x.departure.CompareAndSwap(d, nil)
	}
}

// leaving is one session's part in a departure.
type leaving struct {
	of *departure
	// next is when followDeparture has more to do, or Never.
	next session.Time
	// deadline is when its streams' time is up. It is zero until the client is told.
	deadline session.Time
}

func (l *leaving) overdue(now session.Time) bool { return l.deadline != 0 && now >= l.deadline }

// followDeparture is part of every flush.
func (s *live) followDeparture(now session.Time) {
	l, d := &s.leaving, s.exit.departure.Load()
	if l.of != d {
		*l = (leaving{of: d, next: session.Never})
		if d != nil {
			l.next = d.start + time.Duration(s.exit.random.Int64N(int64(d.spread)+1))
		}
	}
	switch {
	case now < l.next:
	case l.deadline == 0:
		l.deadline = session.Never
		if d.grace != session.Never {
			l.deadline = min(now, d.start+d.spread) + d.grace
		}
		l.next = max(l.deadline, now)
		s.askToLeave(now, l.deadline)
	default:
		l.next = session.Never
		for _, st := range s.sortedStreams() {
			switch {
			case st.tcp == nil:
			case st.paused(now) || now >= l.deadline+pauseWait:
				st.abort(now, session.ReasonDrained)
			default:
				l.next = min(now+pauseLength/2, l.deadline+pauseWait)
			}
		}
	}
}

func (s *live) askToLeave(now, by session.Time) {
	other, _ := s.exit.gate.Other(s.exit.env.Mesh)
	s.told.leave = true
	s.core.SetNote(now, join.NoteDrain, join.Drain{Within: by - now, Card: other.Card}.Marshal())
}

// askToStartAgain has the client open its new streams in a new session, and keep its flows
// in this one. It asks here first, and may be sent elsewhere.
func (s *live) askToStartAgain(now session.Time) {
	s.told.leave = true
	s.reseat()
	s.core.SetNote(now, join.NoteDrain, join.Drain{Within: session.Never, Card: s.exit.node.Certificate}.Marshal())
}

// Drain sends new sessions and new streams elsewhere, gives open streams the
// node's drain time to finish, resets the rest, and closes the exit. It returns
// early when nothing is left to wait for.
func (x *Exit) Drain() {
	x.empty()
	x.Close()
}

func (x *Exit) empty() {
	d := x.beginDrain()
	for wait, over := d.step(); !over && ctxtime.Sleep(x.ctx, wait); wait, over = d.step() {
	}
}

// announceReturn is for an exit that stops with no drain. If it holds a last copy, the others must not call it dead.
func (x *Exit) announceReturn() {
	if x.census().last > 0 {
		x.returning.Store(true)
		x.publish()
		ctxtime.Sleep(x.ctx, handOverTime)
	}
}

// A drain is an exit's leaving, in progress.
type drain struct {
	*Exit
	*departure // nil while the exit lingers
	// due is when the streams' time is up, if the exit lingers.
	due session.Time
	// lastBusy is when a stream was last seen open, or the last notice is due.
	lastBusy session.Time
	warned   bool
	// toldBy is when the other exits will have heard that it has a last copy.
	toldBy session.Time
}

// beginDrain has an exit that no other can replace linger: it serves as usual for as long as
// the streams that are open now would keep it running anyway. Later ones never prolong that.
func (x *Exit) beginDrain() *drain {
	grace := x.current().DrainTime
	d := &drain{Exit: x, due: x.now() + grace}
	if x.isLastExit() {
		x.lingering.Store(true)
		x.publish()
		x.log.Info("draining with no other exit to send sessions to, so serving until the open streams end", "streams", x.stats.streams.Load(), "drain_time", grace)
		x.sessions.eachLive(func(s *live) {
			for _, st := range s.streams {
				st.awaited = true
			}
		})
	} else {
		d.giveNotice(grace)
	}
	return d
}

// isLastExit reports whether sessions that left this process would find no exit that is staying.
func (x *Exit) isLastExit() bool {
	select {
	case <-x.retired:
		return false
	default:
		staying := func(p standby.Peer) bool { return !p.Draining }
		return !x.draining() && x.family.head.Load() == nil && !slices.ContainsFunc(x.env.Mesh.Peers(), staying)
	}
}

func (d *drain) giveNotice(grace time.Duration) {
	x := d.Exit
	d.departure = x.depart(grace)
	d.lastBusy = d.start + d.spread
	x.departure.Store(d.departure)
	x.publish()
	x.log.Info("draining", "sessions", x.stats.sessions.Load(), "streams", x.stats.streams.Load(), "notices_over", d.spread, "drain_time", grace)
	x.update(func(*live, session.Time) {}) // the flush sets each session's time
}

// linger reports whether the exit still does, and gives notice if not.
func (d *drain) linger() bool {
	left := max(d.due-d.now(), 0)
	switch {
	case !d.isLastExit():
		d.giveNotice(left)
	case left <= lastCall || d.census().awaited == 0 && d.family.count.Load() == 0:
		d.giveNotice(min(left, lastCall))
	}
	return d.departure == nil
}

// step reports whether the exit may close, or else when to ask again.
func (d *drain) step() (wait time.Duration, over bool) {
	if d.departure == nil && d.linger() {
		return stepEvery, false
	}
	c, now := d.census(), d.now()
	if was := d.returning.Swap(c.last > 0); !was && c.last > 0 {
		d.toldBy = now + handOverTime
		d.publish()
	}
	if now < d.toldBy {
		return d.toldBy - now, false
	}
	older := int(d.family.count.Load()) // they drain too, and can reach nobody without this process
	c.busy += older
	if c.busy > 0 {
		d.lastBusy = max(d.lastBusy, now)
		if now >= d.start+d.grace && !d.warned {
			d.warned = true
			d.log.Warn("resetting the streams that outlast the drain", "sessions", c.busy)
		}
	}
	limit := d.start + d.spread + d.grace
	if d.warned {
		limit += pauseWait + resetTime
	}
	moved := d.stats.sessions.Load() == 0 && !d.bindings.hasOffer() || now-d.lastBusy > moveTime
	handedOver := c.copies == 0 || now-d.start > handOverTime
	return min(stepEvery, limit-now), now >= limit || moved && handedOver && older == 0
}
