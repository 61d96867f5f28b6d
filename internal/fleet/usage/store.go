package usage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"larchway.example/larchway/internal/base/kv"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	storeVersion = 1
	// A sheet of largeSheet bytes gets a bucket to itself, or a change to its neighbour would write it again.
	largeSheet = 2 << 10
	// reserve is room that a new file takes and frees, so that it can be written for a while on a full disk.
	reserve = 64 << 10
)

var (
	// sheetsBucket is keyed by order of arrival (8) and id (8), so that a write touches few pages.
	sheetsBucket = []byte("sheets")
	notesBucket  = []byte("notes")
	wholeKey     = []byte("sheet")
)

// A store has the sheets on the disk. Changes wait in memory for a flush, and go on waiting if that fails.
type store struct {
	path     string
	flushing sync.Mutex // held during a flush or a change of owner, and guards the next two
	owned    bool       // the file is open for writing
	salvaged time.Time  // when that was last tried

	mu      sync.Mutex
	file    *kv.Store // nil if there is none yet
	shared  bool      // with the other process of an upgrade, so that nothing is written
	serial  uint64
	unsaved map[*slot]bool
	backlog int // the bytes of those
	notes   map[string][]byte
	live    int
	dead    []slotKey
	dropped bool // a large sheet is among the dead
	fault   error
}

type slotKey [16]byte

// A slot is one sheet's place in the store, whose mutex guards it.
type slot struct {
	key     slotKey
	unsaved *sheet.Sheet
}

// load passes on the notes, and then the sheets, which are valid only during the call.
// It skips damaged sheets, and returns an error that matches statefile.ErrDamaged if the whole file is.
func (s *store) load(note func(name string, value []byte), take func(*sheet.Sheet, slotKey)) (skipped int, err error) {
	s.file, err = kv.Open(s.path, storeVersion, true)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	err = s.file.View(func(tx *bolt.Tx) error {
		notes, sheets := tx.Bucket(notesBucket), tx.Bucket(sheetsBucket)
		if notes == nil || sheets == nil {
			return nil
		}
		_ = notes.ForEach(func(name, value []byte) error {
			note(string(name), bytes.Clone(value))
			return nil
		})
		return sheets.ForEach(func(name, _ []byte) error {
			var key slotKey
			copy(key[:], name)
			s.serial, s.live = max(s.serial, binary.BigEndian.Uint64(key[:])), s.live+1
			if whole, err := parseStored(stored(sheets, key), key); err == nil {
				take(whole, key)
			} else {
				skipped++
				s.remove(&slot{key: key}, largeSheet)
			}
			return nil
		})
	})
	return skipped, err
}

// discard removes a damaged file. It is for before the store is in use.
func (s *store) discard() {
	if s.file != nil {
		s.file.Close()
	}
	s.file, s.live, s.dead = nil, 0, nil
	if !s.shared {
		os.Remove(s.path)
	}
}

func stored(sheets *bolt.Bucket, key slotKey) []byte {
	if own := sheets.Bucket(key[:]); own != nil {
		return own.Get(wholeKey)
	}
	return sheets.Get(key[:])
}

func parseStored(data []byte, key slotKey) (*sheet.Sheet, error) {
	whole, err := sheet.Parse(data)
	if err != nil || !whole.Whole() || uint64(whole.ID) != binary.BigEndian.Uint64(key[8:]) {
		return nil, statefile.ErrDamaged
	}
	return whole, nil
}

func (s *store) add(at *slot, whole *sheet.Sheet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial, s.live, s.backlog = s.serial+1, s.live+1, s.backlog+int(whole.Size)
	binary.BigEndian.PutUint64(at.key[:], s.serial)
	binary.BigEndian.PutUint64(at.key[8:], uint64(whole.ID))
	at.unsaved = whole
	put(&s.unsaved, at, true)
}

// remove must follow the add of any sheet that replaces this one, so that no flush has the removal alone.
func (s *store) remove(at *slot, size uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live--
	if at.unsaved == nil {
		s.dead, s.dropped = append(s.dead, at.key), s.dropped || size >= largeSheet*4
	}
	s.settleLocked(at)
}

func (s *store) settleLocked(at *slot) {
	if at.unsaved != nil {
		s.backlog -= int(at.unsaved.Size)
		at.unsaved = nil
		delete(s.unsaved, at)
	}
}

func (s *store) note(name string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	put(&s.notes, name, value)
}

func (s *store) saved(at *slot) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return at.unsaved == nil
}

func (s *store) status() (backlog int, fault error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog, s.fault
}

