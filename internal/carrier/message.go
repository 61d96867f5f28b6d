package carrier

import (
	"encoding/binary"

	"larchway.example/larchway/internal/base/steer"
)

const (
	// MaxDatagram is the largest UDP payload on a client's link: what a
	// 1280-byte IPv6 path leaves. Over IPv4, a quic client's first datagrams have up to Chrome's
	// 1250 bytes, which still fit such a path. Its relay sends a few larger ones, which need not arrive.
	MaxDatagram = 1232
	// MaxPayload is the largest Message.Payload. Larger messages are dropped.
	MaxPayload = 1204
	// HeaderSize is what AppendMessage adds to a payload before any padding.
	HeaderSize = 3
	// MaxMessage bounds the result of AppendMessage, padding included.
	MaxMessage = HeaderSize + MaxPayload
	// MaxPad is the most padding that one message can have.
	MaxPad = 255
)

// A Type says what a Message is for. Carriers pass on every type from 1 to
// MaxType without looking at it, and the receiver ignores those it does not know.
type Type byte

// The message types.
const (
	// Data holds a join packet to or from the exit that Message.Exit names.
	Data Type = 1 + iota
	// Ping asks the relay for a Pong. Message.Exit holds the longest silence that may follow; see NewPing.
	Ping
	// Pong echoes a Ping and adds the address that the relay sees; see AppendPong.
	Pong
	// NoExit says that the relay has no live trunk to Message.Exit.
	NoExit
	// ExitsQuery asks the relay for a page of signed exit cards.
	ExitsQuery
	// Exits answers an ExitsQuery.
	Exits
	// Draining says that the relay will stop soon, so the client should move off.
	Draining
	// Moved says that a quic carrier's packets come from a new address. Its payload
	// is a Pong's, with a token for the Ping. The client sends the token back in a
	// Moved of its own, which proves that it receives there.
	Moved
	// Overdue says that the relay has not heard a quic carrier for longer than its last
	// Ping allowed. Its payload is a Pong's, with that Ping's stamp moved on by the time
	// since it came, so that the client knows how old the message can be. See Watchdog.
	Overdue
	// MoreFiller follows a Pong that had no room for all the filler that its Ping asked for.
	MoreFiller
	// Report never travels on a carrier. A relay's tls carrier gives it to its handler, alone, for
	// Message.Exit. Its payload is the first byte of a join's packets, and a steer.Report on them.
	Report

	// Control is a carrier's own signalling, and never reaches a handler.
	Control Type = 0
	// MaxType is the highest type that fits the header.
	MaxType Type = 0x7f

	paddedBit = 0x80
)

// A Message is the unit that a carrier delivers: whole or not at all, at most
// once, and not always in order.
type Message struct {
	Type    Type
	Care    steer.Care // that an exit asks of its relay, which does not send it on
	Exit    uint16
	Payload []byte
}

// Sendable reports whether a carrier accepts m from its user.
func (m Message) Sendable() bool {
	return m.Type != Control && m.Type <= MaxType && len(m.Payload) <= MaxPayload
}

// AppendMessage encodes m with pad bytes of padding, or as many as fit:
//
//	padded (1 bit) | type (7 bits) | exit (2) | payload | padding
//
// The last byte of the padding, if there is any, is the padding's length.
func AppendMessage(dst []byte, m Message, pad int) []byte {
	pad = min(pad, MaxPad, MaxPayload-len(m.Payload))
	first := byte(m.Type)
	if pad > 0 {
		first |= paddedBit
	}
	dst = append(dst, first, byte(m.Exit>>8), byte(m.Exit))
	dst = append(dst, m.Payload...)
	if pad > 0 {
		dst = append(dst, zeros[:pad-1]...)
		dst = append(dst, byte(pad))
	}
	return dst
}

var zeros [MaxPad]byte

// ParseMessage undoes AppendMessage. The payload points into b.
func ParseMessage(b []byte) (m Message, ok bool) {
	if len(b) < HeaderSize || len(b) > MaxMessage {
		return Message{}, false
	}
	m = Message{Type: Type(b[0] &^ paddedBit), Exit: binary.BigEndian.Uint16(b[1:]), Payload: b[HeaderSize:]}
	if b[0]&paddedBit != 0 {
		pad := int(b[len(b)-1])
		if pad == 0 || pad > len(m.Payload) {
			return Message{}, false
		}
		m.Payload = m.Payload[:len(m.Payload)-pad]
	}
	return m, true
}
