package join

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

// A Place is what a Hello says of its device, for the account's limit on devices.
// It lets a device keep its place from one session to the next. A client of an earlier release sends none.
type Place struct {
	// Device is the same in all the sessions that one run of a client has under one account.
	Device uint64
	// Since is from the last NotePlace, or zero if the device has no place.
	Since uint64
	// Follows is, in a Start by a device that has a place, the Short id of its last session.
	Follows uint64
}

// Short returns the start of the id, which tells one account's sessions apart.
func (id SessionID) Short() uint64 { return binary.BigEndian.Uint64(id[:]) }

func addPlace(b *cryptobyte.Builder, p Place) {
	b.AddUint64(p.Device)
	b.AddUint64(p.Since)
	b.AddUint64(p.Follows)
}

func readPlace(s *cryptobyte.String) (p Place) {
	if !s.ReadUint64(&p.Device) || !s.ReadUint64(&p.Since) || !s.ReadUint64(&p.Follows) {
		return Place{}
	}
	return p
}
