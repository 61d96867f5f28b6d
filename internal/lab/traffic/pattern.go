// Package traffic is the language that the lab's applications and its origin
// speak. Every byte in it can be predicted from the stream's id and the byte's
// offset, so each end checks all that it reads without keeping a copy, and
// bytes from another stream or another offset never pass.
//
// A stream is a series of turns (see Turn). A call is a flow of numbered and
// dated datagrams in each direction (see Packet).
package traffic

import (
	"encoding/binary"
	"math/rand/v2"

	"larchway.example/larchway/internal/lab/history"
)

// version is the second byte of every turn and packet.
const version = 1

// NewID returns the id of a new stream or call. It is deliberately not seeded:
// an origin that sees an id twice must be able to call that a repeat, even when
// two runs share a seed.
func NewID() uint64 { return (rand.Uint64N(1<<63/idShares)*idShares+idShare)<<1 | 1 }

var idShare, idShares uint64 = 0, 1

// TakeShare confines this process to one of some shares of the ids, so that
// [ShareOf] tells whose a stream was. It must come before any NewID.
func TakeShare(share, of int) { idShare, idShares = uint64(share), uint64(of) }

// ShareOf returns which of that many shares an id is in.
func ShareOf(id uint64, of int) int { return int(id >> 1 % uint64(of)) }

// A pattern is an endless string of bytes that can be read at any offset: the
// output of SplitMix64, which is fast enough not to limit a 10 Gbit/s test.
type pattern uint64

// patternOf returns the bytes that one side writes on a stream or in a call.
func patternOf(id uint64, writer history.Side) pattern {
	if writer == history.Dest {
		id = ^id
	}
	return pattern(mix(id))
}

const gamma = 0x9e3779b97f4a7c15

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// state returns the generator's state for the word that holds offset.
func (p pattern) state(offset int64) uint64 { return uint64(p) + uint64(offset/8)*gamma }

func (p pattern) at(offset int64) byte { return byte(mix(p.state(offset)) >> (offset % 8 * 8)) }

// fill sets b to the bytes that start at offset.
func (p pattern) fill(b []byte, offset int64) {
	i := 0
	for ; i < len(b) && (offset+int64(i))%8 != 0; i++ {
		b[i] = p.at(offset + int64(i))
	}
	for z := p.state(offset + int64(i)); i+8 <= len(b); i, z = i+8, z+gamma {
		binary.LittleEndian.PutUint64(b[i:], mix(z))
	}
	for ; i < len(b); i++ {
		b[i] = p.at(offset + int64(i))
	}
}

// mismatch returns the index of the first byte of b that differs from the
// bytes that start at offset, or -1.
func (p pattern) mismatch(b []byte, offset int64) int {
	i := 0
	for ; i < len(b) && (offset+int64(i))%8 != 0; i++ {
		if b[i] != p.at(offset+int64(i)) {
			return i
		}
	}
	for z := p.state(offset + int64(i)); i+8 <= len(b) && binary.LittleEndian.Uint64(b[i:]) == mix(z); z += gamma {
		i += 8
	}
	for ; i < len(b); i++ {
		if b[i] != p.at(offset+int64(i)) {
			return i
		}
	}
	return -1
}
