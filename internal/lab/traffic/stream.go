package traffic

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// ErrWrongByte means that a stream delivered a byte that was not written there.
var ErrWrongByte = errors.New("wrong byte")

// A Stream is one end of a connection on which every byte is checked and
// accounted for. One goroutine may read while another writes, and any may call
// Abort.
type Stream struct {
	conn    net.Conn
	aborted atomic.Bool
	abort   sync.Once
	// rec's Wrote and WriteEnd belong to the writer; the rest of what changes
	// belongs to the reader.
	rec      history.Stream
	readErr  error
	writeErr error
}

// Open returns the application's end of a new stream, which it asked for at that time.
func Open(conn net.Conn, kind string, asked time.Time) *Stream {
	rec := history.Stream{Side: history.App, ID: NewID(), Kind: kind, Start: time.Now(), Asked: asked}
	if addr, ok := conn.LocalAddr().(*net.TCPAddr); ok {
		rec.Source = addr.String()
	}
	return &Stream{conn: conn, rec: rec}
}

// Accept returns the origin's end of a stream, whose id comes with its first turn.
func Accept(conn net.Conn) *Stream {
	return &Stream{conn: conn, rec: history.Stream{Side: history.Dest, Start: time.Now()}}
}

// ID returns the stream's id, or zero if it is not known yet.
func (s *Stream) ID() uint64 { return s.rec.ID }

// Rested records that this side has had nothing to send or wait for since
// then. It belongs to the reader.
func (s *Stream) Rested(since time.Time) {
	if now := time.Now(); now.Sub(since) >= history.StallFloor {
		s.rec.Silences = append(s.rec.Silences, history.Span{From: since, To: now})
	}
}

// Trickled records when this side read bytes, if it has written nothing for long
// since then. It belongs to the reader, and no write may be in progress.
func (s *Stream) Trickled(since time.Time, arrivals []time.Time) {
	if len(arrivals) > 0 && time.Since(since) >= history.StallFloor {
		s.rec.Trickles = append(s.rec.Trickles, history.Trickle{Wrote: s.rec.Wrote, Arrivals: slices.Clone(arrivals)})
	}
}

// Written returns the number of bytes written. No write may be in progress.
func (s *Stream) Written() int64 { return s.rec.Wrote }

// Buffers come in two sizes, since a swarm has many small streams waiting at
// once and a bulk transfer needs few system calls.
const smallBuffer, largeBuffer = 16 << 10, 256 << 10

var smallBuffers, largeBuffers = bufferPool(smallBuffer), bufferPool(largeBuffer)

func bufferPool(size int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]byte, size)) }}
}

func poolFor(n int64) *sync.Pool {
	if n > 4*largeBuffer {
		return largeBuffers
	}
	return smallBuffers
}

// Request writes a turn's header and body.
func (s *Stream) Request(t Turn) error {
	err := s.write(&t, HeaderSize+t.Up)
	if err == nil && t.HalfClose {
		err = s.CloseWrite()
	}
	return err
}

// Write writes the stream's next n bytes.
func (s *Stream) Write(n int64) error { return s.write(nil, n) }

func (s *Stream) write(header *Turn, n int64) error {
	pool := poolFor(n)
	buf := pool.Get().(*[]byte)
	defer pool.Put(buf)
	out := patternOf(s.rec.ID, s.rec.Side)
	for n > 0 && s.writeErr == nil {
		b := (*buf)[:min(n, int64(len(*buf)))]
		out.fill(b, s.rec.Wrote)
		if header != nil {
			header.encode(b, s.rec.ID, s.rec.Wrote)
			header = nil
		}
		m, err := s.conn.Write(b)
		s.rec.Wrote += int64(m)
		n -= int64(m)
		s.endWriting(err)
	}
	return s.writeErr
}

// CloseWrite ends the stream cleanly in this side's direction.
func (s *Stream) CloseWrite() error {
	if s.rec.WriteEnd != "" {
		return s.writeErr
	}
	half, ok := s.conn.(interface{ CloseWrite() error })
	if !ok {
		return fmt.Errorf("a %T cannot be half-closed", s.conn)
	}
	s.endWriting(half.CloseWrite())
	if s.writeErr == nil {
		s.rec.WriteEnd = history.FIN
	}
	return s.writeErr
}

func (s *Stream) endWriting(err error) {
	if err != nil {
		s.writeErr, s.rec.WriteEnd = err, s.endOf(err)
	}
}

func (s *Stream) endOf(err error) history.End {
	switch {
	case errors.Is(err, io.EOF):
		return history.FIN
	case s.aborted.Load():
		return history.Aborted
	}
	return history.Reset
}

