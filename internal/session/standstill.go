package session

import (
	"cmp"
	"time"

	"larchway.example/larchway/internal/session/wire"
)

// shutOutAfter leaves a few tries before a stream's five seconds are over.
const shutOutAfter = 2500 * time.Millisecond

// standstill is how far a stream had got when it was last seen to move.
type standstill struct {
	reached uint64
	since   Time // zero while it has nothing on the way
	tries   int  // reinjections since then
	// What the latest round of reinjections is to carry, and whether on every path.
	bytes, confirm, everywhere bool
}

// owedATry reports whether a stream that stands has gone without one for as long as any may.
func (st *Stream) owedATry() bool { return st.s.now >= st.reinjectedAt+triedWithin }

// rank puts streams that have had many tries last in a round. Among many others they might then never have another.
func (st *Stream) rank() int {
	if st.s.reinjections.many && st.owedATry() {
		return 0
	}
	return min(st.standstill.tries/eagerTries, 1)
}

// waiting reports whether the peer would take bytes that it has not receipted.
func (st *Stream) waiting() bool {
	return !st.forgotten && (st.cut == nil || !st.cut.dropped) && st.out.Pending()
}

// opening reports whether the exit may not have heard of the stream.
func (st *Stream) opening() bool { return !st.forgotten && !st.openSignal.settled() }

// confirming reports whether the peer may not know which bytes the stream needs next.
func (st *Stream) confirming() bool {
	return !st.forgotten && st.cut == nil && !st.in.Whole() && !st.window.signal.settled()
}

// reviewStandstill decides what the stream needs reinjected, and reports whether
// it has anything on the way.
func (st *Stream) reviewStandstill(resuming bool) bool {
	s, w := st.s, &st.standstill
	sending, confirming := st.waiting() || st.opening(), st.confirming()
	if !sending {
		w.since = 0
	} else if w.since == 0 || w.reached != st.out.Reached() {
		*w = standstill{reached: st.out.Reached(), since: s.now}
	}
	// It stopped at some time before the look that first saw it.
	w.bytes = sending && (s.now-w.since+reinjectEvery/2 >= st.patience() || resuming && st.needsTurn())
	unheard := s.now - st.window.unheardSince
	w.confirm = confirming && unheard >= s.patience() && !s.Congested()
	if st.reinjectedAt < s.reinjections.freshAt {
		w.tries = min(w.tries, 1)
	} else if s.now < st.reinjectedAt+st.backoff() {
		w.bytes, w.confirm = w.bytes && w.tries == 0, false
	}
	allSlow := s.backedUp() || s.turns.proxied
	bytesStuck := w.bytes && (allSlow || w.tries > 0 && s.now-w.since >= everywhereAfter)
	confirmStuck := w.confirm && unheard >= everywhereAfter
	w.everywhere = (bytesStuck || confirmStuck) && s.othersMayBeQuicker() || w.bytes && st.shutOut()
	return sending || confirming
}

// shutOut reports that the stream has stood for long on a link that crawls. A full queue that counts
// bytes has room only for the smallest packets, so its tries are as small as they can be, and go on every path.
func (st *Stream) shutOut() bool {
	s := st.s
	return s.turns.crawling && !s.turns.ordered && !st.request() && s.now-st.standstill.since > shutOutAfter
}

// othersMayBeQuicker reports whether a try on every path may get round what holds up the first.
func (s *Session) othersMayBeQuicker() bool { return !s.Congested() && !s.late() && !s.choked() }

// patience returns how long the stream's bytes may stand still.
func (st *Stream) patience() time.Duration {
	s, queued := st.s, st.needsTurn() && st.standstill.tries == 0
	switch strained := s.strained(); {
	case s.turns.proxied:
		return st.tricklePatience()
	case strained && !s.losing() && !st.needsTurn():
		// They may have spent their wait in line, and a copy would only lengthen that for the rest.
		return max(st.place.sentAt, st.reinjectedAt) + reinjectAfter - st.standstill.since
	case st.races(), st.out.Reached() == 0 && (queued && s.turns.crawling || strained && st.standstill.tries < openingTries):
		return 0 // a request and its reply share one wait
	case queued && (st.beginsLongFlight() || s.turns.ordered && st.out.Reached() == 0):
		return reinjectEvery
	case queued && s.lonePipeCrawls():
		// Its reader has had nothing since its last turn, however long the receipt then took.
		return max(st.place.sentAt, st.reinjectedAt) + s.patience() - st.standstill.since
	case queued && !strained && !s.turns.crawling && !s.turns.ordered && s.config.Role == Exit:
		return reinjectQueuedAfter
	}
	return s.patience()
}

