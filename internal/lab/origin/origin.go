// Package origin is the destination of the lab's load. It answers the turns and
// calls of package traffic on one TCP and one UDP port, checks every byte that
// it reads, and notices a request that arrives twice.
//
// It sends whatever it is asked for, to anyone: keep it off public addresses.
package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/traffic"
)

// Counts is what an origin has seen so far.
type Counts struct {
	Streams int64 `json:"streams"`
	Calls   int64 `json:"calls"`
	// Repeats are streams that opened with the same request as an earlier one.
	Repeats int64 `json:"repeats"`
	// Wrong are streams with a wrong byte, and damaged datagrams of a call.
	Wrong int64 `json:"wrong"`
	// Duplicates are datagrams that arrived more than once.
	Duplicates int64 `json:"duplicates"`
}

// Err returns an error if anything arrived that was not sent, or arrived twice.
func (c Counts) Err() error {
	if c.Repeats+c.Wrong+c.Duplicates == 0 {
		return nil
	}
	return fmt.Errorf("the origin received %d wrong streams or datagrams, %d repeated requests and %d duplicate datagrams",
		c.Wrong, c.Repeats, c.Duplicates)
}

// A Server is a running origin.
type Server struct {
	tcp     net.Listener
	udp     net.PacketConn
	history *history.Writer
	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	counts  Counts
	refused error // the last failure to accept
	calls   map[uint64]*call
	seen    recent.Map[uint64, struct{}] // streams' ids; the history has them all
}

const remembered = 1 << 20

// Listen starts an origin on addr, for TCP and UDP. The history may be nil.
func Listen(addr string, h *history.Writer) (*Server, error) {
	for tries := 1; ; tries++ {
		tcp, err := net.Listen("tcp", addr)
		if err != nil {
			return nil, err
		}
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err == nil {
			return Serve(tcp, udp, h), nil
		}
		tcp.Close()
		// A port that the system chose for TCP may be taken for UDP.
		if _, port, _ := net.SplitHostPort(addr); port != "0" || tries == 10 {
			return nil, err
		}
	}
}

// Serve starts an origin on two sockets, which it then owns. They should have
// the same address. The history may be nil.
func Serve(tcp net.Listener, udp net.PacketConn, h *history.Writer) *Server {
	s := &Server{tcp: tcp, udp: udp, history: h, calls: map[uint64]*call{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if c, ok := udp.(*net.UDPConn); ok {
		_ = c.SetReadBuffer(8 << 20) // a smaller one only limits the number of calls
	}
	s.running.Go(s.acceptStreams)
	s.running.Go(s.readPackets)
	return s
}

// Addr returns the origin's address and port.
func (s *Server) Addr() string { return s.tcp.Addr().String() }

// Counts returns what the origin has seen so far.
func (s *Server) Counts() Counts {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts
}

// Close resets the streams that are still open and returns once every stream
// and call is in the history.
func (s *Server) Close() error {
	s.cancel()
	err := errors.Join(s.tcp.Close(), s.udp.Close())
	s.running.Wait()
	return err
}

func (s *Server) acceptStreams() {
	for {
		conn, err := s.tcp.Accept()
		if err == nil {
			s.running.Go(func() { s.serveStream(conn) })
			continue
		}
		if !ctxtime.Sleep(s.ctx, 10*time.Millisecond) {
			return
		}
		s.mu.Lock()
		s.refused = fmt.Errorf("the origin kept connections waiting, which is not the tunnel's doing: %w", err)
		s.mu.Unlock()
	}
}

// Refused returns an error if connections ever had to wait, most likely for want of descriptors.
func (s *Server) Refused() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refused
}

func (s *Server) serveStream(conn net.Conn) {
	stream := traffic.Accept(conn)
	defer context.AfterFunc(s.ctx, stream.Abort)()

	err := s.serveTurns(stream)
	if errors.Is(err, traffic.ErrWrongByte) {
		s.mu.Lock()
		s.counts.Wrong++
		s.mu.Unlock()
	}
	s.history.Add(history.Record{Stream: stream.End()})
}

func (s *Server) serveTurns(stream *traffic.Stream) error {
	// Each turn is read to its end even when a write has failed, so that the
	// history tells exactly how much arrived.
	for first := true; ; first = false {
		t, err := stream.NextTurn()
		if errors.Is(err, io.EOF) {
			return stream.CloseWrite()
		} else if err != nil {
			return err
		}
		if first {
			s.noteStream(stream.ID())
		}
		if err := readRequest(stream, t); err != nil {
			return err
		}
		asked := time.Now()
		if !ctxtime.Sleep(s.ctx, t.Delay) {
			return s.ctx.Err()
		}
		stream.Rested(asked)
		if stream.Write(t.Down) != nil {
			continue
		}
		if t.Cut {
			return nil
		}
		if t.Close {
			_ = stream.CloseWrite() // the next read says how the stream ended
		}
	}
}

func readRequest(stream *traffic.Stream, t traffic.Turn) error {
	var acknowledge func(int)
	if t.AckEvery > 0 {
		a := &acknowledger{stream: stream, every: int64(t.AckEvery), since: time.Now()}
		defer a.endStep()
		acknowledge = a.arrived
	}
	if err := stream.Read(t.Up, acknowledge); err != nil || !t.HalfClose {
		return err
	}
	return stream.ReadEOF()
}

func (s *Server) noteStream(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts.Streams++
	if _, repeat := s.seen.Get(id); repeat {
		s.counts.Repeats++
	}
	s.seen.Put(id, struct{}{}, remembered)
}
