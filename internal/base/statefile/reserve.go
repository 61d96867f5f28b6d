package statefile

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// roomSuffix names the file that holds the room for another. Its contents mean nothing.
const roomSuffix = ".room"

// Reserve keeps at least size bytes of the disk for a later SaveReserved of path.
func Reserve(path string, size int64) error {
	f, err := os.OpenFile(path+roomSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	has, err := f.Seek(0, io.SeekEnd)
	if err == nil && has < size {
		err = fill(f, size-has)
	}
	return errors.Join(err, f.Close())
}

// SaveReserved is Save, and turns to the reserved room if that fails.
func SaveReserved(path string, version int, v any) error {
	return save(path, version, v, func(path string, data []byte) error {
		if err := Write(path, data); err == nil || WriteInPlace(path+roomSuffix, data) != nil {
			return err
		}
		return errors.Join(os.Rename(path+roomSuffix, path), SyncDir(filepath.Dir(path)))
	})
}

// RemoveReserving removes path, if it exists, and keeps its room as Reserve would. It overwrites
// the room in either case, since a crash may have left an earlier file's contents there.
func RemoveReserving(path string) error {
	room := path + roomSuffix
	if err := os.Rename(path, room); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := overwrite(room); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return os.Remove(room) // as on a full disk that copies on write
	}
	return nil
}

func overwrite(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		err = fill(f, info.Size())
	}
	return errors.Join(err, f.Close())
}

func fill(f *os.File, size int64) error {
	_, err := io.CopyN(f, rand.Reader, size) // zeros take no room where the file system compresses
	return err
}
