package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"

	"larchway.example/larchway/internal/base/kv"
	"larchway.example/larchway/internal/base/statefile"
)

const (
	shelfVersion = 1
	// patience is how long one write is waited for. It is less than any call between nodes may take.
	patience = 1500 * time.Millisecond
	// retryInterval is how often Saved tries a disk again that has failed.
	retryInterval = time.Second
)

var (
	// ErrStalled is what Saved returns while a write is overdue.
	ErrStalled = errors.New("the disk is slow or has stalled, and a restart could lose the latest records")
	errLent    = errors.New("the state folder is with another process of the node")

	shelfBucket = []byte("shelf")
)

// A Shelf is a map in a node's embedded store. A change takes effect at once and is written
// behind, so that a full or stalled disk holds nothing up. Each value is stored with a CRC-32.
//
// The file is open only while it is used. So the processes of an upgrade can both read it,
// and its pages do not count towards the node's memory.
type Shelf struct {
	path   string // "" for one in memory only
	logger *slog.Logger
	stored func() // called after each write

	damaged atomic.Bool

	// disk is held while the file is used, and guards the next three.
	disk    sync.RWMutex
	lent    bool
	written os.FileInfo // the file as last seen, or nil if there was none
	onLoss  func()

	mu      sync.Mutex
	pending map[string]*[]byte // an empty value is a deletion
	fresh   bool               // pending has changed since the last try
	next    *flush             // nil unless somebody waits for a write that has yet to begin
	began   time.Time          // of the write under way, or zero
	tried   time.Time
	fault   error
}

type flush struct {
	err  error // set before done is closed
	done chan struct{}
}

// NewShelf returns the shelf in a file, which need not exist. It writes nothing until Reclaim.
func NewShelf(path string, logger *slog.Logger) *Shelf {
	s := &Shelf{path: path, logger: logger, stored: func() {}, onLoss: func() {}, lent: true, pending: map[string]*[]byte{}}
	s.written, _ = os.Stat(path) // there may be none
	return s
}

// Put sets a value, which must not be changed afterwards. An empty one deletes the key.
func (s *Shelf) Put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending[key], s.fresh = &value, true
	if s.path == "" && len(value) == 0 {
		delete(s.pending, key)
	}
}

// Pending reports whether a key's value is in memory, and so would outlive the file.
func (s *Shelf) Pending(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending[key] != nil
}

// OnLoss has f called if the file turns out to be gone or damaged, so that its owner can put back what it still has.
func (s *Shelf) OnLoss(f func()) {
	s.disk.Lock()
	defer s.disk.Unlock()
	s.onLoss = f
}

// Get returns the values of the first few keys, stopping once they exceed limit bytes. One that is missing or damaged is nil.
func (s *Shelf) Get(keys []string, limit int) (values [][]byte, err error) {
	known := make([]*[]byte, len(keys))
	s.mu.Lock()
	for i, key := range keys {
		known[i] = s.pending[key]
	}
	s.mu.Unlock()
	collect := func(b *bolt.Bucket) error {
		for i := len(values); i < len(keys) && limit > 0; i++ {
			var value []byte
			if known[i] != nil {
				value = *known[i]
			} else if b != nil {
				value = bytes.Clone(checked(b.Get([]byte(keys[i]))))
			}
			values, limit = append(values, value), limit-len(value)
		}
		return nil
	}
	if slices.Contains(known, nil) {
		if err := s.view(collect); err != nil {
			return nil, err
		}
	}
	return values, collect(nil)
}

// Each calls f with every stored key that has a prefix, and its value, unless that is damaged. f must not keep the value.
func (s *Shelf) Each(prefix string, f func(key string, value []byte)) error {
	return s.view(func(b *bolt.Bucket) error {
		c := b.Cursor()
		for key, value := c.Seek([]byte(prefix)); key != nil && bytes.HasPrefix(key, []byte(prefix)); key, value = c.Next() {
			if value = checked(value); value != nil {
				f(string(key), value)
			}
		}
		return nil
	})
}

func checked(stored []byte) []byte {
	if len(stored) <= crc32.Size || binary.BigEndian.Uint32(stored) != crc32.ChecksumIEEE(stored[crc32.Size:]) {
		return nil
	}
	return stored[crc32.Size:]
}

