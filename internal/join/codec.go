package join

import (
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

func afterVersion(p []byte) (cryptobyte.String, error) {
	switch {
	case len(p) == 0:
		return nil, ErrMalformed
	case p[0] != Version:
		return nil, ErrVersion
	}
	return p[1:], nil
}

func packFlags(flags ...bool) (b uint8) {
	for i, f := range flags {
		if f {
			b |= 1 << i
		}
	}
	return b
}

func unpackFlags(b uint8, flags ...*bool) {
	for i, f := range flags {
		*f = b&(1<<i) != 0
	}
}

func addField(b *cryptobyte.Builder, p []byte) {
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(p) })
}

// readField leaves out nil for an empty field.
func readField(s *cryptobyte.String, out *[]byte) bool {
	var field cryptobyte.String
	if !s.ReadUint16LengthPrefixed(&field) {
		return false
	}
	*out = append([]byte(nil), field...)
	return true
}

func readUvarint(s *cryptobyte.String, out *uint64) bool {
	v, n := binary.Uvarint(*s)
	*out = v
	return n > 0 && s.Skip(n)
}

func addDuration(b *cryptobyte.Builder, d time.Duration) {
	b.AddUint32(uint32(min(max(d.Milliseconds(), 0), math.MaxUint32)))
}

func readDuration(s *cryptobyte.String, out *time.Duration) bool {
	var ms uint32
	ok := s.ReadUint32(&ms)
	*out = time.Duration(ms) * time.Millisecond
	return ok
}
