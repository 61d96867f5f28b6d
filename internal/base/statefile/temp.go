package statefile

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/gofrs/flock"
)

// A process that is killed during a write leaves its temporary file, which may hold a key.
// A writer locks its own, and the next process that writes in the folder removes those that nobody holds.

const tempPrefix = ".larchway-unfinished-"

// canHold is false where an open file cannot be renamed.
const canHold = runtime.GOOS != "windows"

var swept sync.Map // has each folder that this process has written in

func lockOf(path string) *flock.Flock { return flock.New(path, flock.SetFlag(os.O_RDWR)) }

// hold must come before the first byte is written.
func hold(path string) (release func()) {
	lock := lockOf(path)
	if canHold {
		_, _ = lock.TryLock() // where there are no locks, nothing is swept either
	}
	return func() { _ = lock.Close() }
}

func sweepOnce(dir string) {
	if _, done := swept.LoadOrStore(dir, true); done || !canHold {
		return
	}
	files, _ := os.ReadDir(dir) // a write needs no right to list
	for _, f := range files {
		if !strings.HasPrefix(f.Name(), tempPrefix) || !f.Type().IsRegular() {
			continue
		} else if info, err := f.Info(); err != nil || info.Size() == 0 {
			continue
		}
		lock := lockOf(filepath.Join(dir, f.Name()))
		if abandoned, _ := lock.TryLock(); abandoned {
			_, _ = os.Remove(lock.Path()), lock.Close()
		}
	}
}
