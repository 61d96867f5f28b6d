package client

import (
	"sync"
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// lock takes c.mu and returns the time to give the pilot.
func (c *Client) lock() pilot.Time {
	c.mu.Lock()
	return c.nowLocked()
}

func (c *Client) nowLocked() pilot.Time {
	now, woke := c.clock.Read()
	if woke {
		c.pilot.Wake(now)
		c.armed = session.Never // Go's timers stood still meanwhile
	}
	return now
}

// unlock does whatever the pilot now wants, and releases c.mu.
func (c *Client) unlock(now pilot.Time) {
	c.drive(now)
	c.mu.Unlock()
}

func (c *Client) onTimer() {
	now := c.lock()
	defer c.unlock(now)
	c.armed = session.Never
	c.pilot.HandleTimeout(now)
}

// drive is the loop in the pilot's package comment.
func (c *Client) drive(now pilot.Time) {
	if c.finished {
		return
	}
	for c.act(now); ; {
		c.transmit(now)
		if !c.act(now) {
			break
		}
	}
	if c.pilot.Done() {
		c.finished = true
		c.timer.Stop()
		c.failFlowsLocked()
		close(c.done)
		return
	}
	c.watchAddressesLocked()
	// A timer that fires early costs less than moving it for every packet.
	if next := c.pilot.NextTimeout(); next < c.armed {
		c.armed = next
		c.timer.Reset(next - now)
	}
}

// act carries out the pilot's outputs, and reports whether there were any.
func (c *Client) act(now pilot.Time) (acted bool) {
	for {
		out, ok := c.pilot.PollOutput(now)
		if !ok {
			return acted
		}
		acted = true
		switch out.Kind {
		case pilot.Dial:
			c.startDialLocked(out)
		case pilot.Close:
			c.closeLinkLocked(out.Carrier)
		case pilot.SaveGate, pilot.SaveMemory:
			c.saveSoonLocked(out.Kind)
		case pilot.Log:
			c.events.add(*out.Event)
		case pilot.Traffic:
			c.dispatchLocked(out.Session)
		}
	}
}

func (c *Client) dispatchLocked(e session.Event) {
	if e.Kind == session.Datagram {
		if flow := c.flows[e.Flow]; flow != nil {
			flow.receiveLocked(e.Data)
		}
	} else if e.Stream != nil {
		e.Stream.User.(*Conn).handleLocked(e.Kind)
	}
}

// maxEvents bounds what waits for a stuck OnEvent. Later ones are dropped.
const maxEvents = 1 << 14

// An eventQueue delivers events outside the Client's lock, on a goroutine that
// exists only while there are some.
type eventQueue struct {
	deliver func(Event)
	running sync.WaitGroup

	mu      sync.Mutex
	pending []Event
	active  bool
}

func (q *eventQueue) add(e Event) {
	if q.deliver == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if e.Time = time.Now(); len(q.pending) < maxEvents {
		q.pending = append(q.pending, e)
	}
	if !q.active {
		q.active = true
		q.running.Go(q.run)
	}
}

func (q *eventQueue) run() {
	for {
		q.mu.Lock()
		events := q.pending
		q.pending, q.active = nil, len(events) > 0
		q.mu.Unlock()
		if len(events) == 0 {
			return
		}
		for _, e := range events {
			q.deliver(e)
		}
	}
}

func (q *eventQueue) wait() { q.running.Wait() }
