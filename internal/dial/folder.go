package dial

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/sys/uptime"
)

const (
	fileVersion = 1
	gateFile    = "gate.json"
	lockFile    = "gate.lock"
	// lockPatience outlasts a look by InUse, which takes the lock for a moment.
	lockPatience = 200 * time.Millisecond
)

// A Folder is a client's state on disk. Only one process can have it open,
// since two that shared a gate would each spend all of it.
//
// Files are stamped with the machine's uptime, so setting the clock releases no dial.
type Folder struct {
	dir  string
	lock *flock.Flock
	used bool // some client had it before
}

type stamped struct {
	uptime.Stamp
	Data any `json:"data"`
	// These are for the gate alone; see Count.
	Possible  []time.Duration `json:"doubts,omitempty"`
	Inherited []time.Duration `json:"hearsay,omitempty"`
	Live      Live            `json:"live,omitzero"`
}

// OpenFolder creates dir if need be, and locks it.
func OpenFolder(dir string) (*Folder, error) {
	if err := statefile.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("state folder: %w", err)
	}
	path := filepath.Join(dir, lockFile)
	_, err := os.Stat(path)
	f := &Folder{dir: dir, lock: flock.New(path), used: err == nil}
	switch locked, err := statefile.Lock(context.Background(), f.lock, lockPatience); {
	case err != nil:
		return nil, fmt.Errorf("state folder: %w", err)
	case !locked:
		return nil, fmt.Errorf("state folder %s is in use by another client", dir)
	}
	return f, nil
}

// InUse reports whether a client has dir open.
func InUse(dir string) (bool, error) {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return !free && err == nil, err
}

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }

// Save replaces the named file with v, and returns once it is on the disk.
func (f *Folder) Save(name string, v any) error {
	return statefile.Save(filepath.Join(f.dir, name), fileVersion, stamped{Stamp: uptime.NewStamp(), Data: v})
}

// Load reads the named file into v, and returns at least how long ago it was saved.
func (f *Folder) Load(name string, v any) (elapsed time.Duration, err error) {
	return f.load(name, &stamped{Data: v})
}

func (f *Folder) load(name string, s *stamped) (elapsed time.Duration, err error) {
	s.Uptime = -1
	path := filepath.Join(f.dir, name)
	if err := statefile.Load(path, fileVersion, s); err != nil {
		return 0, err
	}
	if s.Uptime < 0 {
		return 0, fmt.Errorf("%s: %w", path, statefile.ErrDamaged)
	}
	if info, err := os.Stat(path); err == nil && s.Date.IsZero() {
		s.Date = info.ModTime() // earlier releases wrote none
	}
	return s.Elapsed(), nil
}

// ErrUnsaved marks a count of dials that could not be saved, but that the next
// process knows to be lost.
var ErrUnsaved = errors.New("the count of dials is not saved, so after a restart the first dial waits a minute")

// SaveGate saves a gate's Count, on a full disk in the room of the old count. If
// that fails too it removes the old count, so that the next process assumes the
// worst instead of believing it.
func (f *Folder) SaveGate(c Count) error {
	path, s := filepath.Join(f.dir, gateFile), stamped{uptime.NewStamp(), c.Ages, c.Possible, c.Inherited, c.Live}
	err := statefile.Save(path, fileVersion, s)
	if err == nil || statefile.Overwrite(path, fileVersion, s) == nil {
		return nil
	}
	if gone := os.Remove(path); gone != nil && !errors.Is(gone, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnsaved, errors.Join(err, statefile.SyncDir(f.dir)))
}

// LoadGate returns a gate that is safe to use even with an error, which says
// why the count was lost and the gate is therefore shut for a minute.
// It reads the caller's clock only once it knows the count's age. Otherwise the dials would age twice while the disk is read.
func (f *Folder) LoadGate(clock func() Time) (Gate, error) {
	var ages []time.Duration
	s := stamped{Data: &ages}
	elapsed, err := f.load(gateFile, &s)
	now := clock()
	switch {
	case err == nil && ages != nil:
		return Count{ages, s.Possible, s.Inherited, s.Live}.Restore(now, elapsed), nil
	case err == nil:
		err = fmt.Errorf("%s: %w", gateFile, statefile.ErrDamaged)
	case errors.Is(err, fs.ErrNotExist) && !f.used:
		return Gate{}, nil
	}
	return SpentGate(now), err
}
