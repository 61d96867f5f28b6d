package login

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/base/statefile"
)

const (
	// remembered is how many of the latest cookies are sure to be refused a second
	// time. With no clock to date them by, the memory has to be bounded by count.
	remembered = 1 << 17

	nonceSize = len(Nonce{})
	// A file is a header as long as a nonce, and then nonces. When it has as many as
	// are remembered it takes the place of the one before.
	seenFormat = "larchway seen "
	seenHeader = seenFormat + "1\n"
	formerFile = ".old"

	// diskPatience is how long a login waits for its nonce to be written. None waits while a write is overdue.
	diskPatience = 2 * time.Second
)

// Seen is the nonces of the latest logins. The zero value keeps them in memory only.
// It is safe for concurrent use.
type Seen struct {
	mu     sync.Mutex
	nonces recent.Map[Nonce, struct{}]
	tell   func(Nonce)

	path      string
	storing   bool
	unwritten []byte

	writing sync.Mutex // is taken before mu
	overdue atomic.Int32
}

// Load reads what has been stored at path, and writes nothing until Store.
func (s *Seen) Load(path string) error {
	for _, name := range []string{path + formerFile, path} {
		data, err := os.ReadFile(name)
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case bytes.HasPrefix(data, []byte(seenFormat)) && !bytes.HasPrefix(data, []byte(seenHeader)) && len(data) >= nonceSize:
			return fmt.Errorf("%s: %w", name, statefile.ErrVersion)
		}
		s.Add(data[min(len(data), nonceSize):])
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.path = path
	return nil
}

// Store begins or ends the writing of each nonce before its login is answered.
// Nothing waits for the disk, so a power cut may lose the last few.
func (s *Seen) Store(on bool) {
	s.mu.Lock()
	s.storing = on
	s.mu.Unlock()
	s.write()
}

// OnLogin sets what is told of each new nonce that the Door meets. It must not block.
func (s *Seen) OnLogin(tell func(Nonce)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tell = tell
}

// All returns the nonces end to end, the older ones first.
func (s *Seen) All() (nonces []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := range s.nonces.All() {
		nonces = append(nonces, n[:]...)
	}
	return nonces
}

// Add takes nonces, end to end, that another process of the relay has met.
func (s *Seen) Add(nonces []byte) {
	s.mu.Lock()
	for n := range slices.Chunk(nonces[:len(nonces)-len(nonces)%nonceSize], nonceSize) {
		s.putLocked(Nonce(n))
	}
	s.mu.Unlock()
	s.write()
}

// first notes a nonce, and reports whether it is new.
func (s *Seen) first(n Nonce) bool {
	s.mu.Lock()
	isNew, stored := s.putLocked(n), s.storing && s.path != ""
	if isNew && s.tell != nil {
		s.tell(n)
	}
	s.mu.Unlock()
	if isNew && stored && s.overdue.Load() == 0 {
		s.writeInTime()
	}
	return isNew
}

func (s *Seen) writeInTime() {
	written := make(chan struct{})
	go func() {
		s.write()
		close(written)
	}()
	select {
	case <-written:
	case <-time.After(diskPatience):
		s.overdue.Add(1)
		go func() {
			<-written
			s.overdue.Add(-1)
			s.write() // those that have come meanwhile
		}()
	}
}

func (s *Seen) putLocked(n Nonce) bool {
	if _, repeat := s.nonces.Get(n); repeat {
		return false
	}
	s.nonces.Put(n, struct{}{}, remembered)
	if s.path != "" {
		s.unwritten = append(s.unwritten[max(0, len(s.unwritten)-remembered*nonceSize):], n[:]...)
	}
	return true
}

// write leaves to the next login what a full disk does not take.
func (s *Seen) write() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	path, nonces := s.path, s.unwritten
	if !s.storing || len(nonces) == 0 {
		return
	}
	s.unwritten = nil
	s.mu.Unlock()
	err := appendNonces(path, nonces)
	s.mu.Lock()
	if err != nil {
		s.unwritten = append(nonces, s.unwritten...)
	}
}

func appendNonces(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return err
	}
	end := int(info.Size()) / nonceSize * nonceSize // after the last that is whole
	if end == 0 {
		data = append([]byte(seenHeader), data...)
	}
	_, err = f.WriteAt(data, int64(end))
	if err = errors.Join(err, f.Close()); err == nil && end+len(data) > remembered*nonceSize {
		_ = os.Rename(path, path+formerFile) // if not, the file is only longer
	}
	return err
}
