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

// maxDeposit has room for a list of every port.
const maxDeposit = 192 << 10

// DepositWait is how long a silent exit or a stalled disk holds up a withdrawal or a
// deposit. A later visit makes up for either.
const DepositWait = 1500 * time.Millisecond

// A Deposit is what an exit has the others keep, so that it outlives that exit's
// disk. All that they can read of it is its serial.
type Deposit []byte

// Serial is higher for a later deposit, and zero for none.
func (d Deposit) Serial() uint64 {
	if len(d) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(d)
}

// Deposits keeps the latest deposit of each other exit, as a file in a folder.
type Deposits struct {
	Dir string
	Witness

	shelves sync.Map // of *shelf, by fleet.NodeID
}

// A shelf is one exit's, so that none waits for another's write.
type shelf struct {
	mu      sync.Mutex // never held during a write, since each hello takes it
	path    string
	serial  uint64        // of the latest, once the file has been read
	unsaved Deposit       // the latest, until the disk has it
	written chan struct{} // closed when the save that is under way ends; nil if none is
}

func (ds *Deposits) lock(exit fleet.NodeID) *shelf {
	v, _ := ds.shelves.LoadOrStore(exit, &shelf{path: filepath.Join(ds.Dir, strconv.Itoa(int(exit)))})
	s := v.(*shelf)
	s.mu.Lock()
	return s
}

func (s *shelf) read() Deposit {
	if s.unsaved != nil {
		return s.unsaved
	}
	d, _ := os.ReadFile(s.path) // there may be none
	s.serial = Deposit(d).Serial()
	return d
}

// serial returns that of the deposit on the disk, so that its exit offers an unsaved one again.
func (ds *Deposits) serial(exit fleet.NodeID) uint64 {
	s := ds.lock(exit)
	defer s.mu.Unlock()
	if s.serial == 0 {
		s.read()
	}
	if ds.Note(exit, s.serial, false); s.unsaved != nil {
		return 0
	}
	return s.serial
}

// A Receipt answers a deposit.
type Receipt struct {
	Previous Deposit `json:"previous"`
	Stored   bool    `json:"stored"` // the new one is on the disk
	// Ceded is when, as a serial, the keeper learned that the caller had come to its IP address, if it had used any port by then.
	Ceded uint64 `json:"ceded_at,omitempty"`
}

func (s *Server) deposit(exit member, d *Deposit) (Receipt, error) {
	if s.ledger.Retired(exit.id) {
		return Receipt{}, errRetired
	} else if len(*d) > maxDeposit {
		return Receipt{}, errors.New("the deposit is too large")
	}
	receipt := s.host.Deposits().put(exit.id, *d, statefile.Write)
	receipt.Ceded = s.host.Ceded(exit.id)
	return receipt, nil
}

// put keeps d, unless the shelf has a later one.
func (ds *Deposits) put(exit fleet.NodeID, d Deposit, write func(path string, data []byte) error) Receipt {
	s := ds.lock(exit)
	defer s.mu.Unlock()
	previous := s.read()
	if d.Serial() > s.serial || d.Serial() == s.serial && s.unsaved != nil {
		s.serial, s.unsaved = d.Serial(), d
		if ds.Note(exit, s.serial, false); s.written == nil {
			s.written = make(chan struct{})
			go s.save(write)
		}
		written := s.written
		s.mu.Unlock()
		select {
		case <-written:
		case <-time.After(DepositWait):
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
		if s.mu.Lock(); err == nil && d.Serial() == s.serial {
			s.unsaved = nil
		}
	}
	close(s.written)
	s.written = nil
}

// Deposit leaves d with the exit, unless that has a later one. With a nil d it only asks.
func (c *Client) Deposit(ctx context.Context, d Deposit) (Receipt, error) {
	return call[Receipt](ctx, c, pageTimeout, pathDeposit, d)
}
