package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

const (
	diskVersion = 1
	// retryInterval is how often Saved tries a disk again that has failed.
	retryInterval = time.Second
	// The log is written afresh after this many appended records, which drops
	// those that were superseded.
	compactAfter = 1 << 14
)

type disk struct {
	log    statefile.Log
	logger *slog.Logger

	queue queue

	// mu is held while the disk is used, and guards what follows.
	mu       sync.Mutex
	unsaved  []*fleet.Record
	written  os.FileInfo // the log as last written; nil if it cannot be added to
	fault    error       // why there are unsaved records
	tried    time.Time
	appended int
	lent     bool
}

// Signatures are not checked again on reading, so a log's name keeps out the
// records of another network that once used this folder.
func logName(network fleet.PublicKey, node fleet.NodeID) string {
	return fmt.Sprintf("records-%x-%d.log", network[:6], node)
}

func logOf(dir string, id *fleet.Identity) statefile.Log {
	return statefile.Log{Path: filepath.Join(dir, logName(id.Authority, id.ID)), Version: diskVersion}
}

// Holders returns the nodes of a network that have kept a ledger in dir.
func Holders(dir string, network fleet.PublicKey) (nodes []fleet.NodeID) {
	files, _ := os.ReadDir(dir) // Open reports a fault
	for _, f := range files {
		var prefix []byte
		var node fleet.NodeID
		if _, err := fmt.Sscanf(f.Name(), "records-%x-%d.log", &prefix, &node); err == nil && f.Name() == logName(network, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Stored returns what can be read of a node's ledger in dir, with any records that are superseded. It writes nothing.
func Stored(dir string, network fleet.PublicKey, node fleet.NodeID) []*fleet.Record {
	stored, _ := ReadLog(logOf(dir, &fleet.Identity{Authority: network, ID: node})) // Open reports a fault
	return stored
}

// Own returns the node's own record as dir has it, or nil. It writes nothing.
func Own(dir string, id *fleet.Identity) *fleet.Record {
	return New(id.Authority, Stored(dir, id.Authority, id.ID)).Node(id.ID)
}

// Open returns the ledger that a node keeps in dir, with the records from its
// node file added. A damaged file costs only the records that it can no longer
// give, since the other nodes have them too. It opens on a full disk too.
func Open(dir string, id *fleet.Identity, records []*fleet.Record, logger *slog.Logger) (*Ledger, error) {
	d := &disk{log: logOf(dir, id), logger: logger}
	stored, err := ReadLog(d.log)
	if err == nil && len(stored) > 0 {
		d.noteWritten()
	}
	if errors.Is(err, statefile.ErrDamaged) {
		logger.Warn("some stored records are lost, and will be fetched from the exits", "error", err)
	} else if err != nil {
		return nil, err
	}
	l := New(id.Authority, stored)
	d.unsaved = l.insert(records)
	if err := d.rewrite(l); err != nil {
		logger.Warn("the state folder cannot be written; starting with the records that it holds", "error", err)
		d.flush(l)
	}
	l.disk = d
	return l, nil
}

// store takes records that have entered the ledger, and returns nil if all that it has are on the disk.
func (d *disk) store(l *Ledger, added []*fleet.Record) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	// What waits for the disk never outgrows the ledger.
	d.unsaved = slices.DeleteFunc(append(d.unsaved, added...), func(r *fleet.Record) bool { return l.get(r.Key()) != r })
	if len(added) > 0 || d.fault == nil || time.Since(d.tried) >= retryInterval {
		d.flush(l)
	}
	if d.appended += len(added); d.appended > compactAfter && !d.lent {
		d.appended = 0
		_ = d.rewrite(l) // if not, the log is only longer
	}
	if d.fault != nil {
		return fmt.Errorf("%d record(s) are in memory only, and a restart would lose them: %w", len(d.unsaved), d.fault)
	}
	return nil
}

func (d *disk) noteWritten() { d.written, _ = os.Stat(d.log.Path) }

// intact reports whether the log still has what was written to it. Somebody may have
// made room by removing or emptying it.
func (d *disk) intact() bool {
	now, err := os.Stat(d.log.Path)
	return err == nil && d.written != nil && os.SameFile(now, d.written) && now.Size() >= d.written.Size()
}

func (d *disk) rewrite(l *Ledger) error {
	err := d.log.Replace(LogEntries(l.all())...)
	if err == nil {
		d.unsaved, d.fault = nil, nil
		d.noteWritten()
	}
	return err
}

func (d *disk) flush(l *Ledger) {
	if d.lent {
		if len(d.unsaved) > 0 {
			d.fault = errLent
		}
		return
	}
	var err error
	switch {
	case !d.intact():
		d.unsaved, d.written = l.all(), nil
		err = d.log.Replace(LogEntries(d.unsaved)...)
	case len(d.unsaved) > 0:
		err = d.log.Append(LogEntries(d.unsaved)...)
	default:
		return
	}
	switch {
	case err != nil && d.fault == nil:
		d.logger.Error("new records are held in memory only", "error", err)
	case err == nil && d.fault != nil:
		d.logger.Info("all records are on the disk again")
	}
	if d.fault, d.tried = err, time.Now(); err == nil {
		d.unsaved = nil
		d.noteWritten()
	}
}
