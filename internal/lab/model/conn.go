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

// Socket is an application that writes seeded bytes and checks what it reads.
type Socket struct {
	Stream        *session.Stream // nil at the exit until the stream opens
	Written, Read uint64
	EOF, Aborted  bool
	Err           *session.ResetError
	// Paused stops it reading. Call Pump after clearing it.
	Paused bool
	// OnRead, if set, is called when Read, EOF or Err has changed.
	OnRead func()

	end        *End
	peer       *Socket
	seed       uint64
	goal       uint64
	closing    bool
	confirming bool
}

// Open starts a stream.
func (p *Pair) Open() *Conn {
	c := &Conn{}
	c.App = Socket{end: p.Client, peer: &c.Origin, seed: p.w.Random.Uint64() >> 8}
	c.Origin = Socket{end: p.Exit, peer: &c.App, seed: p.w.Random.Uint64() >> 8}
	c.App.Stream = p.Client.Open(p.w.Now, binary.BigEndian.AppendUint64(nil, uint64(len(p.conns))))
	c.App.Stream.User = &c.App
	p.conns = append(p.conns, c)
	return c
}

func (p *Pair) accept(st *session.Stream) {
	c := p.conns[binary.BigEndian.Uint64(st.Destination())]
	if c.Opens++; c.Opens > 1 {
		p.w.fault("stream %d was opened twice", st.ID())
	}
	c.Origin.Stream, st.User = st, &c.Origin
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

// Abort resets the stream.
func (s *Socket) Abort() {
	reason := session.ReasonAborted
	if s.end == s.end.pair.Exit {
		reason = session.ReasonDestinationReset
	}
	s.Aborted = true
	s.Stream.Reset(s.end.pair.w.Now, reason, s.Read, true)
	s.Pump()
}

// Pump reads and writes all that it can.
func (s *Socket) Pump() {
	if s.Stream == nil {
		return
	}
	now := s.end.pair.w.Now
	for s.Written < s.goal {
		p := s.content(s.Written, int(min(s.goal-s.Written, uint64(s.Stream.Room()))))
		if len(p) == 0 {
			break
		}
		n, _ := s.Stream.Write(now, p)
		s.Written += uint64(n)
	}
	if s.closing && s.Written == s.goal {
		s.Stream.CloseWrite(now)
	}
	if !s.Paused && !s.EOF && s.Err == nil && s.drain() {
		s.confirmSoon()
		if s.OnRead != nil {
			s.OnRead()
		}
	}
	s.end.Flush()
}

// content returns some of the n bytes that it writes from offset.
func (s *Socket) content(offset uint64, n int) []byte {
	noise := s.end.pair.w.noise
	noise = noise[(s.seed+offset)%uint64(len(noise)):]
	return noise[:min(n, len(noise))]
}

// drain reads, and reports whether there was any news.
func (s *Socket) drain() (news bool) {
	w := s.end.pair.w
	for {
		want := s.peer.content(s.Read, len(w.scratch))
		n, err := s.Stream.Read(w.Now, w.scratch[:len(want)])
		if !bytes.Equal(w.scratch[:n], want[:n]) || s.Read+uint64(n) > s.peer.Written {
			w.fault("stream %d has wrong bytes after offset %d", s.Stream.ID(), s.Read)
		}
		s.Read += uint64(n)
		if s.EOF = errors.Is(err, io.EOF); s.EOF && !s.Aborted && (!s.peer.closing || s.Read != s.peer.goal) {
			w.fault("stream %d ended cleanly at %d, before its end", s.Stream.ID(), s.Read)
		}
		errors.As(err, &s.Err)
		if n == 0 {
			return news || err != nil
		}
		news = true
	}
}

func (s *Socket) confirmSoon() {
	if s.end != s.end.pair.Exit || s.confirming {
		return
	}
	w := s.end.pair.w
	s.confirming = true
	w.After(confirmLag, func() {
		s.confirming = false
		s.Stream.Confirm(w.Now, s.Read, s.EOF)
		s.end.Flush()
	})
}
