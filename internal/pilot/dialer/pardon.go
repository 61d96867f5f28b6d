package dialer

import (
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/ways"
)

// Where UDP is blocked, each try of it goes to the best relay that is free, and fails. Were that held against
// the relay, the client's dials over TCP would go to those that nobody vouches for. See journal/arriving-without-udp.md.

// pardoned reports whether a way over TCP leads to a relay that the fleet vouches for, and that has only failed over UDP.
func (s *Situation) pardoned(way ways.Way) bool {
	if overUDP(way.Kind) || !s.History.lastOverUDP[way.Place()] || s.answered(carrier.QUIC) {
		return false
	}
	if e := s.History.Record.At(s.Now, way.Place()); e != nil && (e.Outcome != dial.Unreachable || !overUDP(e.Kind)) {
		return false
	}
	return s.worksSomehow(way.Addr) && !s.SingledOut(way.Addr) && !s.Directory.Advice(way.Addr, way.Kind).Verdict.Bad()
}

// udpWasTried reports whether some dial over UDP went to a relay that is not known to be blocked.
func (s *Situation) udpWasTried() bool {
	for place := range s.History.lastOverUDP {
		if !s.SingledOut(place.Addr) {
			return true
		}
	}
	return false
}
