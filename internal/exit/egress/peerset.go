package egress

import (
	"hash/maphash"
	"math/bits"
	"net/netip"
)

const (
	peerBits   = 512
	peerHashes = 4
)

// peerSeed is secret, since strangers choose the addresses that are hashed.
var peerSeed = maphash.MakeSeed()

// A peerSet is a Bloom filter of addresses. It may claim one that was never
// added, and the more so the fuller it is, but it never forgets one.
type peerSet [peerBits / 64]uint64

// setOf returns the set of one address.
func setOf(peer netip.AddrPort) (s peerSet) {
	h := maphash.Comparable(peerSeed, peer)
	for range peerHashes {
		s[h%peerBits/64] |= 1 << (h % 64)
		h /= peerBits
	}
	return s
}

// everyPeer returns the set that has all addresses.
func everyPeer() (s peerSet) {
	for i := range s {
		s[i] = ^uint64(0)
	}
	return s
}

func (s *peerSet) add(other peerSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

func (s *peerSet) has(other peerSet) bool {
	for i := range s {
		if other[i]&^s[i] != 0 {
			return false
		}
	}
	return true
}

// crowded reports whether the set would claim over one stranger in sixteen.
func (s *peerSet) crowded() bool {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n > peerBits/2
}
