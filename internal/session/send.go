package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// Packet describes what PollPacket wrote.
type Packet struct {
	Path PathID
	// Number grows on each path and is never reused, so the join takes it as
	// the nonce. Some numbers are skipped.
	Number uint64
	Len    int
	Care   steer.Care // for its relay
}

// draft is a packet being filled.
type draft struct {
	bytes   []byte
	limit   int
	asks    bool
	pings   bool
	filler  bool
	bulk    bool
	lane    lane
	cover   cover
	awaited bool // it is part of a page, or the end of a transfer
	repair  int  // of its bytes on the wire
	haste   rate.Haste
	dated   bool // it has a receipt, and so the time
	block   *block
	first   content
	more    []content
}

func (d *draft) room() int { return d.limit - len(d.bytes) }

func (d *draft) carry(c content) {
	if d.first == (content{}) {
		d.first = c
	} else {
		d.more = append(d.more, c)
	}
	d.asks = true
}

// pad ends the packet with n bytes that mean nothing.
func (d *draft) pad(n int) { d.bytes = append(d.bytes, make([]byte, min(n, d.room()))...) }

func (d *draft) ping() {
	d.bytes = wire.Append(d.bytes, wire.TypePing)
	d.asks, d.pings = true, true
}

// PollPacket writes the next packet to send to buf, which holds at least
// MaxPacket bytes. It reports false if there is nothing to send yet.
func (s *Session) PollPacket(now Time, buf []byte) (Packet, bool) {
	s.now, s.wakeAt = now, Never
	d := draft{bytes: buf[:0], limit: MaxPacket - s.trim(), lane: noLane}
	p := s.continueRun(&d)
	d.limit = MaxPacket
	if p == nil {
		usable := s.usable(s.route.usable[:0])
		if len(usable) > 0 {
			s.control = s.uplink(usable[0].uplink).control
		}
		if p = s.draftNext(&d, usable); p == nil {
			p = s.draftAdded(&d)
		}
		if p == nil {
			return Packet{}, false
		}
	}
	if !p.probed {
		p.owedAt = Never
	}
	packet := Packet{Path: p.id, Len: len(d.bytes)}
	if p.feed != nil {
		packet.Care = s.care(p, &d)
		p.feed.testimony.order(len(d.bytes)+overhead, packet.Care)
	}
	packet.Number = s.record(p, &d)
	return packet, true
}

// draftNext fills the draft and returns its path, or nil. Answers go before payload,
// except on a new pipe, where a lost one would hold up the streams that wait for it.
func (s *Session) draftNext(d *draft, usable []*path) *path {
	if s.newPipe(usable) {
		if p := s.draftPayload(d, usable); p != nil {
			return p
		}
	}
	if p, probe := s.answerPath(usable); p != nil {
		s.draftAnswer(d, p, probe)
		return p
	}
	return s.draftPayload(d, usable)
}

// draftAnswer makes a packet of receipts, probes and lazy signals. These are
// small and few, and no window or pacer holds them back.
func (s *Session) draftAnswer(d *draft, p *path, probe bool) {
	if probe || s.asksAlong(p) {
		d.ping()
		s.probed(p)
	} else if s.config.Role == Client && !s.watching(p) {
		d.ping() // no probe will follow, and a frozen path's 3 s run from any packet
	}
	// A lazy signal that never found room would call for one packet after another.
	d.limit -= signalSize
	s.addReceipts(d, p)
	d.limit += signalSize
	s.addLazySignals(d, p, s.lazyDelay()/2)
	if probe && s.config.Role == Client && s.congestion.backoff > 0 {
		s.addRequests(d)
	}
	s.addHint(d, s.loadHints()|s.pathHints(p))
	if probe || len(d.bytes) == 0 {
		d.pad(1 + s.random.IntN(16))
	}
}

// asksAlong reports whether an answer on p should be a question too.
func (s *Session) asksAlong(p *path) bool {
	if !p.health.Delivering() {
		return !s.Congested() || s.now >= p.probeAt
	}
	// Only a round trip tells packets that are late from a clock that has stood; see measure.
	if p.Resends && s.route.inbound.waited >= lateDatagram && !p.health.Silent() {
		return true
	}
	// Beside a long queue, a path that was never measured may be a way round it.
	return p.receipted == 0 && !p.health.Silent() && s.congestion.queue > rate.LongQueue
}

