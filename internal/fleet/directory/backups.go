package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// maxBackup has room for a list of every port.
const maxBackup = 192 << 10

// BackupWait is how long a silent exit or a stalled disk holds up the storing or fetching of a
// backup. A later visit makes up for either.
const BackupWait = 1500 * time.Millisecond

// A Backup is an exit's sealed record of UDP ports. The others keep it, so that it outlives that exit's
// disk. All that they can read of it is its serial.
type Backup []byte

// Serial is higher for a later backup, and zero for none.
func (d Backup) Serial() uint64 {
	if len(d) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(d)
}

// Backups keeps the latest backup of each other exit, as a file in a folder.
type Backups struct {
	Dir string
	BackupSerials

	shelves sync.Map // of *shelf, by fleet.NodeID

	disk   sync.RWMutex // read-locked during each write
	closed bool
}

// Close waits for the writes that are under way, and allows no more.
func (ds *Backups) Close() {
	ds.disk.Lock()
	defer ds.disk.Unlock()
	ds.closed = true
}

func (ds *Backups) unlessClosed(write func(path string, data []byte) error) func(string, []byte) error {
	return func(path string, data []byte) error {
		ds.disk.RLock()
		defer ds.disk.RUnlock()
		if ds.closed {
			return os.ErrClosed
		}
		return write(path, data)
	}
}

// A shelf is one exit's, so that none waits for another's write.
type shelf struct {
	mu      sync.Mutex // never held during a write, since each hello takes it
	path    string
	serial  uint64        // of the latest, once the file has been read
	unsaved Backup        // the latest, until the disk has it
	written chan struct{} // closed when the save that is under way ends; nil if none is
}

func (ds *Backups) lock(exit fleet.NodeID) *shelf {
	v, _ := ds.shelves.LoadOrStore(exit, &shelf{path: filepath.Join(ds.Dir, strconv.Itoa(int(exit)))})
	s := v.(*shelf)
	s.mu.Lock()
	return s
}

func (s *shelf) read() Backup {
	if s.unsaved != nil {
		return s.unsaved
	}
	d, _ := os.ReadFile(s.path) // there may be none
	s.serial = Backup(d).Serial()
	return d
}

// serial returns that of the backup on the disk, so that its exit offers an unsaved one again.
func (ds *Backups) serial(exit fleet.NodeID) uint64 {
	s := ds.lock(exit)
	defer s.mu.Unlock()
	if s.serial == 0 {
		s.read()
	}
	ds.Note(exit, s.serial, false)
	if s.unsaved != nil {
		return 0
	}
	return s.serial
}

// A Receipt answers a backup.
type Receipt struct {
	Previous Backup `json:"previous"`
	Stored   bool   `json:"stored"` // the new one is on the disk
	// Ceded is when, as a serial, the keeper learned that the caller had come to its IP address, if it had used any port by then.
	Ceded uint64 `json:"ceded_at,omitempty"`
}

func (s *Server) backup(exit member, d *Backup) (Receipt, error) {
	if s.ledger.Retired(exit.id) {
		return Receipt{}, errRetired
	} else if len(*d) > maxBackup {
		return Receipt{}, errors.New("the deposit is too large")
	}
	receipt := s.host.Backups().put(exit.id, *d, statefile.Write)
	receipt.Ceded = s.host.Ceded(exit.id)
	return receipt, nil
}

// put keeps d, unless the shelf has a later one.
func (ds *Backups) put(exit fleet.NodeID, d Backup, write func(path string, data []byte) error) Receipt {
	s := ds.lock(exit)
	defer s.mu.Unlock()
	previous := s.read()
	if d.Serial() > s.serial || d.Serial() == s.serial && s.unsaved != nil {
		s.serial, s.unsaved = d.Serial(), d
		ds.Note(exit, s.serial, false)
		if s.written == nil {
			s.written = make(chan struct{})
			go s.save(ds.unlessClosed(write))
		}
		written := s.written
		s.mu.Unlock()
		select {
		case <-written:
		case <-time.After(BackupWait):
		}
		s.mu.Lock()
	}
	return Receipt{Previous: previous, Stored: d.Serial() != 0 && d.Serial() == s.serial && s.unsaved == nil}
}

// save writes until the disk has the latest, or refuses it.
func (s *shelf) save(write func(path string, data []byte) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for err := error(nil); err == nil && s.unsaved != nil; {
		d := s.unsaved
		s.mu.Unlock()
		err = write(s.path, d)
		s.mu.Lock()
		if err == nil && d.Serial() == s.serial {
			s.unsaved = nil
		}
	}
	close(s.written)
	s.written = nil
}

// Backup leaves d with the exit, unless that has a later one. With a nil d it only asks.
func (c *Client) Backup(ctx context.Context, d Backup) (Receipt, error) {
	return call[Receipt](ctx, c, pageTimeout, pathBackup, d)
}
