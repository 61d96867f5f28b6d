package authority

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/identity"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// A folder falls behind the fleet when a relay moves by itself, and when it is restored
// from a backup. Each record states a whole node or a whole set of terms, so whatever
// such a folder signs would undo what it has missed. So it catches up first. What it
// signed while no exit could be asked is merged with the news, field by field.

// News is what CatchUp found.
type News struct {
	// Foreign counts the records that another copy of the folder signed.
	Foreign int
	// Merged names the nodes and accounts that were changed both here and in the fleet.
	Merged []string
	// Ousted names the nodes that were added here under an id that the fleet had given
	// to another. They are gone from the folder, and their files must not be used.
	Ousted []string
}

// CatchUp takes in verified records from the fleet. It may sign new ones, so the
// exits should be given Records only afterwards.
func (a *Authority) CatchUp(records []*fleet.Record) (News, error) {
	if len(records) == 0 {
		return News{}, nil
	}
	own, err := a.Records()
	if err != nil {
		return News{}, err
	}
	held := make(map[fleet.RecordKey]bool, len(own))
	for _, r := range own {
		held[r.Key()] = true
	}
	var ofNodes, ofAccounts []*fleet.Record
	for _, r := range records {
		if a.lastRevision = max(a.lastRevision, r.Revision); r.Exit != nil || r.Relay != nil {
			ofNodes = append(ofNodes, r)
		} else if !held[r.Key()] {
			ofAccounts = append(ofAccounts, r)
		}
	}
	news, err := a.catchUpNodes(ofNodes)
	if err != nil {
		return news, err
	}
	merged, err := a.mergeTerms(own, ofAccounts)
	if err != nil {
		return news, err
	}
	news.Foreign, news.Merged = news.Foreign+len(ofAccounts), append(news.Merged, merged...)
	return news, a.appendRecords(learnedFile, ofAccounts)
}

func (a *Authority) catchUpNodes(records []*fleet.Record) (news News, err error) {
	for _, r := range records {
		id := fleet.NodeID(r.Key().ID)
		history := a.history[id]
		if slices.ContainsFunc(history, func(n *Node) bool {
			return bytes.Equal(n.Signed, r.Signed) || (n.Learned || n.Record.Moves > 0) && n.Record.Supersedes(r)
		}) {
			continue // only an exit that is behind still has it
		}
		var ours, base *Node // the latest entry, and the latest that r comes after
		for _, ours = range history {
			if r.Revision >= ours.Record.Revision {
				base = ours
			}
		}
		var entries []*Node
		switch {
		case base == nil || !base.Record.MayBeOfOneNode(r):
			if entries, err = a.welcome(r, ours); err != nil {
				return news, err
			} else if ours != nil && ours.State != fleet.Retired {
				news.Ousted = append(news.Ousted, ours.Name)
			}
		case ours.State == fleet.Retired:
			continue
		case r.Supersedes(ours.Record):
			entries = []*Node{ours.learn(r, ours)}
		default:
			merged, err := a.signNamed(ours.Name, ours.merge(base.Record, r, history[slices.Index(history, base)+1:]))
			if err != nil {
				return news, err
			}
			theirs := ours.learn(r, base)
			n := theirs.at(merged)
			if n.Learned = false; !slices.Equal(ours.Spares, base.Spares) {
				n.Spares = slices.DeleteFunc(slices.Clone(ours.Spares), func(spare netip.AddrPort) bool { return spare == n.Addr })
			}
			entries, news.Merged = []*Node{theirs, n}, append(news.Merged, n.Name)
		}
		if base == nil || r.Granted() != base.Record.Granted() {
			news.Foreign++
		}
		if err := a.commit(entries...); err != nil {
			return news, err
		}
	}
	return news, nil
}

// welcome returns the entries for a node that is new to the folder, which may have given its id to another.
// If that was an exit, other nodes' files may hold its record, so the true one must outrank it.
func (a *Authority) welcome(r *fleet.Record, ousted *Node) ([]*Node, error) {
	n := stranger(r)
	if ousted == nil || ousted.Role != fleet.RoleExit || r.Supersedes(ousted.Record) {
		return []*Node{n}, nil
	}
	later, err := a.restate(r, r.State)
	if err != nil {
		return nil, err
	}
	return []*Node{n, n.at(later)}, nil
}

// stranger returns the entry of a node of which only a record is known.
func stranger(r *fleet.Record) *Node {
	n := &Node{ID: fleet.NodeID(r.Key().ID), Learned: true, Unsure: true}
	if n.Role = fleet.RoleExit; r.Relay != nil {
		n.Role = fleet.RoleRelay
	}
	n.Name, n.Settings = NameOf(n.Role, n.ID), new(nodefile.Defaults(n.Role))
	return n.at(r)
}

// NameOf returns what to call a node whose name is not known. No operator can have given
// it to another node, since checkNodeName refuses the colon.
func NameOf(role fleet.Role, id fleet.NodeID) string { return fmt.Sprintf("%s:%d", role, id) }

// learn returns n at a record from the fleet, which comes after base.
func (n *Node) learn(r *fleet.Record, base *Node) *Node {
	next := n.at(r)
	next.Learned, next.Unsure = true, n.Unsure || r.Edition() != base.Record.Edition()
	if r.Moves > 0 {
		next.Spares = nodefile.SparesAfter(base.Spares, next.Addr)
	}
	return next
}

// at returns n with all that a record says of it.
func (n *Node) at(r *fleet.Record) *Node {
	next := n.clone()
	next.Record, next.Signed, next.State, next.Pool = r, r.Signed, r.State, r.Pool
	if r.Exit != nil {
		next.Addr, next.Zone = r.Exit.Addr, r.Exit.Zone
	} else {
		next.Addr, next.Fingerprint, next.Padding, next.Pin = r.Relay.Addr, r.Relay.Fingerprint, new(r.Relay.Padding), n.ownPin(r.Relay)
		next.Settings.BehindProxy = r.Relay.TLSOnly
		switch name := r.Relay.ServerName; {
		case n.Seed == nil || name != n.Record.Relay.ServerName && name != n.cover(r.Relay).Name():
			next.ServerName = name
		case name != n.Record.Relay.ServerName && r.Moves == 0:
			next.ServerName = ""
		}
	}
	next.Settings.Follow(n.Addr, next.Addr)
	return next
}

func (n *Node) cover(r *fleet.Relay) identity.Seed {
	return nodefile.CoverSeed([32]byte(n.Seed), r.Secret)
}

// ownPin returns r's pin, unless that is of the generated certificate.
func (n *Node) ownPin(r *fleet.Relay) carrier.Pin {
	if n.Seed != nil && r.Pin == n.cover(r).Pin() {
		return carrier.Pin{}
	}
	return r.Pin
}
