package exit

import (
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/exit/alarm"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// live is one epoch of a session of which this exit is the primary. Its entry's
// mutex guards it. It is over once its entry no longer points to it.
type live struct {
	*entry
	exit    *Exit
	account fleet.Account
	core    *session.Session
	opened  session.Time

	paths   []*binding
	streams map[session.StreamID]*stream
	flows   map[session.FlowID]*flow
	// sockets counts TCP and UDP sockets. Flows change it without the mutex.
	sockets atomic.Int32
	dials   egress.Dials

	// turnstile is held by a stream's goroutine around the mutex. A trunk's reader,
	// which serves everybody, then never queues behind hundreds of them.
	turnstile sync.Mutex

	alarm alarm.Alarm
	armed session.Time // when it rings, or Never
	bulk  bool         // it may ring late
	// closeAt is set once the session only lingers to deliver its last notes.
	closeAt session.Time

	told    notesSent
	advised advised
	leaving leaving
}

// open makes the session for an epoch that the ledger has just opened.
func (x *Exit) open(now session.Time, e *entry, o *offer) {
	rate := int64(o.account.RateKbit) * 1000 / 8
	s := &live{
		entry: e, exit: x, account: o.account, opened: now, armed: session.Never, closeAt: session.Never, leaving: leaving{next: session.Never},
		core: session.New(now, session.Config{
			Role: session.Exit, Pool: x.memory.loans, Seed: x.random.Uint64(),
			FirstStream: session.StreamID(o.hello.FirstStream), RateLimit: rate, ReadLimit: rate,
		}),
	}
	s.alarm.Ring = s.onAlarm
	e.live = s
	x.accounts.add(s)
	x.memory.floors.Add(sessionCost)
	x.stats.sessions.Add(1)
	if e.ledger.Epoch() == 1 {
		x.stats.started.Add(1)
	} else {
		x.stats.takenOver.Add(1)
	}
	e.ledger.Choose(x.self, x.env.Mesh.Peers())
}

func (s *live) over() bool { return s.live != s }

// do runs f under the session's mutex and then sends what results. It reports
// false, and does nothing, if the session is over.
func (s *live) do(f func(now session.Time)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.exit.now()
	if s.expireIfDue(now); s.over() {
		return false
	}
	f(now)
	s.flush(now)
	return true
}

// peek is do for an f that only reads.
func (s *live) peek(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.over() {
		f()
	}
}

// expireIfDue runs before any input, because after a pause the input may come
// before the alarm rings.
func (e *entry) expireIfDue(now session.Time) {
	switch s := e.live; {
	case s == nil:
	case now >= s.closeAt:
		s.end(now, standby.Closed)
	case now >= e.ledger.Expiry():
		s.end(now, standby.Expired)
	}
}

func (s *live) onAlarm() {
	s.do(func(now session.Time) {
		s.noteWait(now)
		s.armed = session.Never
		s.core.HandleTimeout(now)
	})
}

// handlePacket reports whether the session goes on.
func (s *live) handlePacket(now session.Time, path session.PathID, number uint64, p []byte) bool {
	if err := s.core.HandlePacket(now, path, number, p); err != nil {
		s.exit.stats.violations.Add(1)
		s.exit.log.Debug("dropped a session that broke the protocol", "cause", err)
		s.end(now, standby.Closed)
	}
	return !s.over()
}

// flush follows every input.
func (s *live) flush(now session.Time) {
	if s.over() {
		return
	}
	s.followDeparture(now)
	s.followStrain(now)
	s.handleEvents(now)
	if s.inLine(now) {
		return
	}
	for again := true; again; again = s.handleEvents(now) {
		s.replicate(now)
		s.transmit(now)
	}
	// An alarm that rings early costs less than moving it for every packet.
	next, bulk := min(s.core.NextTimeout(), s.ledger.Expiry(), s.closeAt, s.leaving.next), s.core.OnlyBulk()
	if next < s.armed || s.bulk && !bulk {
		s.armed, s.bulk = next, bulk
		s.exit.bell.Set(&s.alarm, now, next, bulk)
	}
}

// handleEvents reports whether there were any.
func (s *live) handleEvents(now session.Time) (some bool) {
	for e, ok := s.core.PollEvent(); ok; e, ok = s.core.PollEvent() {
		some = true
		switch e.Kind {
		case session.PathClosed:
			s.dropPath(e.Path)
		case session.StreamOpened:
			s.openStream(now, e.Stream)
		case session.StreamReadable, session.StreamWritable, session.StreamAborted, session.StreamDone:
			if st, ok := e.Stream.User.(*stream); ok {
				st.handle(now, e.Kind)
			}
		case session.Datagram:
			s.onDatagram(e.Flow, e.Data)
		case session.FlowClosed:
			s.closeFlow(e.Flow)
		case session.NoteReceived:
			s.onNote(now, e.Note, e.Data)
		}
	}
	return some
}

var packetBuffers = sync.Pool{New: func() any { return new([session.MaxPacket]byte) }}

// transmit sends before the mutex is released, so packets leave in the order
// of their numbers and are not taken for lost.
func (s *live) transmit(now session.Time) {
	buf := packetBuffers.Get().(*[session.MaxPacket]byte)
	defer packetBuffers.Put(buf)
	var (
		batch Outbox
		n     uint64
	)
	plaintext := buf[:]
	for p, ok := s.core.PollPacket(now, plaintext); ok; p, ok = s.core.PollPacket(now, plaintext) {
		b := s.binding(p.Path)
		if b == nil {
			continue
		}
		if n++; n == 1 {
			batch = s.exit.beginBatch()
		}
		batch.AddPlain(b.route, b.keys, p.Number, plaintext[:p.Len])
		plaintext = batch.Buffer()
	}
	if n > 0 {
		s.exit.sendBatch(batch)
		s.exit.stats.packetsOut.Add(n)
	}
}

func (s *live) binding(path session.PathID) *binding {
	for _, b := range s.paths {
		if b.path == path {
			return b
		}
	}
	return nil
}

func (s *live) dropPath(path session.PathID) {
	if b := s.binding(path); b != nil {
		s.paths = slices.DeleteFunc(s.paths, func(other *binding) bool { return other == b })
		s.exit.bindings.remove(b)
		s.exit.stats.joins.Add(-1)
	}
}

// end finishes the epoch, and leaves its final offsets here and at the standby.
func (s *live) end(now session.Time, cause standby.Cause) {
	for _, st := range s.sortedStreams() {
		if st.tcp != nil {
			st.record(st.tcp.Cut())
		}
	}
	if to, m, ok := s.ledger.End(now, cause); ok {
		s.exit.sendToPeer(to, m)
	}
	s.exit.stats.ended[cause].Add(1)
	s.teardown()
}

// teardown frees the session without touching the ledger, which may already
// describe a later epoch.
func (s *live) teardown() {
	for _, st := range s.sortedStreams() {
		st.free()
	}
	for id := range s.flows {
		s.closeFlow(id)
	}
	for len(s.paths) > 0 {
		s.dropPath(s.paths[0].path)
	}
	s.exit.bell.Stop(&s.alarm)
	s.core.Close()
	s.live = nil
	s.exit.accounts.remove(s)
	s.exit.memory.floors.Add(-sessionCost)
	s.exit.stats.sessions.Add(-1)
}
