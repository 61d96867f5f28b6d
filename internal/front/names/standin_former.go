package names

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// formerAddrs has the numbers of the usual addresses whose names were forgotten most recently, the latest
// last. Programs may still hold those, so a guest that tries one is not guessing. They are stored with the place.
type formerAddrs []uint16

// maxFormer is enough for all that the last run can have known.
const maxFormer = maxNames + perBlock

func (f *formerAddrs) add(number uint16) {
	*f = append(*f, number)
	*f = (*f)[max(0, len(*f)-maxFormer):]
}

func (f *formerAddrs) remove(addr netip.Addr) {
	if i := slices.Index(*f, numberOf(addr)); i >= 0 && usualRange.Contains(addr) {
		*f = slices.Delete(*f, i, i+1)
	}
}

// heldLocked encodes the addresses that would be the former ones if all names were forgotten now.
func (t *standIns) heldLocked() []byte {
	held := slices.Clone(t.former)
	for e := t.used.Front(); e != nil; e = e.Next() {
		if addr := e.Value.(*standIn).addr; usualRange.Contains(addr) {
			held.add(numberOf(addr))
		}
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, []uint16(held))
	return encoded
}

// recallHeldLocked takes over the addresses that the last run stored, and those of the block
// that it went on to give out. They rest, since one that was long in use may be next in the order.
func (t *standIns) recallHeldLocked() {
	stored, days := t.place.stored, t.lastUsedLocked()
	held := make([]uint16, len(stored.Held)/2)
	_, _ = binary.Decode(stored.Held, binary.BigEndian, held)
	var seen [1 << 16]bool
	for _, number := range append(held, t.place.block(stored.Block)...) {
		if days[number] == 0 {
			days[number] = max(today(), 1)
		}
		if days[number] != inUse && !seen[number] {
			seen[number] = true
			t.former.add(number)
		}
	}
}
