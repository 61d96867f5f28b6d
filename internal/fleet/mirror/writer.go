// Package mirror writes the static files from which a client whose relays are
// all blocked learns where they are now. The operator copies the folder to any
// web server, which need not be trusted; fleet.MirrorKey has the format.
package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

const (
	pollEvery = 500 * time.Millisecond
	// A round looks at every account. Unless a node has changed, it is followed by a rest this
	// many times as long, which holds the writer to a fifth of a core however often accounts change.
	restFactor = 4
	// Clients refuse a list that is dated before a record that they have seen. A round gives
	// this many files a new date though nothing else in them has changed.
	redatedPerRound = 50_000
	// cellsEvery is after how many accounts a round makes way for those whose cells have changed.
	cellsEvery = 1024
)

// A Source is what the files are written from.
type Source interface {
	// Version changes with the nodes and the accounts. It is zero until they are known.
	Version() entry.ID
	Nodes() []*fleet.Record
	// Accounts yields each, and whether it is revoked.
	Accounts() iter.Seq2[fleet.Account, bool]
}

// Cells is the further addresses that accounts have.
type Cells interface {
	// List returns an account's, and the key to seal it with. It is called from several goroutines.
	List(fleet.Account) (fleet.CellList, *fleet.AccountKey)
	// Changed takes some of the accounts in service that have got an address, the neediest first, and reports whether more wait.
	Changed() (accounts []fleet.Account, more bool)
}

// A Writer keeps one folder up to date, and writes only the files that change.
type Writer struct {
	Dir            string
	Every          time.Duration // the least time between two rounds
	Key, RosterKey [32]byte
	Source         Source
	Cells          Cells // may be nil
	Log            *slog.Logger

	fault atomic.Pointer[error]

	// These are as of the last round.
	roster *fleet.Roster
	nodes  uint64 // their digest
	asOf   uint64

	mu      sync.Mutex // held by put, for what follows
	expiry  time.Time  // the first among the accounts that it gave a list, or zero
	undated bool       // it left files with an old date

	written map[fleet.AccountID]edition
	last    string // the path of the latest file
}

// An edition is what a file holds.
type edition struct{ digest, asOf uint64 }

// Fault returns why the last round failed, or nil.
func (w *Writer) Fault() error {
	if err := w.fault.Load(); err != nil {
		return *err
	}
	return nil
}

// Run writes a round whenever the records have changed or an account has expired, until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	var written entry.ID
	var earliest, rested time.Time
	for ctxtime.Sleep(ctx, pollEvery) {
		if w.roster != nil && w.followCells(ctx) != nil {
			written = entry.ID{} // a round will report it, and write what was missed
		}
		version, began := w.Source.Version(), time.Now()
		due := version != written || w.undated || !w.expiry.IsZero() && !began.Before(w.expiry)
		if !due || version == (entry.ID{}) || began.Before(earliest) || began.Before(rested) && digest(w.Source.Nodes()) == w.nodes {
			continue
		}
		files, err := w.round(ctx)
		earliest, rested = time.Now().Add(w.Every), time.Now().Add(restFactor*time.Since(began))
		if written = version; err != nil && ctx.Err() == nil {
			written = entry.ID{}
			w.Log.Error("cannot write the mirror's files", "error", err)
		} else if files > 0 {
			w.Log.Info("wrote the mirror's files", "files", files, "took", time.Since(began).Round(time.Millisecond))
		}
		w.fault.Store(&err)
	}
}

// digest sums a part of each record's signature.
func digest(records []*fleet.Record) (sum uint64) {
	for _, r := range records {
		sum += binary.BigEndian.Uint64(r.Signed[len(r.Signed)-16:])
	}
	return sum
}

