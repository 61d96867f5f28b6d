package carrier

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// MovedGap is the least time between a relay's Moved messages on one carrier.
const MovedGap = 20 * time.Millisecond

// MaxPing is the largest Ping payload whose Pong is sure to fit a message.
const MaxPing = MaxPayload - 1 - 18

// AppendPong appends the payload of the Pong that answers ping, which the relay
// saw come from source:
//
//	address length (1) | address and port | the ping's payload | a probe's filler
func AppendPong(dst, ping []byte, source netip.AddrPort) []byte {
	source = netip.AddrPortFrom(source.Addr().Unmap().WithZone(""), source.Port())
	dst = append(dst, byte(source.Addr().BitLen()/8+2))
	dst, _ = source.AppendBinary(dst) // never fails
	dst = append(dst, ping...)
	return append(dst, make([]byte, Filler(ping))...)
}

// Filler returns how many zeros a ping asks for at the end of its Pong.
func Filler(ping []byte) int {
	if len(ping) != probeSize {
		return 0
	}
	return min(int(binary.BigEndian.Uint16(ping[4:])), MaxPing-probeSize)
}

const stampSize, probeSize = 4, 6

// AppendProbe appends the payload of a Ping whose Pong ends in so many zeros:
//
//	stamp (4) | filler (2, unless it is zero)
func AppendProbe(dst []byte, stamp uint32, filler int) []byte {
	if dst = binary.BigEndian.AppendUint32(dst, stamp); filler == 0 {
		return dst
	}
	return binary.BigEndian.AppendUint16(dst, uint16(filler))
}

// ParseProbe returns the stamp of a probe, or of a Pong's echo of one.
func ParseProbe(ping []byte) (stamp uint32, ok bool) {
	if len(ping) < stampSize {
		return 0, false
	}
	return binary.BigEndian.Uint32(ping), true
}

// ParsePong undoes AppendPong. The ping, with any filler, points into payload.
func ParsePong(payload []byte) (ping []byte, source netip.AddrPort, ok bool) {
	if len(payload) == 0 {
		return nil, source, false
	}
	end := 1 + int(payload[0])
	if end > len(payload) || source.UnmarshalBinary(payload[1:end]) != nil {
		return nil, netip.AddrPort{}, false
	}
	return payload[end:], source, true
}
