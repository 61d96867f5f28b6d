package usertcp

import "time"

// A kernel gives back the window that a loss has cost, if the acknowledgement of its resend echoes a timestamp
// from before the resend (RFC 3522). That acknowledges nothing that did not arrive, so it passes any check of sequence
// numbers. It keeps the window whole until skipping begins. See journal/skipping-holes.md.

// A resend that left more round trips after its hole was shown is answered truly.
const undoRounds = 2

// An undoer echoes, for a segment that fills a hole, the timestamp of the one that showed the hole.
type undoer struct {
	on    bool
	holes []stampedHole // in order
}

type stampedHole struct {
	end       int64
	timestamp uint32
}

func (u *undoer) add(h stampedHole) {
	if len(u.holes) < maxRuns {
		u.holes = append(u.holes, h)
	}
}

// echoFor returns the timestamp to remember of a segment with data, which has yet to be recorded.
func (m *machine) echoFor(offset int64, s *segment) uint32 {
	u := &m.undo
	for len(u.holes) > 0 && u.holes[0].end <= m.expected {
		u.holes = u.holes[1:]
	}
	if !u.on || len(s.data) == 0 {
		return s.timestamp
	}
	highest := m.expected
	if len(m.runs) > 0 {
		highest = m.runs[len(m.runs)-1].end
	}
	if offset > highest {
		u.add(stampedHole{offset, s.timestamp})
	}
	if len(u.holes) == 0 || offset >= u.holes[0].end {
		return s.timestamp
	}
	// The peer takes the echo's age for a round trip. That is worth it only for a prompt resend, and while skipping may follow.
	age := time.Duration(int32(s.timestamp-u.holes[0].timestamp)) * time.Millisecond
	if age > undoRounds*m.smoothed || m.skip.misses > 0 {
		return s.timestamp
	}
	return u.holes[0].timestamp
}

// UndoCuts has the connection answer each resend as if the first copy had only been late.
func (c *Conn) UndoCuts() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.undo.on = true
}
