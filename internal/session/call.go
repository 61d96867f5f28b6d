package session

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/repair"
	"larchway.example/larchway/internal/session/wire"
)

// A call is any steady flow of small datagrams. Its next packet is never far
// off, so repair and receipts wait for that and need no packets of their own.

const (
	// Datagrams make a call while their mean gap is in this range. Faster ones
	// fill blocks, which need less repair.
	minCallGap, maxCallGap = 5 * time.Millisecond, 70 * time.Millisecond
	// callShare is the part of the rate that a call's repair may take.
	callShare = 0.2
	// callDeadline is how late a listener can still use a packet.
	callDeadline = 150 * time.Millisecond
	// callPause is the longest that repair and receipts wait for the next packet.
	callPause = 27 * time.Millisecond
)

// caller is the sending half of a call.
type caller struct {
	gap       time.Duration // mean, between small datagrams
	writtenAt Time

	window   ring.Queue[*datagram] // the latest sources; the last is numbered next-1
	next     uint64
	row      uint64       // of the next repair
	owed     float64      // repairs
	budget   pacing.Pacer // for repair, and the packets that carry nothing else
	sourceAt Time
	sentAt   Time  // of the last packet
	path     *path // that it took
}

// written takes the time of each small datagram.
func (c *caller) written(now Time) {
	c.gap += (min(now-c.writtenAt, 2*maxCallGap) - c.gap) / 4
	c.writtenAt = now
}

// calling reports whether a call's next datagram is expected.
func (s *Session) calling() bool {
	c := &s.call
	return c.gap >= minCallGap && c.gap <= maxCallGap && s.now-c.writtenAt <= 2*c.gap && !s.turns.ordered
}

// rideBy returns until when receipts may wait for a call's next packet, or zero.
func (s *Session) rideBy() Time {
	if !s.calling() {
		return 0
	}
	return s.call.sentAt + callPause
}

// callDue reports whether the next packet is a call's: a datagram, or repair
// that has waited too long for one.
func (s *Session) callDue() bool {
	if s.turns.ordered || s.yielding() {
		return false
	}
	if s.datagrams.smallNext() && s.calling() {
		return true
	}
	c := &s.call
	if s.now >= c.sourceAt+callDeadline || !s.blocks.on || s.late() || s.unreceiptedSources() == 0 {
		return false
	}
	// A packet of repair alone is the dearest kind. It takes only what the rest leaves of the budget.
	return s.turns.classes[0].Len() == 0 && s.due(max(c.sentAt+s.callRepairGap(), s.now+c.budget.Debt(s.now)-callPause*3/2))
}

// callRepairGap returns how long repair waits for a packet to ride in. Where
// packets are lost in bursts, seven are too few to count on, so more go between.
func (s *Session) callRepairGap() time.Duration {
	if burst := s.control.Loss().Burst(); burst > 1 {
		return callPause / time.Duration(min(burst+1, 4))
	}
	return callPause
}

// unreceiptedSources returns those that a repair should cover, newest in the lowest bit.
func (s *Session) unreceiptedSources() (mask uint64) {
	w := &s.call.window
	for w.Len() > 0 && (w.Len() > repair.Window*3/4 || (*w.At(0)).finished || s.now >= (*w.At(0)).deadline-s.rtt()) {
		s.finishDatagram(w.Pop())
	}
	for i := range w.Len() {
		if mask <<= 1; !(*w.At(i)).finished {
			mask |= 1
		}
	}
	return mask
}

// callPath prefers a path that owes the peer a packet anyway. On a link with no loss,
// a packet that could overtake the last one follows it instead; see flowletPath.
func (s *Session) callPath(usable []*path) *path {
	best := s.pick(usable, rate.Urgent)
	switch {
	case best == nil || s.control.Loss().Share() >= leastLongLoss:
	case s.now < s.datagrams.mixedTo:
		return s.flowletPath(usable, rate.Urgent)
	case s.couldOvertakeCall(usable):
		return s.call.path
	}
	for _, p := range usable {
		if best != nil && p.owedAt < best.owedAt && p.suits(rate.Urgent, usable) {
			best = p
		}
	}
	return best
}

// couldOvertakeCall reports whether a packet that leaves now should follow a call's last one on its path.
func (s *Session) couldOvertakeCall(usable []*path) bool {
	return s.now-s.call.sentAt < pathSpread(s.rtt()) && slices.Contains(usable, s.call.path)
}

