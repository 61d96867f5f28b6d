package standby

// Bequest returns what a Copy or a Tombstone knows as a record, and whose it
// is. Inherit gives the same to the process that succeeds this one.
func (l *Ledger) Bequest(now Time, self Self) (from uint16, m Message, ok bool) {
	m = l.message(End)
	m.Boot, m.Cause, m.Streams = self.Boot, l.cause, l.streams.from(0)
	if l.role == Copy {
		m.Kind, m.Remaining = Full, max(l.Expiry()-now-clockSlack, 0)
		if l.expired(now) {
			m.Cause = Expired // but no Tombstone, since only its primary can say that the epoch is over
		}
		m.Started, m.Routes = l.started, l.routes
		if l.sealed {
			m.Sequence = 0 // which no Delta follows
		}
	}
	return l.source, m, l.role == Copy || l.role == Tombstone
}

// Inherit takes a Bequest.
func (l *Ledger) Inherit(now Time, self Self, from uint16, m Message) {
	if m.Boot == 0 {
		m.Sequence = 0 // it is from a release that did not tell of seals
	}
	m.Boot = self.Boot
	if _, taken := l.Handle(now, self, from, &m); taken && m.Kind == Full && m.Cause == Expired && l.generation == m.Generation && l.sequence == m.Sequence {
		l.expiry = now
	}
}