// view does not call f if nothing is stored. It leaves a damaged file for the next write to replace.
func (s *Shelf) view(f func(*bolt.Bucket) error) (err error) {
	if s.path == "" {
		return nil
	}
	s.disk.RLock()
	defer s.disk.RUnlock()
	defer func() {
		if errors.Is(err, statefile.ErrDamaged) {
			s.damaged.Store(true)
			err = nil
		}
	}()
	store, err := kv.Open(s.path, shelfVersion, true)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer store.Close()
	return store.View(func(tx *bolt.Tx) error {
		if b := tx.Bucket(shelfBucket); b != nil {
			return f(b)
		}
		return nil
	})
}

// Saved returns nil if every value would outlive a crash. It first writes those that
// would not, with patience, so the shelf's owner calls it after changes and now and then.
func (s *Shelf) Saved() error {
	if s.path == "" {
		return nil
	}
	f, waited := s.begin()
	select {
	case <-f.done:
		return f.err
	case <-time.After(patience - waited):
		return ErrStalled
	}
}

// SaveSoon is Saved without the wait.
func (s *Shelf) SaveSoon() {
	if s.path != "" {
		s.begin()
	}
}

func (s *Shelf) begin() (_ *flush, waited time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &flush{done: make(chan struct{})}
	}
	if s.began.IsZero() {
		s.began = time.Now()
		go s.flushAll()
	}
	return s.next, time.Since(s.began)
}

// flushAll writes until nobody waits.
func (s *Shelf) flushAll() {
	for {
		s.mu.Lock()
		f := s.next
		s.next, s.began = nil, time.Now()
		if f == nil {
			s.began = time.Time{}
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()
		f.err = s.flush()
		close(f.done)
	}
}

func (s *Shelf) flush() error {
	s.disk.Lock()
	defer s.disk.Unlock()
	if !s.lent && (s.damaged.Swap(false) || !s.intact()) {
		s.startAfresh()
	}
	err := s.write()
	if errors.Is(err, statefile.ErrDamaged) {
		s.startAfresh()
		err = s.write()
	}
	return err
}

// intact reports whether the file still has what was written to it. Somebody may have made room by removing or emptying it.
func (s *Shelf) intact() bool {
	now, err := os.Stat(s.path)
	return s.written == nil || err == nil && os.SameFile(now, s.written) && now.Size() >= s.written.Size()
}

func (s *Shelf) startAfresh() {
	s.logger.Warn("the stored records are lost, and will be fetched again", "file", s.path)
	_ = os.Remove(s.path) // if it stays, the next write says why
	s.written = nil
	s.onLoss()
}

func (s *Shelf) write() error {
	s.mu.Lock()
	if fault := s.fault; len(s.pending) == 0 || !s.fresh && time.Since(s.tried) < retryInterval {
		s.mu.Unlock()
		return fault
	}
	batch := maps.Clone(s.pending)
	s.fresh = false
	s.mu.Unlock()

	err := errLent
	if !s.lent {
		err = s.update(batch)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tried = time.Now()
	if err != nil {
		if s.fault == nil && !s.lent {
			s.logger.Error("new records are held in memory only", "error", err)
		}
		s.fault = fmt.Errorf("%d record(s) are in memory only, and a restart would lose them: %w", len(batch), err)
		return s.fault
	}
	if s.fault != nil && !errors.Is(s.fault, errLent) {
		s.logger.Info("all records are on the disk again")
	}
	s.fault = nil
	maps.DeleteFunc(s.pending, func(key string, value *[]byte) bool { return batch[key] == value })
	return nil
}

func (s *Shelf) update(batch map[string]*[]byte) error {
	store, err := kv.Open(s.path, shelfVersion, false)
	if err != nil {
		return err
	}
	defer store.Close()
	err = store.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(shelfBucket)
		for _, key := range slices.Sorted(maps.Keys(batch)) {
			switch value := *batch[key]; {
			case err != nil:
			case len(value) == 0:
				err = b.Delete([]byte(key))
			default:
				err = b.Put([]byte(key), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(value)), value...))
			}
		}
		return err
	})
	if err == nil {
		s.written, _ = os.Stat(s.path)
		s.stored()
	}
	return err
}

// Lend waits for the write under way, and allows no other until Reclaim. Changes meanwhile count as not Saved.
func (s *Shelf) Lend() {
	s.disk.Lock()
	defer s.disk.Unlock()
	s.lent = true
}

// Reclaim undoes Lend.
func (s *Shelf) Reclaim() {
	s.disk.Lock()
	s.mu.Lock()
	s.lent, s.fresh = false, true
	s.mu.Unlock()
	s.disk.Unlock()
	s.SaveSoon()
}

// Close writes what it can, with patience, and then nothing more.
func (s *Shelf) Close() {
	if !errors.Is(s.Saved(), ErrStalled) {
		s.Lend()
	}
}
