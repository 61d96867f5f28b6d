package exit

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// narrowSend and narrowReceive are what the core may hold for a narrow stream
	// before it borrows. A wide one has session.StreamFloor each way.
	narrowSend, narrowReceive = 4 << 10, 8 << 10
	// streamCost is a stream's part of the floors beside its socket, and
	// wideCost what it adds while that is wide.
	streamCost = narrowSend + narrowReceive + 1<<10
	wideCost   = 2*session.StreamFloor - narrowSend - narrowReceive + egress.WideCost
	// emptyCost is for a stream that will never again hold a byte: one that was reset
	// at once, or that is over and waits for a standby to record it. Neither counts
	// in admission, so at streamCost they could use up the floors.
	emptyCost = 1 << 10
)

var errStreamOver = errors.New("the stream is over")

// A width says who pays for a stream's wideCost.
type width uint8

const (
	narrow width = iota // nobody
	byFloors
	byLoan
)

// A stream ties one of the core's streams to its destination. The session's
// mutex guards it.
type stream struct {
	socket
	core *session.Stream
	cost int64 // of the floors

	// tcp is nil once the socket is closed and its last word is recorded.
	tcp   Connection
	last  egress.Delivery
	width width
	// spilled bytes went from the socket to the core with no room. The core charges
	// them to its loan, but the floors go on paying for covered of them, as they did in the socket.
	spilled, covered int

	written uint64       // to the core
	movedAt session.Time // of the last byte either way
	asked   bool         // that byte was the client's
	awaited bool         // it was open when the exit began to linger
}

func (s *live) openStream(now session.Time, core *session.Stream) {
	s.lastOpen = now
	s.countOpen(now)
	s.releaseEmptied()
	x := s.exit
	st := &stream{socket: socket{session: s, due: session.Never}, core: core, cost: emptyCost}
	st.serve = st.serveTCP
	core.User = st
	if s.streams == nil {
		s.streams = map[session.StreamID]*stream{}
	}
	s.streams[core.ID()] = st
	x.stats.streamsOpened.Add(1)

	nothing := egress.Delivery{Exact: true}
	to, user, err := dest.Decode(core.Destination())
	if len(user) == 1 {
		st.user = session.User(user[0])
		core.SetUser(st.user)
	}
	to, permitted := s.resolveForHop(to)
	switch {
	case err != nil || len(user) > 1:
		st.reset(now, session.ReasonUnreachable, nothing)
	case s.told.revoked:
		st.reset(now, s.told.refusal, nothing)
	case !permitted:
		st.reset(now, session.ReasonForbidden, nothing)
	case s.leaving.overdue(now):
		st.reset(now, session.ReasonDrained, nothing)
	case !s.admitsSocket(st.user, s.charged, core.UsersStreams()):
		st.reset(now, session.ReasonBusy, nothing)
	default:
		st.cost = streamCost
		s.charged++
		s.core.AllowFurtherStreams(s.charged)
		core.SetFloors(narrowSend, narrowReceive)
		s.countSockets(st.user, 1)
		x.memory.chargeSockets(1, egress.TCPCost, egress.TCPKernelCost)
		x.stats.streams.Add(1)
		s.start(now, st, to)
	}
	x.memory.floors.Add(st.cost)
}

// sortedStreams is for work whose order shows, which must not be left to a map.
func (s *live) sortedStreams() []*stream {
	return slices.SortedFunc(maps.Values(s.streams), func(a, b *stream) int { return cmp.Compare(a.core.ID(), b.core.ID()) })
}

func (s *live) hasStream(match func(*stream) bool) bool {
	for _, st := range s.streams {
		if match(st) {
			return true
		}
	}
	return false
}

func (st *stream) handle(now session.Time, event session.EventKind) {
	switch {
	case event == session.StreamDone:
		st.session.ledger.Forget(uint64(st.core.ID()))
		st.free()
	case event == session.StreamAborted:
		st.abort(now, session.ReasonAborted)
	case st.tcp == nil:
	case event == session.StreamReadable:
		st.tcp.Readable()
		st.Wake()
	case event == session.StreamWritable:
		st.tcp.Writable()
		st.wake(st.session.class())
	}
}

func (st *stream) serveTCP(now session.Time) session.Time {
	if st.tcp == nil {
		return session.Never
	}
	return st.tcp.Serve(now)
}

// abort resets the destination, and then the client's end.
func (st *stream) abort(now session.Time, reason session.Reason) {
	if st.tcp == nil {
		st.core.Reset(now, reason, st.last.Bytes, st.last.Exact)
	} else if st.tcp.Abort(reason) {
		st.Wake()
	} else {
		st.reset(now, reason, st.tcp.Cut()) // it was ending anyway, perhaps cleanly
	}
}

// reset needs no word from the standby: the offset that it states is already at
// the destination.
func (st *stream) reset(now session.Time, reason session.Reason, d egress.Delivery) {
	st.record(d)
	st.closeSocket()
	st.core.Reset(now, reason, d.Bytes, d.Exact)
	st.session.exit.stats.countReset(reason)
}

// record starts an offset on its way to the standby, and so to being confirmed.
func (st *stream) record(d egress.Delivery) {
	st.last = d
	st.session.ledger.Progress(join.Final{Stream: uint64(st.core.ID()), Delivered: d.Bytes, Exact: d.Exact, End: d.End})
}

func (st *stream) closeSocket() {
	if st.tcp == nil {
		return
	}
	s := st.session
	st.tcp.Cut()
	st.tcp = nil
	st.cover(max(st.spilled-st.borrowed, 0))
	st.Repay(st.borrowed)
	s.countSockets(st.user, -1)
	s.exit.memory.chargeSockets(-1, egress.TCPCost, egress.TCPKernelCost)
	s.exit.stats.streams.Add(-1)
	s.closed = append(s.closed, st)
}

