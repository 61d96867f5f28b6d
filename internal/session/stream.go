package session

import (
	"errors"
	"io"
	"time"

	"larchway.example/larchway/internal/session/span"
	"larchway.example/larchway/internal/session/stream"
	"larchway.example/larchway/internal/session/wire"
)

// StreamID names a stream. Ids start at 1 and are never reused.
type StreamID uint64

// ErrWriteClosed reports a Write after CloseWrite.
var ErrWriteClosed = errors.New("write on a closed stream")

// Stream is one TCP-like stream. It shares its session's rules on concurrency.
type Stream struct {
	// User is the driver's to use.
	User any

	s           *Session
	id          StreamID // 0 until the open is sent
	destination []byte
	opened      bool // exit: the open has arrived
	deposit     int  // exit: what it has borrowed until then
	released    bool // exit: it no longer counts against MaxStreams
	forgotten   bool
	cut         *cut // set once either end has reset it

	taken         taken
	finished      bool // see Finish
	toldDelivered bool // client: StreamDelivered has been queued
	whole         bool // client: so has StreamWhole
	unconfirmable bool // client: it is whole, and the exit has given up on confirming that

	out       stream.Sender
	place     place
	granted   int  // room that was promised, and is honoured whatever the budget does
	wantsRoom bool // the writer is waiting
	movedAt   Time // when the peer last got its next byte
	pressedAt Time // when it last was
	boundTo   Time // see windowBound

	standstill   standstill
	reinjectedAt Time
	lateTo       Time // see lateMemory

	in        stream.Receiver
	wantsData bool // the reader is waiting
	unread    bool // client: closed, so nobody will read
	unwanted  int  // bytes of the download that were dropped for that reason
	window    window

	// Under a ReadLimit.
	waitsToRead bool // it is in waitingRead
	paid        int  // bytes that its last turn lets it read; no more than have arrived

	openSignal signal
}

func (s *Session) newStream() *Stream {
	st := &Stream{s: s, out: stream.NewSender(&s.sending, initialCredit), wantsData: true, pressedAt: -Never / 2}
	st.unopen()
	return st
}

// unopen leaves all but the bytes written as they are before the open is sent.
func (st *Stream) unopen() {
	s := st.s
	st.id, st.place, st.in = 0, place{user: st.place.user}, stream.NewReceiver(s.portionsOf(st.place.user).receiving, initialCredit)
	st.openSignal = signal{kind: openSignal, stream: st}
	st.window = window{signal: signal{kind: windowSignal, stream: st}, size: s.firstWindow(), offered: initialCredit}
}

// ID returns the stream's id, which is 0 until its open has been sent.
func (st *Stream) ID() StreamID { return st.id }

// Destination returns what the client gave to Open.
func (st *Stream) Destination() []byte { return st.destination }

// Confirmed returns how many of the bytes written the peer has confirmed, and
// whether it has confirmed their end.
func (st *Stream) Confirmed() (offset uint64, end bool) { return st.out.Confirmed() }

// Passed returns how many of the bytes written have been confirmed or, while there was no standby, receipted.
func (st *Stream) Passed() uint64 { return min(st.out.Freed(), st.out.Written()) }

// SetFloors sets what the stream may hold each way without borrowing, from 4 KiB
// to StreamFloor. What it already holds above that is borrowed, whatever the budget says.
func (st *Stream) SetFloors(send, receive int) {
	st.out.SetFloor(send)
	st.in.SetFloor(receive)
	st.wakeWriter()
}

// Room returns how much the next Write is sure to take. While it is 0, the
// driver must not read the stream's source.
func (st *Stream) Room() int {
	if st.cut != nil || st.out.Ended() {
		st.wantsRoom = st.writeErr() == nil
		return 0
	}
	room := st.room()
	if room == 0 {
		st.press()
	}
	st.granted = max(st.granted, min(room, maxGrant))
	return st.granted
}

// maxGrant bounds what one stream can hold beyond its session's share.
const maxGrant = 256 << 10

func (st *Stream) room() int {
	s := st.s
	if !s.Delivering() {
		return st.out.Room(StreamFloor, StreamFloor)
	}
	// Reading ahead by two round trips shows where a transfer's tail begins.
	// Under loss a byte stays unconfirmed for several.
	round := s.roundBytes()
	return st.out.Room(max(2*round, 64<<10), max(16*round, 512<<10))
}

