package egress

import (
	"hash/maphash"
	"net/netip"
	"slices"
)

// A socket's own cost pays for twice fewAddressees, and a second socket's for twice manyAddressees.
const fewAddressees, manyAddressees = 128, 4096

// addressees are the peers that a mapping has sent to. Unlike a peerSet, it claims no
// other. It errs by forgetting, as a NAT does, those that have been silent for longest.
type addressees struct {
	recent, earlier []uint64 // sorted hashes
	paid            bool     // for manyAddressees
}

func (a *addressees) full() bool {
	return len(a.recent) >= manyAddressees || !a.paid && len(a.recent) >= fewAddressees
}

func (a *addressees) add(peer netip.AddrPort) {
	h := maphash.Comparable(peerSeed, peer)
	i, found := slices.BinarySearch(a.recent, h)
	if found {
		return
	} else if a.full() {
		a.recent, a.earlier, i = a.earlier[:0], a.recent, 0
	}
	a.recent = slices.Insert(a.recent, i, h)
}

// renew reports whether a peer is one of them, and counts it as recent.
func (a *addressees) renew(peer netip.AddrPort) bool {
	h := maphash.Comparable(peerSeed, peer)
	if _, found := slices.BinarySearch(a.recent, h); found {
		return true
	}
	_, found := slices.BinarySearch(a.earlier, h)
	if found {
		a.add(peer)
	}
	return found
}
