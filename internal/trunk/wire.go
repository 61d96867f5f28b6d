// Package trunk links relays to exits over authenticated, encrypted UDP.
//
// A relay's [Dialer] keeps one trunk to every exit, and an exit's [Listener]
// accepts one from every relay that the authority signed. A trunk carries
// opaque packets, each labelled with the carrier it came from or goes to. It never
// resends, and never waits for the network: the session repairs loss end to end.
//
// The relay does all the watching and all the reconnecting. An exit only
// answers, and says when it does not hear. docs/reference/wire-trunk.md describes the conversation.
package trunk

import (
	"encoding/binary"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
)

// Every datagram starts with a type, whose high four bits are the version,
// and an index, by which the receiver finds its keys.
const (
	// typeHello: type | relay's index (4) | Noise IK message with its certificate
	typeHello = 0x11
	// typeWelcome: type | relay's index (4) | Noise IK message with the exit's index
	typeWelcome = 0x12
	// typeSealed: type | receiver's index (4) | number (4) | sealed records
	typeSealed = 0x13

	prefixSize = 1 + 4
	headerSize = prefixSize + 4

	// MaxPacket is the longest packet that a trunk carries.
	MaxPacket = carrier.MaxPayload
	// maxRecords is just enough for the longest packet. Packing more would
	// save little, and would need paths that carry larger datagrams.
	maxRecords  = recordHeaderSize + MaxPacket
	maxDatagram = headerSize + maxRecords + seal.Overhead
)

func appendPrefix(dst []byte, typ byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(dst, typ), index)
}

// parsePrefix returns type 0 for what cannot be a trunk's datagram.
func parsePrefix(datagram []byte) (typ byte, index uint32) {
	n := len(datagram)
	if n < headerSize+seal.Overhead || n > maxDatagram {
		return 0, 0
	}
	typ = datagram[0]
	if typ == typeHello && n != helloSize || typ == typeWelcome && n != welcomeSize {
		return 0, 0
	}
	return typ, binary.BigEndian.Uint32(datagram[1:])
}

// A kind says what a record is for. Unknown kinds are skipped.
type kind uint8

const (
	kindData    kind = 1 + iota // a packet of that carrier, either way
	kindClosed                  // to the exit: that carrier has ended
	kindPing                    // to the exit: its body, if any, is a byte of flags
	kindPong                    // to the relay
	kindBye                     // to the relay: the exit is stopping
	kindNotice                  // either way: the body is for the node itself
	kindLabel                   // to the exit: four bytes that describe the carrier of the next packet
	kindRelabel                 // to the exit: the same, for a carrier that it knows
	kindUnheard                 // to the relay: the exit sends, and has had nothing from it for a second
	kindReport                  // to the exit: what became of that carrier's segments
	kindSteered                 // to the relay: kindData, with the first of the cares; the others follow
)

// A ping's flags. The first two say whether its sender is DialConfig.Unsure.
const (
	flagUnsure = 1 << iota
	flagSure
	flagUnprompted // its sender has not heard the exit lately, so it shows only one direction to work
	flagEchoes     // its sender answers probes, and reaches another exit
	flagIsEcho     // it is such an answer, and needs no pong
)

// A record is the unit inside a sealed datagram:
//
//	kind (4 bits) | length of body (12 bits) | carrier (4) | body
type record struct {
	kind    kind
	carrier uint32
	body    []byte
}

const recordHeaderSize = 2 + 4

func appendRecord(dst []byte, r record) []byte {
	return append(appendRecordHeader(dst, r.kind, r.carrier, len(r.body)), r.body...)
}

func appendRecordHeader(dst []byte, k kind, carrier uint32, length int) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(k)<<12|uint16(length))
	return binary.BigEndian.AppendUint32(dst, carrier)
}

// cutRecord takes the first record off b, if there is a whole one.
func cutRecord(b []byte) (r record, rest []byte, ok bool) {
	if len(b) < recordHeaderSize {
		return record{}, nil, false
	}
	head := binary.BigEndian.Uint16(b)
	end := recordHeaderSize + int(head&0xfff)
	if end > len(b) {
		return record{}, nil, false
	}
	return record{kind(head >> 12), binary.BigEndian.Uint32(b[2:]), b[recordHeaderSize:end:end]}, b[end:], true
}
