package client

import (
	"runtime"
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
		c.driver.Woke(now)
	}
	return now
}

// unlock does whatever the pilot now wants, and releases c.mu.
func (c *Client) unlock(now pilot.Time) {
	c.driver.Drive(now)
	c.mu.Unlock()
}

// A timer that is later than lateTimer shows that the process is short of CPU.
const lateTimer = 3 * time.Millisecond

// keepTime is one goroutine for all timeouts, since a new one would have to grow its stack for each.
func (c *Client) keepTime() {
	for {
		select {
		case <-c.done:
			return
		case due := <-c.timer.C:
			if time.Since(due) > lateTimer {
				runtime.Gosched() // Go would run timers first, and the answers that they wait for may be unread
			}
			now := c.lock()
			c.driver.Timeout(now)
			c.unlock(now)
		}
	}
}

func (c *Client) dispatchLocked(e session.Event) {
	switch flow := c.flows[e.Flow]; {
	case e.Kind == session.Datagram && flow != nil:
		flow.receiveLocked(e.Data)
	case e.Kind == session.FlowClosed && flow != nil:
		flow.evicted = true
		flow.readers.wake()
	case e.Stream != nil:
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
	closed  bool
}

func (q *eventQueue) add(e Event) {
	if q.deliver == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	e.Time = time.Now()
	if len(q.pending) < maxEvents {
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

// close delivers the events that wait, and drops any later ones.
func (q *eventQueue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.running.Wait()
}
