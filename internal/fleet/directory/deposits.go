package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// maxDeposit has room for a list of every port.
const maxDeposit = 192 << 10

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
	mu      sync.Mutex
	path    string
	serial  uint64  // of the latest, once the file has been read
	unsaved Deposit // the latest, if the disk was full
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
	shelf := s.host.Deposits().lock(exit.id)
	defer shelf.mu.Unlock()
	previous := shelf.read()
	if d.Serial() > shelf.serial || d.Serial() == shelf.serial && shelf.unsaved != nil {
		if shelf.serial, shelf.unsaved = d.Serial(), nil; statefile.Write(shelf.path, *d) != nil {
			shelf.unsaved = *d
		}
		s.host.Deposits().Note(exit.id, shelf.serial, false)
	}
	return Receipt{previous, d.Serial() != 0 && d.Serial() == shelf.serial && shelf.unsaved == nil, s.host.Ceded(exit.id)}, nil
}

// Deposit leaves d with the exit, unless that has a later one. With a nil d it only asks.
func (c *Client) Deposit(ctx context.Context, d Deposit) (Receipt, error) {
	return call[Receipt](ctx, c, pageTimeout, pathDeposit, d)
}