// backoff returns how long after a try the next may come. Behind a long queue every
// stream stands still, and tries that are most likely on their way would keep it full.
func (st *Stream) backoff() time.Duration {
	switch {
	case st.s.turns.proxied:
		return longestBackoff
	case st.needsTurn() && st.s.backedUp():
		return reinjectEvery
	case st.needsTurn(), st.trickles():
		return 0
	case st.s.lonePipeCrawls(), st.s.backedUp():
		return longestBackoff // only the carrier's queue loses any
	case st.out.Reached() > 0 && st.s.choked():
		return longestBackoff
	case st.headSize() <= 2*reinjectSize:
		return 0 // it costs little
	}
	return min(time.Duration(st.standstill.tries-eagerTries+1)*strainedEvery+strainedEvery/2, longestBackoff)
}

// tried notes that the stream is part of this round.
func (st *Stream) tried() {
	st.reinjectedAt = st.s.now
	if st.standstill.bytes {
		st.standstill.tries++
		st.s.reinjections.hurryTo = st.s.now + hurryFor
	}
}

// needsTurn reports whether the bytes that the peer needs next are not in flight.
func (st *Stream) needsTurn() bool {
	if !st.waiting() || !st.sendable() {
		return false
	}
	next, _ := st.out.Next()
	return next.Start == st.out.Reached()
}

// beginsLongFlight reports that the stream's first bytes wait behind others' as bulk does, though a user waits for them too.
func (st *Stream) beginsLongFlight() bool {
	s := st.s
	return st.out.Reached() == 0 && !st.short() && s.turns.rivals() && !s.turns.ordered && !s.turns.crawling && !s.Congested()
}

// request reports whether all that the stream has yet to get across fits a packet,
// and is likely to be answered only when whole.
func (st *Stream) request() bool { return st.s.config.Role == Client && st.out.Unreached() < MaxPacket }

// headSize returns how many bytes a reinjection holds.
func (st *Stream) headSize() int {
	if st.request() {
		return int(st.out.Unreached())
	}
	if st.s.config.Role == Client && st.beginsLongFlight() {
		return MaxPacket / 2 // an upload begins with a request too
	}
	if st.s.turns.proxied {
		return trickleSize
	}
	if st.shutOut() {
		return leastReinjectSize
	}
	return cmp.Or(st.s.reinjections.size, reinjectSize)
}

// neededSize returns about how much addNeeded adds.
func (st *Stream) neededSize() (n int) {
	if st.standstill.confirm {
		n += frameHeader
	}
	if st.standstill.bytes {
		if n += frameHeader + st.headSize(); st.opening() {
			n += frameHeader + len(st.destination)
		}
		if st.trickles() {
			n += frameHeader + st.headSize()
		}
	}
	return n
}

// addNeeded adds what the round is to carry for the stream, unless that has arrived since.
func (st *Stream) addNeeded(d *draft) {
	s, w := st.s, &st.standstill
	if w.confirm && st.confirming() {
		s.addSignal(d, &st.window.signal)
	}
	if !w.bytes || st.out.Reached() != w.reached {
		return
	}
	size := st.headSize()
	if st.trickles() {
		defer st.addUnsent(d, size)
	}
	// Behind a proxy a lone path has no room for a copy, which could only arrive after the first.
	if needless := s.turns.proxied && st.trickles(); st.waiting() && !s.allFreeze && !needless {
		st.out.Repeat(uint64(size))
		s.turns.add(st) // in case they do not all fit
	}
	data := st.needsTurn()
	if st.opening() && (data || !s.allFreeze) {
		s.addSignal(d, &st.openSignal)
	}
	// Parts of them may have been sent at different times, or not at all.
	for end := w.reached + uint64(size); data && st.sendable(); {
		next, _ := st.out.Next()
		header, limit := wire.DataHeaderSize(uint64(st.id), next.Start), d.limit
		if next.Start >= end || d.room() <= header {
			return
		}
		d.limit = min(limit, len(d.bytes)+header+int(end-next.Start))
		st.addData(d)
		d.limit = limit
	}
}

// trickles reports whether the stream's tries carry bytes that were never sent too. A lone Ordered
// path delivers a copy only after the first, and while receipts are held up, only new bytes are news.
func (st *Stream) trickles() bool {
	unsent := st.out.Unsent()
	return st.s.lonePipe() != nil && !st.s.allFreeze && st.waiting() && st.out.Reached() < unsent.Start && unsent.Start < unsent.End
}

// addUnsent adds up to size bytes that were never sent.
func (st *Stream) addUnsent(d *draft, size int) {
	next := st.out.Unsent()
	next.End = min(next.End, next.Start+uint64(size))
	if next.Start < next.End && d.room() > wire.DataHeaderSize(uint64(st.id), next.Start) {
		st.addRange(d, next, false)
	}
}
