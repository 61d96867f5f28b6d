package trunk

import (
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	// sheetSlots takes a quarter of a megabyte of a stream in one flush.
	sheetSlots = 232
	// pumpQueue long lanes are about a millisecond of work.
	pumpQueue = 2
)

// An outbox packs records into datagrams and sorts those by channel, because
// the kernel sends a run of datagrams to one address for the price of a few.
// Each channel's records stay in order.
type outbox struct {
	sheet *sheet // nil until a slot is needed
	used  int    // sheet.slots[:used] belong to lanes
	lanes []lane // at most one for each channel

	// batching says that the cores have other work, so no pump is worth waking.
	batching bool

	scratch [udpio.MaxDatagram]byte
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
	// If late has a Sealer, the slot holds one packet's plaintext in place of records.
	late lateSeal
	buf  [maxRecords]byte
}

// lateSeal is what turns a plaintext into a record.
type lateSeal struct {
	Sealer
	number  uint64
	carrier uint32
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

// newOutbox borrows an outbox for a node whose loop may be nil.
func newOutbox(l *loop.Loop) *outbox {
	o := outboxes.Get().(*outbox)
	o.batching = l != nil && l.Batching()
	return o
}

// add queues a record whose body is no longer than MaxPacket.
func (o *outbox) add(c *channel, r record) {
	var s *slot
	if l := o.lane(c); l != nil && l.last.takes(r) {
		s = l.last
	} else {
		s = o.extend(c)
	}
	s.records = appendRecord(s.records, r)
}

func (s *slot) takes(r record) bool {
	return s.late.Sealer == nil && len(s.records)+recordHeaderSize+len(r.body) <= maxRecords
}

// addPlain queues a packet that is still to be sealed. A long one has a datagram
// to itself, so its sealing can wait for whoever sends the lane.
func (o *outbox) addPlain(c *channel, late lateSeal, plaintext []byte) {
	if len(plaintext) < maxRecords/2 {
		o.add(c, record{kindData, late.carrier, late.Seal(o.scratch[:0], late.number, plaintext)})
		return
	}
	s := o.extend(c)
	s.records, s.late = s.buf[:len(plaintext)], late
	if &s.buf[0] != &plaintext[0] {
		copy(s.records, plaintext)
	}
}

// nextSlot returns the slot that extend will use.
func (o *outbox) nextSlot() *slot {
	if o.used == sheetSlots {
		o.flush()
	}
	if o.sheet == nil {
		o.sheet = sheets.Get().(*sheet)
		o.sheet.hold()
	}
	return &o.sheet.slots[o.used]
}

// extend adds an empty slot to c's lane.
func (o *outbox) extend(c *channel) *slot {
	s := o.nextSlot()
	o.used++
	s.next, s.records = nil, s.buf[:0]
	if l := o.lane(c); l == nil {
		o.lanes = append(o.lanes, lane{channel: c, sheet: o.sheet, first: s, last: s, length: 1})
	} else {
		l.last.next, l.last = s, s
		l.length++
	}
	return s
}

func (o *outbox) lane(c *channel) *lane {
	for i := len(o.lanes) - 1; i >= 0; i-- {
		if o.lanes[i].channel == c {
			return &o.lanes[i]
		}
	}
	return nil
}

// flush sends everything, or leaves it to pumps. The sockets count what they
// cannot send, and the relay finds a broken path by its silence, so errors need
// no more handling.
func (o *outbox) flush() {
	if o.sheet == nil {
		return
	}
	for lanes := slices.DeleteFunc(o.lanes, o.handOver); len(lanes) > 0; {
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

// handOver reports whether the channel's pump has taken the lane.
func (o *outbox) handOver(l lane) bool {
	if pump := l.channel.pump; !pump.Wants(l.length) || o.batching && !pump.Wants(0) {
		return false
	}
	l.sheet.hold()
	l.channel.pump.Add(l)
	return true
}

// Send implements pump.Job.
func (l lane) Send() {
	batch := l.channel.conn.Batch()
	l.sealInto(batch)
	l.sheet.release()
	_ = batch.Send()
}

func (l lane) sealInto(batch *udpio.Batch) {
	c := l.channel
	for s := l.first; s != nil; s = s.next {
		buf, records := batch.Buffer(), s.records
		if s.late.Sealer != nil {
			// Made where the datagram will be, which is then sealed in place.
			records = s.late.appendRecord(buf[headerSize:headerSize], s.records)
			s.late = lateSeal{} // a pooled sheet must not keep keys alive
		}
		c.add(batch, buf, records)
	}
}

func (l lateSeal) appendRecord(dst, plaintext []byte) []byte {
	body := len(dst) + recordHeaderSize
	out := l.Seal(dst[:body], l.number, plaintext)
	appendRecordHeader(dst, kindData, l.carrier, len(out)-body)
	return out
}

// send flushes the outbox and gives it back.
func (o *outbox) send() {
	o.flush()
	outboxes.Put(o)
}
