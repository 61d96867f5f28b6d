package egress

import (
	"hash/fnv"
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

// classes has a bit for each eighth of all addresses. Every process divides them alike, and so
// coarsely that a stored set does not tell who a peer was.
type classes uint8

const allClasses = ^classes(0)

// classOf puts resolvers in none, since no port rests from them.
func classOf(peer netip.AddrPort) classes {
	if peer.Port() == resolverPort {
		return 0
	}
	addr, h := peer.Addr().As16(), fnv.New32a()
	h.Write(addr[:])
	h.Write([]byte{byte(peer.Port() >> 8), byte(peer.Port())})
	return 1 << (h.Sum32() % 251 % 8) // the low bits alone are poorly mixed
}

// A peerSet is a Bloom filter of addresses. It may claim one that was never
// added, and the more so the fuller it is, but it never forgets one.
type peerSet struct {
	filter  [peerBits / 64]uint64
	classes classes
}

// setOf returns the set of one address.
func setOf(peer netip.AddrPort) (s peerSet) {
	h := maphash.Comparable(peerSeed, peer)
	for range peerHashes {
		s.filter[h%peerBits/64] |= 1 << (h % 64)
		h /= peerBits
	}
	s.classes = classOf(peer)
	return s
}

// everyPeer returns the set that has all addresses of some classes, and all resolvers.
func everyPeer(of classes) peerSet {
	s := peerSet{classes: of}
	for i := range s.filter {
		s.filter[i] = ^uint64(0)
	}
	return s
}

func (s *peerSet) add(other peerSet) {
	for i := range s.filter {
		s.filter[i] |= other.filter[i]
	}
	s.classes |= other.classes
}

func (s *peerSet) has(other peerSet) bool {
	for i := range s.filter {
		if other.filter[i]&^s.filter[i] != 0 {
			return false
		}
	}
	return other.classes&^s.classes == 0
}

// crowded reports whether the set would claim over one stranger in sixteen of its classes.
func (s *peerSet) crowded() bool {
	n := 0
	for _, word := range s.filter {
		n += bits.OnesCount64(word)
	}
	return n > peerBits/2
}

// broad reports whether it is crowded in most classes.
func (s *peerSet) broad() bool { return bits.OnesCount8(uint8(s.classes)) > 4 && s.crowded() }
