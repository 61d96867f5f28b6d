package standby

import "larchway.example/larchway/internal/join"

// Handle takes a message from another exit, and returns the reply if there is
// one. It may keep m.Routes. A Primary may learn from it that the client has
// taken over elsewhere; its role then changes, and the caller must abort the
// session's streams.
func (l *Ledger) Handle(now Time, self Self, from uint16, m *Message) (reply Message, ok bool) {
	if !l.Believes(from, m) {
		return reply, false
	}
	return l.apply(now, self, from, m)
}

// apply is Handle for a message that is known to be genuine.
func (l *Ledger) apply(now Time, self Self, from uint16, m *Message) (reply Message, ok bool) {
	switch {
	case m.Kind == Ack, m.Kind == Refill:
		l.answered(now, from, m)
		return reply, false
	case m.Kind == Fence:
		l.supersede(now, m.Epoch, m.Mandate)
		return reply, false
	case m.Boot != self.Boot:
		return reply, false
	case m.Mandate != nil && l.secondHand && l.role == Copy && m.Kind != Deposit && m.Epoch == l.epoch:
		*l = NewLedger(l.session)
	}

	switch {
	case m.Epoch < l.latest():
		return l.Fence(), true
	case m.Kind == Deposit:
		l.takeDeposit(now, m)
		return reply, false
	case m.Epoch == l.epoch && (l.role != Copy || m.Generation < l.generation || from != l.source):
		return reply, false // overtaken by an End or a later generation, or not this epoch's primary
	}

	reply = Message{Kind: Ack, Session: l.session, Epoch: m.Epoch, Generation: m.Generation, Sequence: m.Sequence}
	current := m.Epoch == l.epoch && m.Generation == l.generation
	switch {
	case m.Kind == End:
		l.replace(from, m)
		l.bury(now, m.Cause)
		return Message{}, false
	case current && m.Sequence <= l.sequence:
		return reply, true // a repeat
	case m.Kind == Full:
		l.replace(from, m)
	case current && m.Sequence == l.sequence+1 && !l.sealed:
		l.streams.raiseAll(m.Streams)
		for _, stream := range m.Gone {
			l.streams.remove(stream)
		}
	default:
		reply.Kind = Refill
		return reply, true
	}
	l.started = m.Started
	l.sequence, l.expiry, l.routes = m.Sequence, m.expiry(now), m.Routes
	return reply, true
}

func (l *Ledger) replace(from uint16, m *Message) {
	*l = Ledger{session: l.session, account: m.Account, role: Copy, epoch: m.Epoch, generation: m.Generation, source: from}
	l.mandate = m.Mandate
	l.streams.raiseAll(m.Streams)
}

// Source returns the primary that feeds a copy, if the ledger is one that has not expired.
func (l *Ledger) Source(now Time) (exit uint16, ok bool) {
	return l.source, l.role == Copy && !l.expired(now)
}

// Notice returns what tells a copy's client that the primary is lost, and the ways to that client.
func (l *Ledger) Notice() (join.Notice, []Route) {
	return join.Notice{Session: l.session, Epoch: l.epoch, Generation: l.generation}, l.routes
}