// work is a kind of payload, most urgent first.
type work uint8

const (
	workCall work = iota
	workDatagram
	workRepair
	workSignal
	workFiller
	workStream
	workNone
)

// draftPayload fills the draft with the most urgent payload, and returns the
// path for it, or nil.
func (s *Session) draftPayload(d *draft, usable []*path) *path {
	yielding := s.yielding()
	if yielding && s.config.Role == Client {
		return nil
	}
	if len(usable) == 0 {
		return s.draftReinjection(d, usable, s.turns.peek() != nil)
	}
	if p := s.followFiller(d); p != nil {
		return p
	}
	s.blocks.on, s.turns.ordered = s.protecting(usable), usable[0].SelfPaced
	s.turns.steered = usable[0].steered() || steeredMajority(usable)
	s.reviewProxied()
	if s.turns.proxied {
		return s.draftProxied(d, usable)
	}
	s.turns.crawling = s.pace() < crawl
	if s.turns.ordered {
		s.reviewBacklog(usable)
	}
	next := s.turns.peek()
	if yielding {
		next = nil
	} else if s.turns.ordered || !s.allFreeze {
		if p := s.draftReinjection(d, usable, next != nil); p != nil {
			return p
		}
		if p := s.hurried(); p != nil && s.paced(p) {
			s.addFiller(d)
			return p
		}
		if s.turns.ordered && !s.allFreeze {
			next = s.passBlockedTurn(usable, s.turns.peek())
		}
	}
	s.closeBlocks(usable, next)
	kind := s.nextWork(usable, next)
	if kind == workNone {
		return nil
	}
	l := noLane
	switch kind {
	case workDatagram:
		l = datagramLane
	case workSignal:
		l = shortLane
	case workStream:
		l = next.lane()
	}
	protect := l != noLane && s.blocks.on
	var p *path
	var follows bool // the last packet, in a train
	h, ahead, bulk := s.haste(kind, l, next), s.urgentAhead(), false
	switch {
	case kind == workFiller:
		if h, ahead = rate.Unhurried, 0; s.onTrial().SelfPaced || s.admits(rate.Awaited) {
			p = s.onTrial()
		}
	case (kind == workStream || kind == workRepair) && s.trainPath(usable) != nil:
		p, follows = s.route.train.path, true
		d.limit -= wire.MinHint
	case kind == workCall:
		p = s.callPath(usable)
	default:
		c := usable[0].sender.choose(s, usable, payload{work: kind, lane: l, stream: next, haste: h, protect: protect})
		p, protect, bulk = c.path, c.protect, c.bulk
	}
	if p != nil && p.steered() && h == rate.Urgent {
		ahead = max(ahead, steeredLead)
	}
	if p == nil || !bulk && !follows && !s.pacedAhead(p, ahead) {
		return nil
	}

	d.haste, d.bulk = h, h != rate.Urgent
	d.lane, d.awaited = l, kind == workStream && (next.class() < bulkClass || l == flightLane)
	// A carrier that resends keeps a packet through any outage. A receipt has the
	// time on it, by which the peer can tell; see dropLateDatagrams.
	dated := p.Resends && (kind == workCall || kind == workDatagram || kind == workRepair && s.repairDue().lane == datagramLane)
	switch {
	case kind == workFiller:
		s.route.trialDebt -= MaxPacket
		s.addFiller(d)
		s.couple(d, p)
		return p
	case kind == workCall:
		s.call.path = p
		s.addCall(d)
		s.addLazySignals(d, p, callPause)
	case kind == workRepair:
		s.addRepair(d)
	case protect:
		s.addSource(d, kind, l)
	case dated:
		d.limit -= roomForDate
		s.addFrames(d, kind, l)
		d.limit += roomForDate
	default:
		s.addFrames(d, kind, l)
	}
	if d.room() >= roomForReceipts && s.receiptsRide(p) {
		s.addReceipts(d, p)
	}
	if dated {
		s.addDate(d)
	}
	d.limit = MaxPacket
	s.addHint(d, s.couple(d, p)|s.pathHints(p))
	if bulk {
		s.chargeRun(d)
		return p
	}
	if kind == workCall || kind == workStream && next.class() == 0 && len(s.streams) > 1 {
		s.route.run.urgentAt = s.now
	}
	s.charge(p, len(d.bytes))
	return p
}

