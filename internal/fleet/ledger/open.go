package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// Signatures are not checked again on reading, so a file's name keeps out the
// records of another network that once used this folder.
func baseName(network fleet.PublicKey, node fleet.NodeID) string {
	return fmt.Sprintf("records-%x-%d", network[:6], node)
}

// Holders returns the nodes of a network that have kept a ledger in dir.
func Holders(dir string, network fleet.PublicKey) (nodes []fleet.NodeID) {
	files, _ := os.ReadDir(dir) // Open reports a fault
	for _, f := range files {
		var prefix []byte
		var node fleet.NodeID
		name := strings.TrimSuffix(f.Name(), filepath.Ext(f.Name()))
		if _, err := fmt.Sscanf(name, "records-%x-%d", &prefix, &node); err == nil && name == baseName(network, node) {
			nodes = append(nodes, node)
		}
	}
	return slices.Compact(nodes)
}

// Stored returns the records of nodes and settings that can be read from a node's ledger in dir. It writes nothing.
func Stored(dir string, network fleet.PublicKey, node fleet.NodeID) (records []*fleet.Record) {
	base := filepath.Join(dir, baseName(network, node))
	add := func(_ string, item []byte) {
		if c, err := ParseClaim(item); err == nil {
			records = append(records, c.Record)
		}
	}
	// Open reports a fault.
	earlier, _ := readEarlier(base)
	for _, item := range earlier {
		add("", item)
	}
	_ = NewShelf(base+".db", nil).Each(claimPrefix, add)
	return records
}

// Own returns the node's own record and settings as dir has them, or nil. It writes nothing.
func Own(dir string, id *fleet.Identity) (record, settings *fleet.Record) {
	l := New(id.Authority, Stored(dir, id.Authority, id.ID))
	return l.Node(id.ID), l.Settings(id.ID)
}

// Open returns the ledger that a node keeps in dir, with the records from its
// node file added. A damaged file costs only the items that it can no longer
// give, since the other nodes have them too. It opens on a full disk too.
func Open(dir string, id *fleet.Identity, records []*fleet.Record, logger *slog.Logger) (*Ledger, error) {
	l, err := OpenLent(dir, id, records, logger)
	if err == nil {
		l.Reclaim()
		_ = l.Saved() // the shelf has said what is wrong
	}
	return l, err
}

// OpenLent is Open for a process that must write nothing until it calls Reclaim.
func OpenLent(dir string, id *fleet.Identity, records []*fleet.Record, logger *slog.Logger) (*Ledger, error) {
	base := filepath.Join(dir, baseName(id.Authority, id.ID))
	l := newLedger(id.Authority, NewShelf(base+".db", logger))
	l.shelf.OnLoss(l.afterLoss)
	if err := l.load(); err != nil {
		return nil, err
	}
	if err := l.migrate(base); err != nil {
		return nil, err
	}
	for _, r := range records {
		var key [32]byte
		if r.Key().ID == uint64(id.ID) {
			key = id.Key
		}
		l.claim(ClaimOf(r, key), false, new(News))
	}
	return l, nil
}

func (l *Ledger) load() error {
	err := l.shelf.Each(claimPrefix, func(_ string, item []byte) {
		if c, err := ParseClaim(item); err == nil {
			l.claim(c, false, new(News))
		}
	})
	clear(l.shelf.pending)
	if err != nil {
		return err
	}
	return l.shelf.Each(entryPrefix, func(key string, signed []byte) {
		if e, err := entry.Parse(signed); err != nil || !l.apply(e, new(News)) {
			l.shelf.Put(key, nil)
		}
	})
}

func (l *Ledger) afterLoss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range l.entries {
		l.lose(h)
	}
	for s, c := range l.claims {
		l.shelf.Put(claimKey(s), c.Marshal())
	}
}

// ErrLost is what Saved returns while the disk has lost entries, which are in force only until a restart.
var ErrLost = errors.New(`the disk has lost records that no other node has brought back; "larchway fleet sync" does`)

// Saved returns nil if all that the ledger knows would outlive a crash. If some would
// not, it first tries the disk again, so the ledger's owner calls it now and then.
func (l *Ledger) Saved() error {
	err := l.shelf.Saved()
	l.mu.RLock()
	defer l.mu.RUnlock()
	if err == nil && len(l.lost) > 0 {
		return ErrLost
	}
	return err
}

// Lend stops the writing, so that a successor can open the ledger.
func (l *Ledger) Lend() { l.shelf.Lend() }

// Reclaim undoes Lend.
func (l *Ledger) Reclaim() { l.shelf.Reclaim() }

// Close is as a Shelf's.
func (l *Ledger) Close() { l.shelf.Close() }
