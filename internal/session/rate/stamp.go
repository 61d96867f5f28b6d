package rate

import "time"

// Haste is how soon a packet is wanted.
type Haste uint8

const (
	// Unhurried is the middle of a transfer.
	Unhurried Haste = iota
	// Awaited is part of a page, or the end of a transfer.
	Awaited
	// Urgent is a short flight or a call.
	Urgent
)

// Stamp is what a controller needs back when a packet's fate is known.
type Stamp struct {
	At       time.Duration
	Total    uint64  // bytes sent up to and including it
	Rate     float32 // at which it was sent
	spread   float32 // for a Limit: the seconds over which those ahead of it left
	Sequence uint32
	Paced    bool // the controller was what held the sender back
	Full     bool // at least half of what the link holds was in flight
	Small    bool
	Close    bool   // it left within CloseGap of the one before
	lead     uint16 // in leadUnits
}

const leadUnit = 16 * time.Microsecond

// Lead returns how far ahead of the pacer the packet left. It may have queued for
// that long behind its own sender's burst, on a link that keeps up with the rate.
func (s Stamp) Lead() time.Duration { return time.Duration(s.lead) * leadUnit }
