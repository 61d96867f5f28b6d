package session

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"larchway.example/larchway/internal/session/stream"
	"larchway.example/larchway/internal/session/wire"
)

var (
	errStreamID = errors.New("frame for a stream beyond the limit")
	errBadOpen  = errors.New("open from the exit, or with too long a destination")
)

// maxLingering is how many finished streams may wait for a confirm without
// counting against MaxStreams. They pile up only while the standby is silent.
const maxLingering = 4096

// MaxFurtherStreams is the most that AllowFurtherStreams adds to MaxStreams.
const MaxFurtherStreams = 9 * MaxStreams

// earlyCost is what a stream can hold before its open arrives: a floor, and itself.
const earlyCost = StreamFloor + 1<<10

// streamLimit is the credit on the number of streams.
type streamLimit struct {
	offered StreamID // the client may open ids below it
	held    bool     // the client opens none for now
	// The rest is the exit's.
	limit     StreamID
	further   StreamID // may be opened beyond limit
	highest   StreamID
	lingering int
	signal    *signal
}

func newStreamLimit(first StreamID) streamLimit {
	return streamLimit{offered: first + MaxStreams, limit: first + MaxStreams, signal: &signal{kind: limitSignal}}
}

func (l *streamLimit) offer() StreamID {
	l.offered = max(l.offered, l.limit+l.further)
	return l.offered
}

// AllowFurtherStreams lets the client have n streams open beyond MaxStreams, in place of the last
// call's n. The exit gives the number that it has found room for, since MaxStreams only
// bounds what a client can make it hold unasked.
func (s *Session) AllowFurtherStreams(n int) {
	s.streamLimit.further = StreamID(min(n, MaxFurtherStreams))
	s.streamLimit.tell(s)
}

// review releases the place of a stream that only waits for the exit's confirm.
func (l *streamLimit) review(st *Stream) {
	_, sent := st.out.Confirmed()
	finished := sent && st.in.Whole() && st.in.Readable() == 0
	mayLinger := st.s.config.Role == Exit && l.lingering < maxLingering
	if finished && mayLinger && !st.released {
		l.lingering++
		l.release(st)
		st.s.closeWhole()
	}
}

func (l *streamLimit) release(st *Stream) {
	st.released = true
	l.limit++
	l.tell(st.s)
}

func (l *streamLimit) tell(s *Session) {
	if l.limit+l.further > l.offered && l.offered < l.highest+MaxStreams*3/4 {
		s.raiseLazily(l.signal)
	}
}

// Open starts a stream to a destination of at most MaxDestination bytes, which
// only the drivers interpret. Bytes written before the next PollPacket travel
// with the open. While no path delivers it waits unsent, and so survives Restart.
func (s *Session) Open(now Time, destination []byte) *Stream {
	if len(destination) > MaxDestination {
		panic("session: destination too long")
	}
	s.now, s.activeAt = now, now
	st := s.newStream()
	st.destination = bytes.Clone(destination)
	st.standstill.since = now
	s.unsent.Push(st)
	return st
}

// NextStream returns the id that the next stream to be sent will get.
func (s *Session) NextStream() StreamID { return s.nextStream }

// HoldNew keeps new streams unsent, so that they survive Restart, which ends the hold.
func (s *Session) HoldNew(held bool) { s.streamLimit.held = held }

func (s *Session) canOpen() bool {
	for s.unsent.Len() > 0 && (*s.unsent.At(0)).forgotten {
		s.unsent.Pop()
	}
	return s.unsent.Len() > 0 && s.nextStream < s.streamLimit.offered && !s.streamLimit.held
}

func (s *Session) openNext() {
	st := s.unsent.Pop()
	st.id = s.nextStream
	s.nextStream++
	s.enter(st)
	s.activeAt = s.now
	s.raise(&st.openSignal)
	s.turns.add(st)
	st.wakeWriter()
}

