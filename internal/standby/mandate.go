package standby

import "larchway.example/larchway/internal/join"

// Any exit may learn a session's id, and one that is seized could claim to be its new primary. So the
// client signs a mandate for each primary, and every message that begins or ends something carries it.
// A ledger believes no such message without one.

// Appoint gives a primary its mandate. Until then it sends nothing about the session.
func (l *Ledger) Appoint(self Self, m *join.Mandate) {
	if l.role == Primary && l.mandate == nil && m.Epoch == l.epoch && m.Exit == self.ID {
		l.mandate = m // if it is forged, no standby will take the client's own session
	}
}

// Believes reports whether the ledger would act on a message from that exit, for all that its mandate shows.
func (l *Ledger) Believes(from uint16, m *Message) bool {
	return l.authentic(from, m) && !m.lacksMandate()
}

// authentic reports whether m has no mandate, or the right one. Any exit may pass on a Fence or a Deposit.
func (l *Ledger) authentic(from uint16, m *Message) bool {
	switch d := m.Mandate; {
	case d == nil:
		return true
	case d.Epoch != m.Epoch, d.Exit != from && m.Kind != Fence && m.Kind != Deposit:
		return false
	default:
		return l.role != Primary && l.mandate != nil && *d == *l.mandate || d.Verify(l.session)
	}
}

func (m *Message) lacksMandate() bool { return m.Mandate == nil && m.Kind.carriesMandate() }

// Fence returns word of the latest epoch that the ledger knows to have opened.
func (l *Ledger) Fence() Message {
	return Message{Kind: Fence, Session: l.session, Epoch: l.latest(), Mandate: l.mandate}
}

func (l *Ledger) latest() uint32 {
	if l.role == Tombstone && l.cause == Superseded {
		return l.epoch + 1
	}
	return l.epoch
}
