package exit

import (
	"slices"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/sys/loop"
)

// live is one epoch of a session of which this exit is the primary. Its entry's
// mutex guards it. It is over once its entry no longer points to it.
type live struct {
	*entry
	exit       *Exit
	account    fleet.Account
	use        *accounts.Use
	credential uint64 // of the token that account is from
	client     string // as its Hello said
	newToken   []byte // a NoteToken that has yet to be read
	core       *session.Session
	opened     session.Time
	openedOn   time.Time     // by the wall clock
	lastOpen   session.Time  // of a stream or a flow
	away       time.Duration // the length of the client's outages so far
	uncounted  uint64        // payload that the account's meter has yet to hear of
	labels     usage.Labels  // that the account had while that moved

	paths   []*binding
	streams map[session.StreamID]*stream
	flows   map[session.FlowID]*flow
	// usersFlows has the same flows by user, and portless is the last user who was refused a port.
	usersFlows map[session.User]map[session.FlowID]*flow
	portless   session.User
	// charged streams are those that cost a streamCost. Of them, closed have no socket any more.
	charged int
	closed  []*stream
	// buffers is what all its sockets have borrowed for the kernel.
	buffers int

	task        loop.Task
	turnAt      session.Time // of the turn that is running, or zero
	timeout     session.Time // the core's next
	woken       wokenSockets
	socketsAt   session.Time // no socket is due before
	socketsRest session.Time // their timers are not looked at before then
	// closeAt is set once the session only lingers to deliver its last notes.
	closeAt session.Time
	// farewell is set once the client has said goodbye, after which it asks for no offsets.
	farewell bool
	// steadyUntil is when a jump of the wall clock starts to count against the account.
	steadyUntil session.Time

	seated atomic.Bool // it counts against its account's limit; read with no lock
	// rollCall is set once that limit has been lowered. present is the limit since which
	// the client has answered, or zero, and is read with no lock.
	rollCall bool
	present  atomic.Int64

	starts  starts
	told    notesSent
	device  deviceSeat
	advised advised
	leaving leaving
	tenure  tenure
}

// open makes the session for an epoch that the ledger has just opened.
func (x *Exit) open(now session.Time, e *entry, o *offer) {
	rate := int64(o.account.RateKbit) * 1000 / 8
	trim := 0
	if x.env.Trim != nil {
		trim = x.env.Trim()
	}
	s := &live{
		entry: e, exit: x, account: o.account, client: o.hello.Client, opened: now, openedOn: time.Now(),
		socketsAt: session.Never, closeAt: session.Never, steadyUntil: session.Never, leaving: leaving{next: session.Never},
		core: session.New(now, session.Config{
			Role: session.Exit, Pool: x.memory.loans, Seed: x.random.Uint64(),
			FirstStream: session.StreamID(o.hello.FirstStream), RateLimit: rate, ReadLimit: rate, Trim: trim,
		}),
	}
	s.credential, s.device.place = credentialOf(&o.hello), o.hello.Place
	s.task.Run = s.run
	e.live = s
	x.sessions.discharge(e)
	s.reseat()
	s.use = x.accounts.Add(s.account.ID, s)
	s.labels = usage.LabelsOf(x.env.Fleet.Terms(s.account)) // after Add, so that any later change is reviewed
	s.meter(1)
	x.memory.floors.Add(sessionCost)
	x.stats.sessions.Add(1)
	if e.ledger.Epoch() == 1 {
		x.stats.started.Add(1)
	} else {
		x.stats.takenOver.Add(1)
	}
	e.ledger.Choose(x.placed(), x.env.Mesh.Peers())
	if a := s.account; a.QuotaMB > 0 || a.Devices > 0 || !a.Expires.IsZero() { // its keepers may have answered since its Hello
		s.checkAccount(now)
	}
}

func (s *live) over() bool { return s.live != s }

// do runs f under the session's mutex and has what results sent. It reports
// false, and does nothing, if the session is over.
func (s *live) do(f func(now session.Time)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.exit.now()
	s.expireIfDue(now)
	if s.over() {
		return false
	}
	f(now)
	s.flush(now)
	return true
}

// expireIfDue runs before any input, because after a pause the input may come
// before the timer.
func (e *entry) expireIfDue(now session.Time) {
	switch s := e.live; {
	case s == nil:
	case now >= s.closeAt:
		s.end(now, standby.Closed)
	case now >= e.ledger.Expiry():
		s.allowForPause(now)
		if now >= e.ledger.Expiry() {
			s.end(now, standby.Expired)
		}
	}
}

// handlePacket reports whether the session goes on.
func (s *live) handlePacket(now session.Time, path session.PathID, number uint64, p []byte) bool {
	if gap := now - max(s.core.LastHeard(), s.opened); gap > outageGap {
		s.away += gap
	}
	if err := s.core.HandlePacket(now, path, number, p); err != nil {
		s.exit.stats.violations.Add(1)
		s.exit.log.Debug("dropped a session that broke the protocol", "cause", err)
		s.end(now, standby.Closed)
	}
	return !s.over()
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
			s.onDatagram(now, e.Flow, e.Data)
		case session.FlowClosed:
			s.finishFlow(e.Flow)
		case session.NoteReceived:
			s.onNote(now, e.Note, e.Data)
		}
	}
	return some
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
		if s.farewell {
			s.ledger.Forget(uint64(st.core.ID()))
		}
	}
	if to, m, ok := s.ledger.End(now, cause); ok {
		s.exit.sendToPeer(to, m)
	}
	s.exit.stats.ended[cause].Add(1)
	s.seated.Store(false)
	s.device.left = true
	s.holdSeat()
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
	s.exit.visits.Heard(s.account.ID, s.lastHeard())
	s.exit.loop.Stop(&s.task)
	s.core.Close()
	s.live = nil
	s.exit.accounts.Remove(s.account.ID, s)
	s.meter(-1)
	s.settle()
	s.exit.memory.floors.Add(-sessionCost)
	s.exit.stats.sessions.Add(-1)
}