// haste returns how soon the next packet is wanted, or one that waits behind it.
func (s *Session) haste(kind work, l lane, next *Stream) rate.Haste {
	switch {
	case kind == workRepair && s.repairDue().lane == flightLane:
		return rate.Awaited
	case kind == workRepair, l == shortLane, s.turns.classes[0].Len() > 0, kind == workDatagram && s.datagrams.sparseIsNext():
		return rate.Urgent
	case l != noLane && s.blocks.on, kind == workStream && next.class() <= 1:
		return rate.Awaited
	}
	return rate.Unhurried
}

func (s *Session) addFiller(d *draft) {
	d.filler = true
	d.ping()
	d.pad(d.room() - s.random.IntN(64))
}

func (s *Session) nextWork(usable []*path, next *Stream) work {
	s.dropStaleRepair() // first, since it can finish a datagram of which a piece still waits
	s.dropStaleDatagrams()
	datagrams := s.datagrams.len() > 0 && !s.yielding()
	signals := pending(&s.signals.urgent) || s.canOpen() && !s.suspect(usable[0])
	switch {
	case (next == nil || s.datagramsFirst()) && s.callDue():
		return workCall
	case datagrams && (next == nil || s.datagramsFirst()):
		return workDatagram
	case s.repairNext(next, signals):
		return workRepair
	case signals:
		return workSignal
	case (next == nil || next.class() > 0) && s.onTrial() != nil:
		return workFiller
	case next != nil && !s.awaitsRation():
		return workStream
	}
	return workNone
}

// allowanceWindow keeps TCP from spending a whole freeze allowance on segments
// behind a lost one, which the peer then never gets to read.
const allowanceWindow = 3 * MaxPacket

// lifeline reports whether p is a client's only way back after an outage, and
// may freeze. The client speaks first, and an upload would spend the whole
// allowance before the exit could say anything, even where new relays are.
func (s *Session) lifeline(p *path) bool {
	if s.config.Role != Client || p.health.Proven() || !s.allFreeze && len(s.paths) == 1 && s.route.rtt == 0 {
		return false
	}
	return !slices.ContainsFunc(s.paths, func(o *path) bool { return !o.closed && o.receipted > 0 && o.health.Delivering() })
}

// allowed reports whether the account's limit and a censor's allowance let a packet onto p now.
func (s *Session) allowed(p *path) bool {
	return !p.blocked && !s.limited() && (p.receipted > 0 || p.inflight < allowanceWindow || !s.lifeline(p)) // a receipt will make room
}

// limited reports whether the account's limit holds packets back.
func (s *Session) limited() bool { return !s.output.Ready(s.now) && !s.due(s.output.Wake(s.now)) }

// paced reports whether the pacers do too.
func (s *Session) paced(p *path) bool { return s.pacedAhead(p, 0) }

// pacedAhead is paced for a packet that may go so far ahead of the controller's pacer.
func (s *Session) pacedAhead(p *path, ahead time.Duration) bool {
	return s.allowed(p) && p.sender.ready(s, p, ahead)
}

// trim returns how much of a packet a stream's bytes leave unused.
func (s *Session) trim() int {
	if !s.turns.ordered {
		return 0
	}
	return s.config.Trim
}

// leastFrameRoom is the least that is worth filling with a stream's bytes.
const leastFrameRoom = 48

// addFrames fills the draft with datagrams, or with signals and the bytes of
// streams in that lane.
func (s *Session) addFrames(d *draft, kind work, l lane) {
	if kind == workDatagram {
		s.addPieces(d)
		return
	}
	if kind == workSignal {
		for n := 0; s.canOpen() && (n == 0 || s.turns.crawling && n < MaxPacket/crawlPiece); n++ {
			s.openNext()
		}
		s.addSignals(d, &s.signals.urgent)
	}
	if trim := s.trim(); kind == workStream && trim > 0 {
		d.limit -= trim
		defer func() { d.limit += trim }()
	}
	for d.room() >= leastFrameRoom {
		st := s.turns.peek()
		if st == nil || st.lane() != l && (s.blocks.on || !s.turns.crawling) {
			return
		}
		limit := d.limit
		if s.turns.crawling && s.turns.rivals() && !st.request() {
			d.limit = min(limit, len(d.bytes)+crawlPiece)
		}
		s.turns.served(st, st.addData(d))
		d.limit = limit
	}
}
