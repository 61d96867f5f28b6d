package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"larchway.example/larchway/internal/fleet"
)

// A Claim is a node's record or settings, and which node that is. An id does not say: a restored
// folder that can ask no exit may give one out again. Everyone gives it to the older node.
//
// Only the record is signed. The rest is the word of the exit that met the node, until the log
// has the node. The log then decides, so that a seized exit cannot take a node's id away.
type Claim struct {
	*fleet.Record
	NodeKey [32]byte // as a fleet.Identity's Key, or zero if it is not known
	Born    uint64   // the earliest revision that the node is known to have had
	Logged  bool     // the log gives the id to this node
}

// ClaimOf returns what a record says by itself. An exit's has its key.
func ClaimOf(r *fleet.Record, key [32]byte) Claim {
	if r.Exit != nil {
		key = r.Exit.Key
	}
	return Claim{Record: r, NodeKey: key, Born: r.Granted()}
}

// A slot is what claims compete for: an id, or that id's settings.
type slot struct {
	id       fleet.NodeID
	settings bool
}

func (c Claim) slot() slot { return slot{fleet.NodeID(c.Key().ID), c.Settings != nil} }

// SameNode reports whether two claims to one id can be of the same node.
func (c Claim) SameNode(o Claim) bool {
	return c.Key() == o.Key() && (c.NodeKey == o.NodeKey || c.NodeKey == [32]byte{} || o.NodeKey == [32]byte{})
}

// rank orders claims to one id, the best first.
func (c Claim) rank(o Claim) int {
	first := func(yes bool) int {
		if yes {
			return 0
		}
		return 1
	}
	retired := func(c Claim) int { return first(!c.Logged && c.State == fleet.Retired) }
	return cmp.Or(cmp.Compare(first(c.Logged), first(o.Logged)), cmp.Compare(retired(c), retired(o)),
		cmp.Compare(c.Born, o.Born), bytes.Compare(o.NodeKey[:], c.NodeKey[:]), cmp.Compare(c.Key().Kind, o.Key().Kind))
}

// merge returns what holds after two claims to one slot, whichever came first.
func (c Claim) merge(o Claim) Claim {
	if c.rank(o) > 0 {
		c, o = o, c
	}
	// Settings from another node's file could be those of a node that has lost the id.
	if !c.SameNode(o) || c.Settings != nil && c.Logged && o.NodeKey == [32]byte{} {
		return c
	}
	c.NodeKey = cmp.Or(c.NodeKey, o.NodeKey)
	if !c.Logged {
		c.Born = min(c.Born, o.Born)
	}
	if o.Supersedes(c.Record) {
		c.Record = o.Record
	}
	return c
}

// Marshal lays a claim out as follows. A signed thing never starts with a zero.
//
//	0 | logged (1) | born (8) | key (32) | signed record
func (c Claim) Marshal() []byte {
	head := []byte{0, 0}
	if c.Logged {
		head[1] = 1
	}
	return append(append(binary.BigEndian.AppendUint64(head, c.Born), c.NodeKey[:]...), c.Signed...)
}

const claimHead = 2 + 8 + 32

// ParseClaim decodes a claim or a bare record, without checking the signature.
func ParseClaim(item []byte) (Claim, error) {
	if len(item) == 0 || item[0] != 0 {
		r, err := fleet.ParseRecord(item)
		if err != nil {
			return Claim{}, err
		}
		return ClaimOf(r, [32]byte{}), nil
	}
	if len(item) < claimHead {
		return Claim{}, errors.New("a node's claim is malformed")
	}
	r, err := fleet.ParseRecord(item[claimHead:])
	if err != nil {
		return Claim{}, err
	}
	c := ClaimOf(r, [32]byte(item[10:]))
	c.Logged, c.Born = item[1] == 1, binary.BigEndian.Uint64(item[2:])
	return c, nil
}

// Marshal returns claims as they travel.
func Marshal(claims ...Claim) [][]byte {
	items := make([][]byte, len(claims))
	for i, c := range claims {
		items[i] = c.Marshal()
	}
	return items
}

// Signed returns records as they travel.
func Signed(records []*fleet.Record) [][]byte {
	signed := make([][]byte, len(records))
	for i, r := range records {
		signed[i] = r.Signed
	}
	return signed
}
