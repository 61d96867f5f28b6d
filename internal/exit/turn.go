package exit

import (
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/sys/prefetch"
)

const (
	// tick is how long an exit that serves a crowd gathers work before it does it. The loop
	// lengthens it with the load. A fetch waits for about five.
	tick = 500 * time.Microsecond
	// A session's turn serves at most socketsInRound sockets in each of its rounds.
	// With more to do it goes to the back of the queue.
	roundsInTurn   = 3
	socketsInRound = 32
)

// flush follows every input. It acts on the core's events, and leaves the
// sending to the session's turn, so that one answer covers all that came meanwhile.
func (s *live) flush(now session.Time) {
	if s.over() {
		return
	}
	s.handleEvents(now)
	if !s.over() {
		s.exit.loop.Wake(&s.task, s.class())
	}
}

// class says whether a request or a short reply waits for the session's next turn.
func (s *live) class() loop.Class {
	if len(s.starts.waiting) > 0 || s.core.SendsShort() {
		return loop.Urgent
	}
	return loop.Bulk
}

// run is the session's turn.
func (s *live) run(t loop.Turn) (next session.Time, class loop.Class) {
	s.mu.Lock()
	defer s.mu.Unlock()
	x := s.exit
	s.prefetch()
	now := x.now()
	s.expireIfDue(now)
	if s.over() {
		return session.Never, loop.Bulk
	}
	s.turnAt = now
	defer func() { s.turnAt = 0 }()
	x.loop.Saw(uint32(s.opened))
	s.noteWait(now, t)
	s.followDeparture(now)
	s.followStrain(now, t)
	if now >= s.timeout {
		s.core.HandleTimeout(now)
	}
	if now >= s.socketsDue() {
		s.wakeDueSockets(now)
	}
	s.handleEvents(now)
	var serves bool
	for round, more := 0, true; more && !s.over(); round++ {
		serves = s.mayServeSockets(now)
		if serves && round < roundsInTurn {
			s.serveSockets(now)
			s.handleEvents(now)
		}
		s.reseat()
		s.replicate(now)
		s.transmit(now, &x.senders[t.Worker])
		more = s.handleEvents(now) || serves && round+1 < roundsInTurn && s.woken.any()
	}
	if s.over() {
		return session.Never, loop.Bulk
	}
	s.countCarried()
	if s.woken.rest() && (serves || s.told.wokeAt < s.exit.wakefulness.note(now)) { // or the client's answer brings a turn
		x.loop.Wake(&s.task, s.class())
	}
	if s.core.RationSpent() {
		x.loop.AskSpare(&s.task)
	}
	s.timeout = s.core.NextTimeout()
	return min(s.timeout, s.socketsDue(), s.ledger.Expiry(), s.closeAt, s.leaving.next, s.startsDue()), s.class()
}

// prefetch saves a tenth of a busy exit's time in its turns.
func (s *live) prefetch() {
	if !s.exit.loop.Batching() {
		return
	}
	prefetch.Object(s)
	prefetch.Object(s.entry)
	s.core.Prefetch()
	for _, b := range s.paths {
		prefetch.Object(b)
	}
}

// A sender is one worker's outbox. It holds nearly half a megabyte of buffers
// from the first packet of a batch of turns until the flush.
type sender struct {
	out     Outbox
	begun   bool
	packets uint64
	steered uint64 // of those
	sealed  [join.MaxPacket]byte
}

func (s *live) transmit(now session.Time, to *sender) {
	if !to.begun {
		to.out.Begin()
		to.begun = true
	}
	for {
		plaintext := to.out.Buffer()
		p, ok := s.core.PollPacket(now, plaintext)
		if !ok {
			return
		}
		b := s.binding(p.Path)
		if b == nil {
			continue
		}
		to.packets++
		if p.Care == steer.Governed {
			to.out.AddPlain(b.route, b.keys, p.Number, plaintext[:p.Len])
		} else {
			to.steered++
			to.out.AddWith(p.Care, b.route, b.keys.Seal(to.sealed[:0], p.Number, plaintext[:p.Len]))
		}
	}
}

// flushSender follows each of a worker's batches of turns.
func (x *Exit) flushSender(worker int) {
	if to := &x.senders[worker]; to.begun {
		to.out.Send()
		x.stats.packetsOut.Add(to.packets)
		x.stats.steered.Add(to.steered)
		to.begun, to.packets, to.steered = false, 0, 0
	}
}
