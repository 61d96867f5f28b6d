package trunk

import (
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/udpio"
)

// sheetSlots makes two full segmented sends.
const sheetSlots = 104

// An outbox packs records into datagrams and sorts those by channel, because
// the kernel sends a run of datagrams to one address for the price of a few.
// Each channel's records stay in order.
type outbox struct {
	sheet *sheet // nil while there are no lanes
	used  int    // sheet.slots[:used] belong to lanes
	lanes []lane // at most one for each channel
}

// A lane is a list of slots, of which only the last still takes records.
type lane struct {
	channel     *channel
	sheet       *sheet
	first, last *slot
	length      int
}

// A slot is the plaintext of one datagram.
type slot struct {
	next    *slot
	records []byte // in buf
	buf     [maxRecords]byte
}

// A sheet is the memory of an outbox's lanes, some of which may outlive the
// flush in a pump.
type sheet struct {
	holders atomic.Int32
	slots   [sheetSlots]slot
}

var (
	outboxes = sync.Pool{New: func() any { return &outbox{lanes: make([]lane, 0, sheetSlots)} }}
	sheets   = sync.Pool{New: func() any { return new(sheet) }}
)

func (s *sheet) hold() { s.holders.Add(1) }

func (s *sheet) release() {
	if s.holders.Add(-1) == 0 {
		sheets.Put(s)
	}
}

func newOutbox() *outbox { return outboxes.Get().(*outbox) }

// add queues a record whose body is no longer than MaxPacket.
func (o *outbox) add(c *channel, r record) {
	l := o.lane(c)
	if l == nil || len(l.last.records)+recordHeaderSize+len(r.body) > maxRecords {
		if o.used == sheetSlots {
			o.flush()
			l = nil
		}
		s := o.newSlot()
		if l == nil {
			o.lanes = append(o.lanes, lane{channel: c, sheet: o.sheet, first: s, last: s})
			l = &o.lanes[len(o.lanes)-1]
		} else {
			l.last.next, l.last = s, s
		}
		l.length++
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

func (o *outbox) newSlot() *slot {
	if o.sheet == nil {
		o.sheet = sheets.Get().(*sheet)
		o.sheet.hold()
	}
	s := &o.sheet.slots[o.used]
	o.used++
	s.next, s.records = nil, s.buf[:0]
	return s
}

// flush sends everything, or leaves it to pumps. The sockets count what they
// cannot send, and the relay finds a broken path by its silence, so errors need
// no more handling.
func (o *outbox) flush() {
	if o.sheet == nil {
		return
	}
	for lanes := slices.DeleteFunc(o.lanes, lane.handOver); len(lanes) > 0; {
		conn := lanes[0].channel.conn
		batch := conn.Batch()
		for ; len(lanes) > 0 && lanes[0].channel.conn == conn; lanes = lanes[1:] {
			lanes[0].sealInto(batch)
		}
		_ = batch.Send()
	}
	o.sheet.release()
	clear(o.lanes)
	o.sheet, o.used, o.lanes = nil, 0, o.lanes[:0]
}

func (l lane) sealInto(batch *udpio.Batch) {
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
