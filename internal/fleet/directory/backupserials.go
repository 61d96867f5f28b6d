package directory

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"larchway.example/larchway/internal/fleet"
)

// BackupSerials knows the serial of each exit's latest backup. Relays carry those from
// one announcement to the next, and on their disks, so if all exits lose their disks at once, they still
// learn that there was a backup, and do not take themselves for a new network.
type BackupSerials struct {
	Key [32]byte // known to exits alone, so that no relay can invent a serial

	mu       sync.Mutex
	serials  map[fleet.NodeID]uint64
	informed bool
}

// signedSerials holds an id (2) and a serial (8) for each exit, and then their HMAC.
type signedSerials []byte

const serialEntrySize = 10

// Note takes an exit's serial, and whether a relay has been heard by whoever says so.
func (w *BackupSerials) Note(exit fleet.NodeID, serial uint64, informed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.serials == nil {
		w.serials = map[fleet.NodeID]uint64{}
	}
	w.serials[exit], w.informed = max(w.serials[exit], serial), w.informed || informed
}

// Latest returns an exit's serial. It is informed once some relay has had its say.
func (w *BackupSerials) Latest(exit fleet.NodeID) (serial uint64, informed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.serials[exit], w.informed
}

func (w *BackupSerials) sign(entries []byte) signedSerials {
	mac := hmac.New(sha256.New, w.Key[:])
	mac.Write(entries)
	return mac.Sum(bytes.Clone(entries))
}

// exchange takes what a relay carries, which may be nothing, and returns what it should.
func (w *BackupSerials) exchange(t signedSerials) signedSerials {
	be := binary.BigEndian
	if entries := t[:max(0, len(t)-sha256.Size)]; hmac.Equal(t, w.sign(entries)) {
		for ; len(entries) >= serialEntrySize; entries = entries[serialEntrySize:] {
			w.Note(be.Uint16(entries), be.Uint64(entries[2:]), false)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.informed = true
	var entries []byte
	for _, exit := range slices.Sorted(maps.Keys(w.serials)) {
		entries = be.AppendUint64(be.AppendUint16(entries, exit), w.serials[exit])
	}
	return w.sign(entries)
}
