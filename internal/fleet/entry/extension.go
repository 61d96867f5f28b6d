package entry

import (
	"encoding/binary"
	"math"
)

// A command and the accounts service can extend one account at the same moment, and only the later Expires then holds. So each
// of the two also keeps a tally: all the seconds that it has added, and the other's that it knew of. What the later one missed is added on reading.

// An Extender is one of those two.
type Extender Field

const (
	ByCommands = Extender(Link + 1 + iota)
	ByService
)

func (by Extender) other() Extender { return ByCommands + ByService - by }

// A gain is by how many seconds an Extender has moved the expiry on: those that it added,
// and those that it skipped because it found the account expired.
type gain struct{ added, skipped uint64 }

func (g gain) since(known gain) gain {
	return gain{g.added - min(g.added, known.added), g.skipped - min(g.skipped, known.skipped)}
}

// tally returns an Extender's own gain, and the other's as it knew that.
func (s Cells) tally(by Extender) (stamp uint64, own, known gain) {
	c, _ := s.Get(Field(by))
	readUvarints(c.Value, &own.added, &known.added, &own.skipped, &known.skipped)
	return c.Stamp, own, known
}

// Extension returns the cells to write for a new expiry that adds so many seconds to the row's, or to now if that has passed.
func (s Cells) Extension(by Extender, expiry Cell, seconds uint64) []Cell {
	_, own, _ := s.tally(by)
	_, known, _ := s.tally(by.other())
	if old, ok := s.Get(Expires); ok {
		to := number(expiry.Value)
		own.skipped += to - min(to, s.mended(old)+seconds)
	}
	expiry.Stamp += (expiry.Stamp + uint64(by)) % 2 // the two never share a stamp, so that says whose the expiry is
	return append(s.Increase(expiry, seconds), Cell{Field(by), expiry.Stamp, uvarints(own.added+seconds, known.added, own.skipped, known.skipped)})
}

// overruled has the stamp of the expiry's latest setting, and the seconds that it knew each Extender to have added.
const overruled = firstTrace + 4

// overruling returns that cell for a setting, unless there is no extension to overrule.
func (s Cells) overruling(stamp uint64) []Cell {
	_, commands, _ := s.tally(ByCommands)
	_, service, _ := s.tally(ByService)
	if commands.added+service.added == 0 {
		return nil
	}
	return []Cell{{overruled, stamp, uvarints(commands.added, service.added)}}
}

// extenderAt returns the one that wrote the expiry with this stamp, unless that was set outright.
func (s Cells) extenderAt(expiry uint64) (_ Extender, ok bool) {
	for by := ByCommands; by <= ByService && expiry > Issued; by++ {
		if stamp, _, _ := s.tally(by); stamp == expiry {
			return by, true
		}
	}
	return 0, false
}

// crossed returns what an Extender and the other have each gained without the other's knowing.
func (s Cells) crossed(by Extender) (own, other gain) {
	_, own, known := s.tally(by)
	_, other, knownToOther := s.tally(by.other())
	own, other = own.since(knownToOther), other.since(known)
	if c, _ := s.Get(Field(by.other())); !readUvarints(c.Value, new(uint64), new(uint64), new(uint64)) {
		other.skipped = math.MaxUint32 // an earlier release does not say
	}
	return own, other
}

// beyond returns how many of the added seconds lie after so many that another writer has skipped.
func (g gain) beyond(skipped uint64) uint64 {
	reach := g.added + g.skipped
	return min(g.added, reach-min(reach, skipped))
}

// addedSince returns an Extender's seconds that the setting with this stamp did not know of, if it has said which it knew.
func (s Cells) addedSince(setting uint64, by Extender) (seconds uint64, ok bool) {
	var known [2]gain
	c, ok := s.Get(overruled)
	readUvarints(c.Value, &known[0].added, &known[1].added)
	_, own, _ := s.tally(by)
	return own.since(known[by-ByCommands]).added, ok && c.Stamp == setting
}

func uvarints(numbers ...uint64) (value []byte) {
	for _, n := range numbers {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

// readUvarints takes those that are missing for zero, and reports whether none is.
func readUvarints(value []byte, into ...*uint64) bool {
	var n int
	for _, number := range into {
		*number, n = binary.Uvarint(value)
		value = value[max(n, 0):]
	}
	return n > 0
}
