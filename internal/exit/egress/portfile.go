package egress

import (
	"bytes"
	"iter"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
)

const portFileHeader = "larchway ports 1\n"

// A portFile tells the exit's next run which ports were unsettled, since their
// peers outlive a crash. After the header it has a bit for each portID, the least
// significant first, and nothing that says who the peers were. It is written in
// the background and not synced: a power cut keeps the peers waiting for longer
// than the kernel keeps the write.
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
		for failed, last := false, false; !last; {
			select {
			case <-f.changed:
			case <-f.done:
				last = true
			}
			err := f.write(path)
			if err != nil && !failed {
				log.Warn("cannot record the UDP ports in use", "error", err)
			}
			failed = err != nil
		}
	})
	return f
}

// write overwrites the file in place, which needs no free space.
func (f *portFile) write(path string) error {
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
	_, err = file.Write(content)
	return err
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
