package directory

import (
	"bytes"
	"errors"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// A restored folder that can ask no exit may give an id out again. The later record would win, and
// leave no trace of the node that was in service. So no node may bring it, and the operator,
// who fetches the first record before telling the exits anything, settles whose the id is.

var errRival = errors.New("another node has this id; run \"larchway fleet sync\"")

// addFrom takes in records but for those of rivals, and none from a caller that is one.
func (s *Server) addFrom(caller member, signed [][]byte) error {
	if caller.role == fleet.RoleOperator {
		return s.host.Add(signed...)
	}
	var allowed [][]byte
	var own []byte
	for _, one := range signed {
		r, err := fleet.ParseRecord(one)
		if err != nil || r.Exit == nil && r.Relay == nil {
			allowed = append(allowed, one)
			continue
		}
		isOwn := fleet.NodeID(r.Key().ID) == caller.id
		if isOwn && (r.Relay != nil) == (caller.role == fleet.RoleRelay) {
			if own = one; s.rival(r) || s.rivalRelay(caller, r) || s.rivalInFile(r) {
				return errRival
			}
		}
		if !s.rival(r) {
			allowed = append(allowed, one)
		}
	}
	err := s.host.Add(allowed...)
	if held := s.ledger.Node(caller.id); held != nil && held.Relay != nil && bytes.Equal(held.Signed, own) {
		s.relayKeys.Store(caller.id, caller.key)
	}
	return err
}

// rival reports whether r would put another node in the place of one that is known.
func (s *Server) rival(r *fleet.Record) bool {
	held := s.ledger.Node(fleet.NodeID(r.Key().ID))
	return held != nil && r.State != fleet.Retired && r.Supersedes(held) && !r.MayBeOfOneNode(held)
}

// rivalRelay is rival for a relay's own record, which has no key to go by.
func (s *Server) rivalRelay(caller member, r *fleet.Record) bool {
	key, known := s.relayKeys.Load(caller.id)
	return known && key != caller.key && r.Relay != nil && r.Moves == 0 && r.Supersedes(s.ledger.Node(caller.id))
}

// rivalInFile reports whether this exit's own file gives the id in r to another node. The folder
// that wrote it may not have known the caller, which must not be told that it has been replaced.
func (s *Server) rivalInFile(r *fleet.Record) bool {
	held := s.ledger.Node(fleet.NodeID(r.Key().ID))
	return s.inFile(held) && !r.MayBeOfOneNode(held)
}

func (s *Server) inFile(r *fleet.Record) bool {
	return r != nil && slices.ContainsFunc(s.fileExits, func(e *fleet.Record) bool { return bytes.Equal(e.Signed, r.Signed) })
}

// AddPulled takes in another exit's records but for those of rivals, which its file may have held. An exit
// that this one has only from its own file, and that does not answer, gives way: the operator may have ousted it.
func (s *Server) AddPulled(signed ...[]byte) error {
	return s.host.Add(slices.DeleteFunc(slices.Clone(signed), func(one []byte) bool {
		r, err := fleet.ParseRecord(one)
		if err != nil || r.Exit == nil && r.Relay == nil || !s.rival(r) {
			return false
		}
		id := fleet.NodeID(r.Key().ID)
		return !s.inFile(s.ledger.Node(id)) || !slices.Contains(s.host.Unseen(), id)
	})...)
}
