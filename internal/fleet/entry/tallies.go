package entry

import (
	"encoding/binary"
	"math"
)

// This file reads the expiries and quotas that release 0.4 has increased. Nothing writes such cells any more.
//
// That release wrote only the sum, so of two increases that crossed only the later held. It left cells from which readers mend that:
//
//	increase:  all the increases so far | the stamp of the setting that it knew of
//	tally:     the seconds that one writer has added | the other's that it knew of | the same two for skipped seconds
//	overruled: the seconds that the latest setting knew each writer to have added

// An extender is the field of a Writer's tally.
type extender Field

const (
	byCommands = extender(commandsTally)
	byService  = extender(serviceTally)
)

func extenderOf(w Writer) extender { return byCommands + extender(w) }

func (by extender) other() extender { return byCommands + byService - by }

// A gain is by how many seconds a writer has moved the expiry on: those that it added,
// and those that it skipped because it found the account expired.
type gain struct{ added, skipped uint64 }

func (g gain) since(known gain) gain {
	return gain{g.added - min(g.added, known.added), g.skipped - min(g.skipped, known.skipped)}
}

// beyond returns how many of the added seconds lie after so many that another writer has skipped.
func (g gain) beyond(skipped uint64) uint64 {
	reach := g.added + g.skipped
	return min(g.added, reach-min(reach, skipped))
}

// tally returns a writer's own gain, and the other's as it knew that.
func (s Cells) tally(by extender) (stamp uint64, own, known gain) {
	c, _ := s.Get(Field(by))
	readUvarints(c.Value, &own.added, &known.added, &own.skipped, &known.skipped)
	return c.Stamp, own, known
}

func increaseOf(term Field) Field { return settingOf(term) + 1 }

// trace returns the cell of a setting or an increase.
func (s Cells) trace(f Field) (stamp, increases uint64, rest []byte) {
	c, _ := s.Get(f)
	increases, n := binary.Uvarint(c.Value)
	return c.Stamp, increases, c.Value[max(n, 0):]
}

// extenderAt returns the one that wrote the expiry with this stamp, unless that was set outright.
func (s Cells) extenderAt(expiry uint64) (_ extender, ok bool) {
	for by := byCommands; by <= byService && expiry > Issued; by++ {
		if stamp, _, _ := s.tally(by); stamp == expiry {
			return by, true
		}
	}
	return 0, false
}

// crossed returns what a writer and the other have each gained without the other's knowing.
func (s Cells) crossed(by extender) (own, other gain) {
	_, own, known := s.tally(by)
	_, other, knownToOther := s.tally(by.other())
	own, other = own.since(knownToOther), other.since(known)
	if c, _ := s.Get(Field(by.other())); !readUvarints(c.Value, new(uint64), new(uint64), new(uint64)) {
		other.skipped = math.MaxUint32 // an early tally does not say
	}
	return own, other
}

// addedSince returns a writer's seconds that the setting with this stamp did not know of, if it has said which it knew.
func (s Cells) addedSince(setting uint64, by extender) (seconds uint64, ok bool) {
	var known [2]gain
	c, ok := s.Get(overruled)
	readUvarints(c.Value, &known[0].added, &known[1].added)
	_, own, _ := s.tally(by)
	return own.since(known[by-byCommands]).added, ok && c.Stamp == setting
}

// mended returns the value of an expiry's or a quota's cell. If that is an increase which
// missed a setting, it is that setting with the increases that the setting missed.
func (s Cells) mended(c Cell) uint64 {
	var own, other gain
	by, extended := s.extenderAt(c.Stamp)
	if extended = extended && c.Field == Expires; extended {
		own, other = s.crossed(by)
	}
	increasedAt, all, basis := s.trace(increaseOf(c.Field))
	setAt, known, value := s.trace(settingOf(c.Field))
	if knew, _ := binary.Uvarint(basis); increasedAt != c.Stamp || setAt <= knew {
		return raised(number(c.Value), other.beyond(own.skipped))
	}
	from := number(value)
	own = gain{added: all - min(all, known)}
	if now := secondsAt(c.Stamp); c.Field == Expires {
		own.skipped = now - min(now, from) // an extension of one that has passed counts from its own time
	}
	if extended {
		if seconds, ok := s.addedSince(setAt, by); ok {
			own.added = seconds
			other.added, _ = s.addedSince(setAt, by.other())
		}
	}
	return raised(from, own.skipped+own.added+other.beyond(own.skipped))
}

// tallyUndone reports whether a setting of the expiry has undone a command's extension, which was made by some stamp.
func (s Cells) tallyUndone(made uint64) bool {
	increasedAt, _, basis := s.trace(expiryIncrease)
	setAt := s.SetAt(Expires)
	if setAt > increasedAt {
		return true
	}
	knew, _ := binary.Uvarint(basis)
	if by, ok := s.extenderAt(increasedAt); ok && by == byService && knew >= setAt {
		if own, missed := s.crossed(by); missed.added > 0 && missed.beyond(own.skipped) == missed.added { // so mended adds it all the same
			return false
		}
	}
	return setAt > made
}