func (s *store) read(at *slot) (whole *sheet.Sheet, err error) {
	s.mu.Lock()
	whole, file := at.unsaved, s.file
	s.mu.Unlock()
	if whole != nil {
		return whole, nil
	}
	err = file.View(func(tx *bolt.Tx) (err error) {
		whole, err = parseStored(bytes.Clone(stored(tx.Bucket(sheetsBucket), at.key)), at.key)
		return err
	})
	return whole, err
}

// flush writes what is waiting, and reports whether all that is on the disk now.
func (s *store) flush() bool {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	if s.shared {
		s.mu.Unlock()
		return false
	}
	batch, notes := map[*slot]*sheet.Sheet{}, maps.Clone(s.notes)
	for at := range s.unsaved {
		batch[at] = at.unsaved
	}
	// Dead sheets do no harm, and removing many at once writes each page once.
	var dead []slotKey
	if s.dropped || 2*len(s.dead) > s.live {
		dead = s.dead
	}
	s.mu.Unlock()

	err := s.own()
	if err == nil && len(batch)+len(notes)+len(dead) > 0 {
		err = s.file.Update(func(tx *bolt.Tx) error { return write(tx, batch, notes, dead) })
	}
	s.owned = s.owned && !errors.Is(err, kv.ErrClosed)
	if errors.Is(err, statefile.ErrDamaged) {
		s.salvage() // and the next flush writes the batch
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = nil
	if err != nil {
		if len(batch) > 0 {
			s.fault = fmt.Errorf("accounts' use cannot be stored here: %w", err)
		}
		return false
	}
	s.dead, s.dropped = slices.Clone(s.dead[len(dead):]), s.dropped && dead == nil
	for at := range batch {
		if at.unsaved == nil { // it was removed meanwhile
			s.dead = append(s.dead, at.key)
		}
		s.settleLocked(at)
	}
	maps.DeleteFunc(s.notes, func(name string, value []byte) bool { return bytes.Equal(value, notes[name]) })
	return true
}

func write(tx *bolt.Tx, batch map[*slot]*sheet.Sheet, notes map[string][]byte, dead []slotKey) error {
	sheets, err := tx.CreateBucketIfNotExists(sheetsBucket)
	if err != nil {
		return err
	}
	sheets.FillPercent = 1 // new keys only ever go at the end
	for _, key := range dead {
		if sheets.Bucket(key[:]) != nil {
			err = errors.Join(err, sheets.DeleteBucket(key[:]))
		} else {
			err = errors.Join(err, sheets.Delete(key[:]))
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(batch), func(a, b *slot) int { return bytes.Compare(a.key[:], b.key[:]) }) {
		if data := batch[at].Bytes(); len(data) < largeSheet {
			err = errors.Join(err, sheets.Put(at.key[:], data))
		} else {
			err = errors.Join(err, putIn(sheets.CreateBucket, at.key[:], wholeKey, data))
		}
	}
	for name, value := range notes {
		err = errors.Join(err, putIn(tx.CreateBucketIfNotExists, notesBucket, []byte(name), value))
	}
	return err
}

func putIn(open func([]byte) (*bolt.Bucket, error), bucket, key, value []byte) error {
	b, err := open(bucket)
	if err != nil {
		return err
	}
	return b.Put(key, value)
}

// own opens the file for writing, and creates it if need be.
func (s *store) own() (err error) {
	switch {
	case s.owned:
		return s.file.Keep()
	case s.file != nil:
		err = s.file.Own()
	default:
		err = s.create()
	}
	s.owned = err == nil
	return err
}

func (s *store) create() error {
	file, err := kv.Open(s.path, storeVersion, false)
	if errors.Is(err, statefile.ErrDamaged) && os.Remove(s.path) == nil { // it was discarded while it was shared
		file, err = kv.Open(s.path, storeVersion, false)
	}
	if err != nil {
		return err
	}
	name := []byte("reserve")
	if file.Update(func(tx *bolt.Tx) error { return putIn(tx.CreateBucket, name, name, make([]byte, reserve)) }) == nil {
		_ = file.Update(func(tx *bolt.Tx) error { return tx.DeleteBucket(name) }) // at worst the room stays taken
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file = file
	return nil
}

// share stops all writing, so that another process can read the file, or lets it go on again.
func (s *store) share(shared bool) {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	s.shared = shared
	s.mu.Unlock()
	if shared && s.owned {
		s.owned = false
		_ = s.file.Share() // if it cannot be read, the successor's start fails and says why
	}
}

func (s *store) close() {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	s.shared = true
	s.mu.Unlock()
	s.owned = false
	if s.file != nil {
		s.file.Close()
	}
}
