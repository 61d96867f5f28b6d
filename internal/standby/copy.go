package standby

// Handle takes a message from another exit, and returns the reply if there is
// one. It does not keep m. A Primary may learn from it that the client has
// taken over elsewhere; its role then changes, and the caller must abort the
// session's streams.
func (l *Ledger) Handle(now Time, self Self, from uint16, m *Message) (reply Message, ok bool) {
	switch m.Kind {
	case Ack, Refill:
		l.answered(from, m)
		return reply, false
	case Fence:
		l.supersede(now, m.Epoch)
		return reply, false
	}

	latest := l.epoch
	if l.role == Tombstone && l.cause == Superseded {
		latest++
	}
	switch {
	case m.Boot != self.Boot:
		return reply, false
	case m.Epoch < latest:
		return Message{Kind: Fence, Session: l.session, Epoch: latest}, true
	case m.Epoch == l.epoch && (l.role != Copy || m.Generation < l.generation):
		return reply, false // overtaken by an End, or by a later generation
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
	case current && m.Sequence == l.sequence+1:
		l.streams.raiseAll(m.Streams)
		for _, stream := range m.Gone {
			l.streams.remove(stream)
		}
	default:
		reply.Kind = Refill
		return reply, true
	}
	l.sequence, l.expiry = m.Sequence, now+m.Remaining+clockSlack
	return reply, true
}

func (l *Ledger) replace(from uint16, m *Message) {
	*l = Ledger{session: l.session, account: m.Account, role: Copy, epoch: m.Epoch, generation: m.Generation, source: from}
	l.streams.raiseAll(m.Streams)
}
