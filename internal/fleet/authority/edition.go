package authority

import (
	"encoding/binary"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// The exits keep only a node's last record, which has neither its name nor where it once was.
// So a new edition is a keyed hash of the name and the rest of the revision. To a node that is
// as good as random, and a restored folder can tell by it which line of a list the node had.

// editionOf returns the edition of a file that is signed at a revision, whose own low bits do not count.
func (a *Authority) editionOf(name string, revision uint64) uint16 {
	sum := fleet.DeriveKey(a.seed, fmt.Sprintf("edition %d %s", revision/fleet.RevisionStep, name))
	return binary.BigEndian.Uint16(sum[:])
}

// signNamed is sign for a node's record, in a new edition.
func (a *Authority) signNamed(name string, r fleet.Record) (*fleet.Record, error) {
	return a.signAt(r, func(step uint64) uint64 { return step + uint64(a.editionOf(name, step)) })
}

// signState signs n's record again in a state. If n has moved, only its name leads from a list to that.
func (a *Authority) signState(n *Node, state fleet.State) (*fleet.Record, error) {
	switch {
	case !n.hasName() || !a.mayHaveMoved(n):
		return a.restate(n.Record, state)
	case state == fleet.Retired:
		return a.signNamed(n.Name, inState(n.Record, state))
	}
	// A drain keeps the edition, so it takes the next revision that fits, some 4 s ahead of the clock.
	return a.signAt(inState(n.Record, state), func(step uint64) uint64 {
		for a.editionOf(n.Name, step) != n.Record.Edition() {
			step += fleet.RevisionStep
		}
		return step + uint64(n.Record.Edition())
	})
}

func (n *Node) hasName() bool { return n.Name != NameOf(n.Role, n.ID) }

// wasNamed reports whether a node had this name, as far as the folder can tell. Of a
// node that it knows only by number, it takes one other name in 65,536 for that too.
func (a *Authority) wasNamed(n *Node, name string) bool {
	if n.hasName() {
		return n.Name == name
	}
	return slices.ContainsFunc(a.history[n.ID], func(entry *Node) bool {
		return entry.Record.Edition() == a.editionOf(name, entry.Record.Granted())
	})
}

// mayHaveMoved reports whether a node has had another address, or may have.
func (a *Authority) mayHaveMoved(n *Node) bool {
	return a.hasGaps(n) || slices.ContainsFunc(a.history[n.ID], func(entry *Node) bool { return entry.Addr != n.Addr })
}

// hasGaps reports whether another copy of the folder may have given a node an address that this one has not seen.
func (a *Authority) hasGaps(n *Node) bool {
	return slices.ContainsFunc(a.history[n.ID], func(entry *Node) bool { return entry.Unsure })
}
