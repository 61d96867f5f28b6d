package ledger

import (
	"errors"
	"log/slog"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

var errLent = errors.New("the state folder is with another process of the node")

// OpenLent is Open for a process that must write nothing until it calls Reclaim.
func OpenLent(dir string, id *fleet.Identity, records []*fleet.Record, logger *slog.Logger) (*Ledger, error) {
	d := &disk{log: logOf(dir, id), logger: logger, lent: true}
	stored, err := ReadLog(d.log)
	if err != nil && !errors.Is(err, statefile.ErrDamaged) {
		return nil, err
	}
	l := New(id.Authority, append(stored, records...))
	l.disk = d
	return l, nil
}

// Lend stops the use of the disk, so that a successor can open it. Records that
// come meanwhile count as not Saved.
func (l *Ledger) Lend() {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	l.disk.lent = true
}

// Reclaim makes the log hold what the ledger does. It takes nothing on trust, since
// a program of another release may have dropped records from it, or added its own.
func (l *Ledger) Reclaim() {
	d := l.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lent, d.written, d.fault = false, nil, nil; d.rewrite(l) == nil {
		return
	}
	if stored, err := ReadLog(d.log); err == nil {
		d.noteWritten()
		d.unsaved = New(l.authority, stored).insert(l.all())
	}
	d.flush(l)
}