func (q *datagramSender) smallNext() bool {
	return q.sparseIsNext() && len(q.first().At(0).bytes) <= smallDatagram
}

// addCall fills the draft with a call's next packet. At a crawl, datagrams that have had to wait share its headers.
func (s *Session) addCall(d *draft) {
	s.addCallSource(d)
	for s.dropStaleDatagrams(); s.turns.crawling && s.datagrams.smallNext() && d.room() >= 3*smallDatagram/2; s.dropStaleDatagrams() {
		s.addCallSource(d)
	}
	s.spendDatagramShare(len(d.bytes))
}

// addCallSource adds the next datagram, if there is one, and repair of those before it.
func (s *Session) addCallSource(d *draft) {
	c, q := &s.call, &s.datagrams
	var next *datagram
	if q.smallNext() {
		next = q.take().datagram
		q.markSent(next)
		d.carry(content{datagram: next, end: uint64(len(next.bytes))})
	}
	c.sentAt = s.now
	if !s.blocks.on {
		d.bytes = append(d.bytes, next.whole...)
		return
	}

	mask, newest := s.unreceiptedSources(), c.next-1
	scratch := symbolDrafts.Get().(*[maxSymbol]byte)
	defer symbolDrafts.Put(scratch)
	if next != nil {
		d.bytes = wire.Sliding{Newest: c.next, Bytes: next.whole}.Append(d.bytes)
	}
	c.owed = min(c.owed+repair.SlidingRate(s.control.Loss().Bound()), float64(bits.OnesCount64(mask)))
	if s.late() {
		c.owed = 0 // it would come too late to be played
	}
	if next == nil {
		c.owed = max(c.owed, 1)
		s.spendCallRepair(d, overhead)
	}
	for ; c.owed >= 1 && (len(d.bytes) == 0 || c.budget.Debt(s.now) <= callDeadline); c.owed-- {
		f := wire.Sliding{Newest: newest, Mask: mask, Row: c.row % repair.MaxRepairs, Bytes: s.callRepair(scratch[:repair.Padded(repair.MaxSliding)])}
		if len(f.Bytes)+wire.SlidingHeaderSize+roomForReceipts > d.room() && len(d.bytes) > 0 {
			break
		}
		d.bytes, d.asks = f.Append(d.bytes), true
		s.spendCallRepair(d, len(f.Bytes)+wire.SlidingHeaderSize)
		c.row++
	}
	if next != nil {
		next.coded, c.sourceAt = true, s.now
		c.window.Push(next)
		c.next++
	}
}

// spendCallRepair counts bytes against the call's share of the link, and that of all repair.
func (s *Session) spendCallRepair(d *draft, size int) {
	s.call.budget.Spend(s.now, size, s.repairRate(callShare))
	s.call.budget.Forgive(s.now, repairBurst)
	s.spendRepair(d, size)
}

// callRepair computes the next repair of the unreceipted sources.
func (s *Session) callRepair(out []byte) []byte {
	c, size := &s.call, 0
	clear(out)
	for i := range c.window.Len() {
		if g := *c.window.At(i); !g.finished {
			repair.Combine(out, c.row, c.next-uint64(c.window.Len()-i), g.whole[:repair.Padded(len(g.whole))])
			size = max(size, len(g.whole))
		}
	}
	return out[:size]
}

// handleSliding takes a symbol of the peer's call.
func (s *Session) handleSliding(f wire.Sliding) (err error) {
	if f.Mask == 0 {
		err = s.handleCallSource(f.Bytes)
	}
	r := &s.incoming
	if r.sliding == nil && s.loan.Take(repair.SlidingCost) {
		r.sliding = new(repair.SlidingDecoder)
	}
	r.slidAt = s.now
	if r.sliding == nil || err != nil {
		return err
	}
	bad := r.sliding.Add(f, func(source []byte) { err = cmp.Or(err, s.handleCallSource(source)) })
	return cmp.Or(bad, err)
}

func (s *Session) handleCallSource(source []byte) error {
	r := wire.NewReader(source)
	if r.Next() != wire.TypeDatagram {
		return errNested
	}
	if f := r.Datagram(); r.Err() == nil {
		return s.handlePiece(f)
	}
	return r.Err()
}
