package entry

import "encoding/binary"

// A command and the accounts service can extend one account at the same moment, and only the later Expires then holds. So each
// of the two also keeps a tally: all the seconds that it has added, and the other's that it knew of. What the later one missed is added on reading.

// An Extender is one of those two.
type Extender Field

const (
	ByCommands = Extender(Link + 1 + iota)
	ByService
)

func (by Extender) other() Extender { return ByCommands + ByService - by }

func (s Cells) tally(by Extender) (stamp, added, known uint64) {
	c, _ := s.Get(Field(by))
	added, n := binary.Uvarint(c.Value)
	known, _ = binary.Uvarint(c.Value[max(n, 0):])
	return c.Stamp, added, known
}

// Extension returns the cells to write for a new expiry that adds so many seconds to the row's.
func (s Cells) Extension(by Extender, expiry Cell, seconds uint64) []Cell {
	_, added, _ := s.tally(by)
	_, known, _ := s.tally(by.other())
	expiry.Stamp += (expiry.Stamp + uint64(by)) % 2 // the two never share a stamp, so that says whose the expiry is
	return append(s.Increase(expiry, seconds), Cell{Field(by), expiry.Stamp, binary.AppendUvarint(binary.AppendUvarint(nil, added+seconds), known)})
}

// overruled has the stamp of the expiry's latest setting, and each Extender's seconds as that knew them (uvarints).
const overruled = firstTrace + 4

// overruling returns that cell for a setting, unless there is no extension to overrule.
func (s Cells) overruling(stamp uint64) []Cell {
	_, commands, _ := s.tally(ByCommands)
	_, service, _ := s.tally(ByService)
	if commands+service == 0 {
		return nil
	}
	return []Cell{{overruled, stamp, binary.AppendUvarint(binary.AppendUvarint(nil, commands), service)}}
}

// addedSince returns the seconds that the setting with this stamp did not know of, if it has said which it knew.
func (s Cells) addedSince(setting uint64) (seconds uint64, ok bool) {
	c, ok := s.Get(overruled)
	for by := ByCommands; by <= ByService; by++ {
		known, n := binary.Uvarint(c.Value)
		_, added, _ := s.tally(by)
		seconds, c.Value = seconds+added-min(added, known), c.Value[max(n, 0):]
	}
	return seconds, ok && c.Stamp == setting
}

// missedBy returns the seconds that an expiry with this stamp lacks. One that was set outright lacks none.
func (s Cells) missedBy(expiry uint64) uint64 {
	for by := ByCommands; by <= ByService && expiry > Issued; by++ {
		if stamp, _, known := s.tally(by); stamp == expiry {
			_, added, _ := s.tally(by.other())
			return added - min(added, known)
		}
	}
	return 0
}
