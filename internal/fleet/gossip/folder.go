package gossip

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/usage"
)

// claimFolder makes dir the exit's own, and empties a retired exit's tables of use. It refuses the
// folder of an exit that may be in service, and then writes nothing: both would count that one's use.
func claimFolder(dir string, node *nodefile.Node) error {
	owner, err := usage.OwnerOf(dir, node.Authority)
	if err != nil || owner.ID == node.ID && bytes.Equal(owner.Key, node.Record.Exit.Key[:]) {
		return err
	}
	others := []fleet.NodeID{owner.ID}
	if owner.ID == 0 { // the folder is an earlier release's, and only the ledgers tell who has run there
		others = ledger.Holders(dir, node.Authority)
	}
	if slices.Contains(others, node.ID) { // it has run there, so only an heir matters
		others = slices.DeleteFunc(others, func(other fleet.NodeID) bool { return !isHeir(dir, node, other) })
	}
	for _, other := range others {
		stored := ledger.Stored(dir, node.Authority, other)
		switch {
		case retiredByNow(node, other, slices.Concat(stored, ledger.Stored(dir, node.Authority, node.ID))):
			if other == owner.ID {
				err = usage.Empty(dir)
			}
		case namedFor(node, dir) && owner.ID < node.ID && !isHeir(dir, node, other): // a later exit of that name is its heir
		case ousted(node, other, owner.Key, stored), other != owner.ID && !isExit(other, stored):
		default:
			err = fmt.Errorf("%s is the state folder of exit %d, and this is exit %d: give it its own with --state, or empty this one if exit %d has been retired",
				dir, other, node.ID, other)
		}
		if err != nil {
			return err
		}
	}
	usage.Claim(dir, node.Identity)
	return nil
}

// namedFor reports whether dir has the node's name, alone or as the systemd unit gives it. No other node in service has that.
func namedFor(node *nodefile.Node, dir string) bool {
	return slices.Contains([]string{node.Name, "larchway-exit-" + node.Name}, filepath.Base(dir))
}

// isHeir reports whether other is a later node, which has stored in dir that this one is retired.
func isHeir(dir string, node *nodefile.Node, other fleet.NodeID) bool {
	return other > node.ID && ledger.New(node.Authority, ledger.Stored(dir, node.Authority, other)).Retired(node.ID)
}

func recordOf(exit fleet.NodeID) func(*fleet.Record) bool {
	return func(r *fleet.Record) bool { return r.Exit != nil && r.Exit.ID == exit }
}

func isExit(id fleet.NodeID, records []*fleet.Record) bool {
	return slices.ContainsFunc(records, recordOf(id))
}

// retiredByNow needs no other exit's word: a node's file lists every earlier exit that is in service.
func retiredByNow(node *nodefile.Node, exit fleet.NodeID, stored []*fleet.Record) bool {
	return exit < node.ID && !isExit(exit, node.Exits) || ledger.New(node.Authority, stored).Retired(exit)
}

// ousted reports whether an exit had an id that the node's file gives to another. A restored folder
// gave it out again, and the node is presumably that exit under a new one.
// Its ledger may by now have only the other's record, so key is better, if it is known.
func ousted(node *nodefile.Node, exit fleet.NodeID, key []byte, stored []*fleet.Record) bool {
	i := slices.IndexFunc(node.Exits, recordOf(exit))
	if i < 0 {
		return false
	}
	if key != nil {
		return !bytes.Equal(key, node.Exits[i].Exit.Key[:])
	}
	return slices.ContainsFunc(stored, func(r *fleet.Record) bool { return recordOf(exit)(r) && !r.MayBeOfOneNode(node.Exits[i]) })
}
