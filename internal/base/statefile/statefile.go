// Package statefile keeps small files that must survive a crash or a power
// cut: whole files that are replaced atomically, and logs that only grow.
// Files are private to their owner, and a call that writes returns only once
// the data is on the disk.
package statefile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"larchway.example/larchway/internal/base/textfile"
)

var (
	// ErrDamaged marks a file that this package cannot have written.
	ErrDamaged = errors.New("the file is damaged")
	// ErrVersion marks a file in a format that the caller does not read.
	ErrVersion = errors.New("unsupported format version")
)

// maxMarked is in mebibytes.
const maxMarked = 16

type envelope struct {
	Version int             `json:"version"`
	Data    json.RawMessage `json:"data"`
}

// Save replaces path with v as JSON, marked with the format's version (1 or more).
func Save(path string, version int, v any) error { return save(path, version, v, Write) }

// SaveWith is Save by WriteWith.
func SaveWith(path string, version int, v any, commit func() error) error {
	return save(path, version, v, func(path string, data []byte) error { return WriteWith(path, data, commit) })
}

// Update is Save for a file that exists and may be another user's. It keeps its
// owner and mode, and any link to it.
func Update(path string, version int, v any) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	return save(path, version, v, func(path string, data []byte) error {
		return install(path, data, func(from, to string) error {
			if err := ownAs(from, old); err != nil {
				return err
			}
			return os.Rename(from, to)
		})
	})
}

// Overwrite is Save by WriteInPlace.
func Overwrite(path string, version int, v any) error { return save(path, version, v, WriteInPlace) }

// WriteInPlace is Write for a full disk: it reuses the room that the file has, so
// it fails if there is no such file. A crash or an error may leave it damaged.
func WriteInPlace(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Truncate(int64(len(data)))
	}
	return errors.Join(err, f.Sync(), f.Close())
}

func save(path string, version int, v any, write func(string, []byte) error) error {
	data, err := json.Marshal(v)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return write(path, fmt.Appendf(nil, "{\"version\":%d,\"data\":%s}\n", version, data))
}

// Load reads what Save wrote into v. Its error matches fs.ErrNotExist,
// ErrDamaged or ErrVersion where one of them applies.
func Load(path string, version int, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(data, []byte("{")) { // an editor may have given a key's or a monitor's file a byte-order mark
		text, _ := textfile.ReadAll(bytes.NewReader(data), maxMarked) // any other text is damaged
		data = []byte(text)
	}
	var e envelope
	if err := json.Unmarshal(data, &e); err != nil || e.Version == 0 {
		return fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	if e.Version != version {
		return versionError(path, e.Version, version)
	}
	if err := json.Unmarshal(e.Data, v); err != nil {
		return fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
	}
	return nil
}

func versionError(path string, got, want int) error {
	return fmt.Errorf("%s: %w %d (this release reads %d)", path, ErrVersion, got, want)
}

// Write replaces path with data, creating its folder if need be. A reader, or
// a process that starts after a crash, sees the old content or the new.
func Write(path string, data []byte) error {
	return install(path, data, os.Rename)
}

// Create is Write for a file that must not exist yet. If it does, the error
// matches fs.ErrExist and the file is untouched.
func Create(path string, data []byte) error {
	return install(path, data, func(from, to string) error { return placeNew(os.Link, from, to) })
}

// placeNew renames where it cannot link, as on FAT. Only a link keeps two writers at one moment apart.
func placeNew(link func(from, to string) error, from, to string) error {
	if err := link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	} else if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(from, to)
}

// WriteWith is Write for a file that a person has named, which must appear only if commit succeeds. It calls
// commit once the data is on the disk, so a path that cannot be written commits nothing.
// A link is followed, and a file that root replaces keeps its owner.
func WriteWith(path string, data []byte, commit func() error) error {
	old, err := os.Stat(path)
	replaces := err == nil && old.Mode().IsRegular()
	if replaces {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	var refusal error
	err = install(path, data, func(from, to string) error {
		if refusal = commit(); refusal != nil {
			return refusal
		}
		if replaces && old.Size() > 0 { // anyone may have left an empty one in a shared folder
			HandBack(from, old)
		}
		return os.Rename(from, to)
	})
	return cmp.Or(refusal, err)
}

// install writes data beside path and gives it its name with place.
func install(path string, data []byte, place func(from, to string) error) error {
	// Renaming over a device such as /dev/null would destroy it.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	sweepOnce(dir)
	f, err := os.CreateTemp(dir, tempPrefix+"*")
	if err != nil {
		return writeError(path, err)
	}
	defer hold(f.Name())()
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return writeError(path, err)
	}
	if err := place(f.Name(), path); err != nil {
		return writeError(path, err)
	}
	return SyncDir(dir)
}

// writeError names the file that was asked for instead of the temporary one.
func writeError(path string, err error) error {
	if cause := errors.Unwrap(err); cause != nil {
		err = cause
	}
	return &fs.PathError{Op: "write", Path: path, Err: err}
}

// MakeDir creates a private folder and its parents, so that they outlive a crash.
func MakeDir(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return os.MkdirAll(dir, 0o700)
	}
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(parent)
}

// Settle puts on the disk what a process that was killed may have left unsynced, before the caller relies on having read it.
// It does its best, since the files or folders may be missing, or on a medium that takes no sync.
func Settle(paths ...string) {
	for _, path := range paths {
		_ = SyncDir(path)
	}
}

// SyncDir makes a folder's new names durable. Windows has no way to ask for that, nor have some network and shared folders.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err = d.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, d.Close())
}
