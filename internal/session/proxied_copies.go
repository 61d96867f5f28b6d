package session

import (
	"slices"

	"larchway.example/larchway/internal/session/wire"
)

// A packet behind a hole waits for a round trip, and now and then for TCP's timer. So an urgent one is sent again on a path
// that would take it at once: as a copy straight away if there is window to spare, and otherwise as a hedge once it is overdue.

const (
	// A copy is worth sending for copyRounds, on a path whose wait is under copyWait.
	copyRounds, copyWait = 0.5, 1.3
	// A hedge is due after hedgeRounds, by when TCP's first resend should have been receipted. Its path's wait must be under hedgeWait.
	hedgeRounds, hedgeWait = 2.2, 1
)

// A cover is how a packet on a proxied path is guarded against holes.
type cover uint8

const (
	uncovered cover = iota
	hedged
	copied // and hedged
)

// coverFor returns the cover of an urgent packet.
func (s *Session) coverFor(d *draft, paths []*path) cover {
	request := s.config.Role == Client && d.lane != datagramLane
	if s.holed() && !s.saving && (request || s.roomy(paths)) {
		return copied
	}
	return hedged
}

// nextCovered moves number on to p's next packet in flight that has at least that cover, and returns it or nil.
func (p *path) nextCovered(number *uint64, least cover) *sentPacket {
	for *number = max(*number, p.oldest()); *number < p.next; *number++ {
		if e := p.sent.At(int(*number - p.oldest())); e.fate == inFlight && e.cover >= least {
			return e
		}
	}
	return nil
}

// draftCopy fills the draft with a copy or a hedge and returns its path, or nil.
func (s *Session) draftCopy(d *draft, paths []*path) *path {
	for _, from := range s.paths {
		other := func(most float64) *path {
			return s.soonest(paths, func(p *path) bool { return p != from && s.wait(p) < most })
		}
		own := &from.pipe.proxy
		for e := from.nextCovered(&own.copied, copied); e != nil; e = from.nextCovered(&own.copied, copied) {
			own.copied++
			if to := other(copyWait); to != nil && s.now < e.At+s.rounds(copyRounds) && s.addCopy(d, e) {
				return to
			}
		}
		for e := from.nextCovered(&own.hedged, hedged); e != nil && s.due(e.At+s.rounds(hedgeRounds)); e = from.nextCovered(&own.hedged, hedged) {
			to := other(hedgeWait)
			if to == nil {
				break // a receipt will make room
			}
			own.hedged++
			if s.addCopy(d, e) {
				return to
			}
		}
	}
	return nil
}

// addCopy fills the draft with what e carries and its peer may still need. It reports whether there is any.
func (s *Session) addCopy(d *draft, e *sentPacket) bool {
	d.limit = MaxPacket - wire.MinHint
	for _, c := range slices.Concat([]content{e.first}, e.more) {
		switch {
		case c.stream != nil:
			c.stream.addCopy(d, c.start, c.end)
		case c.signal != nil && !c.signal.settled() && c.signal.maxSize() <= d.room():
			s.addSignal(d, c.signal)
		case c.datagram != nil && !c.datagram.finished && s.now < e.At+callDeadline:
			d.bytes, d.lane = c.datagram.frame(int(c.start), int(c.end)).Append(d.bytes), datagramLane
			d.carry(c)
		}
	}
	d.limit = MaxPacket
	return len(d.bytes) > 0
}

// addCopy adds those bytes, unless they have been receipted. What does not fit waits for a turn.
func (st *Stream) addCopy(d *draft, start, end uint64) {
	if st.cut != nil || st.forgotten {
		return
	}
	st.out.Lost(start, end)
	next, again := st.out.Next()
	if again && st.sendable() && d.room() > wire.DataHeaderSize(uint64(st.id), next.Start) {
		st.addRange(d, next, true)
	}
	st.s.turns.add(st)
}
