package join

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

// Final is what an exit knows of how much of a stream's upload reached the
// destination.
type Final struct {
	Stream    uint64
	Delivered uint64 // the destination's TCP acknowledged this many bytes
	Exact     bool   // and it can have received no more
	End       bool   // it acknowledged the FIN too
}

// maxFinal bounds the encoding of one Final.
const maxFinal = 2*binary.MaxVarintLen64 + 1

// AppendFinal appends the encoding of f to dst.
func AppendFinal(dst []byte, f Final) []byte {
	dst = binary.AppendUvarint(dst, f.Stream)
	dst = binary.AppendUvarint(dst, f.Delivered)
	return append(dst, packFlags(f.Exact, f.End))
}

// ParseFinals decodes a run of entries written by AppendFinal.
func ParseFinals(p []byte) ([]Final, error) {
	var finals []Final
	for s := cryptobyte.String(p); !s.Empty(); {
		var (
			f     Final
			flags uint8
		)
		if !readUvarint(&s, &f.Stream) || !readUvarint(&s, &f.Delivered) || !s.ReadUint8(&flags) {
			return nil, ErrMalformed
		}
		unpackFlags(flags, &f.Exact, &f.End)
		finals = append(finals, f)
	}
	return finals, nil
}
