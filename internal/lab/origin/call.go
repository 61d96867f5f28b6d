package origin

import (
	"net"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/traffic"
)

const (
	// The origin stops talking, though its schedule runs on, when it has heard
	// nothing for hush, and forgets the call after forget: longer than any
	// outage that a session survives.
	hush   = 10 * time.Second
	forget = 10 * time.Minute
	// linger is how long a finished call is watched for late duplicates.
	linger = time.Minute
	// maxCalls bounds the calls in progress or lingering. More are ignored.
	maxCalls = 100_000
)

type call struct {
	mu    sync.Mutex
	tally traffic.Tally
	from  net.Addr // where the last packet came from; it moves at a failover
	heard time.Time
}

func (s *Server) readPackets() {
	buf := make([]byte, 2*traffic.VideoSize) // room to see that one is too long
	for {
		n, from, err := s.udp.ReadFrom(buf)
		if err == nil {
			s.handlePacket(buf[:n], from, time.Now())
		} else if !ctxtime.Sleep(s.ctx, time.Millisecond) {
			return
		}
	}
}

func (s *Server) handlePacket(b []byte, from net.Addr, now time.Time) {
	p, intact := traffic.DecodePacket(b, history.App)
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.calls[p.ID]
	if c == nil {
		if !intact || p.Number == p.Count || len(s.calls) == maxCalls {
			return
		}
		c = &call{from: from, heard: now}
		s.calls[p.ID] = c
		s.counts.Calls++
		s.running.Go(func() { s.talk(c, p, now) })
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !intact:
		c.tally.Wrong++
		s.counts.Wrong++
	case p.Number == p.Count:
		p.Heard = c.tally.Heard
		s.send(p, from)
	default:
		c.from, c.heard = from, now
		before := c.tally.Duplicates
		c.tally.Add(p, now)
		s.counts.Duplicates += int64(c.tally.Duplicates - before)
	}
}

func (s *Server) send(p traffic.Packet, to net.Addr) {
	p.Sent = time.Now()
	_, _ = s.udp.WriteTo(p.Encode(history.Dest), to) // a failure shows as loss
}

// talk sends the origin's half of a call. It joins in at the number of the
// first packet to arrive, so the time that a call takes to start counts as loss.
func (s *Server) talk(c *call, p traffic.Packet, start time.Time) {
	var sent uint32
	for due := start; p.Number < p.Count && ctxtime.Sleep(s.ctx, time.Until(due)); due = due.Add(p.Interval()) {
		c.mu.Lock()
		to, silence := c.from, due.Sub(c.heard)
		p.Heard = c.tally.Heard
		c.mu.Unlock()
		if silence > forget {
			break
		}
		if silence < hush {
			s.send(p, to)
			sent++
		}
		p.Number++
	}
	ctxtime.Sleep(s.ctx, linger)

	s.mu.Lock()
	delete(s.calls, p.ID)
	s.mu.Unlock()
	s.history.Add(history.Record{Datagrams: c.tally.Account(history.Dest, p.ID, start, sent)})
}
