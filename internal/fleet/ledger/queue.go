package ledger

import (
	"errors"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// patience is how long one write is waited for. It is less than any call between nodes may take.
const patience = 1500 * time.Millisecond

// ErrStalled is what Saved returns while a write is overdue.
var ErrStalled = errors.New("the disk is slow or has stalled, and a restart could lose the latest records")

// A queue stands between a ledger and its disk, so that records take effect while that stalls.
type queue struct {
	// mu is held from a record's entry into memory until it is in next.
	mu    sync.Mutex
	next  *batch    // nil unless somebody waits for a write that has yet to begin
	began time.Time // of the write under way, or zero
}

type batch struct {
	records []*fleet.Record
	err     error // set before done is closed
	done    chan struct{}
}

// commit is insert for a ledger that may have a disk. It does not fail: a
// revocation must take effect even on a full disk.
func (l *Ledger) commit(records []*fleet.Record) (added []*fleet.Record) {
	if l.disk == nil || len(records) == 0 {
		return l.insert(records)
	}
	added, _ = l.save(records)
	return added
}

// Saved returns nil if every record would outlive a crash. If some would not,
// it first tries the disk again, so the ledger's owner calls it now and then.
func (l *Ledger) Saved() error {
	if l.disk == nil {
		return nil
	}
	_, err := l.save(nil)
	return err
}

// save inserts records, and waits with patience until the disk has them and all before.
func (l *Ledger) save(records []*fleet.Record) ([]*fleet.Record, error) {
	q := &l.disk.queue
	q.mu.Lock()
	if q.next == nil {
		q.next = &batch{done: make(chan struct{})}
	}
	if q.began.IsZero() {
		q.began = time.Now()
		go l.write()
	}
	added, b, stalled := l.insert(records), q.next, time.After(patience-time.Since(q.began))
	b.records = append(b.records, added...)
	q.mu.Unlock()
	select {
	case <-b.done:
		return added, b.err
	case <-stalled:
		return added, ErrStalled
	}
}

// write stores batches until there is none.
func (l *Ledger) write() {
	q := &l.disk.queue
	for {
		q.mu.Lock()
		b := q.next
		if q.next, q.began = nil, time.Now(); b == nil {
			q.began = time.Time{}
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		b.err = l.disk.store(l, b.records)
		close(b.done)
	}
}
