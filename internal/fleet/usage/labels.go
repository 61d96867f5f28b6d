package usage

import (
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// Counts reach their keepers late, and can be lost. So no total can say which bytes moved after a reset or a hold.
// The exit that moves them says so. It counts bytes under the reset's label. For a hold it adds a mark, which is an entry
// with no bytes under the hold's label.

// Labels name an account's last reset and its present hold. Each is zero if there is none.
type Labels struct{ Reset, Hold uint32 }

// LabelsOf returns those in an account's terms.
func LabelsOf(a fleet.Account) Labels { return Labels{a.Reset.Label(), a.Hold} }

// mark notes that an account has been used under a hold, unless that is zero.
func (m *Meter) mark(id fleet.AccountID, hold uint32) {
	if hold == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pending.set(id, m.pending.get(id)) // so that its shard is waiting
	m.marks.set(id, hold)
}

func isMark(e sheet.Entry, hold uint32) bool { return hold != 0 && e.Reset == hold && e.Bytes == 0 }

// isOutdated reports whether nobody will ask about an entry's label again.
func (k *Keeper) isOutdated(e sheet.Entry) bool {
	reset := k.fleet.ResetOf(e.Account)
	if e.Bytes == 0 && e.Reset != reset {
		return !isMark(e, k.fleet.HoldOf(e.Account))
	}
	return e.Reset < reset
}

// markedHold is as a Holding's Marked.
func (k *Keeper) markedHold(id fleet.AccountID) uint32 {
	hold, s := k.fleet.HoldOf(id), &k.holdings[sheet.ShardOf(id)].sums
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes[tallyKey{id, hold}].last == sheet.Undated {
		return 0
	}
	return hold
}
