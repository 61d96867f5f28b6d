package authority

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/identity"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// A folder falls behind the fleet when a relay moves by itself, and when it is restored from a
// backup. The log's entries merge by themselves as they come. What is left is to bring the
// folder's nodes into line with their rows, and to log the records that nodes have brought.

// News is what CatchUp found.
type News struct {
	// Foreign counts the nodes that another copy of the folder has added or changed.
	Foreign int
	// Merged names the nodes that were changed both here and in the fleet, and have been signed again.
	Merged []string
	// IDConflicts names the nodes that were added here under an id that an older node has.
	// They are gone from the folder, and their files must not be used.
	IDConflicts []string
	// Namesakes has the first few names that two copies of the folder have given to different accounts.
	Namesakes []string
	// Forked says that the log had entries whose writers did not know of each other's.
	Forked bool
	// Service is as HasService, which the pull may have changed.
	Service bool
}

// CatchUp follows a pull from the exits, and takes the verified claims that came with that.
// It may sign new entries, so the exits should be given the log only afterwards.
func (a *Authority) CatchUp(claims []ledger.Claim) (news News, err error) {
	news.Service = a.HasService()
	var unsettled, chores bool
	err = a.view(func(tx *logdb.Tx) error {
		unsettled, news.Forked = tx.Note(logdb.NodesNote) != nil, !tx.Whole()
		err := a.loadMirrors(tx)
		outdated := a.sharedMirrorsDiffer(tx) || a.allPagesDiffer(tx) // a service may have joined the fork that caused that
		chores = tx.Note(logdb.NamesakesNote) != nil || tx.HasOrphans() || outdated
		return err
	})
	if err == nil && (unsettled || len(claims) > 0) {
		err = a.catchUpNodes(claims, &news)
	}
	if err != nil || !news.Forked && !chores {
		return news, err
	}
	return news, a.update(func(tx *logdb.Tx) error {
		adopted := tx.AdoptOrphans() > 0
		if a.sharedMirrorsDiffer(tx) {
			a.shareMirrors(tx)
		}
		if err := a.sumUpPages(tx); err != nil {
			return err
		}
		a.hasSigned, news.Namesakes = tx.Join() || adopted || a.hasSigned, a.takeNamesakes(tx)
		return nil
	})
}

func (a *Authority) catchUpNodes(claims []ledger.Claim, news *News) error {
	if err := a.LogNodes(); err != nil {
		return err
	}
	others, err := a.settle(news)
	if err != nil {
		return err
	}
	if learned, err := a.learnClaims(slices.Concat(claims, others), news); err != nil {
		return err
	} else if learned {
		if _, err := a.settle(news); err != nil {
			return err
		}
	}
	return a.LogNodes()
}

// settle makes each of the folder's nodes what its row says. Of the rows with one id the oldest counts.
// It takes in those that continue it, and settle returns the claims of the others.
func (a *Authority) settle(news *News) (others []ledger.Claim, err error) {
	err = a.update(func(tx *logdb.Tx) error {
		rows, oldest := maps.Collect(tx.Rows(entry.Nodes)), map[fleet.NodeID]*loggedNode{}
		var ids []fleet.NodeID
		for _, born := range slices.Sorted(maps.Keys(rows)) {
			l, err := a.readNode(born, rows[born])
			if err != nil {
				return err
			}
			switch first := oldest[l.ID]; {
			case first == nil:
				oldest[l.ID], ids = l, append(ids, l.ID)
			case l.continues(first):
				a.write(tx, entry.Nodes, []entry.Row{{Key: first.Born, Cells: rows[born]}})
				oldest[l.ID], err = a.readNode(first.Born, tx.Row(entry.Nodes, first.Born))
				if err != nil {
					return err
				}
			case l.key() != [32]byte{}:
				others = append(others, ledger.ClaimOf(l.Record, l.key()))
			}
		}
		var entries []*Node
		for _, id := range ids {
			if n, err := a.adopt(oldest[id], news); err != nil {
				return err
			} else if n != nil {
				entries = append(entries, n)
			}
		}
		tx.SetNote(logdb.NodesNote, nil)
		return cmp.Or(tx.Err(), a.commit(entries...))
	})
	return others, err
}

// continues reports whether l is the same node as first, and has been changed since it began.
// A folder that recovers a node from a file does not know when that was born, and so begins another row.
func (l *loggedNode) continues(first *loggedNode) bool {
	settings := l.settingsRecord()
	return l.Seed != nil && bytes.Equal(l.Seed, first.Seed) && !l.Unsure && settings != nil && settings.Revision > l.Born
}

// adopt returns the folder's next entry for a node, or nil if the last says the same as the log.
func (a *Authority) adopt(l *loggedNode, news *News) (*Node, error) {
	n, since := l.Node, l.Born
	if n.Record.State == fleet.Retired {
		n.State, l.mixed = fleet.Retired, false
	}
	var ours *Node
	if i, known := a.find(n.ID); known {
		ours = a.nodes[i]
	}
	switch {
	case ours == nil:
	case ours.Born != n.Born:
		if ours.Seed != nil && ours.State != fleet.Retired && !bytes.Equal(ours.Seed, n.Seed) {
			news.IDConflicts = append(news.IDConflicts, ours.Name)
		}
	case !l.mixed && ours.Seized == n.Seized && bytes.Equal(ours.digest(ours.facts()), n.digest(n.facts())):
		return nil, nil
	case !l.mixed:
		since = ours.Stamp
	}
	if ours == nil || ours.Born != n.Born || ours.Record.Granted() != n.Record.Granted() {
		news.Foreign++
	}
	// A running node takes up the settings that are given. One that has a cell with its default was given too.
	usual, now := blank(n.Role, n.ID).facts(), n.facts()
	for name, stamp := range l.setAt {
		if n.Settings.Flags(n.Role).Lookup(name) != nil && (stamp/fleet.RevisionStep > since/fleet.RevisionStep || ours == nil && now[name] == usual[name]) {
			n.Given = append(n.Given, name)
		}
	}
	a.noteRevisions(n)
	if !l.mixed {
		return n, nil
	}
	news.Merged = append(news.Merged, n.Name)
	return n, a.signMerged(l)
}