// roundBytes returns about how much the session sends in a round trip.
func (s *Session) roundBytes() int {
	n := s.control.Bytes(max(s.rtt(), 2*time.Millisecond)) + s.addedBytes()
	for _, p := range s.paths {
		if p.SelfPaced {
			n = max(n, p.pipe.window.Bytes())
		}
	}
	return n
}

func (st *Stream) press() { st.wantsRoom, st.pressedAt = true, st.s.now }

// pressed reports whether the writer has more than the stream will take.
func (st *Stream) pressed() bool {
	return !st.out.Ended() && (st.wantsRoom || st.s.now-st.pressedAt < st.s.rtt()/2)
}

// Write takes as much of p as there is room for. It never blocks.
func (st *Stream) Write(now Time, p []byte) (int, error) {
	st.s.now = now
	switch {
	case st.writeErr() != nil:
		return 0, st.writeErr()
	case st.out.Ended():
		return 0, ErrWriteClosed
	case st.cut != nil:
		// The error comes once the bytes before the reset have.
		st.wantsRoom = true
		return 0, nil
	}
	n := min(len(p), max(st.granted, st.room()))
	st.granted = 0
	if n < len(p) {
		st.press()
	}
	if n > 0 {
		st.out.Write(p[:n])
		st.s.use()
		st.s.turns.add(st)
	}
	return n, nil
}

// CloseWrite ends the stream's outgoing half, after the bytes written.
func (st *Stream) CloseWrite(now Time) {
	st.s.now = now
	if st.cut != nil || st.out.Ended() {
		return
	}
	st.out.End()
	st.s.use()
	st.s.turns.add(st)
}

// Readable returns the number of bytes that are ready to be read.
func (st *Stream) Readable() int { return st.in.Readable() }

// Read moves bytes to p, which gives the peer credit. It returns 0 and no error
// if there is nothing yet. After the last byte it returns io.EOF if the stream
// is whole, and a *ResetError if it was cut.
func (st *Stream) Read(now Time, p []byte) (int, error) {
	s := st.s
	s.now = now
	if st.in.Readable() == 0 {
		switch {
		case st.Err() != nil:
			return 0, st.Err()
		case st.cut == nil && st.in.Whole():
			s.streamLimit.review(st)
			return 0, io.EOF
		}
		st.wantsData = true
		return 0, nil
	}
	if s.config.ReadLimit > 0 {
		st.awaitTurn()
		if st.paid == 0 {
			st.wantsData = true
			return 0, nil
		}
		p = p[:min(len(p), st.paid)]
		st.paid -= len(p)
	}
	n := st.in.Read(p)
	st.reviewCredit()
	st.wantsData = st.in.Readable() == 0
	return n, nil
}

// streamReserve is the share of an account's rate, each way, that datagrams cannot take from streams.
const streamReserve = 0.25

func (s *Session) mayRead() bool { return s.intake.Ready(s.now) || s.reserve.Ready(s.now) }

func (s *Session) consumed(n int) {
	if s.config.ReadLimit > 0 {
		s.intake.Spend(s.now, n, float64(s.config.ReadLimit))
	}
}

// awaitTurn queues a reader that has read all that it paid for. Its turn may come at once.
func (st *Stream) awaitTurn() {
	if st.paid > 0 {
		return
	}
	if !st.waitsToRead {
		st.waitsToRead = true
		st.s.waitingRead.Push(st)
	}
	st.wantsData = false // it is reading now, and needs no event
	st.s.resumeReaders()
}

// resumeReaders shares a twentieth of a second of ReadLimit among those who have waited longest.
// Each piece costs a write and a confirm, so few are served at once, but enough that
// any queue goes round in 16 turns.
func (s *Session) resumeReaders() {
	waiting, limit := s.waitingRead.Len(), s.config.ReadLimit
	if waiting == 0 || !s.mayRead() {
		return
	}
	served, total := min(waiting, 8+waiting/16), 0
	for range served {
		st := s.waitingRead.Pop()
		st.waitsToRead, st.paid = false, int(min(int64(st.in.Readable()), limit/20/int64(served)+1))
		total += st.paid
		st.wakeReader()
	}
	s.reserve.Forgive(s.now, 0)
	s.reserve.Spend(s.now, total, streamReserve*float64(limit))
	s.consumed(total)
}

// Close is the client's close of a socket: what was written is delivered and
// ended. If bytes are unread, or more arrive, the stream is then reset.
func (st *Stream) Close(now Time) {
	st.s.now, st.unread = now, true
	st.refuseUnread()
	st.CloseWrite(now)
}

// maxUnread is how much of a download is dropped for the sake of a closed stream's upload.
const maxUnread = 16 << 20

