package dialer

import (
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

// A hop's users have deadlines of their own, which are earlier than the hop's if their lines failed first.
// The hop cannot know them. So it never leaves its gates untried for long, not even to save for its own last call.
// Those dials go over TCP, which the fewest networks block.

const (
	// hopEvery is what an outage of 280 s leaves before a user's last dials.
	hopEvery = 20 * time.Second
	// hopLooks are made while it saves, the last of them lastHopLook before its deadline. The first takes no place from the call.
	hopLooks, lastHopLook = 3, 28 * time.Second
)

// lookForUsers times a hop's dials, once the quick ones are over. One over UDP goes between them only when that is overdue.
func (s *Situation) lookForUsers(w *want) {
	if !s.Hop || s.History.attempts < quickDials {
		return
	}
	kind := s.kindOver(carrier.TCP)
	due := max(s.Now, s.History.lastOf[kind]+hopEvery)
	at := s.Pool.Budget.AffordsAt(due, dial.Use{Dial: true, Probe: s.parked()})
	if other, overdue := s.overdueKind(); !overdue || other == kind || at < w.notBefore {
		w.notBefore, w.Dial.Kind, w.Dial.Patience = at, kind, max(singleShot, s.roundTrip()*5/4)
	}
}

// hopLook returns the time of a hop's next dial while it saves, or pool.Never.
func (s *Situation) hopLook() Time {
	last := s.aim() - lastHopLook
	for at := last - (hopLooks-1)*hopEvery; s.Hop && at <= last; at += hopEvery {
		if s.History.last < at && s.Now < at+hopEvery/2 {
			return at
		}
	}
	return pool.Never
}
