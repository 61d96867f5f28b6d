package session

import (
	"larchway.example/larchway/internal/session/wire"
)

// callGathering is how many round trips datagrams wait to share a packet, unless the paths are roomy.
const callGathering = 0.25

// draftProxied is draftPayload for proxied paths.
func (s *Session) draftProxied(d *draft, usable []*path) *path {
	var list [maxPaths]*path
	paths := s.proxiedPaths(usable, list[:0])
	s.blocks.on, s.turns.crawling, s.pipes.alone = false, false, len(paths) == 1
	next, late := s.nextProxied()
	if s.yielding() {
		next = nil
	} else if p := s.draftReinjection(d, usable, next != nil); p != nil {
		return p
	} else if p := s.hurried(); p != nil && s.paced(p) {
		s.addFiller(d)
		return p
	}
	short := next != nil && next.lane() == shortLane
	signals := pending(&s.signals.urgent) || s.canOpen() && !s.suspect(usable[0])
	if !signals && (!short || late != nil) {
		if p := s.draftCopy(d, paths); p != nil {
			return s.finishProxied(d, p)
		}
	}
	if short || signals {
		s.reviewRequests(paths)
	}
	datagrams := s.datagramsDue(paths, next, short || signals)
	if datagrams || signals || short {
		p := s.urgentPath(paths, short || signals)
		if p == nil {
			return nil
		}
		s.pipes.proxy.waited.Count(s.wait(p) > pressedWait, pressedMemory)
		s.addUrgent(d, datagrams, signals, short)
		d.cover = s.coverFor(d, paths)
		return s.finishProxied(d, p)
	}
	if p := s.onTrial(); p != nil && s.paced(p) {
		s.route.trialDebt -= MaxPacket
		s.addFiller(d)
		return p
	}
	if next == nil || s.awaitsRation() {
		return nil
	}
	return s.draftLong(d, paths)
}

// datagramsDue reports whether the next packet takes datagrams. ride says that an urgent one leaves anyway.
func (s *Session) datagramsDue(paths []*path, next *Stream, ride bool) bool {
	s.dropStaleDatagrams()
	switch {
	case s.datagrams.len() == 0 || s.yielding():
		return false
	case next != nil && (s.overloaded() || !s.datagramsFirst()):
		return false
	}
	full := s.datagrams.waiting > MaxPacket/2
	return ride || full || s.roomy(paths) || s.due(s.pipes.proxy.urgentAt+s.rounds(callGathering))
}

// addUrgent fills the draft with datagrams, signals and short flights.
func (s *Session) addUrgent(d *draft, datagrams, signals, short bool) {
	d.limit = MaxPacket - wire.MinHint - roomForDate
	if datagrams {
		s.addPieces(d)
		d.lane = datagramLane
	}
	if signals {
		if s.canOpen() {
			s.openNext()
		}
		s.addSignals(d, &s.signals.urgent)
	}
	if (short || signals) && !s.yielding() {
		s.addFlights(d, true)
	}
	d.limit = MaxPacket

	s.pipes.proxy.urgent.Add(s.now, len(d.bytes)+framing)
	s.pipes.proxy.urgentAt = s.now
	if datagrams || len(s.streams) > 1 {
		s.keepApart()
	}
}

// draftLong fills the draft with long flights and returns its path, or nil.
func (s *Session) draftLong(d *draft, paths []*path) *path {
	p := s.longPath(paths)
	if p == nil {
		return nil
	}
	p.pipe.bulkTo = p.next + 1
	d.limit = MaxPacket - wire.MinHint
	s.addFlights(d, false)
	d.limit = MaxPacket
	return s.finishProxied(d, p)
}

// addFlights adds the bytes of streams in turn, for as long as they are short flights or else long ones.
// The caller restores the draft's limit.
func (s *Session) addFlights(d *draft, short bool) {
	d.limit -= s.trim()
	for d.room() >= leastFrameRoom {
		switch st, late := s.nextProxied(); {
		case st == nil || (st.lane() == shortLane) != short:
			return
		case late != nil:
			late.servedLate(st, st.addData(d))
		default:
			s.turns.served(st, st.addData(d))
		}
	}
}

// finishProxied adds to a packet on p all else that can ride in it, and returns p.
// The client's receipts go in each, since any one may wait behind a hole.
func (s *Session) finishProxied(d *draft, p *path) *path {
	if d.room() >= roomForReceipts && (s.config.Role == Client || s.receiptsRide(p)) {
		s.addReceipts(d, p)
	}
	if d.lane == datagramLane {
		s.addDate(d)
	}
	s.addHint(d, s.pathHints(p))
	s.charge(p, len(d.bytes))
	return p
}
