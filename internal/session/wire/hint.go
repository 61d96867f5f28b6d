package wire

import "encoding/binary"

// The bits of a hint. Others are ignored.
const (
	HintOverloaded = 1 << iota // the sender is short of CPU
	HintBacklog                // it has more to send than its rate allows
	HintFollows                // this packet left at the same instant as the one before it on its path
	HintTimed                  // Bytes and Micros follow
	HintProxied                // a proxy ends the TCP of this packet's path
)

// The sizes of a hint, with the padding before it.
const MinHint, MaxHint = 2, 2 + 2*binary.MaxVarintLen64

// Hint is advice that follows a packet's first byte of padding. A peer may ignore it.
type Hint struct {
	Bits byte
	// The packets with HintFollows since the last report took Bytes on the wire,
	// and arrived a total of Micros after those that they followed.
	Bytes, Micros uint64
}

// Append ends a packet with the hint.
func (h Hint) Append(b []byte) []byte {
	if b = append(b, byte(TypePadding), h.Bits); h.Bits&HintTimed != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, h.Bytes), h.Micros)
	}
	return b
}

// Hint reads what follows the padding that Next has just returned.
func (r *Reader) Hint() (h Hint) {
	if len(r.rest) == 0 {
		return h
	}
	h.Bits = r.take(1)[0]
	if h.Bits&HintTimed != 0 {
		h.Bytes, h.Micros = r.Integer(), r.Integer()
	}
	return h
}
