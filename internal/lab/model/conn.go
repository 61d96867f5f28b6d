package model

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"larchway.example/larchway/internal/session"
)

// confirmLag stands for the destination's acknowledgement and the standby's copy.
const confirmLag = 20 * time.Millisecond

// Conn is one stream, with an application at each end.
type Conn struct {
	App, Origin Socket
	// Opens counts how often the exit opened it.
	Opens int
}

// A Pipe is what a Socket reads and writes: a session.Stream, or the like.
type Pipe interface {
	Room() int
	Write(now session.Time, p []byte) (int, error)
	CloseWrite(now session.Time)
	Read(now session.Time, p []byte) (int, error)
}

// Socket is an application that writes seeded bytes and checks what it reads.
type Socket struct {
	Stream        *session.Stream // in a Pair; nil at the exit until the stream opens
	Written, Read uint64
	EOF, Aborted  bool
	Err           *session.ResetError
	// Paused stops it reading. Call Pump after clearing it.
	Paused bool
	// OnRead, if set, is called when Read, EOF or Err has changed.
	OnRead func()

	w          *World
	id         int
	pipe       Pipe
	flush      func()
	end        *End // in a Pair
	peer       *Socket
	seed       uint64
	goal       uint64
	closing    bool
	confirming bool
}

// NewConn returns two applications that wait to be attached. Faults name them by id.
func (w *World) NewConn(id int) *Conn {
	c := &Conn{}
	c.App = Socket{w: w, id: id, peer: &c.Origin, seed: w.Random.Uint64() >> 8}
	c.Origin = Socket{w: w, id: id, peer: &c.App, seed: w.Random.Uint64() >> 8}
	return c
}

// Attach gives s its pipe, and what to call after each use of it.
func (s *Socket) Attach(pipe Pipe, flush func()) { s.pipe, s.flush = pipe, flush }

// Backlog returns how much of what was given to Send is still to be written.
func (s *Socket) Backlog() uint64 { return s.goal - s.Written }

// Open starts a stream.
func (p *Pair) Open() *Conn {
	c := p.w.NewConn(len(p.conns) + 1)
	c.App.end, c.Origin.end = p.Client, p.Exit
	c.App.Stream = p.Client.Open(p.Client.Now(), binary.BigEndian.AppendUint64(nil, uint64(len(p.conns))))
	c.App.Stream.User = &c.App
	c.App.Attach(c.App.Stream, p.Client.Flush)
	p.conns = append(p.conns, c)
	return c
}

func (p *Pair) accept(st *session.Stream) {
	c := p.conns[binary.BigEndian.Uint64(st.Destination())]
	c.Opens++
	if c.Opens > 1 {
		p.w.Broke("stream %d was opened twice", st.ID())
	}
	c.Origin.Stream, st.User = st, &c.Origin
	c.Origin.Attach(st, c.Origin.end.Flush)
	c.Origin.Pump()
}

// Send writes n more bytes.
func (s *Socket) Send(n uint64) {
	s.goal += n
	s.Pump()
}

// CloseWrite ends what it writes, after the bytes given to Send.
func (s *Socket) CloseWrite() {
	s.closing = true
	s.Pump()
}

// Abort resets the stream of a Pair.
func (s *Socket) Abort() {
	reason := session.ReasonAborted
	if s.end == s.end.pair.Exit {
		reason = session.ReasonDestinationReset
	}
	s.Aborted = true
	s.Stream.Reset(s.now(), reason, s.Read, true)
	s.Pump()
}

// Pump reads and writes all that it can.
func (s *Socket) Pump() {
	if s.pipe == nil {
		return
	}
	now := s.now()
	for s.Written < s.goal {
		p := s.content(s.Written, int(min(s.goal-s.Written, uint64(s.pipe.Room()))))
		if len(p) == 0 {
			break
		}
		n, _ := s.pipe.Write(now, p)
		s.Written += uint64(n)
	}
	if s.closing && s.Written == s.goal {
		s.pipe.CloseWrite(now)
	}
	if !s.Paused && !s.EOF && s.Err == nil && s.drain() {
		s.confirmSoon()
		if s.OnRead != nil {
			s.OnRead()
		}
	}
	s.flush()
}

func (s *Socket) now() session.Time {
	if s.end == nil {
		return s.w.Now
	}
	return s.end.Now()
}

// content returns some of the n bytes that it writes from offset.
func (s *Socket) content(offset uint64, n int) []byte {
	noise := s.w.noise
	noise = noise[(s.seed+offset)%uint64(len(noise)):]
	return noise[:min(n, len(noise))]
}

// drain reads, and reports whether there was any news.
func (s *Socket) drain() (news bool) {
	w := s.w
	for {
		want := s.peer.content(s.Read, len(w.scratch))
		n, err := s.pipe.Read(s.now(), w.scratch[:len(want)])
		if !bytes.Equal(w.scratch[:n], want[:n]) || s.Read+uint64(n) > s.peer.Written {
			w.Broke("stream %d has wrong bytes after offset %d", s.id, s.Read)
		}
		s.Read += uint64(n)
		s.EOF = errors.Is(err, io.EOF)
		if s.EOF && !s.Aborted && (!s.peer.closing || s.Read != s.peer.goal) {
			w.Broke("stream %d ended cleanly at %d, before its end", s.id, s.Read)
		}
		errors.As(err, &s.Err)
		if n == 0 {
			return news || err != nil
		}
		news = true
	}
}

func (s *Socket) confirmSoon() {
	if s.end == nil || s.end != s.end.pair.Exit || s.confirming {
		return
	}
	s.confirming = true
	s.w.After(confirmLag, func() {
		s.confirming = false
		s.Stream.Confirm(s.now(), s.Read, s.EOF)
		s.end.Flush()
	})
}