func (st *Stream) openFrame() wire.Open {
	if st.window.stated == 0 { // the exit takes no credit from an open that follows a window
		st.offer()
	}
	return wire.Open{Stream: uint64(st.id), Credit: st.window.offered, Destination: st.destination}
}

// streamFor returns the stream that a frame is for, or nil if it is closed. At
// the exit any frame creates its stream, since the open may come later. Until
// it does, the driver knows nothing of the stream, so its floor is borrowed.
func (s *Session) streamFor(number uint64) (*Stream, error) { return s.findStream(number, earlyCost) }

// findStream is streamFor, with what a new stream must borrow.
func (s *Session) findStream(number uint64, deposit int) (*Stream, error) {
	id := StreamID(number)
	if st := s.streams[id]; st != nil {
		return st, nil
	}
	switch client := s.config.Role == Client; {
	case client && id < s.nextStream, !client && s.closed.Contains(number):
		return nil, nil
	case client || id >= s.streamLimit.offered:
		return nil, errStreamID
	case deposit > 0 && !s.loan.Take(deposit):
		return nil, stream.ErrNoRoom
	}
	st := s.newStream()
	st.id, st.deposit = id, deposit
	s.enter(st)
	s.streamLimit.highest = max(s.streamLimit.highest, id)
	s.streamLimit.tell(s)
	return st, nil
}

func (s *Session) handleOpen(f wire.Open) error {
	if s.config.Role == Client || len(f.Destination) > MaxDestination {
		return errBadOpen
	}
	st, err := s.findStream(f.Stream, 0)
	if st == nil || st.opened || st.cut != nil {
		return err
	}
	s.activeAt = s.now
	st.repayDeposit()
	st.opened, st.destination = true, bytes.Clone(f.Destination)
	if st.window.heard == 0 {
		st.out.SetCredit(f.Credit)
	}
	s.events.Push(Event{Kind: StreamOpened, Stream: st})
	if st.in.Readable() > 0 || st.in.Whole() {
		st.wakeReader()
	}
	return nil
}

func (st *Stream) repayDeposit() {
	st.s.loan.Charge(-st.deposit)
	st.deposit = 0
}

// review forgets a stream once neither end can need anything more of it.
func (st *Stream) review() {
	st.refuseUnread()
	if st.forgotten {
		return
	}
	if st.cut != nil {
		st.reviewCut()
		return
	}
	st.reviewFinish()
	_, sent := st.out.Confirmed()
	if (sent || st.unconfirmable) && st.in.Whole() && st.window.confirmed > st.in.Contiguous() && st.window.signal.settled() {
		st.forget()
	}
}

func (st *Stream) forget() {
	s := st.s
	st.forgotten = true
	st.out.Discard()
	st.openSignal.delivered = st.openSignal.version
	st.window.signal.delivered = st.window.signal.version
	s.strike(st)
	if s.config.Role == Exit {
		st.in.Discard()
		st.repayDeposit()
		s.closed.Add(uint64(st.id), uint64(st.id)+1)
		if st.released {
			s.streamLimit.lingering--
		} else {
			s.streamLimit.release(st)
		}
	}
	if st.opened || s.config.Role == Client {
		s.events.Push(Event{Kind: StreamDone, Stream: st})
	}
}

// enter puts a stream that has its id in the table.
func (s *Session) enter(st *Stream) {
	s.streams[st.id] = st
	s.byUser.add(st.place.user, 1)
	st.window.began = s.newcomers.add(s.now)
}

// strike takes a stream out of the table, if it is there.
func (s *Session) strike(st *Stream) {
	if s.streams[st.id] == st {
		delete(s.streams, st.id)
		s.byUser.add(st.place.user, -1)
		s.newcomers.remove(st.window.began)
	}
}

// sortedStreams keeps the order of events independent of the map's.
func (s *Session) sortedStreams() []*Stream {
	return slices.SortedFunc(maps.Values(s.streams), func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
}