// signMerged gives a node the records that its merged facts call for.
func (a *Authority) signMerged(l *loggedNode) (err error) {
	n := l.Node
	r := fleet.Record{State: n.State, Pool: n.Pool}
	if n.Role == fleet.RoleExit {
		r.Exit = &fleet.Exit{ID: n.ID, Card: n.Record.Exit.Card, Addr: n.Addr, Zone: n.Zone}
	} else {
		n.Spares = slices.DeleteFunc(n.Spares, func(spare netip.AddrPort) bool { return spare == n.Addr })
		r.Relay = n.relayAs(l.disguise)
	}
	n.Record, err = a.sign(r)
	if err != nil {
		return err
	}
	n.Signed, n.Learned, n.Stamp = n.Record.Signed, false, 0
	if n.Seed == nil || n.Unsure {
		return nil // the node may have later settings than these
	}
	return a.signSettings(n, n.Record.Revision)
}

// learnClaims logs the records that have come by other ways than the log: relays' moves, and what another copy of the
// folder signed and told no exit of. Each counts as a change, at its revision, of what it says differently from the entry before it.
func (a *Authority) learnClaims(claims []ledger.Claim, news *News) (learned bool, err error) {
	slices.SortFunc(claims, func(a, b ledger.Claim) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Key().Kind, b.Key().Kind))
	})
	var changes []entry.Row
	for _, c := range claims {
		history := a.history[fleet.NodeID(c.Key().ID)]
		if c.Settings != nil {
			continue
		}
		// Only an entry with the seed is sure to be the node's first.
		if len(history) == 0 || c.Granted() < history[0].Born && !isOf(c, history[len(history)-1], history[0].Seed != nil) {
			if err := a.welcome(c, claims, news); err != nil {
				return learned, err
			}
		} else if next := a.change(history, c, claims); next != nil {
			changes = append(changes, a.nodeRow(next, false))
		}
	}
	if err := a.LogNodes(); err != nil || len(changes) == 0 {
		return false, err
	}
	err = a.update(func(tx *logdb.Tx) error {
		if learned = a.write(tx, entry.Nodes, changes) > 0; learned {
			tx.SetNote(logdb.NodesNote, []byte{1})
		}
		return nil
	})
	return learned, err
}

// isOf reports whether a claim can be n's. If sure is set, the keys must be known.
func isOf(c ledger.Claim, n *Node, sure bool) bool {
	own := ledger.ClaimOf(n.Record, n.key())
	return c.SameNode(own) && (!sure || c.NodeKey == own.NodeKey && c.NodeKey != [32]byte{})
}

// change returns the entry that a claim makes of the one before it, or nil if it is no news.
func (a *Authority) change(history []*Node, c ledger.Claim, claims []ledger.Claim) *Node {
	ours, base := history[len(history)-1], (*Node)(nil)
	for _, n := range history {
		if bytes.Equal(n.Signed, c.Signed) || (n.Learned || n.Record.Moves > 0) && n.Record.Supersedes(c.Record) {
			return nil // only an exit that is behind still has it
		} else if c.Revision >= n.Record.Revision {
			base = n
		}
	}
	if base == nil || ours.State == fleet.Retired || !isOf(c, ours, false) {
		return nil
	}
	next := base.learn(c.Record)
	next.takeSettings(claims)
	next.follow(base)
	return next
}

// takeSettings gives n any later settings among claims that are surely its own.
func (n *Node) takeSettings(claims []ledger.Claim) {
	for _, c := range claims {
		if c.Settings != nil && c.Settings.Node == n.ID && c.NodeKey == n.key() && c.NodeKey != [32]byte{} && c.Supersedes(n.settingsRecord()) {
			n.SignedSettings = c.Signed
		}
	}
}

// welcome adds a node of which only a record is known, in place of any younger one with its id.
func (a *Authority) welcome(c ledger.Claim, claims []ledger.Claim, news *News) error {
	n := blank(roleOf(c.Record), fleet.NodeID(c.Key().ID)).at(c.Record)
	n.Learned, n.Unsure, n.Born = true, true, c.Granted()
	if c.Relay != nil && c.NodeKey != [32]byte{} {
		n.Key = c.NodeKey[:]
	}
	n.takeSettings(claims)
	if i, known := a.find(n.ID); known && a.nodes[i].Seed != nil && a.nodes[i].State != fleet.Retired {
		news.IDConflicts = append(news.IDConflicts, a.nodes[i].Name)
	}
	news.Foreign++
	return a.commit(n)
}

// NameOf returns what to call a node whose name is not known. No operator can have given
// it to another node, since checkNodeName refuses the colon.
func NameOf(role fleet.Role, id fleet.NodeID) string { return fmt.Sprintf("%s:%d", role, id) }

// learn returns n at a later record from the fleet.
func (n *Node) learn(r *fleet.Record) *Node {
	next := n.at(r)
	next.Learned, next.Unsure = true, n.Unsure || r.Edition() != n.Record.Edition()
	if r.Moves > 0 {
		next.Spares = nodefile.SparesAfter(n.Spares, next.Addr)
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
		next.Settings.BehindProxy, next.CDNHost = r.Relay.Proxied(), r.Relay.CDNHost
		next.Hop, next.HopAddrs, next.HopUDP = r.Relay.Hop()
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
