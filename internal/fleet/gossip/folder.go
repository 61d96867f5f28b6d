package gossip

import (
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/usage"
)

// claimFolder makes dir the exit's own, and empties a retired exit's tables of use. It refuses the
// folder of an exit that may be in service, and then writes nothing: both would count that one's use.
func claimFolder(dir string, node *nodefile.Node) error {
	owner, err := usage.Owner(dir, node.Authority)
	if err != nil || owner == node.ID {
		return err
	}
	// A folder with no owner is an earlier release's, and only the ledgers tell who has run there.
	others := []fleet.NodeID{owner}
	if owner == 0 {
		if others = ledger.Holders(dir, node.Authority); slices.Contains(others, node.ID) {
			others = nil
		}
	}
	for _, other := range others {
		stored := ledger.Stored(dir, node.Authority, other)
		switch {
		case retiredByNow(node, other, slices.Concat(stored, ledger.Stored(dir, node.Authority, node.ID))):
			if other == owner {
				err = usage.Empty(dir)
			}
		case ousted(node, other, stored), other != owner && !isExit(other, stored):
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
func ousted(node *nodefile.Node, exit fleet.NodeID, stored []*fleet.Record) bool {
	i := slices.IndexFunc(node.Exits, recordOf(exit))
	return i >= 0 && slices.ContainsFunc(stored, func(r *fleet.Record) bool { return recordOf(exit)(r) && !r.MayBeOfOneNode(node.Exits[i]) })
}