// read is conn.Read, with accounting. It returns bytes or an error, not both.
func (s *Stream) read(b []byte) (int, error) {
	for s.readErr == nil {
		n, err := s.conn.Read(b)
		s.rec.Read += int64(n)
		if err != nil {
			s.readErr, s.rec.ReadEnd = err, s.endOf(err)
		}
		if n > 0 {
			return n, nil
		}
	}
	return 0, s.readErr
}

func (s *Stream) wrong(offset int64) error {
	s.rec.WrongAt = &offset
	return fmt.Errorf("%w at offset %d of stream %d", ErrWrongByte, offset, s.rec.ID)
}

// NextTurn reads a turn's header. It returns io.EOF if the application has
// closed between two turns.
func (s *Stream) NextTurn() (Turn, error) {
	var b [HeaderSize]byte
	start := s.rec.Read
	for got := 0; got < len(b); {
		n, err := s.read(b[got:])
		if err != nil && got > 0 {
			return Turn{}, s.unexpected(err)
		} else if err != nil {
			return Turn{}, err
		}
		got += n
	}
	t, id, offset, ok := decodeTurn(b)
	if ok && s.rec.ID == 0 {
		s.rec.ID = id
	}
	if !ok || id != s.rec.ID || offset != start {
		return Turn{}, s.wrong(start)
	}
	return t, nil
}

func (s *Stream) unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		s.rec.Short = true
		return io.ErrUnexpectedEOF
	}
	return err
}

// Read reads and checks the stream's next n bytes, and tells progress, unless
// it is nil, of each piece.
func (s *Stream) Read(n int64, progress func(int)) error {
	pool := poolFor(n)
	buf := pool.Get().(*[]byte)
	defer pool.Put(buf)
	in := patternOf(s.rec.ID, other(s.rec.Side))
	for n > 0 {
		offset, asked := s.rec.Read, time.Now()
		m, err := s.read((*buf)[:min(n, int64(len(*buf)))])
		if now := time.Now(); s.rec.Side == history.App && now.Sub(asked) >= history.StallFloor {
			s.rec.Stalls = append(s.rec.Stalls, history.Span{From: asked, To: now, Read: offset})
		}
		if err != nil {
			return s.unexpected(err)
		}
		if i := in.mismatch((*buf)[:m], offset); i >= 0 {
			return s.wrong(offset + int64(i))
		}
		n -= int64(m)
		if progress != nil {
			progress(m)
		}
	}
	return nil
}

func other(side history.Side) history.Side {
	if side == history.App {
		return history.Dest
	}
	return history.App
}

// ReadEOF waits for the other side to close cleanly, with no more bytes.
func (s *Stream) ReadEOF() error {
	var b [1]byte
	n, err := s.read(b[:])
	switch {
	case n > 0:
		return s.wrong(s.rec.Read - 1)
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

// Abort resets the connection, which ends any read or write in progress. A second
// caller waits for the first: a process that ended in between would send a FIN.
func (s *Stream) Abort() { s.abort.Do(s.reset) }

func (s *Stream) reset() {
	s.aborted.Store(true)
	switch c := s.conn.(type) {
	case interface{ Abort() }:
		c.Abort()
	case interface{ Abort() error }:
		_ = c.Abort() // it can only have ended already
	case interface{ SetLinger(int) error }:
		_ = c.SetLinger(0) // likewise
	}
	s.conn.Close()
}

// End closes the connection, with a reset unless both directions ended cleanly,
// and returns this side's account. No read or write may be in progress.
func (s *Stream) End() *history.Stream {
	r := &s.rec
	// A kernel reports a reset once. If the writer took it, the reader saw an
	// EOF that no FIN caused. (After a real FIN the writer gets EPIPE instead.)
	if r.ReadEnd == history.FIN && errors.Is(s.writeErr, syscall.ECONNRESET) {
		r.ReadEnd, r.Short, s.readErr = history.Reset, false, s.writeErr
	}
	if r.ReadEnd == history.FIN && r.WriteEnd == history.FIN {
		s.conn.Close()
	} else {
		s.Abort()
	}
	if r.ReadEnd == "" {
		r.ReadEnd = history.Aborted
	}
	switch {
	case r.ReadEnd == history.Reset:
		r.Error = s.readErr.Error()
		if r.WriteEnd != history.FIN {
			r.WriteEnd = history.Reset
		}
	case r.WriteEnd == "":
		r.WriteEnd = history.Aborted
	}
	return r
}
