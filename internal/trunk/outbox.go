package trunk

import (
	"sync"

	"larchway.example/larchway/internal/udpio"
)

// outboxSlots makes two full segmented sends.
const outboxSlots = 104

// An outbox packs records into datagrams and sorts those by channel, because
// the kernel sends a run of datagrams to one address for the price of a few.
// Each channel's records stay in order.
type outbox struct {
	lanes []lane // at most one for each channel
	used  int    // slots[:used] belong to lanes
	slots [outboxSlots]slot
}

// A lane is a list of slots, of which only the last still takes records.
type lane struct {
	channel     *channel
	first, last *slot
}

// A slot is the plaintext of one datagram.
type slot struct {
	next    *slot
	records []byte // in buf
	buf     [maxRecords]byte
}

var outboxes = sync.Pool{New: func() any { return &outbox{lanes: make([]lane, 0, outboxSlots)} }}

func newOutbox() *outbox { return outboxes.Get().(*outbox) }

// add queues a record whose body is no longer than MaxPacket.
func (o *outbox) add(c *channel, r record) {
	l := o.lane(c)
	if l == nil || len(l.last.records)+recordHeaderSize+len(r.body) > maxRecords {
		if o.used == len(o.slots) {
			o.flush()
			l = nil
		}
		s := &o.slots[o.used]
		o.used++
		s.next, s.records = nil, s.buf[:0]
		if l == nil {
			o.lanes = append(o.lanes, lane{channel: c, first: s, last: s})
			l = &o.lanes[len(o.lanes)-1]
		} else {
			l.last.next, l.last = s, s
		}
	}
	l.last.records = appendRecord(l.last.records, r)
}

func (o *outbox) lane(c *channel) *lane {
	for i := len(o.lanes) - 1; i >= 0; i-- {
		if o.lanes[i].channel == c {
			return &o.lanes[i]
		}
	}
	return nil
}

// flush sends everything. The sockets count what they cannot send, and the
// relay finds a broken path by its silence, so errors need no more handling.
func (o *outbox) flush() {
	for lanes := o.lanes; len(lanes) > 0; {
		conn := lanes[0].channel.conn
		batch := conn.Batch()
		for ; len(lanes) > 0 && lanes[0].channel.conn == conn; lanes = lanes[1:] {
			lanes[0].sealInto(batch)
		}
		_ = batch.Send()
	}
	clear(o.lanes)
	o.lanes, o.used = o.lanes[:0], 0
}

func (l *lane) sealInto(batch *udpio.Batch) {
	c := l.channel
	for s := l.first; s != nil; s = s.next {
		batch.Add(c.seal(batch.Buffer(), s.records), c.addr)
	}
}

// send flushes the outbox and gives it back.
func (o *outbox) send() {
	o.flush()
	outboxes.Put(o)
}