func (w *Writer) round(ctx context.Context) (files int, err error) {
	nodes := w.Source.Nodes()
	w.roster, w.nodes, w.asOf = fleet.NewRoster(w.RosterKey, nodes), digest(nodes), fleet.AsOf(nodes)
	w.expiry, w.undated = time.Time{}, false
	if _, missing := os.Stat(w.last); missing != nil { // this is the first round, or the folder has been emptied
		w.written = map[fleet.AccountID]edition{}
	}
	if _, missing := os.Stat(w.Dir); missing != nil { // one that the operator has made keeps its mode
		if err := makePublicDir(w.Dir); err != nil {
			return 0, err
		}
	}
	seen := 0
	for a, revoked := range w.Source.Accounts() {
		wrote, failed := w.put(a, revoked, files < redatedPerRound)
		if err = cmp.Or(err, failed); wrote { // on a full disk, the files that exist can still be written
			files++
		}
		seen++
		if seen%cellsEvery == 0 {
			if err = cmp.Or(err, w.followCells(ctx)); ctx.Err() != nil {
				break
			}
		}
	}
	return files, err
}

// followCells uses every core, since clients may be cut off until it is done.
func (w *Writer) followCells(ctx context.Context) error {
	for more := w.Cells != nil; more && ctx.Err() == nil; {
		var changed []fleet.Account
		var writers errgroup.Group
		changed, more = w.Cells.Changed()
		for part := range slices.Chunk(changed, 1+len(changed)/runtime.GOMAXPROCS(0)) {
			writers.Go(func() (err error) {
				for _, a := range part {
					_, failed := w.put(a, false, true)
					err = cmp.Or(err, failed)
				}
				return err
			})
		}
		if err := writers.Wait(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// put writes an account's file if its lists have changed, or with redate if its date has.
func (w *Writer) put(a fleet.Account, revoked, redate bool) (wrote bool, err error) {
	var (
		active, retired []*fleet.Record
		cells           fleet.CellList
		cellKey         *fleet.AccountKey
		is              = edition{asOf: w.asOf}
	)
	served := !a.Expired(time.Now()) && !a.Suspended && !revoked
	if served {
		if active, retired = w.roster.Relays(a); w.Cells != nil {
			cells, cellKey = w.Cells.List(a)
			is.digest = cells.Digest() + binary.BigEndian.Uint64(cellKey[:])
		}
	}
	is.digest += digest(active) + digest(retired) + binary.BigEndian.Uint64(a.Link[:])
	w.mu.Lock()
	if served && (w.expiry.IsZero() || a.Expired(w.expiry)) {
		w.expiry = a.Expires
	}
	was, known := w.written[a.ID]
	stands := known && was.digest == is.digest && (was == is || !redate)
	w.undated = w.undated || stands && was != is
	w.mu.Unlock()
	if stands {
		return false, nil
	}
	var sealed []byte
	if cellKey != nil {
		sealed = cellKey.SealList(cells)
	}
	key := fleet.MirrorKeyOf(w.Key, a)
	path := filepath.Join(w.Dir, key.Path())
	records := fleet.AppendRecords(fleet.AppendRecords(make([]byte, 0, fleet.MirrorFileSize), active), retired)
	err = publish(path, key.Seal(w.asOf, records, sealed), known)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		delete(w.written, a.ID)
		return false, err
	}
	w.written[a.ID], w.last = is, path
	return true, nil
}

// publish overwrites a public file where it lies, which is far cheaper than a rename.
// A copy made at that very instant would fail its seal, until the next
// copy. Nothing waits for the disk, since an exit that starts writes them all again.
func publish(path string, data []byte, again bool) error {
	f, err := openPublic(path, again)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

// openPublic opens a file that all can read. With again, this process has seen to that before.
func openPublic(path string, again bool) (*os.File, error) {
	const flags = os.O_WRONLY | syscall.O_NONBLOCK // which spares package os four system calls
	if again {
		if f, err := os.OpenFile(path, flags, 0); err == nil {
			return f, nil
		}
	}
	if err := makePublicDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, flags|os.O_CREATE, 0o644)
	if err == nil {
		_ = f.Chmod(0o644) // whatever the umask, unless the file is another user's
	}
	return f, err
}

// makePublicDir lets all read a folder, so that a copy which keeps the modes can be served.
func makePublicDir(dir string) error {
	info, err := os.Stat(dir)
	if err == nil && info.Mode().Perm()&0o055 == 0o055 {
		return nil
	}
	if err = os.MkdirAll(dir, 0o755); err == nil {
		_ = os.Chmod(dir, 0o755) // unless it is another user's
	}
	return err
}