// cover has the floors pay for n bytes of the session's loan, in place of those so far.
func (st *stream) cover(n int) {
	st.session.core.Repay(0, n-st.covered)
	st.session.exit.memory.floors.Add(int64(n - st.covered))
	st.covered = n
}

// releaseEmptied frees what closed streams are charged, once the client has all their
// bytes. Their own end may be long in coming, since it needs a standby.
func (s *live) releaseEmptied() {
	s.closed = slices.DeleteFunc(s.closed, func(st *stream) bool {
		confirmed, _ := st.core.Confirmed()
		if confirmed >= st.written {
			st.release()
		}
		return st.cost != streamCost
	})
	if len(s.closed) == 0 {
		s.closed = nil
	}
}

func (st *stream) release() {
	if s := st.session; st.cost == streamCost {
		st.unwiden()
		st.cover(0)
		s.exit.memory.floors.Add(emptyCost - streamCost)
		st.cost, s.charged = emptyCost, s.charged-1
		s.core.AllowFurtherStreams(s.charged)
	}
}

func (st *stream) free() {
	s := st.session
	st.closeSocket()
	st.release()
	st.core.User = nil
	delete(s.streams, st.core.ID())
	if len(s.streams) == 0 {
		s.streams, s.closed = nil, nil // a map never shrinks
	}
	s.exit.memory.floors.Add(-st.cost)
}

// busy reports whether the client could still lose something by the exit's leaving.
func (st *stream) busy() bool {
	_, delivered := st.core.Confirmed()
	return st.tcp != nil || !delivered || st.session.ledger.Protected()
}

// paused reports whether the stream seems to be between two requests, where a
// reset costs an application only a new connection.
func (st *stream) paused(now session.Time) bool {
	confirmed, _ := st.core.Confirmed()
	return !st.asked && st.core.Readable() == 0 && confirmed >= st.written && now-st.movedAt >= pauseLength
}

// The rest implements egress.Tunnel.

// do runs f unless the socket's last word has already been recorded.
func (st *stream) do(f func(now session.Time)) {
	st.session.within(func(now session.Time) {
		if st.tcp != nil {
			f(now)
		}
	})
}

func (st *stream) Dials() *egress.Dials { return &st.session.use.Dials }

func (st *stream) UserNumber() share.User { return share.User(st.user) }

func (st *stream) Room() (n int) {
	st.do(func(session.Time) { n = st.core.Room() })
	return n
}

func (st *stream) Write(p []byte) error {
	err := errStreamOver
	st.do(func(now session.Time) {
		var n int
		if n, err = st.core.Write(now, p); err == nil && n < len(p) {
			err = io.ErrShortWrite // the grant was broken; a reset is better than a gap
		}
		st.written, st.movedAt, st.asked = st.written+uint64(n), now, false
		st.session.countDown(n)
	})
	return err
}

func (st *stream) WriteLast(p []byte) error {
	st.do(func(session.Time) {
		st.core.Overdraw(len(p))
		st.spilled += len(p)
	})
	return st.Write(p)
}

func (st *stream) CloseWrite() { st.do(st.core.CloseWrite) }

func (st *stream) Buffered() int { return st.core.Readable() }

func (st *stream) Read(p []byte) (n int, err error) {
	err = errStreamOver
	st.do(func(now session.Time) {
		if n, err = st.core.Read(now, p); n > 0 {
			st.movedAt, st.asked = now, true
		}
	})
	st.session.countUp(n)
	return n, err
}

// Widen charges the floors while they are ample, and after that the session's loan.
func (st *stream) Widen() bool {
	s, m := st.session, st.session.exit.memory
	switch {
	case m.widens(s.charged, s.use.Wide.Load()):
		st.width = byFloors
		s.use.Wide.Add(1)
		m.floors.Add(wideCost)
	case s.core.Borrow(st.user, wideCost):
		st.width = byLoan
	default:
		return false
	}
	m.kernel.Add(egress.WideKernelCost)
	st.core.SetFloors(session.StreamFloor, session.StreamFloor)
	return true
}

// Narrow lets an idle stream stay wide while nobody is short.
func (st *stream) Narrow() bool {
	confirmed, _ := st.core.Confirmed()
	s := st.session
	if confirmed < st.written || st.width == byFloors && s.exit.memory.widens(max(s.charged, admission.Many), s.use.Wide.Load()) {
		return false
	}
	st.core.SetFloors(narrowSend, narrowReceive)
	st.unwiden()
	return true
}

func (st *stream) unwiden() {
	m := st.session.exit.memory
	switch st.width {
	case narrow:
		return
	case byFloors:
		st.session.use.Wide.Add(-1)
		m.floors.Add(-wideCost)
	case byLoan:
		st.session.core.Repay(st.user, wideCost)
	}
	m.kernel.Add(-egress.WideKernelCost)
	st.width = narrow
}

func (st *stream) Progress(d egress.Delivery) {
	st.do(func(now session.Time) { st.progress(now, d) })
}

// progress tells the client at once of a whole upload, since the confirm may wait long.
func (st *stream) progress(now session.Time, d egress.Delivery) {
	st.record(d)
	if d.End {
		st.core.Finish(now)
	} else {
		st.core.Taken(d.Bytes)
	}
}

func (st *stream) Finished(d egress.Delivery) {
	st.do(func(now session.Time) {
		st.progress(now, d)
		st.closeSocket()
	})
}

func (st *stream) Reset(reason session.Reason, d egress.Delivery) {
	st.do(func(now session.Time) {
		st.reset(now, reason, d)
		if reason == session.ReasonBusy {
			st.session.refusePort(now, st.user)
		}
	})
}
