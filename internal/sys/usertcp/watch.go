package usertcp

import (
	"time"

	"larchway.example/larchway/internal/base/steer"
)

// A watcher hands a connection's reports over. It is guarded by the connection's lock.
type watcher struct {
	tell    func(owner uint32, report []byte) // nil if nobody watches
	labels  []Label                           // for the next write
	timerAt time.Duration                     // when a timer will next hand reports over, if that is still to come
}

// Watch has tell called with each encoded [steer.Report], from any goroutine and with no lock held.
func (c *Conn) Watch(tell func(owner uint32, report []byte)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watcher.tell = tell
}

// Label describes the messages of the next Write, which must follow before the list is changed.
func (c *Conn) Label(list []Label) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watcher.labels = list
}

// report hands over the reports that are due.
func (c *Conn) report() {
	type told struct {
		owner  uint32
		report []byte
	}
	var room [maxAccounts]told
	due := room[:0]
	c.mu.Lock()
	w, now := &c.watcher, c.now()
	tell := w.tell
	if tell != nil && c.m.err == nil {
		next := c.m.report(now, func(owner uint32, r *steer.Report) { due = append(due, told{owner, r.Append(make([]byte, 0, 128))}) })
		if next != never && (now >= w.timerAt || next < w.timerAt) {
			w.timerAt = next
			time.AfterFunc(next-now, c.report)
		}
	}
	c.mu.Unlock()
	for _, t := range due {
		tell(t.owner, t.report)
	}
}
