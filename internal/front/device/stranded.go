package device

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// The wait between two reminders doubles from the first of these to the second.
	firstReminder, slowestReminder = 200 * time.Millisecond, 15 * time.Second
	// mostIgnored reminders may go unanswered while the machine is heard from. Some firewalls never answer.
	mostIgnored = 20
	// mostReminders last for a day. A phone may be away for that long, and keep its connections.
	mostReminders = int(24 * time.Hour / slowestReminder)

	// At the end there are a few quick rounds more.
	lastRounds, lastRoundsApart = 5, 60 * time.Millisecond
)

// stranded has the connections that have ended here, and that an application may still hold because the reset was lost or
// never sent. One that only reads would wait for ever. So each is reset and prodded until its machine says that it has no such connection.
type stranded struct {
	count atomic.Int64 // of byPair
	heard atomic.Bool  // a packet has come since the last round
	added chan struct{}

	mu     sync.Mutex
	byPair map[socketPair]*strand
}

type strand struct {
	packets       [][]byte
	erase         func() // from the roll
	due           time.Time
	wait          time.Duration
	sent, ignored int
	heard         bool // since the last reminder
}

func newStranded() *stranded {
	return &stranded{added: make(chan struct{}, 1), byPair: map[socketPair]*strand{}}
}

// add takes a connection, with the sequence numbers that its holder is likeliest to expect. At the limit it takes the place of any other.
func (s *stranded) add(pair socketPair, erase func(), limit int, sequences ...uint32) {
	c := &strand{erase: erase, wait: firstReminder, due: time.Now().Add(firstReminder)}
	for _, seq := range sequences {
		c.packets = append(c.packets, resetAt(pair.dst, pair.src, seq))
	}
	c.packets = append(c.packets, Prod(pair.dst, pair.src)) // the stack answers the holder's reply with a reset

	s.mu.Lock()
	defer s.mu.Unlock()
	s.removeLocked(pair)
	for other := range s.byPair {
		if len(s.byPair) < limit {
			break
		}
		s.removeLocked(other)
	}
	s.byPair[pair] = c
	s.count.Add(1)
	select {
	case s.added <- struct{}{}:
	default:
	}
}

func (s *stranded) removeLocked(pair socketPair) {
	if c := s.byPair[pair]; c != nil {
		c.erase()
		delete(s.byPair, pair)
		s.count.Add(-1)
	}
}

// hear notes a packet from the applications, and its segment if it has one. A reset or a SYN shows that its sender holds no earlier connection.
func (s *stranded) hear(pair socketPair, segment header.TCP) {
	if s.count.Load() == 0 {
		return
	}
	s.heard.Store(true)
	if segment != nil && segment.Flags().Intersects(header.TCPFlagRst|header.TCPFlagSyn) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.removeLocked(pair)
	}
}

// remind sends what is due until ctx ends.
func (s *stranded) remind(ctx context.Context, send func([]byte)) {
	for {
		var next <-chan time.Time
		added := s.added
		if s.count.Load() > 0 {
			next, added = time.After(firstReminder), nil
		}
		select {
		case <-ctx.Done():
			return
		case <-added:
		case now := <-next:
			s.round(now, send)
		}
	}
}

// remindAtLast is for a stack that has stopped. What is left stays in the roll.
func (s *stranded) remindAtLast(send func([]byte)) {
	for i := 0; i < lastRounds && s.count.Load() > 0; i++ {
		s.round(time.Now().Add(slowestReminder), send)
		time.Sleep(lastRoundsApart)
	}
}

// round sends the reminders that are due by then.
func (s *stranded) round(by time.Time, send func([]byte)) {
	var packets [][]byte
	heard := s.heard.Swap(false)
	s.mu.Lock()
	for pair, c := range s.byPair {
		c.heard = c.heard || heard
		if c.due.After(by) {
			continue
		}
		if c.heard {
			c.ignored++
		}
		c.sent, c.heard, c.wait = c.sent+1, false, min(2*c.wait, slowestReminder)
		c.due = time.Now().Add(c.wait)
		packets = append(packets, c.packets...)
		if c.ignored >= mostIgnored || c.sent >= mostReminders {
			s.removeLocked(pair)
		}
	}
	s.mu.Unlock()
	for _, p := range packets {
		send(p)
	}
}
