// Package mirror writes the static files from which a client whose relays are
// all blocked learns where they are now. The operator copies the folder to any
// web server, which need not be trusted; fleet.MirrorKey has the format.
package mirror

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const (
	pollEvery = 500 * time.Millisecond
	// A round is followed by a rest this many times as long, which holds the writer
	// to a fifth of a core and of the disk, whatever the number of accounts.
	restFactor = 4
)

// A Writer keeps one exit's mirror-dir up to date.
type Writer struct {
	Node   *nodefile.Node
	Ledger *ledger.Ledger
	Ready  func() bool // whether Ledger has caught up
	Log    *slog.Logger

	fault atomic.Pointer[error]
	// expiry is the first among the accounts that the last round gave a list, or zero.
	expiry time.Time
}

// Fault returns why the last round failed, or nil.
func (w *Writer) Fault() error {
	if err := w.fault.Load(); err != nil {
		return *err
	}
	return nil
}

// Run writes a round whenever the records have changed or an account has expired, until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	var written uint64
	for rest := time.Duration(0); ctxtime.Sleep(ctx, max(rest, pollEvery)); {
		digest, began := w.Ledger.Digests().Sum(), time.Now()
		if rest = 0; digest == written && (w.expiry.IsZero() || began.Before(w.expiry)) || !w.Ready() {
			continue
		}
		files, err := w.round(ctx)
		if rest = max(w.Node.MirrorEvery, restFactor*time.Since(began)); err == nil {
			written = digest
			w.Log.Info("wrote the mirror's files", "files", files, "took", time.Since(began).Round(time.Millisecond))
		} else if ctx.Err() == nil {
			w.Log.Error("cannot write the mirror's files", "error", err)
		}
		w.fault.Store(&err)
	}
}

// round writes every file afresh. If only those that changed were written, a
// mirror would see which accounts share a relay, and which are revoked.
func (w *Writer) round(ctx context.Context) (files int, err error) {
	nodes, now := w.Ledger.Nodes(), time.Now()
	roster, asOf := fleet.NewRoster(w.Node.RosterKey, nodes), fleet.AsOf(nodes)
	enrolments, expiry := w.Ledger.Enrolments(), time.Time{}
	rand.Shuffle(len(enrolments), func(i, j int) { enrolments[i], enrolments[j] = enrolments[j], enrolments[i] })
	if _, missing := os.Stat(w.Node.MirrorDir); missing != nil { // one that the operator has made keeps its mode
		if err := makePublicDir(w.Node.MirrorDir); err != nil {
			return 0, err
		}
	}
	for _, r := range enrolments {
		for a := range r.Accounts() {
			var list []byte
			if a = w.Ledger.Terms(a); !a.Expired(now) && !w.Ledger.Revoked(a.ID) {
				list, _ = roster.RelayList(a)
				if expiry.IsZero() || a.Expired(expiry) {
					expiry = a.Expires
				}
			}
			key := fleet.MirrorKeyOf(w.Node.MirrorKey, a.ID)
			if err := publish(filepath.Join(w.Node.MirrorDir, key.Path()), key.Seal(asOf, list)); err != nil {
				return files, err
			}
			if files++; ctx.Err() != nil {
				return files, ctx.Err()
			}
		}
	}
	w.expiry = expiry
	return files, nil
}

// publish overwrites a public file where it lies, which is far cheaper than a rename.
// A copy made at that very instant would fail its seal, and be replaced in the next
// round. Nothing waits for the disk, since an exit that starts writes them all again.
func publish(path string, data []byte) error {
	if err := makePublicDir(filepath.Dir(path)); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_ = f.Chmod(0o644) // whatever the umask, unless the file is another user's
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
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
