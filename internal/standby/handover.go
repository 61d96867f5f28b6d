package standby

// Bequest returns what a Copy or a Tombstone knows as a record, and whose it
// is. Handling that gives the same to the process that succeeds this one.
func (l *Ledger) Bequest(now Time) (from uint16, m Message, ok bool) {
	m = l.message(End)
	m.Cause, m.Streams = l.cause, l.streams.from(0)
	switch {
	case l.role != Copy:
	case l.expired(now):
		m.Cause = Expired
	default:
		m.Kind, m.Remaining = Full, max(l.Expiry()-now-clockSlack, 0)
		m.Started, m.Routes = l.started, l.routes
	}
	return l.source, m, l.role == Copy || l.role == Tombstone
}
