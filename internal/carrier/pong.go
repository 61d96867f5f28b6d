package carrier

import (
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
//	address length (1) | address and port | the ping's payload
func AppendPong(dst, ping []byte, source netip.AddrPort) []byte {
	source = netip.AddrPortFrom(source.Addr().Unmap().WithZone(""), source.Port())
	dst = append(dst, byte(source.Addr().BitLen()/8+2))
	dst, _ = source.AppendBinary(dst) // never fails
	return append(dst, ping...)
}

// ParsePong undoes AppendPong. The ping points into payload.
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
