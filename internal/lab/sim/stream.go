package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

// A stream is one connection from an application to a destination.
type stream struct {
	*model.Conn
	*session.Stream // the application's pipe
	w               *world
	client          *clientRun
	number          int
	kind            load.Kind
	start           time.Time
	dest            *destination // nil until an exit connects it

	confirmed uint64
	closed    bool   // the application has ended its half
	over      bool   // the client is done with it
	onEnd     func() // may be nil

	// owed is set while the application waits for bytes; it last got some at fed.
	owed     bool
	fed      time.Time
	stalls   []history.Span
	silences []history.Span
	heldBack []history.Span // its destination's silences
	used     time.Time      // when it last read, wrote or closed
}

// connect starts a stream, which leaves with the next use of its App.
func (r *clientRun) connect(kind load.Kind) (*stream, error) {
	w := r.w
	s := &stream{w: w, client: r, number: len(w.streams) + 1, kind: kind, start: w.Wall(), fed: w.Wall()}
	s.Conn = w.NewConn(s.number)
	var err error
	s.Stream, err = r.pilot.Open(r.Now(), must(dest.New(strconv.Itoa(s.number)+streamDomain, 443)).Append(nil))
	if err != nil {
		return nil, err
	}
	s.User = s
	s.App.Attach(s, r.drive)
	w.streams, r.open = append(w.streams, s), append(r.open, s)
	return s, nil
}

// streamDomain follows a stream's number in the name of its destination.
const streamDomain = ".example"

func (s *stream) String() string {
	return fmt.Sprintf("stream %d (%s, id %d, up %d of %d, down %d of %d)",
		s.number, s.kind, s.ID(), s.Origin.Read, s.App.Written, s.App.Read, s.Origin.Written)
}

// A Socket gives the world's time, and the core wants the process's.

func (s *stream) Write(_ session.Time, p []byte) (int, error) {
	s.used = s.w.Wall()
	return s.Stream.Write(s.client.Now(), p)
}

func (s *stream) CloseWrite(session.Time) {
	if !s.closed {
		s.closed, s.used = s.Err() == nil, s.w.Wall()
	}
	s.Stream.CloseWrite(s.client.Now())
}

func (s *stream) Read(_ session.Time, p []byte) (int, error) {
	n, err := s.Stream.Read(s.client.Now(), p)
	if n > 0 || err != nil {
		s.feed()
		s.used = s.fed
	}
	s.owed = s.owed && err == nil
	return n, err
}

// await starts a wait for a reply.
func (s *stream) await() {
	s.endSilence()
	s.owed, s.fed = true, s.w.Wall()
}

// endSilence records the time since a chat's last reply.
func (s *stream) endSilence() {
	if now := s.w.Wall(); s.kind == load.Message && !s.owed && now.Sub(s.fed) >= history.StallFloor {
		s.silences = append(s.silences, history.Span{From: s.fed, To: now})
	}
}

func (s *stream) feed() {
	s.endSilence()
	now := s.w.Wall()
	if s.owed && now.Sub(s.fed) >= history.StallFloor {
		s.stalls = append(s.stalls, history.Span{From: s.fed, To: now})
	}
	s.fed = now
}

func (s *stream) abort() {
	if !s.over {
		s.App.Aborted = true
		s.Reset(s.client.Now(), session.ReasonAborted, 0, false)
		s.App.Pump()
	}
}

func (s *stream) handle(kind session.EventKind) {
	s.App.Pump()
	switch kind {
	case session.StreamReset:
		e := s.Err()
		s.client.log(report.Event{Name: report.StreamReset, Reason: e.Reason.String(), Reset: &report.Reset{
			Stream: uint64(e.Stream), Source: strconv.Itoa(s.number),
			UpConfirmed: e.UpConfirmed, UpDelivered: e.UpDelivered, UpExact: e.UpExact, DownDelivered: e.DownDelivered, DownExact: true,
		}})
		s.end()
	case session.StreamDone:
		s.end()
		s.Close(s.client.Now())
	}
}

// end writes the application's account.
func (s *stream) end() {
	if s.over {
		return
	}
	s.over = true
	if s.onEnd != nil {
		s.onEnd()
	}
	s.feed()
	s.client.open = slices.DeleteFunc(s.client.open, func(o *stream) bool { return o == s })
	account := s.account(history.App, &s.App, s.closed)
	account.Kind, account.Source, account.Stalls = string(s.kind), strconv.Itoa(s.number), s.stalls
	account.Silences = s.silences
	r := history.Record{Client: s.client.name, Stream: account}
	if s.closed && s.App.EOF && s.Err() == nil {
		r.Time = s.used // an application does not wait for the confirm
	}
	s.w.record(r)
}

func (s *stream) account(side history.Side, socket *model.Socket, closed bool) *history.Stream {
	end := func(clean bool) history.End {
		switch {
		case clean:
			return history.FIN
		case socket.Aborted:
			return history.Aborted
		}
		return history.Reset
	}
	return &history.Stream{
		Side: side, ID: uint64(s.number), Start: s.start,
		Wrote: int64(socket.Written), WriteEnd: end(closed), Read: int64(socket.Read), ReadEnd: end(socket.EOF),
	}
}

// checkConfirm judges each confirm as it reaches the client, where a history
// shows only those that a failure happens to expose.
func (s *stream) checkConfirm() {
	offset, _ := s.Confirmed()
	if offset <= s.confirmed {
		return
	}
	s.confirmed = offset
	if s.dest == nil || offset > s.dest.acked.Bytes {
		s.w.Broke("P1.up: %v is confirmed to %d, which its destination has not acknowledged", s, offset)
	}
	holds := func(x *exitNode) bool {
		// With two sessions, the client's events do not say whose standby is which.
		known := x.node.ID == s.client.standby || s.client.drained
		return known && s.w.copied[uploadID{x.node.ID, uint64(s.client.account), uint64(s.ID())}] >= offset
	}
	if !slices.ContainsFunc(s.w.exits, holds) {
		s.w.Broke("P3.confirm: %v is confirmed to %d, which the standby that the client knows does not hold", s, offset)
	}
}

// audit compares what the client last believed with what the destination got
// in the end. It covers streams that the application itself cut, too.
func (s *stream) audit() {
	switch e, got := s.Err(), s.Origin.Read; {
	case s.dest != nil && !s.dest.closed:
		s.w.Broke("P2.closes: the destination of %v was never closed", s)
	case !s.over || s.client.dead:
	case e == nil && !s.App.Aborted && (!s.Origin.EOF || !s.App.EOF):
		s.w.Broke("P1.whole: %v ended with no reset, but is not whole", s)
	case e != nil && (e.UpDelivered > got || e.UpDelivered < s.confirmed || e.UpExact && e.UpDelivered != got):
		s.w.Broke("P1.up: %v was confirmed to %d, and reset with %+v", s, s.confirmed, *e)
	}
}
