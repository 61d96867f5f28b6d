package client

import (
	"sync"
	"time"

	"larchway.example/larchway/internal/pilot"
)

// A waiter lets the callers of one direction of a connection sleep until
// something changes or their deadline passes. Client.mu guards it.
type waiter struct {
	cond    sync.Cond
	timer   *time.Timer // for the present deadline, if it is in the future
	expired bool
}

// wait releases the lock until the next wake, and returns the time then.
func (w *waiter) wait(c *Client) pilot.Time {
	w.cond.L = &c.mu
	w.cond.Wait()
	return c.nowLocked()
}

func (w *waiter) wake() { w.cond.Broadcast() }

func (w *waiter) setDeadline(c *Client, t time.Time) {
	if w.timer != nil {
		w.timer.Stop()
	}
	left := time.Until(t)
	w.timer, w.expired = nil, !t.IsZero() && left <= 0
	if left > 0 {
		var timer *time.Timer
		timer = time.AfterFunc(left, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if w.timer == timer {
				w.expired = true
				w.wake()
			}
		})
		w.timer = timer
	}
	w.wake()
}

// deadlines gives Conn and PacketConn their deadline methods.
type deadlines struct {
	client           *Client
	readers, writers waiter
}

// SetDeadline sets both the read and the write deadline.
func (d *deadlines) SetDeadline(t time.Time) error { return d.set(t, &d.readers, &d.writers) }

// SetReadDeadline sets the deadline for present and future reads.
func (d *deadlines) SetReadDeadline(t time.Time) error { return d.set(t, &d.readers) }

// SetWriteDeadline sets the deadline for present and future writes.
func (d *deadlines) SetWriteDeadline(t time.Time) error { return d.set(t, &d.writers) }

func (d *deadlines) set(t time.Time, waiters ...*waiter) error {
	d.client.mu.Lock()
	defer d.client.mu.Unlock()
	for _, w := range waiters {
		w.setDeadline(d.client, t)
	}
	return nil
}

// clearLocked stops the timers, and wakes everyone who waits.
func (d *deadlines) clearLocked() {
	d.readers.setDeadline(d.client, time.Time{})
	d.writers.setDeadline(d.client, time.Time{})
}
