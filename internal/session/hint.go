package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// loadHints returns what an exit says of its load in each answer.
func (s *Session) loadHints() (bits byte) {
	if s.config.Role == Exit && s.congestion.backoff > 0 {
		bits |= wire.HintOverloaded
	}
	if s.config.Role == Exit && s.turns.peek() != nil {
		bits |= wire.HintBacklog
	}
	return bits
}

// addHint ends the packet with those bits and any report of trains, as far as they fit.
func (s *Session) addHint(d *draft, bits byte) {
	h := wire.Hint{Bits: bits}
	if t := &s.answer.trains; t.Bytes > 0 && d.dated && d.room() >= wire.MaxHint {
		h = wire.Hint{Bits: bits | wire.HintTimed, Bytes: uint64(t.Bytes), Micros: uint64(t.Took.Microseconds())}
		*t = rate.Train{}
	}
	if h.Bits != 0 && d.room() >= wire.MinHint {
		d.bytes = h.Append(d.bytes)
	}
}

// takeHint takes the hint of a packet of that size. If the packet before it on
// its path has arrived, gap is how long ago, and otherwise Never.
func (s *Session) takeHint(p *path, h wire.Hint, size int, gap time.Duration) {
	if s.config.Role == Client && p.SelfPaced && h.Bits&wire.HintProxied != 0 {
		p.pipe.proxy.toldTo = s.now + proxiedMemory
	}
	if s.config.Role == Client && h.Bits&wire.HintOverloaded != 0 {
		s.congestion.overloadedTo = s.now + overloadedMemory
	}
	if s.config.Role == Client && h.Bits&wire.HintBacklog != 0 {
		s.congestion.backlogTo = s.now + overloadedMemory
	}
	if t := &s.answer.trains; h.Bits&wire.HintFollows != 0 && gap != Never {
		t.Bytes, t.Took = t.Bytes+float64(size+overhead), t.Took+gap
	}
	if h.Bits&wire.HintTimed != 0 && h.Micros < uint64(time.Minute.Microseconds()) {
		s.control.Timed(s.now, rate.Train{Bytes: float64(h.Bytes), Took: time.Duration(h.Micros) * time.Microsecond})
	}
}
