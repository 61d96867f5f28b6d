package egress

import (
	"bytes"
	"errors"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/statefile"
)

const (
	portFileHeader = "larchway ports 1\n"
	syncDelay      = 100 * time.Millisecond // so that a busy exit syncs ten times a second
)

// A portFile tells the exit's next run which ports were unsettled, since their
// peers outlive a crash. After the header it has a bit for each portID, the least
// significant first, and nothing that says who the peers were. It is written in
// the background, and synced within syncDelay, since a virtual machine can be back
// from a power cut in seconds.
type portFile struct {
	changed chan struct{}
	done    chan struct{}
	writer  sync.WaitGroup
	yielded atomic.Bool // the file is now another process's

	mu   sync.Mutex
	bits [2 << 16 / 8]byte
}

// openPortFile keeps the bits in memory alone if path is empty or cannot be written.
func openPortFile(path string, log *slog.Logger) *portFile {
	f := &portFile{changed: make(chan struct{}, 1), done: make(chan struct{})}
	if path == "" {
		return f
	}
	old, _ := os.ReadFile(path) // a first run has none
	if bits, ok := bytes.CutPrefix(old, []byte(portFileHeader)); ok {
		copy(f.bits[:], bits)
	}
	f.writer.Go(func() {
		var syncAt <-chan time.Time // nil while the disk has everything
		for failed, last := false, false; !last; {
			select {
			case <-f.changed:
				if syncAt == nil {
					syncAt = time.After(syncDelay)
				}
			case <-syncAt:
				syncAt = nil
			case <-f.done:
				syncAt, last = nil, true
			}
			err := f.write(path, syncAt == nil)
			if err != nil && !failed {
				log.Warn("cannot record the UDP ports in use", "error", err)
			}
			failed = err != nil
		}
	})
	return f
}

// write overwrites the file in place, which needs no free space.
func (f *portFile) write(path string, durably bool) error {
	if f.yielded.Load() {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	f.mu.Lock()
	content := append([]byte(portFileHeader), f.bits[:]...)
	f.mu.Unlock()
	if _, err = file.Write(content); err != nil || !durably {
		return err
	}
	return errors.Join(file.Sync(), statefile.SyncDir(filepath.Dir(path)))
}

func (f *portFile) mark(id portID, unsettled bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bits[id/8] &^= 1 << (id % 8); unsettled {
		f.bits[id/8] |= 1 << (id % 8)
	}
	select {
	case f.changed <- struct{}{}:
	default:
	}
}

// marked lists the unsettled ports. It is for use before the first mark.
func (f *portFile) marked() iter.Seq[portID] {
	return func(yield func(portID) bool) {
		for id := range portID(8 * len(f.bits)) {
			if f.bits[id/8]>>(id%8)&1 != 0 && !yield(id) {
				return
			}
		}
	}
}

func (f *portFile) close() {
	close(f.done)
	f.writer.Wait()
}
