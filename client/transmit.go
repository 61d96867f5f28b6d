package client

import (
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/pilot"
)

const (
	// batchSize messages are as many as the kernel segments in one call.
	batchSize = 52
	// pumpQueue batches are one of the session's longest runs.
	pumpQueue = 4
	// A batch that is older than batchLife was in hand while the process was paused or the machine slept.
	// Its flows may be new ones to a censor by now, and must not all speak at once.
	batchLife = 2 * time.Second
)

// A batch is room for messages on their way out. All Clients share a pool of
// them, so an idle one holds no buffer.
type batch struct {
	holders  atomic.Int32 // transmit, and each lane that waits for a pump
	decided  time.Time    // the time that the pilot took it to be, by the wall clock: Go's own stands during sleep
	n        int
	outgoing [batchSize]pilot.Outgoing
	sorted   [batchSize]carrier.Message // each lane has a part
	payloads [batchSize][carrier.MaxPayload]byte
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) release() {
	if b.holders.Add(-1) == 0 {
		clear(b.outgoing[:b.n]) // the pool must not keep keys alive
		batches.Put(b)
	}
}

// A lane is a batch's messages for one link.
type lane struct {
	batch *batch
	link  *link
	msgs  []carrier.Message // empty, with room for them all
}

// Send needs no lock, so that a fast upload can leave it to the link's pump.
func (l lane) Send() {
	b := l.batch
	for i := range b.n {
		if o := &b.outgoing[i]; o.Carrier == l.link.id {
			l.msgs = append(l.msgs, o.Seal())
		}
	}
	if time.Since(b.decided).Abs() < batchLife {
		l.link.conn.Send(l.msgs)
	}
	b.release()
}

func (c *Client) transmit(now pilot.Time) {
	for more := true; more; {
		b := batches.Get().(*batch)
		b.holders.Store(1)
		b.decided = c.clock.LastRead().Round(0)
		for b.n = 0; b.n < batchSize; b.n++ {
			b.outgoing[b.n], more = c.pilot.PollMessage(now, b.payloads[b.n][:])
			if !more {
				break
			}
		}
		free := b.sorted[:]
		for _, l := range c.links {
			n := b.count(l.id)
			if n == 0 {
				continue
			}
			b.holders.Add(1)
			if lane := (lane{b, l, free[:0:n]}); l.pump.Wants(n) {
				l.pump.Add(lane)
			} else {
				lane.Send()
			}
			free = free[n:]
		}
		b.release()
	}
}

func (b *batch) count(id pilot.CarrierID) (n int) {
	for i := range b.n {
		if b.outgoing[i].Carrier == id {
			n++
		}
	}
	return n
}
