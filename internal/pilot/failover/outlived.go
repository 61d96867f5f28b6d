package failover

import (
	"cmp"
	"time"

	"larchway.example/larchway/internal/session"
)

// A session that waits for silent exits has not lost its carriers. If it then does, its five minutes
// begin again. An exit that was paused or cut off from the relays grants that, if it
// can tell. The client cannot be sure of it, so it calls before each deadline in turn.

// oneCall is how near two deadlines are when the call for the later begins in time for both.
const oneCall = 5 * time.Second

// outlived is what an absence knows of carriers that outlived its start.
type outlived struct {
	began    Time // when the wait did, once that has been redated
	stranded bool // there is no carrier
	redated  Time // when the last of them was lost, or zero
	returned Time // when one last came back in time, or zero
	overtime bool // the deadline that runs from the exit's last word has passed
}

// planOutlived dates the loss of the last carrier, if the session was waiting by then.
func (s *Session) planOutlived(now Time) {
	o := &s.outlived
	switch {
	case s.lapsed:
	case !s.waiting:
		*o = outlived{stranded: s.m.stranded(now)}
	case o.stranded && !s.m.stranded(now) && now < cmp.Or(o.began, s.lost)+lapseAfter: // or a flapping link would keep it for ever
		o.stranded, o.returned = false, now
	case !o.stranded && s.m.stranded(now):
		at := max(s.m.host.Worked()+session.LongestAbsence-lapseAfter, s.m.answers.ponged)
		if !s.missed {
			at = max(at, now) // an idle client asks its relays too seldom to know
		}
		o.stranded = true
		if at > s.lost {
			o.began, s.lost, o.redated = cmp.Or(o.began, s.lost), at, at
		}
	case o.redated > 0 && !o.overtime:
		o.overtime = s.m.host.Due(now, s.LastCall())
	}
}

// reprieve returns the later of the two deadlines while the earlier is still to come, or else zero.
func (s *Session) reprieve() Time {
	if s.outlived.redated == 0 || s.LastCall() == s.lapseAt() {
		return 0
	}
	return s.lapseAt()
}