// refuseUnread resets a closed stream that has had bytes for nobody, once that loses none of
// the upload. Until then it drops them, since the destination may not read before it is read.
func (st *Stream) refuseUnread() {
	if !st.unread || st.unwanted+st.in.Readable() == 0 {
		return
	}
	st.unwanted += st.in.Readable()
	if confirmed, _ := st.out.Confirmed(); confirmed == st.out.Written() || st.Delivered() || st.cut != nil || st.unwanted > maxUnread {
		st.Reset(st.s.now, ReasonAborted, 0, false)
	} else {
		st.in.Skip(st.in.Readable())
		st.reviewCredit()
	}
}

func (st *Stream) wakeReader() {
	if st.wantsData {
		st.wantsData = false
		st.s.events.Push(Event{Kind: StreamReadable, Stream: st})
	}
}

func (st *Stream) wakeWriter() {
	if c := st.cut; c != nil && !c.deaf && !c.doomed && st.writeErr() != nil {
		c.doomed = true
		st.s.events.Push(Event{Kind: StreamDoomed, Stream: st})
	}
	// Waking for a sliver of room would cost a system call for each packet.
	if st.wantsRoom && (st.writeErr() != nil || st.cut == nil && st.room() >= st.worthWaking()) {
		st.wantsRoom, st.pressedAt = false, st.s.now
		st.s.events.Push(Event{Kind: StreamWritable, Stream: st})
	}
}

func (st *Stream) worthWaking() int {
	return min(max(st.out.Backlog()/3, 1), maxGrant)
}

func (s *Session) wakeWriters() {
	for _, st := range s.sortedStreams() {
		st.wakeWriter()
	}
}

func (st *Stream) sendable() bool {
	if st.id == 0 || st.forgotten || st.cut != nil && st.cut.dropped {
		return false
	}
	next, _ := st.out.Next()
	return next.Start < next.End
}

// addData adds the stream's next frame to the draft, and returns how many of
// its bytes are new.
func (st *Stream) addData(d *draft) int {
	next, again := st.out.Next()
	return st.addRange(d, next, again)
}

// addRange is addData for the start of one range. again says that it was sent before.
func (st *Stream) addRange(d *draft, next span.Span, again bool) int {
	n := min(int(min(next.End, st.out.Written())-next.Start), d.room()-wire.DataHeaderSize(uint64(st.id), next.Start))
	st.s.datagrams.noteStreamBytes(n)
	end := next.Start + uint64(n)
	last := end == st.out.Written() && next.End > end
	if last {
		end++
	}
	d.bytes = wire.AppendDataHeader(d.bytes, uint64(st.id), next.Start, n, last)
	at := len(d.bytes)
	d.bytes = d.bytes[:at+n]
	st.out.Take(next.Start, end, d.bytes[at:])
	d.carry(content{stream: st, start: next.Start, end: end})

	st.s.activeAt = st.s.now
	if again {
		return 0
	}
	st.s.stats.PayloadSent += uint64(n)
	st.wakeWriter()
	return n
}

func (st *Stream) receipted(start, end uint64) {
	if st.forgotten {
		return
	}
	if start <= st.out.Reached() && end > st.out.Reached() {
		st.movedAt = st.s.now
	}
	st.out.Receipted(start, end)
	st.freeReceipted()
}

func (st *Stream) lost(start, end uint64) {
	if !st.forgotten {
		st.out.Lost(start, end)
		st.s.turns.add(st)
	}
}

func (s *Session) handleData(f wire.Data) error {
	st, err := s.streamFor(f.Stream)
	if st == nil || st.cut != nil && st.cut.deaf {
		return err
	}
	before := st.in.Contiguous()
	// A copy of what its user already has does not wake an idle client.
	if copied := st.in.Whole() || !f.End && f.Offset+uint64(len(f.Bytes)) <= before; s.config.Role != Client || !copied {
		s.activeAt = s.now
	} else {
		s.copiedAt = s.now
	}
	if err := st.in.Store(f.Offset, f.Bytes, f.End); err != nil {
		st.lapse()
		return err
	}
	s.stats.PayloadReceived += st.in.Contiguous() - before
	st.tuneWindow(len(f.Bytes))
	if s.config.Role == Client {
		st.confirm(st.in.Contiguous(), st.in.Whole())
	}
	if (st.in.Readable() > 0 || st.in.Whole()) && (st.opened || s.config.Role == Client) {
		st.wakeReader()
	}
	st.review()
	return nil
}
