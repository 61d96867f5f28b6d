package session

import "time"

// Repair spares a flight a round trip now and then, and takes its room from bulk. Where short
// flights, calls and receipts nearly fill the link, it can only take room from those, and the
// queue that follows costs each of them far more.

const (
	// Repair has its whole share while they take up to lightLoad of the link, and leastSpare of it from fullLoad on.
	lightLoad, fullLoad, leastSpare = 0.45, 0.8, 0.02
	// On an idle link, short flights accept only idleRisk. That is not worth the
	// bytes for one under tinyFlight, which is most often a heartbeat or a stream's end.
	idleRisk, tinyFlight = 0.00003, 256
	loadSpan             = 1500 * time.Millisecond
)

// load returns how much of a packet of that size cannot yield to repair.
func (d *draft) load(size int) int {
	if d.bulk || d.filler {
		return 0
	}
	return max(size-d.repair, 0)
}

// repairRate returns the bytes a second that repair may take, if that share of an idle link is its due.
func (s *Session) repairRate(share float64) float64 {
	whole := s.control.Rate()
	load := float64(s.blocks.load.Within(s.now, loadSpan)) / loadSpan.Seconds() / whole
	return share * whole * min(max((fullLoad-load)/(fullLoad-lightLoad), leastSpare), 1)
}

// hasRoomToSpare reports whether more repair for b would take the place of nothing else, on a link that needs it.
func (s *Session) hasRoomToSpare(b *block) bool {
	idle := s.now > s.route.run.at+s.rtt() && !s.Backlogged() && s.risk(b.lane) == risks[b.lane]
	return idle && b.lane == shortLane && b.encoder.Size() >= tinyFlight && !s.saving && s.control.Loss().Measured() > heavyLoss
}
