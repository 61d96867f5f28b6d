package failover

import (
	"time"

	"larchway.example/larchway/internal/join"
)

// An exit that is stopping takes no new session, and one open stream can keep it for its whole drain time.
// If no other exit starts the next session, new streams go back to it meanwhile.

const (
	// overtimeAfter lets an exit that nobody is using stop first, since a new stream would keep it.
	overtimeAfter = 3500 * time.Millisecond
	// overtimeMargin before the deadline, a stream had better wait for the exit's return than be reset.
	overtimeMargin = 2 * time.Second
)

// overtime is the part of an exit's drain in which it may be given new streams.
type overtime struct {
	from, until Time
	on          bool
}

func (s *Session) beginOvertime(now Time, n join.Drain) {
	if s.overtime = (overtime{}); !n.Unhurried() {
		s.overtime = overtime{from: now + overtimeAfter, until: now + n.Within - overtimeMargin}
	}
}

func (s *Session) planOvertime(now Time) {
	o := &s.overtime
	o.on = s.Leaving && s.m.Lead().TurnedAway() && s.m.host.Due(now, o.from) && !s.m.host.Due(now, o.until)
}

// doubtLeaver holds new streams back until the exit has answered, since it stops once it has had none for a while.
func (s *Session) doubtLeaver(now Time) {
	if s.overtime.on && s.notice.rumoured == 0 {
		s.notice.rumoured = now
		s.Core.HoldNew(true)
		s.Core.Probe(now)
	}
}
