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
		if fleet.NodeID(r.Key().ID) == caller.id && (r.Relay != nil) == (caller.role == fleet.RoleRelay) {
			if err := s.admitOwn(caller, r); err != nil {
				return err
			}
			own, allowed = one, append(allowed, one)
		} else if !s.rival(r) {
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

// rivalRelay is rival for a relay's own record, which has no key to go by. The secrets of one
// relay are akin, unless an earlier release drew one, and then the caller's key may be known.
func (s *Server) rivalRelay(caller member, r *fleet.Record) bool {
	held := s.ledger.Node(caller.id)
	if held == nil || held.Relay == nil || r.Relay == nil || r.Granted() <= held.Granted() || !r.Supersedes(held) {
		return false
	}
	if key, known := s.relayKeys.Load(caller.id); known && key == caller.key {
		return false
	}
	return !fleet.Akin(r.Relay.Secret, held.Relay.Secret)
}

// admitOwn decides on the record that a caller brings of itself.
//
// The folder that wrote this exit's file may not have known the caller. If so the caller came first, and has
// the id until the file's exit shows itself. It must never be told that it has been replaced.
func (s *Server) admitOwn(caller member, r *fleet.Record) error {
	switch held := s.ledger.Node(caller.id); {
	case s.rivalRelay(caller, r) || s.rival(r) && !s.inFile(r):
		return errRival
	case !s.inFile(held) || r.MayBeOfOneNode(held):
		return nil
	case s.host.Met(held.Exit):
		return errRival
	}
	return s.host.Displace(r.Signed)
}

func (s *Server) inFile(r *fleet.Record) bool {
	return r != nil && slices.ContainsFunc(s.fileExits, func(e *fleet.Record) bool { return bytes.Equal(e.Signed, r.Signed) })
}

// AddPulled takes in another exit's records but for those of rivals, which its file may have held. An exit
// that this one has only from its own file, and has never met, gives way: the operator may have ousted it.
func (s *Server) AddPulled(signed ...[]byte) error {
	return s.host.Add(slices.DeleteFunc(slices.Clone(signed), func(one []byte) bool {
		r, err := fleet.ParseRecord(one)
		if err != nil || r.Exit == nil && r.Relay == nil || !s.rival(r) {
			return false
		}
		held := s.ledger.Node(fleet.NodeID(r.Key().ID))
		return !s.inFile(held) || s.host.Met(held.Exit)
	})...)
}

// RelayKeys returns, for the exit's next process, the keys of the relays that it has heard.
func (s *Server) RelayKeys() map[fleet.NodeID][]byte {
	keys := map[fleet.NodeID][]byte{}
	for id, key := range s.relayKeys.Range {
		keys[id.(fleet.NodeID)] = []byte(key.(string))
	}
	return keys
}

// InheritRelayKeys takes the RelayKeys of the exit's last process.
func (s *Server) InheritRelayKeys(keys map[fleet.NodeID][]byte) {
	for id, key := range keys {
		s.relayKeys.Store(id, string(key))
	}
}
