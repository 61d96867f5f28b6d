package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/statefile"
)

const diskVersion = 1

type disk struct {
	log    statefile.Log
	logger *slog.Logger

	mu     sync.Mutex
	behind bool // a write failed, so the log lacks some records
}

// Open returns the ledger that a node keeps in dir, with the records from its
// node file added. A damaged file costs only the records that it can no longer
// give, since the other nodes have them too.
func Open(dir string, id *fleet.Identity, records []*fleet.Record, logger *slog.Logger) (*Ledger, error) {
	// Signatures are not checked again on reading, so the name keeps out the
	// records of another network that once used this folder.
	name := fmt.Sprintf("records-%x-%d.log", id.Authority[:6], id.ID)
	log := statefile.Log{Path: filepath.Join(dir, name), Version: diskVersion}
	l := New(id.Authority, records)
	stored, err := ReadLog(log)
	if errors.Is(err, statefile.ErrDamaged) {
		logger.Warn("some stored records are lost, and will be fetched from the exits", "error", err)
	} else if err != nil {
		return nil, err
	}
	l.insert(stored)
	// This also drops what has been superseded.
	if err := log.Replace(LogEntries(l.all())...); err != nil {
		return nil, err
	}
	l.disk = &disk{log: log, logger: logger}
	return l, nil
}

// append does not fail: a revocation must take effect even on a full disk.
func (d *disk) append(records []*fleet.Record, all func() []*fleet.Record) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var err error
	if d.behind {
		err = d.log.Replace(LogEntries(all())...)
	} else {
		err = d.log.Append(LogEntries(records)...)
	}
	if err != nil && !d.behind {
		d.logger.Error("new records are held in memory only", "error", err)
	}
	d.behind = err != nil
}
