package explore

import (
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

const now = time.Hour

var clientKey = join.NewSessionKey([32]byte{})

func self(s *state, exit uint8) standby.Self {
	return standby.Self{ID: uint16(exit), Boot: uint64(s.boots[exit]) + 1}
}

// A cause is all that decides a step's effect on one ledger. Most steps repeat
// a cause from some other state, so effects are remembered.
type cause struct {
	step
	ledger ledgerID
	boots  [exits]uint8
	count  uint8 // the link's number, or the byte's
}

type effect struct {
	ledger    ledgerID
	sent      []messageID
	opened    bool
	started   bool
	confirmed uint8
}

// act gives an exit's ledger an input, and then does what a real exit does
// after each: it sends records, announces its standby, and confirms.
func (x *search) act(s *state, st step, count uint8, input func(l *standby.Ledger, send func(uint16, standby.Message))) {
	exit := st.exit
	c := cause{st, s.ledgers[exit], s.boots, count}
	e, known := x.effects[c]
	if !known {
		before := x.ledgers.values[c.ledger]
		l := before.Clone()
		post := func(m message) { e.sent = append(e.sent, messageID(x.messages.add(m))) }
		send := func(to uint16, m standby.Message) { post(message{kind: record, from: exit, to: uint8(to), standby: m}) }
		input(&l, send)
		for to, m, ok := l.Poll(now); ok; to, m, ok = l.Poll(now) {
			send(to, m)
		}
		if a := l.Announcement(); a.Generation > before.Announcement().Generation {
			post(message{kind: announce, from: exit, to: uint8(a.Exit), epoch: uint8(l.Epoch()), generation: uint8(a.Generation)})
			if x.flaw == ConfirmBeforeEcho {
				l.Echo(a.Generation)
			}
		}
		if p := l.Pledged(); p.Serial > 0 && (p != before.Pledged() || l.Epoch() != before.Epoch()) {
			post(message{kind: word, epoch: uint8(l.Epoch()), pledge: p})
			if x.flaw == ReleaseBeforeEcho {
				l.EchoRelease(p.Serial)
			}
		}
		e.started = st.action == start && (l.Start(request) || x.flaw == StartBeforeRecord)
		for _, f := range l.Confirmable() {
			e.confirmed = uint8(f.Delivered)
		}
		e.opened = l.Role() == standby.Primary && (before.Role() != standby.Primary || before.Epoch() != l.Epoch())
		e.ledger = ledgerID(x.ledgers.add(l))
		x.effects[c] = e
	}

	s.ledgers[exit], s.network = e.ledger, x.with(s.network, e.sent...)
	epoch := uint8(x.ledgers.values[e.ledger].Epoch())
	if e.opened {
		if s.requested[epoch] {
			s.broken = twice
		}
		s.requested[epoch], s.links[exit] = true, 0
	}
	if e.started {
		if s.performed {
			s.broken = twice
		}
		s.performed, s.sentIn[epoch] = true, false
	}
	s.confirm(epoch, e.confirmed)
}

// confirm arrives at once, since a late or lost one would only ask less of a copy.
func (s *state) confirm(epoch, offset uint8) {
	if offset > s.received[epoch] {
		s.broken = aboveReceived
	}
	if epoch == s.epoch && !s.seeking {
		s.confirmed = max(s.confirmed, offset)
	}
}

func (x *search) deliver(s *state, id messageID) {
	m := &x.messages.values[id]
	if m.kind == announce {
		s.generation, s.standby = m.generation, m.to
		x.toPrimary(s, message{kind: echo, generation: m.generation})
		return
	}
	if m.kind == word {
		x.hearPledge(s, m.pledge)
		return
	}
	x.act(s, step{action: deliver, exit: m.to, message: id}, 0, func(l *standby.Ledger, send func(uint16, standby.Message)) {
		switch me := self(s, m.to); m.kind {
		case record:
			msg := m.standby
			if x.flaw == AnyBoot {
				msg.Boot = me.Boot
			}
			if reply, ok := l.Handle(now, me, uint16(m.from), &msg); ok {
				send(uint16(m.from), reply)
			}
		case open:
			if l.Commit(now, me, account, &join.Hello{Intent: join.Resume, Epoch: uint32(m.epoch), FirstStandby: x.firstStandby(m.epoch), FirstStream: request}, m.ticket) == standby.Opened {
				l.Heard(now + 5*time.Minute)
				l.Appoint(me, clientKey.Appoint(uint32(m.epoch), me.ID))
			}
		case released:
			if l.Epoch() == uint32(m.epoch) {
				l.EchoRelease(m.pledge.Serial)
			}
		case echo:
			if l.Epoch() == uint32(m.epoch) { // or the join's keys have gone with its epoch
				l.Echo(uint32(m.generation))
			}
		}
	})
}

// spent reports whether m can never again get as far as a ledger or the client.
func (x *search) spent(s *state, m *message) bool {
	switch m.kind {
	case record:
		return false
	case announce:
		return s.seeking || s.gone || m.epoch != s.epoch || m.generation <= s.generation
	case word:
		return s.seeking || s.gone || m.epoch != s.epoch || m.pledge.Serial <= uint32(s.serial)
	default:
		return m.boot != s.boots[m.to]
	}
}

func (x *search) toPrimary(s *state, m message) {
	m.to, m.boot, m.epoch = s.primary, s.ticketBoot, s.epoch
	s.network = x.with(s.network, messageID(x.messages.add(m)))
}

func (x *search) crash(s *state, exit uint8) {
	const blank = 0 // the first ledger in the table
	s.ledgers[exit], s.links[exit] = blank, 0
	s.boots[exit]++
	s.crashes++
}

func (x *search) upgrade(s *state, exit uint8) {
	from, m, _ := x.ledgers.values[s.ledgers[exit]].HandoverRecord(now, self(s, exit))
	x.crash(s, exit)
	l := standby.NewLedger(m.Session)
	l.Inherit(now, self(s, exit), from, m)
	s.ledgers[exit] = ledgerID(x.ledgers.add(l))
}

// choose gives the primary new links to both other exits, and makes it prefer one.
func (x *search) choose(s *state, exit, preferred uint8) {
	s.links[exit]++
	if s.links[exit] > 1 {
		s.changes++
	}
	x.act(s, step{action: choose, exit: exit, other: preferred}, s.links[exit], func(l *standby.Ledger, _ func(uint16, standby.Message)) {
		var peers []standby.Peer
		for e := range uint8(exits) {
			if e != exit {
				peers = append(peers, standby.Peer{ID: uint16(e), Boot: self(s, e).Boot, Link: uint64(s.links[exit]), Draining: e != preferred})
			}
		}
		l.Choose(self(s, exit), peers)
	})
}

// progress moves the upload of the exit's epoch, whose id is that epoch's number.
func (x *search) progress(s *state, exit uint8) {
	epoch := uint8(x.ledgers.values[s.ledgers[exit]].Epoch())
	s.bytes++
	s.received[epoch]++
	x.act(s, step{action: progress, exit: exit}, s.received[epoch], func(l *standby.Ledger, _ func(uint16, standby.Message)) {
		l.Progress(join.Final{Stream: uint64(epoch), Delivered: uint64(s.received[epoch])})
	})
	if x.flaw == ConfirmBeforeCopy {
		s.confirm(epoch, s.received[epoch])
	}
}

func (x *search) expire(s *state, exit uint8) {
	s.expiries++
	x.act(s, step{action: expire, exit: exit}, 0, func(l *standby.Ledger, send func(uint16, standby.Message)) {
		if to, m, ok := l.End(now, standby.Expired); ok {
			send(to, m)
		}
	})
}

func (x *search) judge(s *state, exit uint8, h join.Hello) join.Welcome {
	return x.ledgers.values[s.ledgers[exit]].Judge(now, self(s, exit), account, &h)
}

// greet is a Hello and its Welcome in one step. A Hello changes nothing, and the
// client only waits, so a late Welcome is the same as a late first packet.
func (x *search) greet(s *state, exit uint8) {
	h := join.Hello{Intent: join.Resume, Epoch: uint32(s.epoch), Ticket: join.Ticket{Boot: uint64(s.ticketBoot) + 1, Issued: uint64(now)}}
	switch {
	case s.seeking && x.flaw == AnyGeneration:
		h.Intent = join.Takeover
	case s.seeking:
		h.Intent, h.Generation = join.Takeover, uint32(s.generation)
	case s.epoch == 1 && x.flaw == RepeatStart:
		h = join.Hello{Intent: join.Start}
	}
	if s.generation == 0 && s.pledged {
		h.FirstStandby = x.firstStandby(s.epoch)
		if x.flaw == AnyRun {
			h.FirstStandby.Boot = self(s, exit).Boot
		}
	}
	switch w := x.judge(s, exit, h); {
	case w.Uncopied:
		x.startAgain(s, exit, h)
	case w.Verdict == join.Expired:
		x.checkStated(s, w)
		s.gone = true
	case w.Verdict == join.Accepted && s.seeking:
		x.checkStated(s, w)
		x.seal(s, exit, h)
		s.epoch++
		s.seeking, s.generation, s.standby, s.confirmed = false, 0, 0, 0
		x.join(s, exit, w)
	case w.Verdict == join.Accepted:
		x.join(s, exit, w)
	case s.seeking && s.generation > 0 && exit == s.standby && s.boots[exit] == 0:
		s.broken = lost
	}
}

func (x *search) join(s *state, exit uint8, w join.Welcome) {
	s.primary, s.ticketBoot = exit, s.boots[exit]
	x.toPrimary(s, message{kind: open, ticket: w.Ticket})
}

// checkStated asks more than the promise does: the exit's own offset must cover
// every confirm, where a real client would state the larger of the two.
func (x *search) checkStated(s *state, w join.Welcome) {
	var stated uint8
	for _, f := range w.Finals {
		if f.Stream == uint64(s.epoch) {
			stated = uint8(f.Delivered)
		}
	}
	switch {
	case stated < s.confirmed:
		s.broken = belowConfirm
	case stated > s.received[s.epoch]:
		s.broken = aboveReceived
	case s.confirmed > 0 && s.seeking:
		x.result.Takeovers++
	}
}
