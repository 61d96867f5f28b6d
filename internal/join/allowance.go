package join

import "encoding/binary"

const (
	NoteAllowance = 28 // exit to client: an Allowance
	// NoteFormer says, client to exit, that it opens its streams in another session now.
	// The body is SameAccount, or empty if the device no longer uses this one.
	NoteFormer = 29
	// NoteTurnedAway gives the client, as text, the reason why its session ends though the account is good.
	NoteTurnedAway = 31
	// NotePlace gives the client a Number: when its device took its place, in Unix milliseconds.
	NotePlace = 32
)

// SameAccount is the body of a NoteFormer from a device that keeps its Place.
const SameAccount = "\x01"

// An Allowance is what is left of an account. Zero is no limit.
type Allowance struct {
	Quota, Used uint64 // bytes
	Expires     uint32 // Unix seconds
	Monthly     bool   // the quota returns each month
}

// Marshal returns the note's body.
func (a Allowance) Marshal() []byte {
	p, _ := binary.Append(nil, binary.BigEndian, a) // its size is fixed
	return p
}

// ParseAllowance decodes a NoteAllowance, and ignores what a later release may add.
func ParseAllowance(p []byte) (a Allowance, err error) {
	_, err = binary.Decode(p, binary.BigEndian, &a)
	return a, err
}
