package udpio

import (
	"errors"
	"net/netip"
	"sync"
)

const (
	batchRuns  = 64
	batchBytes = 2*maxRunBytes + MaxDatagram

	// The kernel's limits on one segmented send.
	maxRunCount = 64
	maxRunBytes = 65000
)

var errSize = errors.New("udpio: datagram is empty or longer than MaxDatagram")

// A run is a series of datagrams to one address that lie end to end in a
// batch's buffer. All but the last are size bytes long and the last is no
// longer, which is the shape that segmentation offload takes.
type run struct {
	to         netip.AddrPort
	start, end int
	size       int
}

func (r *run) count() int { return (r.end - r.start + r.size - 1) / r.size }

func (r *run) accepts(n int, to netip.AddrPort) bool {
	length := r.end - r.start
	return r.to == to && n <= r.size && length%r.size == 0 &&
		length < maxRunCount*r.size && length+n <= maxRunBytes
}

// A Batch collects datagrams to send in few system calls. It is fastest when
// those for one address are adjacent and of one size. It is for one goroutine.
type Batch struct {
	conn *Conn
	buf  []byte // always has room for MaxDatagram more bytes
	runs []run  // always has room for one more
	err  error  // the first failure
	sys  sysBatch
}

var batches = sync.Pool{New: func() any {
	return &Batch{buf: make([]byte, 0, batchBytes), runs: make([]run, 0, batchRuns)}
}}

// Batch borrows an empty batch, which Send gives back.
func (c *Conn) Batch() *Batch {
	b := batches.Get().(*Batch)
	b.conn = c
	return b
}

// Buffer returns an empty slice with room for MaxDatagram bytes. A datagram
// built there and passed to the next Add is not copied.
func (b *Batch) Buffer() []byte {
	n := len(b.buf)
	return b.buf[n : n : n+MaxDatagram]
}

// Add queues a datagram, and sends the batch's contents if that fills it. On
// a connected socket, to is the zero value.
func (b *Batch) Add(p []byte, to netip.AddrPort) {
	if len(p) == 0 || len(p) > MaxDatagram {
		b.fail(1, errSize)
		return
	}
	start := len(b.buf)
	b.buf = b.buf[:start+len(p)]
	if &b.buf[start] != &p[0] {
		copy(b.buf[start:], p)
	}
	if n := len(b.runs); n > 0 && b.runs[n-1].accepts(len(p), to) {
		b.runs[n-1].end = len(b.buf)
	} else {
		b.runs = append(b.runs, run{to: to, start: start, end: len(b.buf), size: len(p)})
	}
	if len(b.runs) == cap(b.runs) || cap(b.buf)-len(b.buf) < MaxDatagram {
		b.flush()
	}
}

// Send sends what is queued and gives the batch back; it must not be used
// again. A datagram that cannot be sent is dropped without holding up the
// rest, and the first such error is returned. On Linux, Send never waits: a
// full socket buffer drops too.
func (b *Batch) Send() error {
	b.flush()
	err := b.err
	b.conn, b.err = nil, nil
	batches.Put(b)
	return err
}

func (b *Batch) flush() {
	if len(b.runs) > 0 {
		b.transmit()
	}
	b.buf, b.runs = b.buf[:0], b.runs[:0]
}

func (b *Batch) fail(datagrams int, err error) {
	b.conn.dropped.Add(uint64(datagrams))
	if b.err == nil {
		b.err = err
	}
}
