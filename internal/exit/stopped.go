package exit

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

const (
	copiesFile, copiesVersion = "copies.json", 1
	// leastRoom is kept for that file even while the exit holds few copies, since the disk may fill first.
	leastRoom = 64 << 10
)

// storedCopies are what an exit stood by for when it was stopped. A client in an outage cannot be
// told to move, so without them a restart of each exit in turn would lose its session.
//
// They are stored when the exit can acknowledge no more, so none is behind a confirm of its
// generation, however old the disk from which it comes.
type storedCopies struct {
	Stopped time.Time        `json:"stopped"`
	Copies  [][]byte         `json:"copies"`         // each a peerFrame
	Last    []join.SessionID `json:"last,omitempty"` // those that may be all that is left of their sessions
}

func (x *Exit) copiesPath() string { return filepath.Join(x.cfg.StateDir, copiesFile) }

// keepRoomForCopies sets aside as much of the disk as they are charged in memory, which is more than they need.
func (x *Exit) keepRoomForCopies() {
	if x.family.head.Load() == nil {
		_ = statefile.Reserve(x.copiesPath(), (1+x.sessions.copies.Used()/leastRoom)*leastRoom) // storeCopies reports a lack
	}
}

// storeCopies follows the end of the mesh. An older process has handed its copies to the head.
func (x *Exit) storeCopies() {
	stored := x.packCopies()
	if len(stored.Copies) == 0 || x.family.head.Load() != nil {
		return
	}
	stored.Stopped = time.Now()
	if err := statefile.SaveReserved(x.copiesPath(), copiesVersion, stored); err != nil {
		x.log.Warn("the copies of other exits' sessions could not be stored", "copies", len(stored.Copies), "error", err)
	}
}

func (x *Exit) packCopies() (stored storedCopies) {
	x.sessions.each(func(e *entry) {
		if e.ledger.Role() != standby.Copy { // one that has run out is kept, since it may only have been cut off
			return
		}
		for from, m := range e.ledger.HandoverRecords(x.now(), x.self) {
			m.Routes = nil // the relays will have forgotten them
			stored.Copies = append(stored.Copies, peerFrame(from, &m))
		}
		if e.last {
			stored.Last = append(stored.Last, e.id)
		}
	})
	return stored
}

// loadCopies comes before serve. It fails only for a file of a later release.
func (x *Exit) loadCopies() error {
	var stored storedCopies
	err := statefile.Load(x.copiesPath(), copiesVersion, &stored)
	if errors.Is(err, statefile.ErrVersion) {
		return err
	}
	err = errors.Join(err, x.unpackCopies(stored, max(time.Since(stored.Stopped), 0)), statefile.RemoveReserving(x.copiesPath()))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		x.log.Warn("the stored copies of other exits' sessions could not all be read", "error", err)
	}
	x.keepRoomForCopies()
	return nil
}

// unpackCopies takes back what packCopies returned so long ago.
func (x *Exit) unpackCopies(stored storedCopies, away time.Duration) (err error) {
	for _, frame := range stored.Copies {
		err = errors.Join(err, parsePeerFrame(frame, func(from uint16, m *standby.Message) {
			m.Sequence = 0 // which no Delta follows
			m.Remaining -= away
			if m.Remaining < 0 {
				m.Remaining, m.Cause = 0, standby.Expired
			}
			x.inheritLedger(from, m)
		}))
	}
	for _, id := range stored.Last {
		x.inheritLast(id)
	}
	return err
}
