package standby

// Bequest returns what a Copy or a Tombstone knows as a record, and whose it
// is. Inherit gives the same to the process that succeeds this one.
func (l *Ledger) Bequest(now Time, self Self) (from uint16, m Message, ok bool) {
	m = l.message(End)
	m.Boot, m.Cause, m.Streams = self.Boot, l.cause, l.streams.from(0)
	switch {
	case l.role != Copy:
	case l.expired(now):
		m.Cause = Expired
	default:
		m.Kind, m.Remaining = Full, max(l.Expiry()-now-clockSlack, 0)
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
	l.Handle(now, self, from, &m)
}
