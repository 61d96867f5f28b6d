package directory

import (
	"time"

	"larchway.example/larchway/internal/fleet"
)

// MoveGap is the least time between two moves of one relay. Each is sent to every
// exit and to all of the relay's users, and a seized relay could sign any number.
const MoveGap = 15 * time.Second

// vet returns those of a relay's records that it may bring: the exits', and one
// of its own unless that is a move that comes too soon. It will bring that again.
func (s *Server) vet(relay fleet.NodeID, signed [][]byte) (allowed [][]byte) {
	own, hasOwn := s.ledger.Node(relay), false
	settling := own != nil && own.Moves > 0 && time.Since(s.ledger.Arrived(relay)) < MoveGap
	for _, one := range signed {
		switch r, err := fleet.ParseRecord(one); {
		case err != nil || r.Exit != nil:
		case r.Relay == nil || r.Relay.ID != relay || hasOwn:
			continue
		case settling && r.Moves > 0 && r.Supersedes(own):
			s.earlyMoves.Dropped(member{fleet.RoleRelay, relay})
			continue
		default:
			hasOwn = true
		}
		allowed = append(allowed, one)
	}
	return allowed
}

func (s *Server) moves() (moves []Move) {
	for _, r := range s.ledger.Nodes() {
		if r.Moves == 0 {
			continue
		}
		m := Move{Record: r.Signed}
		if at := s.ledger.Arrived(r.Relay.ID); !at.IsZero() {
			m.Age = time.Since(at)
		}
		moves = append(moves, m)
	}
	return moves
}
